package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.transaction.runtime.Messages;
import org.jspecify.annotations.Nullable;

/** A transaction's status record while its home leader works on it. Only StatusTable writes it. */
final class StatusRecord {
  enum State {
    LOADING,
    /** The record is absent or OPEN. */
    UNDECIDED,
    /** A final record is proposed but not applied. */
    PROPOSED,
    FINAL
  }

  final long idHigh;
  final long idLow;
  State state = State.LOADING;

  /** The commit request in progress, until it is refused, aborted or applied. */
  @Nullable Commit commit;

  /** The staging requests in progress, or null if there is none. */
  @Nullable StagingSet stagings;

  /** Those of them whose addition to the OPEN record is proposed but not applied. */
  int proposedStagingCount;

  // The final record. A fingerprint of 0 matches any commit.
  long fingerprint;
  long commitTimestamp;
  @Nullable Outcome abort;

  /** Commit requests get no outcome yet, because their rerun waits for its turn on a key. */
  boolean isOutcomeHeld;

  /** The slot of a hot counter to which the commit adds. */
  int hotSlot = Sharding.NO_SLOT;

  /** Calls in progress that resume requests, which they have taken off the list. */
  int resumeDepth;

  @Nullable RecordRequest firstRequest;
  @Nullable RecordRequest lastRequest;

  StatusRecord(long idHigh, long idLow) {
    this.idHigh = idHigh;
    this.idLow = idLow;
  }

  TransactionId createId() {
    return TransactionIds.createId(idHigh, idLow);
  }

  boolean isFinal() {
    return state == State.FINAL;
  }

  /** Returns whether a commit is running or a final record is proposed. */
  boolean isBusy() {
    return commit != null || state == State.PROPOSED;
  }

  /** The record must be final. */
  Response createResponse() {
    return abort != null
        ? Messages.createResponse(abort.toBuilder())
        : Messages.createCommitted(commitTimestamp);
  }
}
