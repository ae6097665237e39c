package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TransactionId;

/** The transaction is aborted for a reason other than a conflict. Its ID can never commit. */
public final class AbortedException extends OutcomeException {
  private static final long serialVersionUID = 1;

  AbortedException(TransactionId id, Outcome outcome) {
    super(id, outcome, "aborted with " + outcome.getReason());
  }

  public AbortReason getReason() {
    return getOutcome().getReason();
  }
}
