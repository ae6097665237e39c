package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's replicators, one for each other member, and the quorums that they form with it. */
final class ReplicatorSet {
  private final ReplicaState state;
  private final List<Replicator> replicators = new ArrayList<>();
  private final Quorum quorum = new Quorum(this::getNonce);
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
    replicators.removeIf(replicator -> !peerIds.remove(replicator.getTargetId()));
    for (int peerId : peerIds) {
      long namedNonce = Memberships.getNonce(membership, peerId);
      replicators.add(new Replicator(state, peerId, namedNonce, () -> ++lastEpoch));
    }
    replicators.sort(Comparator.comparingInt(Replicator::getTargetId));
  }

  @Nullable Replicator getReplicator(int nodeId) {
    for (int index = 0; index < replicators.size(); index++) {
      Replicator replicator = replicators.get(index);
      if (replicator.getTargetId() == nodeId) {
        return replicator;
      }
    }
    return null;
  }

  List<Replicator> getReplicators() {
    return replicators;
  }

  /** Returns the newest known process of memberId, which may be this node. */
  long getNonce(int memberId) {
    Replicator replicator = getReplicator(memberId);
    return replicator == null ? state.nonce : replicator.getNonce();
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
    return quorum.getReachedValue(
            membership, combineValues(() -> 1, peer -> predicate.test(peer) ? 1 : 0))
        > 0;
  }

  /** Returns a query, which allocates nothing, for the highest value that a quorum has reached. */
  LongSupplier createQuorumQuery(LongSupplier ownValue, ToLongFunction<Replicator> peerValue) {
    IntToLongFunction valuesById = combineValues(ownValue, peerValue);
    // mutation raft-recovering-acknowledgment: replace `state.log.getMembership()` with
    // `Memberships.assignNonces(state.log.getMembership(), this::getNonce)`
    return () -> quorum.getReachedValue(state.log.getMembership(), valuesById);
  }

  private IntToLongFunction combineValues(
      LongSupplier ownValue, ToLongFunction<Replicator> peerValue) {
    return nodeId -> {
      Replicator replicator = getReplicator(nodeId);
      return replicator == null ? ownValue.getAsLong() : peerValue.applyAsLong(replicator);
    };
  }
}
