package io.cedarleaf.tx.transaction.intent;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.transaction.proto.Resolution;
import io.cedarleaf.tx.transaction.proto.ValidatedIntent;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import io.cedarleaf.tx.transaction.runtime.Messages;
import java.util.ArrayList;
import java.util.List;

/** A validated intent, proposed or applied, or the home steps of a proposed flip. */
public final class Intent extends Claim {
  private static final long STUCK_AGE_NANOS = SECONDS.toNanos(1);

  public final ValidatedIntent content;

  /** A flip is never settled: it is released when its entry is applied. */
  public final boolean isFlip;

  public final long createdNanos;

  /** 0 until the intent's entry is applied. */
  public long logIndex;

  /** The attempt can commit only above this timestamp. */
  long pushedTimestamp;

  /** The highest timestamp at which a read has waited for this intent. */
  long readTimestamp;

  boolean blocksWriter;
  boolean blocksOlderWriter;

  /** A settle request for this intent is due or in flight. */
  boolean settling;

  /** An entry that removes this intent has been proposed. */
  boolean resolving;

  private final List<Runnable> appliedCallbacks = new ArrayList<>(1);

  Intent(ValidatedIntent content, boolean isFlip, long createdNanos) {
    super(
        Messages.toUuid(content.getId()),
        content.getPriority(),
        content.getEffects().getCheckedRangesList());
    this.content = content;
    this.isFlip = isFlip;
    this.createdNanos = createdNanos;
  }

  /** Returns the lowest timestamp at which this intent may still become a write. */
  public long getBlockedTimestamp() {
    return Math.max(content.getMinCommitTimestamp(), pushedTimestamp + 1);
  }

  /** Returns whether this intent has outlasted a failover of its home. */
  public boolean isStuck(LoopContext context) {
    return context.hasPassed(createdNanos + STUCK_AGE_NANOS);
  }

  /** Returns whether a key of this intent has another claim, which suggests that it is hot. */
  public boolean isContended() {
    for (KeyUse use : keyUses) {
      if (use.key.getUses().size() > 1) {
        return true;
      }
    }
    return false;
  }

  public void runWhenApplied(Runnable callback) {
    if (logIndex != 0) {
      callback.run();
    } else {
      appliedCallbacks.add(callback);
    }
  }

  public void markApplied(long index) {
    logIndex = index;
    appliedCallbacks.forEach(Runnable::run);
    appliedCallbacks.clear();
  }

  /** Returns a resolution that drops exactly this intent. */
  public Resolution.Builder createResolution() {
    return Resolution.newBuilder()
        .setId(content.getId())
        .setAttempt(content.getAttempt())
        .setLogIndex(logIndex);
  }
}
