package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TransactionId;

/** A failure that reports the outcome of one transaction. */
public abstract class OutcomeException extends CedartxException {
  private static final long serialVersionUID = 1;

  private final TransactionId transactionId;
  private final Outcome outcome;

  OutcomeException(TransactionId transactionId, Outcome outcome, String description) {
    super(
        "transaction "
            + TransactionIds.formatId(transactionId)
            + " "
            + description
            + (outcome.getMessage().isEmpty() ? "" : ": " + outcome.getMessage()));
    this.transactionId = transactionId;
    this.outcome = outcome;
  }

  public TransactionId getTransactionId() {
    return transactionId;
  }

  public Outcome getOutcome() {
    return outcome;
  }
}
