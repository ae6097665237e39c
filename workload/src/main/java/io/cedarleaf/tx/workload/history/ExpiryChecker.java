package io.cedarleaf.tx.workload.history;

import com.google.common.collect.Range;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Operation;
import java.util.IdentityHashMap;

/**
 * Checks that the reads and feed pages agree on one deletion timestamp for each value with a TTL,
 * at or above its expiresAt. Only blind writes, point reads and feeds may use such keys.
 */
final class ExpiryChecker {
  private final DataModel model;
  private final Findings findings;
  private final IdentityHashMap<KeyState, Range<Long>> deletionTimestampsByState =
      new IdentityHashMap<>();

  ExpiryChecker(DataModel model, Findings findings) {
    this.model = model;
    this.findings = findings;
  }

  /** state must have a TTL. */
  void checkRead(KeyState state, long snapshot, boolean isAbsent, Object evidence) {
    narrowDeletion(
        state, isAbsent ? Range.atMost(snapshot) : Range.greaterThan(snapshot), evidence);
  }

  /** Checks a committed transaction that has an expiry's ID. */
  void checkTransaction(FeedTransaction expiry) {
    long timestamp = expiry.getCommitTimestamp();
    for (Change change : expiry.getChangesList()) {
      KeyTimeline timeline = model.getTimeline(change.getKey());
      KeyState state = timeline.getStateAt(timestamp);
      if (!model.hasPartition(change.getKey().getPartition()) || !timeline.isCertainAt(timestamp)) {
        findings.countSkippedCheck();
      } else if (change.getOperation() == Operation.DELETE && state.expiresAt() != 0) {
        narrowDeletion(state, Range.singleton(timestamp), expiry);
      } else {
        findings.reportViolation(Anomaly.WRONG_EXPIRY, "the key has no TTL", state, expiry);
      }
    }
  }

  private void narrowDeletion(KeyState state, Range<Long> observed, Object evidence) {
    Range<Long> possible =
        deletionTimestampsByState.getOrDefault(state, Range.atLeast(state.expiresAt()));
    if (possible.isConnected(observed) && !possible.intersection(observed).isEmpty()) {
      deletionTimestampsByState.put(state, possible.intersection(observed));
    } else {
      findings.reportViolation(
          Anomaly.WRONG_EXPIRY,
          "the deletion is in %s, but also in %s".formatted(possible, observed),
          state,
          evidence);
    }
  }
}
