package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.Membership;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's replicators, one for each other member, and the quorums that they form with it. */
final class ReplicatorSet {
  private final ReplicaState state;
  private final Map<Integer, Replicator> replicators = new TreeMap<>();
  private final Quorum quorum = new Quorum(this::getProcess);
  // Increases across all peers, so that a peer that is removed and added again reuses no epoch.
  private long lastEpoch;

  ReplicatorSet(ReplicaState state) {
    this.state = state;
  }

  /** Follows the membership. A new peer is presumed to be the process that it names. */
  void updateMembers() {
    Membership membership = state.log.getMembership();
    Set<Integer> peerIds = Memberships.getMemberIds(membership);
    peerIds.remove(state.nodeId);
    replicators.keySet().retainAll(peerIds);
    for (int peerId : peerIds) {
      var named = new ReplicaProcess(Memberships.getNonce(membership, peerId), false);
      replicators.computeIfAbsent(
          peerId, id -> new Replicator(state, id, named, () -> ++lastEpoch));
    }
  }

  @Nullable Replicator getReplicator(int nodeId) {
    return replicators.get(nodeId);
  }

  Collection<Replicator> getReplicators() {
    return replicators.values();
  }

  /** Returns the newest known process of memberId, which may be this node. */
  ReplicaProcess getProcess(int memberId) {
    Replicator replicator = replicators.get(memberId);
    return replicator == null ? state.admission.getProcess() : replicator.getProcess();
  }

  /** Returns whether nodeId is a voter whose newest known process does not count. */
  boolean isAwaitingAdmission(int nodeId) {
    return !quorum.isCounted(state.log.getMembership(), nodeId)
        && state.getVoterIds().contains(nodeId);
  }

  /**
   * Returns whether this leader and the peers that satisfy predicate are a quorum of membership.
   */
  boolean hasQuorum(Membership membership, Predicate<Replicator> predicate) {
    return quorum.isReached(
        membership,
        nodeId -> {
          Replicator replicator = replicators.get(nodeId);
          return replicator == null || predicate.test(replicator);
        });
  }

  /** Returns the highest value that a quorum has reached. */
  long getQuorumValue(long ownValue, ToLongFunction<Replicator> peerValue) {
    return quorum.getReachedValue(
        state.log.getMembership(),
        nodeId -> {
          Replicator replicator = replicators.get(nodeId);
          return replicator == null ? ownValue : peerValue.applyAsLong(replicator);
        });
  }
}
