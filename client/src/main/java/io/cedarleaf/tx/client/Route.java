package io.cedarleaf.tx.client;

import java.util.ArrayList;
import java.util.List;

/** The replicas of one shard, and its presumed leader. */
final class Route {
  /** A former leader forwards its calls, so they are resent only if it answers none this long. */
  static final long STALL_NANOS = 500_000_000;

  /** The presumed leader is first. */
  final List<Node> replicas = new ArrayList<>();

  /** The term of the newest leader that a cluster map has named. */
  long term;

  /**
   * When a node last named a new leader. A leader that the client has inferred from a resend does
   * not count, or resends would cause further resends.
   */
  long leaderChangeNanos;

  /** When a node last answered a call that it had forwarded. */
  long forwardNanos;

  /** Replaces the replicas, and keeps the presumed leader if it is one of them. */
  void setReplicas(List<Node> nodes) {
    Node leader = replicas.isEmpty() ? null : replicas.get(0);
    replicas.clear();
    replicas.addAll(nodes);
    if (leader != null && nodes.contains(leader)) {
      setLeader(leader);
    }
  }

  /** Returns whether the presumed leader has changed. */
  boolean setLeader(Node leader) {
    if (replicas.indexOf(leader) == 0) {
      return false;
    }
    replicas.remove(leader);
    replicas.add(0, leader);
    return true;
  }

  /** Returns a time before which {@link #hasNewerLeader} is false, whatever hints arrive. */
  long getEarliestMoveNanos(Call call, long nowNanos) {
    return STALL_NANOS
        + (call.sentNanos < leaderChangeNanos
            ? Math.max(leaderChangeNanos, forwardNanos)
            : nowNanos);
  }

  /** Returns whether call is stalled, and another node has taken over the shard since its send. */
  boolean hasNewerLeader(Call call, long nowNanos) {
    return call.sentNanos < leaderChangeNanos
        && nowNanos - Math.max(leaderChangeNanos, forwardNanos) >= STALL_NANOS
        && call.getWaitedNanos(nowNanos) >= STALL_NANOS
        && !replicas.isEmpty()
        && replicas.get(0).isServing()
        && !replicas.get(0).equals(call.getNode());
  }
}
