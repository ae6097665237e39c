package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.workload.Statistics.Event;

/** Classifies responses. */
final class Replies {
  private Replies() {}

  static boolean isCommitted(Outcome outcome) {
    return outcome.getStatus() == TransactionStatus.COMMITTED;
  }

  static boolean isConflict(Outcome outcome) {
    return outcome.getReason() == AbortReason.ABORT_REASON_CONFLICT;
  }

  static boolean isFinal(Outcome outcome) {
    return isCommitted(outcome) || outcome.getStatus() == TransactionStatus.ABORTED;
  }

  static Event classifyFailure(Response response) {
    if (response.hasOutcome()) {
      return isFinal(response.getOutcome()) ? Event.ABORT : Event.UNKNOWN;
    }
    return switch (response.getRefusal().getCode()) {
      case OVERLOADED, UNAVAILABLE, DISK_FULL -> Event.REFUSAL;
      default -> Event.ERROR;
    };
  }

  static String describeResponse(Response response) {
    if (response.hasRefusal()) {
      return response.getRefusal().getCode() + ": " + response.getRefusal().getMessage();
    }
    return response.hasOutcome()
        ? describeOutcome(response.getOutcome())
        : response.getBodyCase().toString();
  }

  static String describeOutcome(Outcome outcome) {
    return switch (outcome.getStatus()) {
      case COMMITTED -> "COMMITTED at " + outcome.getCommitTimestamp();
      case ABORTED -> (outcome.getReason() + " " + outcome.getMessage()).strip();
      default -> (outcome.getStatus() + " " + outcome.getMessage()).strip();
    };
  }
}
