package io.cedarleaf.tx.transaction.maintenance;

import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StoredOutcome;

/** Converts the outcomes of a backup for cluster version 1, which lacks abort_delay. */
public final class AbortDelays {
  private AbortDelays() {}

  /** Adds each abort_delay in request to its abort_timestamp, which keeps the outcome as long. */
  public static void foldDelays(RestoreRequest.Builder request) {
    if (request.hasLoad()) {
      request.getLoadBuilder().getOutcomesBuilderList().forEach(AbortDelays::foldDelay);
    } else if (request.hasApply()) {
      for (FeedTransaction.Builder transaction :
          request.getApplyBuilder().getTransactionsBuilderList()) {
        if (transaction.getOutcome().getAbortDelay() != 0) {
          foldDelay(transaction.getOutcomeBuilder());
        }
      }
    }
  }

  private static void foldDelay(StoredOutcome.Builder outcome) {
    outcome
        .setAbortTimestamp(outcome.getAbortTimestamp() + outcome.getAbortDelay())
        .clearAbortDelay();
  }
}
