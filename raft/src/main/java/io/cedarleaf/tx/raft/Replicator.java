package io.cedarleaf.tx.raft;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.raft.sbe.AppendRequestEncoder;
import io.cedarleaf.tx.raft.sbe.AppendResponseDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayList;

/**
 * The leader's pipeline to one follower or learner.
 *
 * <p>There is no retransmission timer. A heartbeat names the last entry sent, so a follower that
 * missed anything rejects it, and the leader resumes from the rejection's hint. One that overtakes
 * a large request names the last acknowledged entry, and further entries wait for that request.
 *
 * <p>The pipeline serves one process of the peer. Nonces have no order, so it begins a new epoch
 * when it adopts one. Another nonce that echoes this or a later epoch was running after the adopted
 * one had started, and so is not a late message of an earlier process.
 */
final class Replicator {
  private static final int MAX_REQUEST_ENTRY_COUNT =
      AppendRequestEncoder.EntriesEncoder.countMaxValue();

  /** Between two transmissions of entries that a peer drops for lack of space. */
  private static final int DROPPED_ENTRY_RETRY_TICKS = 200;

  /** A snapshot's erasure may free an exhausted disk. Until then, the peer drops the chunks. */
  private static final int EXHAUSTED_SNAPSHOT_RETRY_TICKS = 30_000;

  private final ReplicaState state;
  private final RaftOptions options;
  private final RaftLog log;
  private final int targetId;
  private final LogReader reader;
  private final LongSupplier epochSource;
  private final List<LogEntry> requestEntries = new ArrayList<>();

  // The last index and the size of each unacknowledged request, oldest first.
  private final LongArrayList inflightIndexes = new LongArrayList();
  private final LongArrayList inflightSizes = new LongArrayList();
  private long adoptedNonce;
  // The adopted process was still running after these had started.
  private Set<Long> earlierNonces = Set.of();
  private long adoptionEpoch;
  private long epoch;
  private long echoedEpoch;
  private long inflightBytes;
  private long nextIndex;
  private long highestSentIndex;
  private long matchIndex;
  private long sentRound;
  private long acknowledgedRound;
  private long sendTick;
  private long contactTick;
  private long presenceTick;
  private boolean heartbeatDue = true;
  private boolean storeErased;
  private boolean diskExhausted;
  private boolean diskBlocked;
  private boolean sendingSnapshot;
  private long nextSnapshotTick;
  private long nextExhaustedSnapshotTick;
  private long lastRewindIndex;
  // An entry that the peer has missed twice in a row while its disk was exhausted.
  private long droppedIndex;
  private long nextRetryTick;
  // The commit index at backlogTick, or 0.
  private long backlogIndex;
  private long backlogTick;

  Replicator(ReplicaState state, int targetId, long nonce, LongSupplier epochSource) {
    this.state = state;
    this.targetId = targetId;
    adoptedNonce = nonce;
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

  long getNonce() {
    return adoptedNonce;
  }

  LogReader getReader() {
    return reader;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  /**
   * Orders the responsive peers by their match index, and then lower IDs first. 0 for any other.
   */
  long getRank() {
    return isResponsive() ? ((matchIndex + 1) << Short.SIZE) - (targetId & 0xFFFF) : 0;
  }

  long getAcknowledgedRound() {
    return acknowledgedRound;
  }

  boolean isResponsive() {
    return state.nowTick - contactTick < options.minElectionTicks();
  }

  /** Returns for how long no voter has reached the peer, or it has neither counted nor advanced. */
  long getAbsentTicks() {
    return state.nowTick - presenceTick;
  }

  void setAbsentTicks(long tickCount) {
    presenceTick = state.nowTick - tickCount;
  }

  /**
   * Ends the peer's absence, unless a newer response has overtaken this one: the peer may have died
   * since. A voter that awaits admission must also make progress. Call it before handleResponse.
   */
  void recordPresence(AppendResponseDecoder response, boolean awaitsAdmission) {
    long index = response.matchIndex();
    boolean isLate = response.epoch() < echoedEpoch || (0 < index && index < matchIndex);
    echoedEpoch = Math.max(echoedEpoch, response.epoch());
    // mutation raft-blocked-disk-demotion: delete `diskBlocked ||`
    // mutation raft-full-disk-demotion: delete `|| diskBlocked || isBehindOnFullDisk()`
    boolean mustAdvance = awaitsAdmission || diskBlocked || isBehindOnFullDisk();
    // mutation raft-demotion-late-response: replace `!isLate` with `true`
    // mutation raft-demotion-progress: replace `0 < matchIndex && matchIndex < index` with `false`
    if (mustAdvance ? 0 < matchIndex && matchIndex < index : !isLate) {
      presenceTick = state.nowTick;
    }
  }

  /** Records that the peer has answered a probe of sendTick through another voter. */
  void recordProbeAnswer(long sendTick) {
    if (!diskBlocked && !isBehindOnFullDisk()) {
      // mutation raft-demotion-probe-time: replace `Math.max(presenceTick, sendTick)` with
      // `state.nowTick`
      presenceTick = Math.max(presenceTick, sendTick);
    }
  }

  void setDiskExhausted(boolean isExhausted) {
    diskExhausted = isExhausted;
    if (!isExhausted) {
      droppedIndex = 0;
      nextExhaustedSnapshotTick = 0;
    }
  }

  void setDiskBlocked(boolean isBlocked) {
    diskBlocked = isBlocked;
  }

  boolean isDiskBlocked() {
    return diskBlocked;
  }

  /** Such a peer answers heartbeats, but has failed unless its matchIndex advances. */
  boolean isBehindOnFullDisk() {
    return diskExhausted && matchIndex < log.getCommitIndex();
  }

  /** Returns whether the peer cannot store the committed log before its disk has more space. */
  boolean lacksSpaceForBacklog() {
    // mutation raft-full-disk-demotion: replace `isBehindOnFullDisk()` with `false`
    return isBehindOnFullDisk() && (isDroppingEntries() || needsSnapshot());
  }

  private boolean isDroppingEntries() {
    return droppedIndex > matchIndex;
  }

  /** Returns whether the peer is healthy and has been sent the whole committed log. */
  boolean isCaughtUp() {
    return isResponsive() && !needsSnapshot() && matchIndex > 0 && nextIndex > log.getCommitIndex();
  }

  /**
   * Returns whether the peer has stored, within an election timeout, what was committed at an
   * earlier call. A commit that needs this peer then waits no longer than for an election.
   */
  boolean pollShortLag() {
    if (backlogIndex == 0 || state.nowTick - backlogTick > options.minElectionTicks()) {
      backlogIndex = log.getCommitIndex();
      backlogTick = state.nowTick;
    }
    return !needsSnapshot() && matchIndex >= backlogIndex;
  }

  void requestHeartbeat() {
    heartbeatDue = true;
  }

  /** Requests the periodic heartbeat, unless recent traffic in both directions replaces it. */
  void requestPeriodicHeartbeat() {
    if (matchIndex == log.getLastIndex()) {
      // Nothing else would order the responses of an idle peer.
      epoch = epochSource.getAsLong();
    }
    heartbeatDue |=
        state.nowTick - sendTick > options.heartbeatTicks() / 2
            || state.nowTick - contactTick > options.heartbeatTicks();
  }

  /** Returns whether the sender of a response is the adopted process, or is adopted now. */
  boolean acceptSender(RaftMessage message) {
    long nonce = message.getNonce();
    if (nonce == adoptedNonce) {
      return true;
    }
    // mutation raft-earlier-start-acknowledgment: replace `adoptionEpoch` with `0`
    // mutation raft-late-response: replace `adoptionEpoch` with `0`
    if (message.getAppendResponse().epoch() < adoptionEpoch) {
      requestHeartbeat();
      return false;
    }
    // mutation raft-concurrent-twins: replace `isResponsive()` with `nonce == 0 && isResponsive()`
    if (earlierNonces.contains(nonce) && isResponsive() && !isNamed(nonce)) {
      // Each ran after the other had started. Alternating between them would admit neither.
      if (isNamed(adoptedNonce) && log.isMembershipCommitted() && matchIndex > 0) {
        state.queueSupersededNotice(message);
      }
      return false;
    }
    adoptProcess(nonce, Set.of(adoptedNonce));
    return true;
  }

  /**
   * Serves the process with nonce, which was running after those with startedNonces had started.
   */
  void adoptProcess(long nonce, Set<Long> startedNonces) {
    adoptedNonce = nonce;
    earlierNonces = startedNonces;
    epoch = epochSource.getAsLong();
    adoptionEpoch = epoch;
    // It may hold less than the replaced process acknowledged.
    // mutation raft-lower-match-index: delete statement
    matchIndex = 0;
    acknowledgedRound = 0;
    requestHeartbeat();
  }

  /** Handles a response from the adopted process. */
  void handleResponse(AppendResponseDecoder response) {
    contactTick = state.nowTick;
    storeErased = response.snapshotIndex() != RaftMessage.NO_INDEX;
    if (storeErased && log.containsEntry(response.snapshotIndex(), response.snapshotTerm())) {
      log.advanceCommitIndex(response.snapshotIndex());
    }
    acknowledgedRound = Math.max(acknowledgedRound, response.round());
    matchIndex = Math.max(matchIndex, response.matchIndex());
    if (response.hintIndex() != RaftMessage.NO_INDEX && response.epoch() == epoch) {
      rewindTo(response.hintIndex(), response.hintTerm());
    }
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    while (!inflightIndexes.isEmpty() && inflightIndexes.getLong(0) <= matchIndex) {
      removeInflightRequest(0);
    }
  }

  void reportSnapshotSent(boolean installed) {
    sendingSnapshot = false;
    // The delay lets a heartbeat find the peer's new position before another snapshot is sent.
    nextSnapshotTick = state.nowTick + 2L * options.heartbeatTicks();
    heartbeatDue |= installed;
    if (diskExhausted && !installed) {
      nextExhaustedSnapshotTick = state.nowTick + EXHAUSTED_SNAPSHOT_RETRY_TICKS;
    }
  }

  void flush(RaftEffects effects, long round, boolean confirming) {
    heartbeatDue |= confirming && round > sentRound;
    if (needsSnapshot()) {
      if (!sendingSnapshot
          && isResponsive()
          && state.nowTick >= Math.max(nextSnapshotTick, nextExhaustedSnapshotTick)) {
        sendingSnapshot = true;
        effects.sendSnapshot(targetId, state.getTerm());
      }
    } else if (!isDroppingEntries()) {
      sendEntries(effects, round, options.maxInflightMessages());
    } else if (state.nowTick >= nextRetryTick) {
      sendEntries(effects, round, /* maxRequestCount= */ 1);
    }
    if (heartbeatDue) {
      // mutation chunk-heartbeat: replace `effects.isSending(targetId)` with `false`
      long previousIndex = effects.isSending(targetId) ? matchIndex : nextIndex - 1;
      sendRequest(effects, round, previousIndex, /* entryBytes= */ 0);
      recordHeartbeat(round);
    }
  }

  private void sendEntries(RaftEffects effects, long round, int maxRequestCount) {
    // mutation chunk-entry-order: delete `&& !effects.isSending(targetId)`
    while (nextIndex <= log.getLastIndex()
        && inflightIndexes.size() < maxRequestCount
        && inflightBytes < options.maxInflightBytes()
        && !effects.isSending(targetId)) {
      LogEntry entry = reader.peekEntry(nextIndex);
      if (entry == null) {
        // With one message per disk read, a peer could fall further behind while it catches up.
        reader.fetchIfMissing(
            effects, nextIndex, log.getLastIndex(), Ints.saturatedCast(options.maxInflightBytes()));
        return;
      }
      int sizeBytes = 0;
      do {
        requestEntries.add(entry);
        sizeBytes += entry.getSizeBytes();
        reader.releaseEntry(nextIndex++);
        entry = nextIndex <= log.getLastIndex() ? reader.peekEntry(nextIndex) : null;
      } while (entry != null
          && requestEntries.size() < MAX_REQUEST_ENTRY_COUNT
          && sizeBytes + entry.getSizeBytes() <= options.maxMessageBytes());
      inflightIndexes.addLong(nextIndex - 1);
      inflightSizes.addLong(sizeBytes);
      inflightBytes += sizeBytes;
      sendRequest(effects, round, nextIndex - requestEntries.size() - 1, sizeBytes);
      // A request that waits for its chunks replaces no heartbeat.
      if (!effects.isSending(targetId)) {
        recordHeartbeat(round);
      }
    }
  }

  private void rewindTo(long hintIndex, long hintTerm) {
    // Rejections of the other requests in flight carry the old epoch, and are ignored.
    epoch = epochSource.getAsLong();
    if (matchIndex >= log.getBaseIndex()
        && Generations.isEarlier(log.getTermAt(matchIndex), state.getTerm())) {
      // A suspended peer accepts a snapshot that ends below the entries that it has acknowledged.
      matchIndex = Math.min(matchIndex, hintIndex);
    }
    nextIndex = Math.max(matchIndex, log.findMatchCandidate(hintIndex, hintTerm)) + 1;
    // mutation raft-full-disk-retry: replace condition with `false`
    if (diskExhausted && nextIndex == lastRewindIndex) {
      droppedIndex = nextIndex;
      nextRetryTick = state.nowTick + DROPPED_ENTRY_RETRY_TICKS;
    }
    lastRewindIndex = nextIndex;
    while (!inflightIndexes.isEmpty() && inflightIndexes.getLast() >= nextIndex) {
      removeInflightRequest(inflightIndexes.size() - 1);
    }
    heartbeatDue |= !needsSnapshot();
  }

  private boolean isNamed(long nonce) {
    return Memberships.getNonce(log.getMembership(), targetId) == nonce;
  }

  private boolean needsSnapshot() {
    return storeErased || nextIndex <= log.getBaseIndex();
  }

  private void removeInflightRequest(int position) {
    inflightIndexes.removeAt(position);
    inflightBytes -= inflightSizes.removeAt(position);
  }

  private void recordHeartbeat(long round) {
    sentRound = round;
    sendTick = state.nowTick;
    heartbeatDue = false;
  }

  /** Sends requestEntries, which follow precedingIndex. */
  private void sendRequest(RaftEffects effects, long round, long precedingIndex, int entryBytes) {
    long previousIndex = Math.max(precedingIndex, log.getBaseIndex());
    AppendRequestEncoder.EntriesEncoder entries =
        state
            .reserveAppendRequest(effects, targetId, entryBytes)
            .previousIndex(previousIndex)
            .previousTerm(log.getTermAt(previousIndex))
            .commitIndex(log.getCommitIndex())
            .round(round)
            .epoch(epoch)
            .entriesCount(requestEntries.size());
    for (int position = 0; position < requestEntries.size(); position++) {
      LogEntry entry = requestEntries.get(position);
      if (entry.getIndex() <= highestSentIndex) {
        // The peer would drop each retransmission of an entry that is altered in this log.
        // mutation raft-entry-checksum-resent: delete statement
        log.verifyEntry(entry);
      }
      highestSentIndex = Math.max(highestSentIndex, entry.getIndex());
      entries
          .next()
          .term(entry.getTerm())
          .kind(entry.getKind())
          .checksum(entry.getChecksum())
          .putBody(entry.getBody(), 0, entry.getBody().capacity());
    }
    requestEntries.clear();
  }
}
