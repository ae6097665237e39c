package io.cedarleaf.tx.transaction.read;

import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.time.Duration;

/**
 * Establishes that no later leader commits at or below a snapshot. Up to the shard's replicated
 * read ceiling that takes no message, since a later leader starts above it. See
 * journal/read-ceiling.md.
 */
public final class ReadCeiling {
  /** How far a proposed ceiling is above the newest oracle timestamp. */
  public static final long INTERVAL = Timestamps.toInterval(Duration.ofMillis(200));

  private final Leadership leadership;

  /** This replica still led at some moment after it learned of this oracle timestamp. */
  private long confirmedTimestamp;

  private long highestSnapshot;
  private boolean proposed;

  ReadCeiling(Leadership leadership) {
    this.leadership = leadership;
  }

  /** Raises the ceiling before reads reach it, unless they are too far apart to gain from it. */
  void recordRead(long snapshot) {
    if (snapshot <= highestSnapshot) {
      return;
    }
    if (!proposed
        && snapshot - highestSnapshot < INTERVAL
        && leadership.state.getReadCeiling() - snapshot < INTERVAL / 2) {
      proposed = true;
      leadership.proposals.proposeLazily(
          Command.newBuilder()
              .setRaiseReadCeiling(leadership.timestampClient.getNewestTimestamp() + INTERVAL),
          _ -> proposed = false);
    }
    highestSnapshot = snapshot;
  }

  boolean coversSnapshot(long snapshot) {
    // mutation transaction-ceiling-applied: replace `snapshot` with `proposed || snapshot`
    // mutation transaction-read-confirmation-order: replace statement with `return
    // confirmedTimestamp >
    // 0;`
    // mutation transaction-read-confirmation: replace statement with `return true;`
    return snapshot <= Math.max(confirmedTimestamp, leadership.state.getReadCeiling());
  }

  /**
   * Calls back once every snapshot up to the newest oracle timestamp is covered. A later leader's
   * floor is an oracle timestamp that it fetches after this confirmation.
   */
  void confirmNewestTimestamp(Runnable callback) {
    leadership.context.countEvent(Event.READ_ABOVE_CEILING);
    long newestTimestamp = leadership.timestampClient.getNewestTimestamp();
    leadership.confirmLeadership(
        () -> {
          confirmedTimestamp = Math.max(confirmedTimestamp, newestTimestamp);
          callback.run();
        });
  }
}
