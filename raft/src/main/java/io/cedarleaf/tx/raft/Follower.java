package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.AppendRequest;
import io.cedarleaf.tx.raft.proto.AppendResponse;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import org.jspecify.annotations.Nullable;

/** Accepts the entries of one leader in one term, and acknowledges them once they are durable. */
final class Follower {
  private final ReplicaState state;
  private final RaftLog log;
  private final int leaderId;
  private final long term;
  // The log in memory equals the leader's up to this index.
  private long matchIndex;
  private long acknowledgedIndex;
  private long round;
  private long epoch;
  private @Nullable LogPosition rejectionHint;
  private boolean responseDue;

  Follower(ReplicaState state, int leaderId) {
    this.state = state;
    this.leaderId = leaderId;
    log = state.log;
    term = state.getTerm();
  }

  long getTerm() {
    return term;
  }

  void handleAppend(AppendRequest request) {
    boolean isNewRound = request.getRound() > round;
    responseDue |= request.getEntriesCount() == 0;
    round = Math.max(round, request.getRound());
    if (request.getEpoch() > epoch) {
      epoch = request.getEpoch();
      rejectionHint = null;
    }
    if (state.applier.isStoreErased()) {
      // Entries would let this replica hold the only electable log while it is unable to lead.
      responseDue = true;
    } else if (log.containsEntry(request.getPreviousIndex(), request.getPreviousTerm())) {
      appendEntries(request);
      // Otherwise the acknowledgment of the entries confirms the round, which saves a packet.
      responseDue |= isNewRound && getDurableMatchIndex() == matchIndex;
    } else if (request.getEpoch() == epoch) {
      long candidate =
          log.findMatchCandidate(request.getPreviousIndex(), request.getPreviousTerm());
      rejectionHint = log.getPosition(Math.max(candidate, log.getBaseIndex()));
      responseDue = true;
    }
  }

  void flush(RaftEffects effects) {
    long durableMatchIndex = getDurableMatchIndex();
    if (!state.isHardStateDurable() || (!responseDue && durableMatchIndex == acknowledgedIndex)) {
      return;
    }
    var response =
        AppendResponse.newBuilder()
            .setMatchIndex(durableMatchIndex)
            .setRound(round)
            .setEpoch(epoch);
    if (state.applier.isStoreErased()) {
      response.setSnapshotRequest(log.getPosition(log.getCommitIndex()));
    }
    if (rejectionHint != null) {
      response.setRejectionHint(rejectionHint);
    }
    effects.sendMessage(state.createMessage(leaderId).setAppendResponse(response).build());
    acknowledgedIndex = durableMatchIndex;
    rejectionHint = null;
    responseDue = false;
  }

  private void appendEntries(AppendRequest request) {
    for (Entry entry : request.getEntriesList()) {
      if (log.containsEntry(entry.getIndex(), entry.getTerm())) {
        continue;
      }
      if (state.admission.isRecovering() && entry.getIndex() <= log.getCommitIndex()) {
        // The checkpoint is newer than the stored term, and this leader is deposed.
        return;
      }
      log.appendEntry(entry);
    }
    matchIndex = Math.max(matchIndex, request.getPreviousIndex() + request.getEntriesCount());
    log.advanceCommitIndex(Math.min(request.getCommitIndex(), matchIndex));
  }

  private long getDurableMatchIndex() {
    return Math.min(matchIndex, log.getDurableIndex());
  }
}
