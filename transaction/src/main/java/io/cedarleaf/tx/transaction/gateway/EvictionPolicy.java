package io.cedarleaf.tx.transaction.gateway;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses which of the requests that wait for the end of an outage must free their memory, before
 * any other request is refused for lack of it.
 */
record EvictionPolicy(ProtocolContext context, ShardRpcClient rpcClient) {
  /** What the memory budget charges for a request besides its size. */
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  /** While the node's budget is low, the candidates of each loop may keep this fraction of it. */
  private static final int BUDGET_DIVISOR = 32;

  /** requestCount and requestBytes are those of all requests of the loop. */
  boolean isMemoryLow(int requestCount, long requestBytes) {
    return requestCount > context.options.maxRequestCount() / 2
        || requestBytes > context.options.maxRequestBytes() / 2
        || context.memory.isBudgetLow();
  }

  /** Returns the largest of candidates, until the others use under half of each limit. */
  Set<ClientRequest> selectVictims(List<ClientRequest> candidates) {
    int excessCount = candidates.size() - context.options.maxRequestCount() / 2;
    long excessBytes = -context.options.maxRequestBytes() / 2;
    long budgetBytes = context.environment.getMemoryBudget().getLimitBytes();
    long excessCharge = -budgetBytes / (context.memory.isBudgetLow() ? BUDGET_DIVISOR : 1);
    for (ClientRequest request : candidates) {
      excessBytes += request.sizeBytes;
      excessCharge += estimateCharge(request);
    }
    if (excessCount <= 0 && excessBytes <= 0 && excessCharge <= 0) {
      return Set.of();
    }
    // The margin spares the next ticks another sort.
    excessCount += excessCount > 0 ? candidates.size() / 16 : 0;
    Set<ClientRequest> victims = new LinkedHashSet<>();
    for (ClientRequest request :
        candidates.stream()
            .filter(this::canEvict)
            .sorted(Comparator.comparingLong(this::estimateCharge).reversed())
            .toList()) {
      if (excessCount <= 0 && excessBytes <= 0 && excessCharge <= 0) {
        break;
      }
      victims.add(request);
      excessCount--;
      excessBytes -= request.sizeBytes;
      excessCharge -= estimateCharge(request);
    }
    return victims;
  }

  /**
   * A leader keeps the call of an evicted request until its deadline. It has charged that call only
   * if the call is large and from another node, and ends its other large calls itself.
   */
  private boolean canEvict(ClientRequest request) {
    boolean isWrite =
        request.type == Request.BodyCase.COMMIT || request.type == Request.BodyCase.STAGE;
    return !request.isActive()
        || request.getResultBytes() > NodeMemoryBudget.MAX_SMALL_BYTES
        || (isWrite
            && request.sizeBytes > NodeMemoryBudget.MAX_SMALL_BYTES
            && rpcClient.getLeaderId(request.shards[0]) != context.environment.getNodeId());
  }

  private long estimateCharge(ClientRequest request) {
    return REQUEST_OVERHEAD_BYTES
        + context.environment.getMemoryBudget().estimateCharge(request.sizeBytes)
        + request.getResultBytes();
  }
}
