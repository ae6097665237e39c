package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.WitnessReply;
import io.cedarleaf.tx.raft.proto.WitnessRequest;
import io.cedarleaf.tx.raft.proto.WitnessUpdate;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * A leader's further condition for commits and confirmations: beside a quorum of the voters, either
 * every member or a majority of the witnesses has acknowledged them.
 */
final class WitnessReplicator {
  /** With fewer, a recovery could use a removed member and an old copy of another. */
  private static final int MIN_MEMBER_COUNT = 3;

  private static final int REFRESH_HEARTBEAT_COUNT = 10;

  /** If true, a responsive member gets until the next tick before the witnesses are asked. */
  private static final boolean IS_LAZY = Boolean.getBoolean("cedartx.witnesses.lazy");

  private static final class Progress {
    long storedIndex;
    long acknowledgedRound;
    boolean isWaiting;
  }

  private final ReplicaState state;
  private final ReplicatorSet peers;
  private final Map<Integer, Progress> progressById = new HashMap<>();
  private long quorumIndex;
  private long quorumRound;
  private long membersIndex;
  private long membersRound;
  private long tickIndex;
  private long tickRound;
  private int heartbeatCount;
  private boolean isRefreshDue;

  WitnessReplicator(ReplicaState state, ReplicatorSet peers) {
    this.state = state;
    this.peers = peers;
  }

  /**
   * A quorum of the voters has stored index, which is of this term. Returns the committed index.
   */
  long limitIndex(long index) {
    // mutation witness-commit: replace condition with `true`
    if (!WitnessSets.hasWitnesses(state.log.getMembership())) {
      return index;
    }
    quorumIndex = Math.max(quorumIndex, index);
    membersIndex = getMembersValue(state.log.getDurableIndex(), Replicator::getMatchIndex);
    return Math.min(index, Math.max(membersIndex, getWitnessValue(each -> each.storedIndex)));
  }

  long limitRound(long round) {
    // mutation witness-confirmation: replace condition with `true`
    if (!WitnessSets.hasWitnesses(state.log.getMembership())) {
      return round;
    }
    quorumRound = Math.max(quorumRound, round);
    membersRound = getMembersValue(round, Replicator::getAcknowledgedRound);
    return Math.min(round, Math.max(membersRound, getWitnessValue(each -> each.acknowledgedRound)));
  }

  void tick(boolean heartbeatDue) {
    tickIndex = quorumIndex;
    tickRound = quorumRound;
    if (heartbeatDue) {
      progressById.values().forEach(progress -> progress.isWaiting = false);
      isRefreshDue |= heartbeatCount++ % REFRESH_HEARTBEAT_COUNT == 0 || progressById.isEmpty();
    }
  }

  /**
   * A witness gets only a position that a quorum holds, or a missing leader could alone have it.
   */
  void flush(long confirmedRound) {
    Membership membership = state.log.getMembership();
    if (!WitnessSets.hasWitnesses(membership)) {
      return;
    }
    boolean waitsForTick =
        IS_LAZY && peers.getReplicators().stream().allMatch(Replicator::isResponsive);
    long dueIndex = waitsForTick ? tickIndex : quorumIndex;
    long dueRound = waitsForTick ? tickRound : quorumRound;
    boolean needsIndex = dueIndex > state.log.getCommitIndex();
    boolean needsRound = dueRound > confirmedRound;
    if (!needsIndex && !needsRound && !isRefreshDue) {
      return;
    }
    for (int nodeId : WitnessSets.listIds(membership)) {
      Progress progress = progressById.computeIfAbsent(nodeId, _ -> new Progress());
      if (!progress.isWaiting
          && (isRefreshDue
              || (needsIndex && progress.storedIndex < dueIndex)
              || (needsRound && progress.acknowledgedRound < dueRound))) {
        progress.isWaiting = true;
        var update = WitnessUpdate.newBuilder().setRound(quorumRound);
        if (quorumIndex > 0 && (needsIndex || isRefreshDue || progress.storedIndex == 0)) {
          update.getPositionBuilder().setIndex(quorumIndex).setTerm(state.getTerm());
        }
        state.queueMessage(
            nodeId,
            ControlMessage.newBuilder()
                .setWitnessRequest(WitnessRequest.newBuilder().setUpdate(update)));
      }
    }
    isRefreshDue = false;
  }

  /** reply answers an update of this term. */
  void handleReply(int nodeId, WitnessReply reply) {
    Progress progress = progressById.get(nodeId);
    if (progress == null || reply.getState().getTerm() != state.getTerm()) {
      return;
    }
    progress.isWaiting = false;
    progress.acknowledgedRound =
        Math.max(progress.acknowledgedRound, reply.getRequest().getUpdate().getRound());
    if (reply.getState().getPosition().getTerm() == state.getTerm()) {
      progress.storedIndex =
          Math.max(progress.storedIndex, reply.getState().getPosition().getIndex());
    }
  }

  private long getMembersValue(long ownValue, ToLongFunction<Replicator> peerValue) {
    Membership membership = state.log.getMembership();
    if (membership.getVoterIdsCount()
            + membership.getLearnerIdsCount()
            + membership.getDemotedIdsCount()
        < MIN_MEMBER_COUNT) {
      return 0;
    }
    long lowest = ownValue;
    long secondLowest = Long.MAX_VALUE;
    for (Replicator replicator : peers.getReplicators()) {
      long value = peerValue.applyAsLong(replicator);
      secondLowest = Math.min(secondLowest, Math.max(lowest, value));
      lowest = Math.min(lowest, value);
    }
    // A recovery from four or more voters uses three, so one member may lack the entry.
    Membership committed = state.log.getMembershipAt(state.log.getCommitIndex());
    return Math.min(membership.getVoterIdsCount(), committed.getVoterIdsCount()) >= 4
        ? secondLowest
        : lowest;
  }

  private long getWitnessValue(ToLongFunction<Progress> getter) {
    return WitnessSets.getReachedValue(
        state.log.getMembership(),
        nodeId -> {
          Progress progress = progressById.get(nodeId);
          return progress == null ? 0 : getter.applyAsLong(progress);
        });
  }
}
