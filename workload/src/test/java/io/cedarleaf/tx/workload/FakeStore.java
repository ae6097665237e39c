package io.cedarleaf.tx.workload;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.RequestInterceptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An in-memory store that answers a client's requests in place of a cluster, with one fault. */
final class FakeStore {
  /** The faults up to STALE_SNAPSHOT affect one transaction or read in FAULT_INTERVAL. */
  enum Fault {
    DROP_SAVE,
    DROP_PUT,
    DROP_ADD,
    DROP_APPEND,
    DUPLICATE_ADD,
    DUPLICATE_APPEND,
    CORRUPT_NOTE,
    CORRUPT_LOG_ENTRY,
    FALSE_CONFLICT,
    APPLY_ABORTED,
    LOSE_REPLY,
    LOSE_REQUEST,
    REFUSE_REQUEST,
    STALE_COUNTER_READ,
    STALE_NOTE_READ,
    STALE_LOG_READ,
    STALE_SNAPSHOT,
    IGNORE_CONDITIONS,
    FORGET_OUTCOMES,
    NEVER_RESOLVE,
    NONE
  }

  static final int FAULT_INTERVAL = 10;
  static final int SHARD_COUNT = 4;

  private static final Outcome UNKNOWN = Outcome.getDefaultInstance();

  private final Fault fault;
  private final Map<Key, KeyRecord> records = new HashMap<>();
  private final Map<Key, KeyRecord> previousRecords = new HashMap<>();
  private final Map<Key, List<LogEntry>> logs = new HashMap<>();
  private final Map<TransactionId, Step> stagedSteps = new HashMap<>();
  private final Map<TransactionId, Outcome> outcomes = new HashMap<>();
  private long timestamp = 1;
  private int transactionCount;
  private int readCount;
  private int resendCount;

  FakeStore(Fault fault) {
    this.fault = fault;
  }

  /** Returns a client that never opens a connection. Its requests pass through interceptor. */
  CedartxClient createClient(RequestInterceptor interceptor) {
    return CedartxClient.connect(
        ClientOptions.create(List.of("127.0.0.1:0"))
            .withInterceptor(
                (request, _) ->
                    interceptor.intercept(
                        request, sent -> CompletableFuture.supplyAsync(() -> execute(sent)))));
  }

  CedartxClient createClient() {
    return createClient((request, next) -> next.apply(request));
  }

  synchronized int getStagedCount() {
    return stagedSteps.size();
  }

  synchronized long countHomeShards() {
    return outcomes.keySet().stream()
        .map(id -> ShardMap.createInitial(SHARD_COUNT).getHomeShard(id))
        .distinct()
        .count();
  }

  synchronized int getResendCount() {
    return resendCount;
  }

  private synchronized Response execute(Request request) {
    Response.Builder response = Response.newBuilder();
    switch (request.getBodyCase()) {
      case COMMIT -> {
        return commit(request.getCommit());
      }
      case STAGE -> {
        stagedSteps.put(request.getStage().getId(), request.getStage().getStep());
        response.setDigest(ByteString.copyFrom(new byte[Limits.DIGEST_BYTES]));
      }
      case GET_STATUS ->
          response.setOutcome(
              fault == Fault.NEVER_RESOLVE
                  ? UNKNOWN
                  : outcomes.computeIfAbsent(
                      request.getGetStatus(),
                      _ -> createAbort(AbortReason.ABORT_REASON_REQUESTED).build()));
      case READ -> response.setReadResult(read(request.getRead()));
      case GET_CLUSTER_MAP ->
          response.setClusterMap(
              ClusterMap.newBuilder()
                  .addAllShards(
                      Collections.nCopies(SHARD_COUNT, GroupPlacement.getDefaultInstance())));
      default -> throw new UnsupportedOperationException(request.getBodyCase().toString());
    }
    return response.build();
  }

  private Response commit(CommitRequest request) {
    Response.Builder response = Response.newBuilder();
    Outcome earlier = outcomes.get(request.getId());
    if (earlier != null && fault != Fault.FORGET_OUTCOMES) {
      resendCount++;
      return response.setOutcome(earlier).build();
    }
    Fault active = ++transactionCount % FAULT_INTERVAL == 0 ? fault : Fault.NONE;
    if (active == Fault.REFUSE_REQUEST) {
      return response.setRefusal(Refusal.newBuilder().setCode(RefusalCode.OVERLOADED)).build();
    }
    if (active == Fault.LOSE_REQUEST || active == Fault.NEVER_RESOLVE) {
      return response.setOutcome(UNKNOWN).build();
    }
    Outcome outcome = decideOutcome(request, active);
    outcomes.put(request.getId(), outcome);
    return response.setOutcome(active == Fault.LOSE_REPLY ? UNKNOWN : outcome).build();
  }

  private Outcome decideOutcome(CommitRequest request, Fault active) {
    List<Step> steps =
        request.getStepsList().stream()
            .map(step -> step.hasKey() ? step : stagedSteps.get(request.getId()))
            .toList();
    for (Step step : steps) {
      KeyRecord current = records.getOrDefault(step.getKey(), KeyRecord.getDefaultInstance());
      boolean changed =
          step.hasExpectedVersion()
              && !step.getExpectedVersion().getAny()
              && step.getExpectedVersion().getTimestamp() != current.getVersion().getTimestamp();
      if ((changed && fault != Fault.IGNORE_CONDITIONS) || active == Fault.FALSE_CONFLICT) {
        return createAbort(AbortReason.ABORT_REASON_CONFLICT)
            .addConflicts(
                Conflict.newBuilder()
                    .setKey(step.getKey())
                    .setExpectedVersion(step.getExpectedVersion())
                    .setCurrentVersion(current.getVersion()))
            .build();
      }
    }
    timestamp++;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      for (int count = getApplyCount(step.getOperation(), active); count > 0; count--) {
        applyStep(request.getId(), index, step, active);
      }
    }
    return active == Fault.APPLY_ABORTED
        ? createAbort(AbortReason.ABORT_REASON_UNAVAILABLE).build()
        : Outcome.newBuilder()
            .setStatus(TransactionStatus.COMMITTED)
            .setCommitTimestamp(timestamp)
            .build();
  }

  private static int getApplyCount(Operation operation, Fault active) {
    if (active == Fault.DROP_SAVE || active.name().equals("DROP_" + operation)) {
      return 0;
    }
    return active.name().equals("DUPLICATE_" + operation) ? 2 : 1;
  }

  private void applyStep(TransactionId id, int stepIndex, Step step, Fault active) {
    Key key = step.getKey();
    KeyRecord previous = records.getOrDefault(key, KeyRecord.getDefaultInstance());
    KeyRecord.Builder next = previous.toBuilder().setVersion(Versions.ofTimestamp(timestamp));
    switch (step.getOperation()) {
      case PUT ->
          next.setKind(RecordKind.VALUE).setValue(getValue(step, active == Fault.CORRUPT_NOTE));
      case ADD -> next.setKind(RecordKind.COUNTER).setCounter(next.getCounter() + step.getDelta());
      case APPEND -> {
        next.setKind(RecordKind.LOG);
        logs.computeIfAbsent(key, _ -> new ArrayList<>())
            .add(
                LogEntry.newBuilder()
                    .setValue(getValue(step, active == Fault.CORRUPT_LOG_ENTRY))
                    .setCommitTimestamp(timestamp)
                    .setTransactionId(id)
                    .setStepIndex(stepIndex)
                    .build());
      }
      default -> throw new UnsupportedOperationException(step.getOperation().toString());
    }
    previousRecords.put(key, previous);
    records.put(key, next.build());
  }

  private static ByteString getValue(Step step, boolean corrupt) {
    byte[] bytes = step.getValue().toByteArray();
    if (corrupt) {
      bytes[bytes.length - 1]++;
    }
    return ByteString.copyFrom(bytes);
  }

  private ReadResult read(ReadRequest request) {
    // Only reads during the run set an entry limit, so the final state is always read correctly.
    Fault active =
        request.getEntryLimit() > 0 && ++readCount % FAULT_INTERVAL == 0 ? fault : Fault.NONE;
    long snapshot = active == Fault.STALE_SNAPSHOT ? 1 : ++timestamp;
    ReadResult.Builder result = ReadResult.newBuilder().setSnapshot(snapshot);
    for (Key key : request.getKeysList()) {
      KeyRecord record = snapshot == 1 ? null : records.get(key);
      if (record != null
          && ((active == Fault.STALE_COUNTER_READ && record.getKind() == RecordKind.COUNTER)
              || (active == Fault.STALE_NOTE_READ && record.getKind() == RecordKind.VALUE))) {
        record = previousRecords.get(key);
      }
      KeyRecord.Builder reply =
          record == null
              ? KeyRecord.newBuilder().setVersion(Versions.ofAbsentSince(snapshot))
              : record.toBuilder();
      if (reply.getKind() == RecordKind.LOG) {
        List<LogEntry> log = logs.get(key);
        addPage(
            reply, log.subList(0, log.size() - (active == Fault.STALE_LOG_READ ? 1 : 0)), request);
      }
      result.addRecords(reply.setKey(key));
    }
    return result.build();
  }

  private static void addPage(KeyRecord.Builder reply, List<LogEntry> log, ReadRequest request) {
    int end =
        request.getCursor().isEmpty()
            ? log.size()
            : Integer.parseInt(request.getCursor().toStringUtf8());
    int limit = request.getEntryLimit() == 0 ? Limits.DEFAULT_PAGE_SIZE : request.getEntryLimit();
    int start = Math.max(0, end - limit);
    reply.addAllEntries(log.subList(start, end));
    if (start > 0) {
      reply.setCursor(ByteString.copyFromUtf8(Integer.toString(start)));
    }
  }

  private static Outcome.Builder createAbort(AbortReason reason) {
    return Outcome.newBuilder().setStatus(TransactionStatus.ABORTED).setReason(reason);
  }
}
