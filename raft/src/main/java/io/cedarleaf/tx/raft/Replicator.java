package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.AppendRequest;
import io.cedarleaf.tx.raft.proto.AppendResponse;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.RaftMessage;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The leader's pipeline to one follower or learner.
 *
 * <p>There is no retransmission timer. A heartbeat names the last entry sent, so a follower that
 * missed anything rejects it, and the leader resumes from the rejection's hint.
 *
 * <p>The pipeline serves one process of the peer. Nonces have no order, so it begins a new epoch
 * when it adopts one. Another nonce that echoes this or a later epoch was running after the adopted
 * one had started, and so is not a late message of an earlier process.
 */
final class Replicator {
  private record InflightMessage(long lastIndex, long sizeBytes) {}

  private final ReplicaState state;
  private final RaftOptions options;
  private final RaftLog log;
  private final int targetId;
  private final LogReader reader;
  private final LongSupplier epochSource;
  private final ArrayDeque<InflightMessage> inflightMessages = new ArrayDeque<>();
  private ReplicaProcess process;
  // The adopted process was still running after these had started.
  private Set<Long> earlierNonces = Set.of();
  private long adoptionEpoch;
  private long epoch;
  private long inflightBytes;
  private long nextIndex;
  private long matchIndex;
  private long sentRound;
  private long acknowledgedRound;
  private long sendTick;
  private long contactTick;
  private long presenceTick;
  private boolean heartbeatDue = true;
  private boolean storeErased;
  private boolean sendingSnapshot;
  private long nextSnapshotTick;

  Replicator(ReplicaState state, int targetId, ReplicaProcess process, LongSupplier epochSource) {
    this.state = state;
    this.targetId = targetId;
    this.process = process;
    this.epochSource = epochSource;
    epoch = epochSource.getAsLong();
    adoptionEpoch = epoch;
    options = state.options;
    log = state.log;
    reader = new LogReader(log, targetId);
    nextIndex = log.getLastIndex() + 1;
    contactTick = state.nowTick;
    presenceTick = state.nowTick;
  }

  int getTargetId() {
    return targetId;
  }

  ReplicaProcess getProcess() {
    return process;
  }

  LogReader getReader() {
    return reader;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  /** Orders the peers by their match index, and then by ID. */
  boolean isAheadOf(Replicator other) {
    int order = Long.compare(matchIndex, other.matchIndex);
    return order == 0 ? targetId < other.targetId : order > 0;
  }

  long getAcknowledgedRound() {
    return acknowledgedRound;
  }

  boolean isResponsive() {
    return state.nowTick - contactTick < options.minElectionTicks();
  }

  /** Returns for how long the peer has been silent, or a voter that does not count. */
  long getAbsentTicks() {
    return state.nowTick - presenceTick;
  }

  void setAbsentTicks(long tickCount) {
    presenceTick = state.nowTick - tickCount;
  }

  /** Returns whether the peer is healthy and has been sent the whole committed log. */
  boolean isCaughtUp() {
    return isResponsive() && !needsSnapshot() && matchIndex > 0 && nextIndex > log.getCommitIndex();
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

  /** Returns whether the sender of a response is the adopted process, or is adopted now. */
  boolean acceptSender(RaftMessage message) {
    long nonce = message.getNonce();
    if (nonce == process.nonce()) {
      if (message.getTrusted() != process.trusted()) {
        process = ReplicaProcess.getSender(message);
      }
      return true;
    }
    if (message.getAppendResponse().getEpoch() < adoptionEpoch) {
      requestHeartbeat();
      return false;
    }
    if (earlierNonces.contains(nonce) && isResponsive() && !isNamed(nonce)) {
      // Each ran after the other had started. Alternating between them would admit neither.
      if (isNamed(process.nonce()) && log.isMembershipCommitted() && matchIndex > 0) {
        state.queueSupersededNotice(message);
      }
      return false;
    }
    adoptProcess(ReplicaProcess.getSender(message), Set.of(process.nonce()));
    return true;
  }

  /** Serves newProcess, which was running after the processes with startedNonces had started. */
  void adoptProcess(ReplicaProcess newProcess, Set<Long> startedNonces) {
    process = newProcess;
    earlierNonces = startedNonces;
    epoch = epochSource.getAsLong();
    adoptionEpoch = epoch;
    // It may hold less than the replaced process acknowledged.
    matchIndex = 0;
    acknowledgedRound = 0;
    requestHeartbeat();
  }

  /** Handles a response from the adopted process. */
  void handleResponse(AppendResponse response) {
    contactTick = state.nowTick;
    storeErased = response.hasSnapshotRequest();
    LogPosition committed = response.getSnapshotRequest();
    if (storeErased && log.containsEntry(committed.getIndex(), committed.getTerm())) {
      log.advanceCommitIndex(committed.getIndex());
    }
    acknowledgedRound = Math.max(acknowledgedRound, response.getRound());
    matchIndex = Math.max(matchIndex, response.getMatchIndex());
    if (response.hasRejectionHint() && response.getEpoch() == epoch) {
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
    heartbeatDue |= confirming && round > sentRound;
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
    epoch = epochSource.getAsLong();
    nextIndex = Math.max(matchIndex, log.findMatchCandidate(hint.getIndex(), hint.getTerm())) + 1;
    while (!inflightMessages.isEmpty() && inflightMessages.getLast().lastIndex() >= nextIndex) {
      inflightBytes -= inflightMessages.removeLast().sizeBytes();
    }
    heartbeatDue |= !needsSnapshot();
  }

  private boolean isNamed(long nonce) {
    return Memberships.getNonce(log.getMembership(), targetId) == nonce;
  }

  private boolean needsSnapshot() {
    return storeErased || nextIndex <= log.getBaseIndex();
  }

  private AppendRequest.Builder createRequest(long round) {
    long previousIndex = Math.max(nextIndex - 1, log.getBaseIndex());
    return AppendRequest.newBuilder()
        .setPreviousIndex(previousIndex)
        .setPreviousTerm(log.getTermAt(previousIndex))
        .setCommitIndex(log.getCommitIndex())
        .setRound(round)
        .setEpoch(epoch);
  }

  private void sendRequest(RaftEffects effects, AppendRequest.Builder request) {
    sentRound = request.getRound();
    sendTick = state.nowTick;
    heartbeatDue = false;
    effects.sendMessage(state.createMessage(targetId).setAppendRequest(request).build());
  }
}
