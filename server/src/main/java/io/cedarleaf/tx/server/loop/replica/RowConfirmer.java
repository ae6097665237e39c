package io.cedarleaf.tx.server.loop.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.proto.RowConfirmation;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.CachedRow;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.transaction.runtime.RowQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Has a follower confirm what its leader has read, and answers such queries as a follower. */
public final class RowConfirmer {
  private static final long RESEND_NANOS =
      MILLISECONDS.toNanos(Long.getLong("cedartx.confirmationResendMillis", 20));
  private static final int MAX_RESEND_SHIFT = 5;
  private static final int MAX_WAITING_BYTES = 1 << 20;

  private static final class PendingQuery {
    final RowQuery query;
    final RowConfirmation request;
    final Set<Integer> differingIds = new HashSet<>();
    long resendNanos;
    int resendCount;

    PendingQuery(RowQuery query, RowConfirmation request) {
      this.query = query;
      this.request = request;
    }
  }

  private record WaitingRequest(int leaderId, RowConfirmation request) {}

  private final ReplicaDriver replica;
  private final LoopContext context;
  private final FrameBatcher frameBatcher;
  private final Map<Long, PendingQuery> queriesBySequence = new LinkedHashMap<>();
  private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
  private long waitingBytes;
  private long queryCount;

  /** The follower that has confirmed the last query, and the index that it had applied. */
  private int preferredId = -1;

  private long preferredIndex;

  RowConfirmer(ReplicaDriver replica, LoopContext context, FrameBatcher frameBatcher) {
    this.replica = replica;
    this.context = context;
    this.frameBatcher = frameBatcher;
  }

  void startQuery(RowQuery query) {
    RowConfirmation request =
        RowConfirmation.newBuilder()
            .setTerm(replica.getTerm())
            .setSequence(++queryCount)
            .setIndex(replica.getRaft().getAppliedIndex())
            .addAllKeys(query.keys())
            .setSnapshot(query.snapshot())
            .build();
    var pending = new PendingQuery(query, request);
    pending.resendNanos = context.getNowNanos() + RESEND_NANOS;
    queriesBySequence.put(request.getSequence(), pending);
    List<Integer> followerIds = listFollowerIds();
    for (int nodeId : followerIds.contains(preferredId) ? List.of(preferredId) : followerIds) {
      sendMessage(nodeId, request);
    }
    if (request.getIndex() > preferredIndex) {
      // Otherwise the follower learns the commit index only with the next entry or heartbeat.
      replica.confirmLeadership(() -> {});
    }
  }

  void resendQueries() {
    queriesBySequence.values().removeIf(pending -> !pending.query.isAwaited().getAsBoolean());
    for (PendingQuery pending : List.copyOf(queriesBySequence.values())) {
      List<Integer> followerIds = listFollowerIds();
      if (followerIds.isEmpty()) {
        finishQuery(pending);
      } else if (context.getNowNanos() - pending.resendNanos >= 0) {
        pending.resendNanos =
            context.getNowNanos()
                + (RESEND_NANOS << Math.min(++pending.resendCount, MAX_RESEND_SHIFT));
        followerIds.forEach(nodeId -> sendMessage(nodeId, pending.request));
      }
    }
  }

  void receiveMessage(int sourceId, RowConfirmation message) {
    if (message.getTerm() != replica.getTerm()) {
      return;
    }
    if (message.getKeysCount() == 0) {
      receiveReply(sourceId, message);
    } else if (waitingBytes < MAX_WAITING_BYTES) {
      waitingBytes += message.getSerializedSize();
      waitingRequests.add(new WaitingRequest(sourceId, message));
      answerRequests();
    }
  }

  private void receiveReply(int sourceId, RowConfirmation reply) {
    PendingQuery pending = queriesBySequence.get(reply.getSequence());
    if (pending == null || pending.request.getTerm() != reply.getTerm()) {
      return;
    }
    if (reply.getDigestsList().equals(pending.query.digests())) {
      preferredId = sourceId;
      preferredIndex = reply.getIndex();
      context.countEvent(LoopEvent.ROWS_CONFIRMED);
      finishQuery(pending);
    } else if (pending.query.isOutdated().getAsBoolean()) {
      finishQuery(pending);
    } else if (reply.getIndex() <= replica.getRaft().getAppliedIndex()
        && pending.differingIds.add(sourceId)) {
      context.countEvent(LoopEvent.REPLICA_MISMATCH_FOUND);
      replica.getComparison().scheduleEarlyPass();
      if (pending.differingIds.containsAll(listFollowerIds())) {
        replica.transferLeadership(TransferUrgency.FORCED, _ -> true);
      }
    }
  }

  private void finishQuery(PendingQuery pending) {
    queriesBySequence.remove(pending.request.getSequence());
    pending.query.callback().run();
  }

  /** Answers the requests whose index is applied. During a replay, the store has later writes. */
  void answerRequests() {
    while (!waitingRequests.isEmpty()) {
      WaitingRequest waiting = waitingRequests.element();
      RowConfirmation request = waiting.request();
      boolean isCurrent = request.getTerm() == replica.getTerm() && canAnswer();
      if (isCurrent
          && replica.getRaft().getAppliedIndex()
              < Math.max(request.getIndex(), replica.getComparison().replayEndIndex)) {
        return;
      }
      waitingRequests.remove();
      waitingBytes -= request.getSerializedSize();
      if (isCurrent) {
        Consumer<List<Long>> callback = digests -> sendReply(waiting, digests);
        if (request.getSnapshot() == 0) {
          digestHead(EncodedKey.encodeKey(request.getKeys(0)), callback);
        } else {
          digestRecords(request.getKeysList(), request.getSnapshot(), callback);
        }
      }
    }
  }

  private boolean canAnswer() {
    return replica.isRunning() && !replica.isQuarantined();
  }

  private void digestHead(EncodedKey key, Consumer<List<Long>> callback) {
    Consumer<Head> completion =
        head ->
            callback.accept(
                List.of(RowQuery.computeDigest(head.kind(), head.version(), /* total= */ 0)));
    Head head = replica.getStore().findHead(key);
    if (head != null) {
      completion.accept(head);
    } else {
      context.countEvent(LoopEvent.CONFIRMATION_LOADED);
      replica.getStore().loadHead(key, completion);
    }
  }

  private void digestRecords(List<Key> keys, long snapshot, Consumer<List<Long>> callback) {
    var digests = new long[keys.size()];
    List<Integer> missingIndexes = new ArrayList<>();
    var read = ReadRequest.newBuilder().setSnapshot(snapshot).setEntryLimit(1);
    for (int index = 0; index < digests.length; index++) {
      CachedRow row =
          replica.getStore().findNewestRow(EncodedKey.encodeKey(keys.get(index)), snapshot);
      if (row != null) {
        digests[index] = RowQuery.computeDigest(row.getKind(), row.getTimestamp(), row.getTotal());
      } else {
        missingIndexes.add(index);
        read.addKeys(keys.get(index));
      }
    }
    if (missingIndexes.isEmpty()) {
      callback.accept(Longs.asList(digests));
      return;
    }
    context.countEvent(LoopEvent.CONFIRMATION_LOADED);
    replica
        .getStore()
        .readRecords(
            read.build(),
            response -> {
              if (response.hasReadResult()) {
                for (int index = 0; index < missingIndexes.size(); index++) {
                  digests[missingIndexes.get(index)] =
                      RowQuery.computeDigest(response.getReadResult().getRecords(index));
                }
                callback.accept(Longs.asList(digests));
              }
            });
  }

  private void sendReply(WaitingRequest waiting, List<Long> digests) {
    if (canAnswer()) {
      sendMessage(
          waiting.leaderId(),
          waiting.request().toBuilder()
              .clearKeys()
              .setIndex(replica.getRaft().getAppliedIndex())
              .addAllDigests(digests)
              .build());
    }
  }

  private List<Integer> listFollowerIds() {
    return replica.getVoterIds().stream().filter(id -> id != context.getNodeId()).toList();
  }

  private void sendMessage(int nodeId, RowConfirmation message) {
    frameBatcher.sendMessage(nodeId, RecordKind.ROW_CONFIRMATION, replica.getGroup(), message);
  }
}
