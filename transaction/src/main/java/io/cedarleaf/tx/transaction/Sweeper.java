package io.cedarleaf.tx.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.transaction.coordinator.Coordinator;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.maintenance.FeedExpirer;
import io.cedarleaf.tx.transaction.maintenance.RetentionLimit;
import io.cedarleaf.tx.transaction.participant.Participant;
import io.cedarleaf.tx.transaction.participant.Validator;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Pin;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.StagingTable;
import io.cedarleaf.tx.transaction.timestamp.Lifetimes;
import java.time.Duration;
import java.util.List;

/** A leader's background work: intents that nobody reads, expired transactions, and the horizon. */
final class Sweeper {
  private static final long SWEEP_INTERVAL_MILLIS = 250;
  private static final int SWEEPS_PER_EXPIRY = 4;

  /** A coordinator resolves its intents well within this time. */
  private static final long INTENT_AGE_NANOS = MILLISECONDS.toNanos(250);

  private static final int MAX_EXPIRY_COUNT = 2_048;
  private static final int EXPIRY_TIMEOUT_MILLIS = 1_000;

  /** The horizon advances in steps of this fraction of the snapshot lifetime. */
  private static final int HORIZON_STEP_DIVISOR = 20;

  private final Leadership leadership;
  private final Validator validator;
  private final Coordinator coordinator;
  private final Participant participant;
  private final FeedExpirer feedExpirer;
  private long nextSweepNanos;
  private long sweepCount;

  Sweeper(
      Validator validator,
      Coordinator coordinator,
      Participant participant,
      FeedExpirer feedExpirer) {
    this.feedExpirer = feedExpirer;
    this.leadership = validator.leadership;
    this.validator = validator;
    this.coordinator = coordinator;
    this.participant = participant;
    this.nextSweepNanos = leadership.context.getNowNanos();
  }

  void tick() {
    if (!leadership.context.hasPassed(nextSweepNanos)) {
      return;
    }
    nextSweepNanos = leadership.context.getDeadlineNanos(SWEEP_INTERVAL_MILLIS);
    participant.removeExpiredValidations();
    participant.sweepStagedIntents();
    for (Intent intent : validator.claims.findOldIntents(INTENT_AGE_NANOS)) {
      // Inactive waiters are dropped, and a validation learns that the intent is stuck.
      intent.resumeWaiters(leadership.context);
      validator.settler.settleIntent(intent);
    }
    // With nothing to expire, only the horizon needs a timestamp, and idle shards spare the oracle.
    boolean idle =
        leadership.state.openRecords.size() == 0 && leadership.state.stagedIntents.size() == 0;
    int intervalSweepCount =
        SWEEPS_PER_EXPIRY * (idle ? leadership.context.getIntervalFactor() : 1);
    if (++sweepCount % intervalSweepCount == 0) {
      long deadlineNanos = leadership.context.getDeadlineNanos(EXPIRY_TIMEOUT_MILLIS);
      leadership.timestampClient.fetchTimestamp(
          () -> leadership.isActiveBefore(deadlineNanos), this::removeExpiredState);
    }
  }

  private void removeExpiredState(long oracleTimestamp) {
    Lifetimes lifetimes = leadership.timestampClient.getLifetimes();
    for (TransactionId id : findExpired(leadership.state.openRecords, lifetimes)) {
      leadership.context.countEvent(Event.STAGED_EXPIRED);
      coordinator.abort(id, AbortReason.ABORT_REASON_TIMED_OUT, EXPIRY_TIMEOUT_MILLIS, _ -> {});
    }
    feedExpirer.expireFeeds(oracleTimestamp);
    Duration lifetime = leadership.context.options.snapshotLifetime();
    long horizon = lifetimes.findMaxTimestamp(lifetime);
    for (Pin pin : leadership.state.maintenance.pins.copyRows()) {
      long deadline = pin.getExpiryHorizon() + Timestamps.toInterval(lifetime);
      // mutation pin-disk-space: replace condition with `false`
      if (RetentionLimit.isExceededByPin(leadership, pin.getSnapshot(), oracleTimestamp)) {
        releasePin(pin);
      }
      // mutation lifetime-pin-jump: replace condition with `false`
      if (!lifetimes.hasEnded(pin.getStartTimestamp(), deadline)) {
        horizon = Math.min(horizon, pin.getExpiryHorizon());
      }
    }
    if (horizon - leadership.state.getHorizon()
        > Timestamps.toInterval(lifetime) / HORIZON_STEP_DIVISOR) {
      leadership.proposals.proposeLazily(Command.newBuilder().setAdvanceHorizon(horizon), _ -> {});
    }
  }

  /** Like the release by its backup, whose next page is then refused. */
  private void releasePin(Pin pin) {
    leadership.proposals.propose(
        Command.newBuilder().setPin(pin.toBuilder().clearExpiryHorizon()),
        _ -> leadership.context.countEvent(Event.PIN_EXPIRED));
  }

  /** Rotates through a long list, so that aborts which cannot be applied yet delay no others. */
  private List<TransactionId> findExpired(StagingTable table, Lifetimes lifetimes) {
    // mutation lifetime-deadline-jump: replace `row.getStartTimestamp()` with `Long.MAX_VALUE`
    List<TransactionId> ids =
        table.findExpiredIds(
            lifetimes.nowTimestamp(),
            row -> lifetimes.hasEnded(row.getStartTimestamp(), row.getDeadline()));
    List<List<TransactionId>> batches = Lists.partition(ids, MAX_EXPIRY_COUNT);
    return batches.isEmpty()
        ? List.of()
        : batches.get((int) (sweepCount / SWEEPS_PER_EXPIRY % batches.size()));
  }
}
