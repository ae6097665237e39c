package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TransactionId;

/** The transaction may have committed or may yet. Resend it under its ID, or call getStatus. */
public final class UnknownOutcomeException extends OutcomeException {
  private static final long serialVersionUID = 1;

  UnknownOutcomeException(TransactionId id, Outcome outcome) {
    super(id, outcome, "has an unknown outcome");
  }
}
