package io.cedarleaf.tx.server.request;

import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.transaction.runtime.Messages;

/** The small response that is sent in place of one for which the memory budget has no room. */
public final class ResponseSubstitute {
  /** The charge of its request has covered a response of this size. */
  // mutation budget-large-outcomes: replace `1 << 10` with `Integer.MAX_VALUE`
  private static final int MAX_PREPAID_BYTES = 1 << 10;

  private ResponseSubstitute() {}

  /** Any other response is small, or in proportion to its request, and is always sent. */
  public static boolean isReplaceable(Request.BodyCase requestType, Response response) {
    return RequestExecutor.isReadOnly(requestType)
        || ((response.hasOutcome() || response.hasClusterMap() || response.hasBackupPage())
            && response.getSerializedSize() > MAX_PREPAID_BYTES);
  }

  /** A refusal would say that the request had no effect, so an outcome becomes UNKNOWN. */
  public static Response createSubstitute(
      Request.BodyCase requestType, Response response, NodeMemoryBudget budget) {
    if (RequestExecutor.isReadOnly(requestType) || !response.hasOutcome()) {
      return Messages.createRefusal(RefusalCode.OVERLOADED, budget.describeShortage("the result"));
    }
    return Messages.createResponse(
        Outcome.newBuilder()
            .setStatus(TransactionStatus.UNKNOWN)
            .setMessage(budget.describeShortage("the outcome") + " under the same ID"));
  }
}
