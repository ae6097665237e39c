package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TransactionId;

/** The transaction cannot be resumed, extended or read in, because it has committed. */
public final class AlreadyCommittedException extends OutcomeException {
  private static final long serialVersionUID = 1;

  AlreadyCommittedException(TransactionId id, Outcome outcome) {
    super(id, outcome, "has already committed");
  }
}
