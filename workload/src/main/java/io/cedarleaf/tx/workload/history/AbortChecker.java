package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks that a conflict, wrong kind, overflow or exceeded bound is explained by a committed state
 * that the key could have had between the commit request and its outcome.
 */
final class AbortChecker {
  /** After this time, a cluster erases the conflicts of an abort. */
  private static final Duration DETAIL_LIFETIME = Duration.ofHours(1);

  private final DataModel model;
  private final RealTimeOrder order;
  private final Findings findings;

  AbortChecker(DataModel model, RealTimeOrder order, Findings findings) {
    this.model = model;
    this.order = order;
    this.findings = findings;
  }

  /** Checks the reason of transaction, which any of bodies may have caused. */
  void checkAbort(TransactionTrace transaction, List<TransactionTrace.Body> bodies) {
    boolean explained =
        switch (transaction.getOutcome().getReason()) {
          case ABORT_REASON_CONFLICT ->
              bodies.stream().anyMatch(body -> explainsConflicts(transaction, body.getSteps()));
          case ABORT_REASON_WRONG_KIND,
              ABORT_REASON_COUNTER_OVERFLOW,
              ABORT_REASON_BOUND_EXCEEDED ->
              bodies.stream().anyMatch(body -> explainsFailure(transaction, body.getSteps()));
          case ABORT_REASON_REQUESTED -> transaction.isAbortRequested();
          case ABORT_REASON_SNAPSHOT_EXPIRED ->
              transaction.hasUnregisteredCondition()
                  || bodies.stream()
                      .flatMap(body -> body.getSteps().stream())
                      .anyMatch(AbortChecker::mayExpectDeletion);
          default -> true;
        };
    if (!explained) {
      findings.reportViolation(
          Anomaly.FALSE_ABORT, "nothing in the history explains the abort", transaction);
    }
  }

  /** Only a transaction that deletes has an odd commit timestamp, which expires as a version. */
  private static boolean mayExpectDeletion(Step step) {
    return step.getExpectedVersion().getTimestamp() % 2 == 1;
  }

  private boolean explainsConflicts(TransactionTrace transaction, List<Step> steps) {
    List<Conflict> conflicts = transaction.getOutcome().getConflictsList();
    if (conflicts.isEmpty()) {
      return mayHaveErasedDetails(transaction)
          && steps.stream().anyMatch(step -> couldHaveConflicted(transaction, step));
    }
    return conflicts.stream()
        .allMatch(
            conflict ->
                isCommittedVersion(conflict)
                    && steps.stream()
                        .anyMatch(step -> causesConflict(transaction, step, conflict)));
  }

  /** A clock jump can age an abort before any client has seen it. */
  private boolean mayHaveErasedDetails(TransactionTrace transaction) {
    long priority = transaction.getOutcome().getPriority();
    long erasureMicros = CommitTimes.toEpochMicros(priority) + DETAIL_LIFETIME.toNanos() / 1_000;
    return priority != 0
        && model
            .streamKeys()
            .map(key -> model.getTimeline(key).getStateAt(Long.MAX_VALUE))
            .anyMatch(
                state ->
                    state.timestamp() != 0
                        && CommitTimes.toEpochMicros(state.timestamp()) >= erasureMicros);
  }

  private boolean couldHaveConflicted(TransactionTrace transaction, Step step) {
    if (step.getOperation() == Operation.CHECK_RANGE) {
      return model
          .streamKeys()
          .filter(ItemRange.of(step)::containsKey)
          .anyMatch(
              key ->
                  couldHaveMet(transaction, key, state -> state.timestamp() > step.getSnapshot()));
    }
    return step.hasExpectedVersion()
        && couldHaveMet(
            transaction,
            step.getKey(),
            state -> !state.satisfiesCondition(step.getExpectedVersion()));
  }

  /** A shard may report a version that a later, not yet resolved write has replaced. */
  private boolean isCommittedVersion(Conflict conflict) {
    KeyTimeline timeline = model.getTimeline(conflict.getKey());
    long version = conflict.getCurrentVersion().getTimestamp();
    return version == 0
        || !timeline.isCertainAt(version)
        || !timeline.getWritesAt(version).isEmpty();
  }

  private boolean causesConflict(TransactionTrace transaction, Step step, Conflict conflict) {
    Key key = conflict.getKey();
    Version expected = conflict.getExpectedVersion();
    if (step.getOperation() == Operation.CHECK_RANGE) {
      return ItemRange.of(step).containsKey(key)
          && expected.getAbsentSince() == step.getSnapshot()
          && couldHaveMet(transaction, key, state -> state.timestamp() > step.getSnapshot());
    }
    return step.getKey().equals(key)
        && step.getExpectedVersion().equals(expected)
        && couldHaveMet(transaction, key, state -> !state.satisfiesCondition(expected));
  }

  private boolean explainsFailure(TransactionTrace transaction, List<Step> steps) {
    return steps.stream()
        .filter(KeyState::isWrite)
        .map(Step::getKey)
        .anyMatch(
            key ->
                couldHaveMet(transaction, key, state -> failsOn(transaction, steps, key, state)));
  }

  private static boolean failsOn(
      TransactionTrace transaction, List<Step> steps, Key key, KeyState initialState) {
    KeyState state = initialState;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (KeyState.writesKey(step, key)) {
        AbortReason failure = state.findFailure(transaction, steps, index);
        if (failure == transaction.getOutcome().getReason()) {
          return true;
        }
        state = state.applyStep(transaction, 0, step);
      }
    }
    return false;
  }

  private boolean couldHaveMet(TransactionTrace transaction, Key key, Predicate<KeyState> cause) {
    KeyTimeline timeline = model.getTimeline(key);
    for (KeyState state : timeline.getStatesSince(transaction.getSendNanos(), order)) {
      TransactionTrace writer = state.writer();
      if (cause.test(state)
          && (writer == null
              || !order.isBefore(transaction.getAcknowledgmentNanos(), writer.getSendNanos()))) {
        return true;
      }
    }
    if (timeline.isCertainAt(Long.MAX_VALUE)) {
      return false;
    }
    findings.countSkippedCheck();
    return true;
  }
}
