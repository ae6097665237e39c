package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.AppendRequest;
import io.cedarleaf.tx.raft.proto.AppendResponse;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import java.util.ArrayDeque;

/**
 * The leader's pipeline to one follower or learner.
 *
 * <p>There is no retransmission timer. A heartbeat names the last entry sent, so a follower that
 * missed anything rejects it, and the leader resumes from the rejection's hint.
 */
final class Replicator {
  private record InflightMessage(long lastIndex, long sizeBytes) {}

  private final ReplicaState state;
  private final RaftOptions options;
  private final RaftLog log;
  private final int targetId;
  private final LogReader reader;
  private final PeerStart peerStart;
  private final ArrayDeque<InflightMessage> inflightMessages = new ArrayDeque<>();
  private long inflightBytes;
  private long nextIndex;
  private long matchIndex;
  private long sentRound;
  private long acknowledgedRound;
  private long sendTick;
  private long contactTick;
  private long usefulContactTick;
  private boolean heartbeatDue = true;
  private boolean storeErased;
  private boolean sendingSnapshot;
  private long nextSnapshotTick;

  Replicator(ReplicaState state, int targetId, PeerStart peerStart) {
    this.state = state;
    this.targetId = targetId;
    this.peerStart = peerStart;
    options = state.options;
    log = state.log;
    reader = new LogReader(log, targetId);
    nextIndex = log.getLastIndex() + 1;
    contactTick = state.nowTick;
    usefulContactTick = state.nowTick;
  }

  PeerStart getPeerStart() {
    return peerStart;
  }

  LogReader getReader() {
    return reader;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  /** Returns the match index as it counts toward a commit. */
  long getCountedMatchIndex() {
    return peerStart.isRecovered() ? matchIndex : 0;
  }

  /** Orders the peers by their counted match index, and then by ID. */
  boolean isAheadOf(Replicator other) {
    int order = Long.compare(getCountedMatchIndex(), other.getCountedMatchIndex());
    return order == 0 ? targetId < other.targetId : order > 0;
  }

  long getAcknowledgedRound() {
    return acknowledgedRound;
  }

  boolean isResponsive() {
    return state.nowTick - contactTick < options.minElectionTicks();
  }

  /**
   * Unlike isResponsive, false for a peer whose recovery waits for a voter that does not answer.
   */
  boolean canJoinMajority() {
    return state.nowTick - usefulContactTick < options.minElectionTicks() && !peerStart.isBlocked();
  }

  /** Returns whether the peer is healthy and has been sent the whole committed log. */
  boolean isCaughtUp() {
    return peerStart.isRecovered()
        && isResponsive()
        && !needsSnapshot()
        && matchIndex > 0
        && nextIndex > log.getCommitIndex();
  }

  void requestHeartbeat() {
    heartbeatDue = true;
  }

  /** Requests the periodic heartbeat, unless recent traffic in both directions replaces it. */
  void requestPeriodicHeartbeat() {
    heartbeatDue |=
        state.nowTick - sendTick > options.heartbeatTicks() / 2
            || state.nowTick - contactTick > options.heartbeatTicks();
  }

  /** Forgets what an earlier start acknowledged: the new one may hold less. */
  void handleRestart() {
    matchIndex = 0;
  }

  /** Handles a response from the peer's current start. */
  void handleResponse(RaftMessage message, boolean currentEpoch) {
    AppendResponse response = message.getAppendResponse();
    contactTick = state.nowTick;
    storeErased = response.hasSnapshotRequest();
    LogPosition committed = response.getSnapshotRequest();
    if (storeErased && log.containsEntry(committed.getIndex(), committed.getTerm())) {
      log.advanceCommitIndex(committed.getIndex());
    }
    if (!message.getRecovering()) {
      acknowledgedRound = Math.max(acknowledgedRound, response.getRound());
    }
    matchIndex = Math.max(matchIndex, response.getMatchIndex());
    if (!peerStart.isAwaitingTerms(matchIndex)) {
      usefulContactTick = state.nowTick;
    }
    if (response.hasRejectionHint() && currentEpoch) {
      rewindTo(response.getRejectionHint());
    }
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    while (!inflightMessages.isEmpty() && inflightMessages.getFirst().lastIndex() <= matchIndex) {
      inflightBytes -= inflightMessages.removeFirst().sizeBytes();
    }
  }

  void reportSnapshotSent(boolean installed) {
    sendingSnapshot = false;
    // The delay lets a heartbeat find the peer's new position before another snapshot is sent.
    nextSnapshotTick = state.nowTick + 2L * options.heartbeatTicks();
    heartbeatDue |= installed;
  }

  void flush(RaftEffects effects, long round, boolean confirming) {
    heartbeatDue |= (confirming && round > sentRound) || peerStart.takeRecoveryAnnouncement();
    if (needsSnapshot()) {
      if (!sendingSnapshot && isResponsive() && state.nowTick >= nextSnapshotTick) {
        sendingSnapshot = true;
        effects.sendSnapshot(targetId, state.getTerm());
      }
    } else {
      sendEntries(effects, round);
    }
    if (heartbeatDue) {
      sendRequest(effects, createRequest(round));
    }
  }

  private void sendEntries(RaftEffects effects, long round) {
    while (nextIndex <= log.getLastIndex()
        && inflightMessages.size() < options.maxInflightMessages()
        && inflightBytes < options.maxInflightBytes()) {
      Entry entry = reader.peekEntry(nextIndex);
      if (entry == null) {
        reader.fetchIfMissing(effects, nextIndex, options.maxMessageBytes());
        return;
      }
      AppendRequest.Builder request = createRequest(round);
      long sizeBytes = 0;
      do {
        request.addEntries(entry);
        sizeBytes += entry.getSerializedSize();
        reader.releaseEntry(nextIndex++);
        entry = nextIndex <= log.getLastIndex() ? reader.peekEntry(nextIndex) : null;
      } while (entry != null && sizeBytes + entry.getSerializedSize() <= options.maxMessageBytes());
      inflightMessages.addLast(new InflightMessage(nextIndex - 1, sizeBytes));
      inflightBytes += sizeBytes;
      sendRequest(effects, request);
    }
  }

  private void rewindTo(LogPosition hint) {
    // Rejections of the other requests in flight carry the old epoch, and are ignored.
    peerStart.advanceEpoch();
    nextIndex = Math.max(matchIndex, log.findMatchCandidate(hint.getIndex(), hint.getTerm())) + 1;
    while (!inflightMessages.isEmpty() && inflightMessages.getLast().lastIndex() >= nextIndex) {
      inflightBytes -= inflightMessages.removeLast().sizeBytes();
    }
    heartbeatDue |= !needsSnapshot();
  }

  private boolean needsSnapshot() {
    return storeErased || nextIndex <= log.getBaseIndex();
  }

  private AppendRequest.Builder createRequest(long round) {
    long previousIndex = Math.max(nextIndex - 1, log.getBaseIndex());
    var request =
        AppendRequest.newBuilder()
            .setPreviousIndex(previousIndex)
            .setPreviousTerm(log.getTermAt(previousIndex))
            .setCommitIndex(log.getCommitIndex())
            .setRound(round);
    peerStart.fillAppendRequest(request);
    return request;
  }

  private void sendRequest(RaftEffects effects, AppendRequest.Builder request) {
    sentRound = request.getRound();
    sendTick = state.nowTick;
    heartbeatDue = false;
    effects.sendMessage(state.createMessage(targetId).setAppendRequest(request).build());
  }
}
