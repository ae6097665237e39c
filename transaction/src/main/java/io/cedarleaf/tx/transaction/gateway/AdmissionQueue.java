package io.cedarleaf.tx.transaction.gateway;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The requests that wait for admission: in arrival order per shard, and round-robin over shards. In
 * one queue, the backlog that clients resend after a hot shard's failover would delay every other
 * shard of the loop. See journal/client-failover.md.
 */
final class AdmissionQueue {
  /** Each shard that has had a request. Never iterated. */
  private final Int2ObjectHashMap<ArrayDeque<ClientRequest>> queuesByShard =
      new Int2ObjectHashMap<>();

  /** The queues that are not empty, in the order in which they are served. */
  private final ArrayDeque<ArrayDeque<ClientRequest>> activeQueues = new ArrayDeque<>();

  boolean isEmpty() {
    return activeQueues.isEmpty();
  }

  void add(ClientRequest client) {
    var queue = queuesByShard.computeIfAbsent(client.shards[0], _ -> new ArrayDeque<>());
    if (queue.isEmpty()) {
      activeQueues.add(queue);
    }
    queue.add(client);
  }

  ClientRequest remove() {
    ArrayDeque<ClientRequest> queue = activeQueues.remove();
    ClientRequest client = queue.remove();
    if (!queue.isEmpty()) {
      activeQueues.add(queue);
    }
    return client;
  }

  /** Gives the oldest requests of each shard to receiver, for as long as they match. */
  void removeOldest(Predicate<ClientRequest> filter, Consumer<ClientRequest> receiver) {
    for (int count = activeQueues.size(); count > 0; count--) {
      ArrayDeque<ClientRequest> queue = activeQueues.remove();
      while (!queue.isEmpty() && filter.test(queue.element())) {
        receiver.accept(queue.remove());
      }
      if (!queue.isEmpty()) {
        activeQueues.add(queue);
      }
    }
  }
}
