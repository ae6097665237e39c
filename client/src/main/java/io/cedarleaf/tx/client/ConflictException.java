package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.List;

/** A condition failed, and the transaction is aborted. Read again and use a new ID. */
public final class ConflictException extends OutcomeException {
  private static final long serialVersionUID = 1;

  ConflictException(TransactionId id, Outcome outcome) {
    super(
        id,
        outcome,
        "conflicts"
            + outcome.getConflictsList().stream()
                .findFirst()
                .map(ConflictException::formatConflict)
                .orElse(""));
  }

  public List<Conflict> getConflicts() {
    return getOutcome().getConflictsList();
  }

  private static String formatConflict(Conflict conflict) {
    return " on partition="
        + conflict.getKey().getPartition()
        + " item="
        + conflict.getKey().getItem()
        + " expected_version="
        + Versions.formatVersion(conflict.getExpectedVersion())
        + " current_version="
        + Versions.formatVersion(conflict.getCurrentVersion());
  }
}
