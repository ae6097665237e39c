package io.cedarleaf.tx.transaction.maintenance;

import static io.cedarleaf.tx.transaction.runtime.ReplicatedLog.AMPLE_DISK_SECONDS;

import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.time.Duration;

/**
 * Decides how much history a shard's disks can retain for feeds and pins. On a disk that is short
 * of space, that is the snapshot lifetime plus the time until the disk is full. So the oldest
 * history is given up first. See journal/history-retention.md.
 */
public final class RetentionLimit {
  /** With less time than this, nothing waits for a collection. */
  private static final int URGENT_DISK_SECONDS = AMPLE_DISK_SECONDS / 4;

  /** A collection has reached a timestamp that is at most this far above its horizon. */
  private static final long REACHED_INTERVAL = Timestamps.toInterval(Duration.ofSeconds(10));

  /** The release of a pin that retains fewer reserves would fail its backup for little space. */
  private static final double MIN_PINNED_RESERVES = 0.25;

  private RetentionLimit() {}

  /** Like isExceeded. A pin ends with its backup, and retains at most the writes since snapshot. */
  public static boolean isExceededByPin(
      Leadership leadership, long snapshot, long oracleTimestamp) {
    Duration age =
        Duration.ofMillis(
            (oracleTimestamp - snapshot) / Timestamps.toInterval(Duration.ofMillis(1)));
    // mutation pin-idle-disk: replace `MIN_PINNED_RESERVES` with `0`
    return leadership.log.sumWrittenReserves(age) >= MIN_PINNED_RESERVES
        && isExceeded(leadership, snapshot, oracleTimestamp);
  }

  /** Returns whether a feed that needs the versions at timestamp must release them. */
  static boolean isExceeded(Leadership leadership, long timestamp, long oracleTimestamp) {
    int diskSeconds = leadership.log.getRemainingDiskSeconds();
    // mutation retention-oldest-first: delete `.plusSeconds(diskSeconds)`
    Duration maxAge = leadership.context.options.snapshotLifetime().plusSeconds(diskSeconds);
    // While older history is still being collected, releasing more would free no space sooner.
    // mutation retention-awaits-collection: replace `REACHED_INTERVAL` with `Long.MAX_VALUE`
    boolean blocksCollection =
        timestamp - leadership.store.getCollectedHorizon() <= REACHED_INTERVAL;
    return diskSeconds < AMPLE_DISK_SECONDS
        && oracleTimestamp - timestamp > Timestamps.toInterval(maxAge)
        && (blocksCollection || diskSeconds < URGENT_DISK_SECONDS);
  }
}
