package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.raft.proto.VoteGrant;
import io.cedarleaf.tx.raft.proto.VoteRequest;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One pre-vote or vote that this replica has called. */
final class Election {
  private final ReplicaState state;
  private final VoteRequest request;
  private final Map<Integer, Long> grantNonces = new TreeMap<>();
  private final Set<Integer> recoveredVoterIds = new TreeSet<>();
  private final Set<Integer> lostVoterIds = new TreeSet<>();

  Election(ReplicaState state, boolean preVote, boolean transfer) {
    this.state = state;
    request =
        VoteRequest.newBuilder()
            .setPreVote(preVote)
            .setTransfer(transfer)
            .setLastPosition(state.log.getPosition(state.log.getLastIndex()))
            .addAllVoterIds(state.getVoterIds())
            .build();
    grantNonces.put(state.nodeId, state.nonce);
    recoveredVoterIds.add(state.nodeId);
  }

  boolean isPreVote() {
    return request.getPreVote();
  }

  /** Asks each voter that has not granted its vote yet. */
  void requestVotes() {
    for (int voterId : request.getVoterIdsList()) {
      if (!grantNonces.containsKey(voterId)) {
        state.queueMessage(state.createMessage(voterId).setVoteRequest(request));
      }
    }
  }

  void handleGrant(RaftMessage message) {
    VoteGrant grant = message.getVoteGrant();
    // An earlier start may have asked in the same term, with a longer log than this one has.
    if (grant.getRequestNonce() != state.nonce) {
      return;
    }
    if (grant.getPreVote() == isPreVote()) {
      grantNonces.put(message.getSourceId(), message.getNonce());
      if (message.getLost()) {
        lostVoterIds.add(message.getSourceId());
      }
      if (!message.getRecovering()) {
        recoveredVoterIds.add(message.getSourceId());
      }
    }
  }

  boolean isWon() {
    return state.isHardStateDurable()
        && (isUnanimous() || (!state.recovering && state.hasMajority(recoveredVoterIds::contains)));
  }

  /** Returns the nonce of each voter's grant if all voters granted, and otherwise nothing. */
  Map<Integer, Long> getUnanimousNonces() {
    return isUnanimous() ? grantNonces : Map.of();
  }

  /** If the lost voters could have been a commit quorum, even the newest log may lack a commit. */
  private boolean isUnanimous() {
    return grantNonces.keySet().containsAll(request.getVoterIdsList())
        && !state.hasMajority(id -> id == state.nodeId ? state.lost : lostVoterIds.contains(id));
  }
}
