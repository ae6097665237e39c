package io.cedarleaf.tx.transaction.gateway;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A client's request on the node that received it, from admission to its one response. */
final class ClientRequest {
  /** A leader's timeout ends earlier by this much, or by a fifth, so that its answer arrives. */
  private static final int REPLY_MARGIN_MILLIS = 250;

  /** A request costs one unit, and one more for each such number of bytes or keys. */
  private static final int BYTES_PER_COST_UNIT = 16 << 10;

  private static final int KEYS_PER_COST_UNIT = 5;

  final Request request;

  /** The shards that the request names. The first is the one that a forwarded request goes to. */
  final int[] shards;

  final int sizeBytes;

  /** An estimate of the work, in small requests. */
  final int cost;

  final long arrivalNanos;
  final long deadlineNanos;

  /** When the request left the admission queue. */
  long startNanos;

  private final LoopContext context;
  private final Consumer<Response> callback;
  private boolean finished;

  ClientRequest(LoopContext context, Request request, Consumer<Response> callback) {
    this.context = context;
    this.request = request;
    this.callback = callback;
    this.shards = findShards(context, request);
    this.sizeBytes = request.getSerializedSize();
    this.cost = 1 + sizeBytes / BYTES_PER_COST_UNIT + shards.length / KEYS_PER_COST_UNIT;
    this.arrivalNanos = context.getNowNanos();
    this.deadlineNanos =
        context.getDeadlineNanos(
            request.getTimeoutMillis() == 0
                ? Limits.DEFAULT_TIMEOUT_MILLIS
                : request.getTimeoutMillis());
  }

  private static int[] findShards(LoopContext context, Request request) {
    if (request.hasRead()) {
      List<Key> keys = request.getRead().getKeysList();
      int[] shards = new int[keys.size()];
      Arrays.setAll(shards, index -> context.getShard(keys.get(index).getPartition()));
      return shards;
    }
    List<Step> steps = request.getCommit().getStepsList();
    int[] shards = new int[1 + steps.size()];
    shards[0] = Sharding.getPreferredGroup(request, context.map.getShardsCount());
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      shards[1 + index] =
          step.hasKey() ? context.getShard(step.getKey().getPartition()) : shards[0];
    }
    return shards;
  }

  boolean isActive() {
    return !finished;
  }

  /** Returns the call that forwards body, with the time that is left as its timeout. */
  Call.Builder createCall(Request body) {
    int remainingMillis = context.getRemainingMillis(deadlineNanos);
    int timeoutMillis = remainingMillis - Math.min(REPLY_MARGIN_MILLIS, remainingMillis / 5);
    return Call.newBuilder().setRequest(body.toBuilder().setTimeoutMillis(timeoutMillis));
  }

  void sendResponse(Response.Builder response) {
    finished = true;
    callback.accept(response.setRequestId(request.getRequestId()).build());
  }
}
