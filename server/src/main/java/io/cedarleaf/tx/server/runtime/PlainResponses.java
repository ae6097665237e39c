package io.cedarleaf.tx.server.runtime;

import io.cedarleaf.tx.api.MessageValues;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.request.ResponseSubstitute;
import io.cedarleaf.tx.server.runtime.RequestDispatcher.ResponseReceiver;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;

/** Passes responses to a receiver whose caller cannot read envelopes, with plain values. */
record PlainResponses(ResponseReceiver receiver, NodeMemoryBudget budget)
    implements ResponseReceiver {
  /** Decompressing this takes about as long as a handoff to another thread. */
  private static final int MAX_INLINE_BYTES = 16 << 10;

  @Override
  public void acceptResponse(ClientResponse response, Executor afterTurn) {
    long plainBytes = response.measureEnvelopes();
    if (plainBytes == 0) {
      receiver.acceptResponse(response, afterTurn);
      return;
    }
    if (plainBytes <= MAX_INLINE_BYTES) {
      receiver.acceptResponse(
          response.replaceBody(MessageValues.decodeResponse(copyBody(response))), afterTurn);
      return;
    }
    long chargeBytes = budget.estimateCharge(plainBytes + response.getSerializedSize());
    // mutation envelope-response-budget: replace condition with `false`
    if (!budget.tryCharge(Use.LOADS, chargeBytes, chargeBytes)) {
      receiver.acceptResponse(
          response.replaceBody(
              ResponseSubstitute.createSubstitute(
                  response.getRequestType(), response.getMessage(), budget)),
          afterTurn);
      return;
    }
    ClientResponse copy = response.replaceBody(copyBody(response));
    ForkJoinPool.commonPool().execute(() -> sendLargeResponse(copy, chargeBytes));
  }

  private void sendLargeResponse(ClientResponse stored, long chargeBytes) {
    ClientResponse plain;
    try {
      plain = stored.replaceBody(MessageValues.decodeResponse(stored.getMessage()));
    } finally {
      // The receiver charges what it retains.
      budget.release(Use.LOADS, chargeBytes);
    }
    receiver.acceptResponse(plain, Runnable::run);
  }

  /** Includes the hints, which replaceBody drops. */
  private static Response copyBody(ClientResponse response) {
    return response.decode().toBuilder().clearRequestId().build();
  }
}
