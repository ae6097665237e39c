package io.cedarleaf.tx.transaction.gateway;

import static io.cedarleaf.tx.transaction.runtime.CongestionDetector.HIGH_LOAD;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.wire.FeedRequests;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Delays the pages of backups and of feeds' snapshots while a loop is congested, so that they lag
 * and leave the time to commits. Their readers wait for each page, so a delay lowers their rate.
 * The node's memory budget bounds the waiting requests.
 */
final class BulkReadGate {
  /** Under a lasting congestion, a reader still gets a page this often. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(1);

  /** A delay takes at most this part of a request's timeout. */
  private static final int TIMEOUT_DIVISOR = 4;

  private final ProtocolContext context;
  private final ShardRpcClient rpcClient;
  private final Consumer<ClientRequest> admission;
  private List<ClientRequest> waitingRequests = new ArrayList<>();

  BulkReadGate(
      ProtocolContext context, ShardRpcClient rpcClient, Consumer<ClientRequest> admission) {
    this.context = context;
    this.rpcClient = rpcClient;
    this.admission = admission;
  }

  /** Passes request to admission, now or at a later tick. */
  void addRequest(ClientRequest request) {
    // mutation feed-yield: replace condition with `false`
    if (isBulkRead(request) && isCongested()) {
      context.countEvent(Event.BULK_READ_DELAYED);
      waitingRequests.add(request);
    } else {
      admission.accept(request);
    }
  }

  void tick() {
    if (waitingRequests.isEmpty()) {
      return;
    }
    boolean isCongested = isCongested();
    List<ClientRequest> requests = waitingRequests;
    waitingRequests = new ArrayList<>();
    for (ClientRequest request : requests) {
      long delayNanos = Math.min(MAX_DELAY_NANOS, request.getTimeoutNanos() / TIMEOUT_DIVISOR);
      if (isCongested && !context.hasPassed(request.arrivalNanos + delayNanos)) {
        waitingRequests.add(request);
      } else {
        admission.accept(request);
      }
    }
  }

  private static boolean isBulkRead(ClientRequest request) {
    return (request.type == Request.BodyCase.READ_FEED
            && FeedRequests.isInSnapshot(request.getMessage().getReadFeed().getPosition()))
        || (request.type == Request.BodyCase.MAINTENANCE
            && request.getMessage().getMaintenance().hasReadPage());
  }

  /** Considers this loop, and each leader that has reported its load recently. */
  private boolean isCongested() {
    for (int shard = 0; shard < context.shardMap.getShardCount(); shard++) {
      if (rpcClient.getLoad(shard) >= HIGH_LOAD
          && rpcClient.hasReplied(shard, CreditQueue.PERIOD_NANOS)) {
        return true;
      }
    }
    return context.congestion.getLoad() >= HIGH_LOAD;
  }
}
