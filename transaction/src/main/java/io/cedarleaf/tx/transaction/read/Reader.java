package io.cedarleaf.tx.transaction.read;

import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.participant.Validator;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.EncodedRead;
import io.cedarleaf.tx.transaction.sbe.ReadCallDecoder;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Starts the reads on one shard leader, and holds those that intents block. */
public final class Reader {
  /** How long a read with allow_stale waits for intents before it offers an older snapshot. */
  private static final long STALE_DELAY_MILLIS = 250;

  /** The queues in which a read with allow_stale has waited, and when its wait ends. */
  private record StaleWait(long deadlineNanos, List<ReadQueue> queues) {}

  final Validator validator;
  final Leadership leadership;
  final ReadCeiling ceiling;

  /** The calls for which the store is reading. Never iterated. */
  final Set<Responder> loadingCalls = new HashSet<>();

  final ReadScratch scratch;

  private final Map<SnapshotRead, StaleWait> staleWaits = new LinkedHashMap<>();
  private final Map<KeyState, ReadQueue> queues = new LinkedHashMap<>();

  public Reader(Validator validator, ReadScratch scratch) {
    this.scratch = scratch;
    this.validator = validator;
    this.leadership = validator.leadership;
    this.ceiling = new ReadCeiling(leadership);
  }

  /** Handles a READ message. */
  public void startRead(TransactionMessage message, Responder responder) {
    ReadCallDecoder call =
        scratch.call.wrap(
            message.getBuffer(), message.getBodyOffset(), ReadCallDecoder.BLOCK_LENGTH, 0);
    leadership.timestampClient.learnTimestamp(call.knownTimestamp());
    new KeyRead(this, EncodedRead.decodeCall(call), call.timeoutMillis(), responder).start();
  }

  public void startScan(ScanRequest scan, int timeoutMillis, Responder responder) {
    new RangeRead(this, scan, timeoutMillis, responder).start();
  }

  void enqueueRead(SnapshotRead read, KeyState key) {
    ReadQueue queue = queues.get(key);
    if (queue == null) {
      validator.keys.retainKey(key);
      queue = new ReadQueue(key, validator.settler);
      queues.put(key, queue);
    }
    queue.addRead(read);
    leadership.requestTurnEnd();
    if (read.allowsStale()) {
      long deadlineNanos = leadership.context.getDeadlineNanos(STALE_DELAY_MILLIS);
      staleWaits
          .computeIfAbsent(read, _ -> new StaleWait(deadlineNanos, new ArrayList<>()))
          .queues
          .add(queue);
    }
  }

  public void finishTurn() {
    if (!queues.isEmpty()) {
      for (ReadQueue queue : queues.values()) {
        queue.releaseReads();
        // mutation stall-blocked-reads: delete statement
        queue.sendStallNotices(leadership);
      }
      leadership.requestTurnEnd();
    }
  }

  public void tick() {
    if (!queues.isEmpty()) {
      queues.values().removeIf(this::releaseIfEmpty);
    }
    if (!staleWaits.isEmpty()) {
      staleWaits.entrySet().removeIf(entry -> finishStaleWait(entry.getKey(), entry.getValue()));
    }
  }

  private boolean releaseIfEmpty(ReadQueue queue) {
    if (!queue.isEmpty()) {
      return false;
    }
    validator.keys.releaseKey(queue.key);
    return true;
  }

  /** Offers an older snapshot if that is due. Returns whether read needs no further check. */
  private boolean finishStaleWait(SnapshotRead read, StaleWait wait) {
    if (!read.isActive()) {
      return true;
    }
    if (!leadership.context.hasPassed(wait.deadlineNanos)) {
      return false;
    }
    long blockedTimestamp =
        wait.queues.stream().mapToLong(ReadQueue::getBlockedTimestamp).min().orElseThrow();
    if (blockedTimestamp <= read.getSnapshot()) {
      read.offerStaleSnapshot(blockedTimestamp);
    }
    return true;
  }
}
