package io.cedarleaf.tx.transaction.intent;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.runtime.CongestionDetector;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.Proposer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A validated intent, proposed or applied, or the home steps of a proposed commit record. */
public final class Intent extends Claim implements Proposer {
  private static final long STUCK_AGE_NANOS = SECONDS.toNanos(1);

  /** The homeShard of a home intent. */
  static final int NO_SHARD = -1;

  public final long attemptTerm;
  public final long attemptSequence;
  public final long minCommitTimestamp;
  public final int homeShard;

  /** A home intent is never settled: it is released when its entry is applied. */
  public final boolean isHomeIntent;

  public final long createdNanos;

  /** 0 until the intent's entry is applied. */
  public long logIndex;

  /** Whether an effect deletes data. Not set for a home intent. */
  public boolean hasDeletion;

  /** The length of the effects, or 0 for a home intent. */
  int sizeBytes;

  /** Null unless the intent is large. */
  @Nullable MemoryReservation reservation;

  /** The attempt can commit only above this timestamp. */
  long pushedTimestamp;

  /** The highest timestamp at which a read has waited for this intent. */
  long readTimestamp;

  /** Set until the first reply of this or any leader, without which the home cannot commit. */
  public boolean unreported;

  /** The home was asked to send the outcome at once. */
  boolean reportedContended;

  /** The last value of the {@link Settler}'s sequence at which the attempt had not committed. */
  public long uncommittedSequence;

  /** A failed validation waits to learn whether the attempt has committed. */
  boolean blocksConflict;

  boolean blocksWriter;
  boolean blocksOlderWriter;

  /** A settle request for this intent is due or in flight. */
  boolean settling;

  /** An entry that removes this intent has been proposed. */
  boolean resolving;

  /** The commit timestamp in the first such entry, or 0 if that drops the intent. */
  long resolvedTimestamp;

  // The neighbors in the list of the intents of one home.
  @Nullable Intent older;
  @Nullable Intent newer;

  private @Nullable Runnable firstCallback;
  private @Nullable List<Runnable> laterCallbacks;

  Intent(
      long idHigh,
      long idLow,
      long attemptTerm,
      long attemptSequence,
      long priority,
      long minCommitTimestamp,
      int homeShard,
      long createdNanos) {
    super(idHigh, idLow, priority);
    this.attemptTerm = attemptTerm;
    this.attemptSequence = attemptSequence;
    this.minCommitTimestamp = minCommitTimestamp;
    this.homeShard = homeShard;
    this.isHomeIntent = homeShard == NO_SHARD;
    this.createdNanos = createdNanos;
  }

  /** Returns the lowest snapshot, up to the floor, in which this intent may become a write. */
  public long getBlockedTimestamp() {
    // mutation transaction-push-timestamp: replace `pushedTimestamp + 1` with `pushedTimestamp == 0
    // ? 0 : Long.MAX_VALUE`
    return unreported ? Long.MAX_VALUE : Math.max(minCommitTimestamp, pushedTimestamp + 1);
  }

  /** Takes note of a reply to the home, and returns the least commit timestamp for it to name. */
  public long recordReport(long floor) {
    // mutation transaction-read-first-report: replace condition with `true`
    if (unreported) {
      unreported = false;
      pushedTimestamp = floor;
      reportedContended = isContended();
    }
    // mutation transaction-read-inherited-intent: replace `floor + 1` with `getBlockedTimestamp()`
    // mutation transaction-read-proposed-intent: replace `floor + 1` with `minCommitTimestamp`
    return floor + 1;
  }

  /** Returns whether this intent has outlasted a failover of its home. */
  public boolean hasExceededMaxAge(ProtocolContext context) {
    return context.hasPassed(createdNanos + STUCK_AGE_NANOS);
  }

  /** Returns whether this intent is old for another reason than the congestion of its home. */
  public boolean isStalled(Leadership leadership) {
    return !isHomeIntent
        && hasExceededMaxAge(leadership.context)
        && (leadership.rpcClient.isUnresponsive(homeShard)
            || leadership.rpcClient.getLoad(homeShard) < CongestionDetector.HIGH_LOAD);
  }

  /** Returns whether a key of this intent has another claim, which suggests that it is hot. */
  public boolean isContended() {
    for (KeyUse use = firstUse; use != null; use = use.next) {
      if (use.key.getUseCount() > 1) {
        return true;
      }
    }
    return false;
  }

  public void runWhenApplied(Runnable callback) {
    if (logIndex != 0) {
      callback.run();
    } else if (firstCallback == null) {
      firstCallback = callback;
    } else {
      laterCallbacks = laterCallbacks == null ? new ArrayList<>(1) : laterCallbacks;
      laterCallbacks.add(callback);
    }
  }

  @Override
  public void onApplied(long index) {
    logIndex = index;
    if (firstCallback != null) {
      firstCallback.run();
      firstCallback = null;
    }
    if (laterCallbacks != null) {
      laterCallbacks.forEach(Runnable::run);
      laterCallbacks = null;
    }
  }
}
