package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one shard, and which node has recently served the shard's calls.
 *
 * <p>A node can answer probes and still serve nothing: it may be cut off from its peers, or have a
 * long admission queue. Only an answer through another node tells that from a shard that is down.
 * So the client queries another node for the leader of a stalled shard, and moves the calls if the
 * leader is elsewhere. See journal/client-failover.md.
 */
final class Route {
  /** A shard is stalled if none of its calls has been served for this long. */
  static final long STALL_NANOS = 500_000_000;

  private static final long QUERY_INTERVAL_NANOS = 250_000_000;
  private static final int QUERY_TIMEOUT_MILLIS = 1_000;

  /** For this long, only other nodes must have served the shard before a node loses its calls. */
  private static final long TAKEOVER_NANOS = 200_000_000;

  /** The presumed leader is first. */
  final List<Node> replicas = new ArrayList<>();

  /** The term of the newest leader that a cluster map has named. */
  long term;

  private final int shard;
  private @Nullable Node lastServer;

  /** Every call that was served from this time on was served through lastServer. */
  private long lastServerSinceNanos;

  private long lastServedNanos;
  private long nextQueryNanos;

  Route(int shard) {
    this.shard = shard;
  }

  /** Replaces the replicas, and keeps the presumed leader if it is one of them. */
  void setReplicas(List<Node> nodes) {
    Node leader = replicas.isEmpty() ? null : replicas.get(0);
    replicas.clear();
    replicas.addAll(nodes);
    if (leader != null && nodes.contains(leader)) {
      setLeader(leader);
    }
  }

  void setLeader(Node leader) {
    replicas.remove(leader);
    replicas.add(0, leader);
  }

  void recordServed(Node node, long nowNanos) {
    if (!node.equals(lastServer)) {
      lastServer = node;
      lastServerSinceNanos = nowNanos;
    }
    lastServedNanos = nowNanos;
    node.lastServedNanos = nowNanos;
    node.stalled = false;
  }

  /** Returns whether another node has taken over the shard since call was sent. */
  boolean hasNewerLeader(Call call, long waitedNanos, long nowNanos) {
    if (call.node != null
        && call.node.stalled
        && !replicas.isEmpty()
        && !replicas.get(0).available) {
      // The leader is reachable only through other nodes, which take turns in serving the shard.
      return waitedNanos >= STALL_NANOS && call.sentNanos + STALL_NANOS < lastServedNanos;
    }
    return waitedNanos >= STALL_NANOS
        && !replicas.isEmpty()
        && replicas.get(0).available
        && !replicas.get(0).equals(call.node)
        && lastServer != null
        && !lastServer.equals(call.node)
        && call.sentNanos < lastServedNanos
        && nowNanos - lastServerSinceNanos >= TAKEOVER_NANOS;
  }

  /** Returns whether to send a leader query for a call that has waited for waitedNanos. */
  boolean needsLeaderQuery(long waitedNanos, long nowNanos) {
    return waitedNanos >= STALL_NANOS
        && nowNanos - lastServedNanos >= STALL_NANOS
        && nowNanos >= nextQueryNanos;
  }

  /**
   * Returns a request that only the shard's leader can answer and that changes nothing: an
   * inspection of an unused ID. Its request_id is shard + 1, which belongs to no call.
   */
  Request startLeaderQuery(long nowNanos) {
    nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
    int offset = shard - Sharding.getSlot(TransactionIds.createId(0, 0));
    TransactionId id = TransactionIds.createId(0, Math.floorMod(offset, Sharding.SLOT_COUNT));
    return Request.newBuilder()
        .setRequestId(shard + 1L)
        .setTimeoutMillis(QUERY_TIMEOUT_MILLIS)
        .setInspect(InspectRequest.newBuilder().setId(id))
        .build();
  }
}
