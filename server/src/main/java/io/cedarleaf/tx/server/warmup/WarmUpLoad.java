package io.cedarleaf.tx.server.warmup;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.MessageValues;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.server.request.Caller;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Synthetic requests for a {@link WarmUpCluster}: saves with a hot counter, some of them staged,
 * duplicated or conflicting, and reads, scans and status queries. Not thread-safe.
 */
final class WarmUpLoad {
  static final int MAX_PENDING_COUNT = 1_024;

  private static final int USER_COUNT = 4_096;
  private static final int COUNTER_COUNT = 512;
  private static final int TIMEOUT_MILLIS = 2_000;
  private static final ByteString BYTES = ByteString.copyFrom(createRandomBytes(3_000));
  private static final ByteString TEXT =
      ByteString.copyFromUtf8(HexFormat.of().formatHex(createRandomBytes(1_500)));

  private final WarmUpCluster cluster;
  private final SplittableRandom random = new SplittableRandom();
  private final long[] noteVersions = new long[USER_COUNT];
  private final Map<Long, Consumer<Response>> callbacksById = new HashMap<>();
  private final Queue<byte[]> responses = new ConcurrentLinkedQueue<>();
  private RequestBatch.Builder batch = RequestBatch.newBuilder();
  private long requestCount;
  private long commitCount;

  WarmUpLoad(WarmUpCluster cluster) {
    this.cluster = cluster;
  }

  long getRequestCount() {
    return requestCount;
  }

  long getCommitCount() {
    return commitCount;
  }

  /** Handles the responses that have arrived, and starts up to count operations in one batch. */
  void sendRequests(int count) throws IOException {
    for (byte[] bytes = responses.poll(); bytes != null; bytes = responses.poll()) {
      Response response = Response.parseFrom(bytes);
      Consumer<Response> callback = callbacksById.remove(response.getRequestId());
      if (callback != null) {
        callback.accept(response);
      }
    }
    for (int index = 0; index < count && callbacksById.size() < MAX_PENDING_COUNT; index++) {
      startOperation();
    }
    cluster
        .getDispatcher(random.nextInt(WarmUpCluster.NODE_COUNT))
        .executeBatch(
            Unpooled.wrappedBuffer(batch.build().toByteArray()),
            Caller.createInternal(/* grant= */ null),
            (response, _) -> responses.add(serializeResponse(response)));
    batch = RequestBatch.newBuilder();
  }

  private void startOperation() {
    int userIndex = random.nextInt(USER_COUNT);
    Key note = Steps.key("note-" + userIndex, "body");
    Key log = Steps.key("user-" + userIndex, "progress");
    Key counter =
        Steps.key("source-" + (random.nextInt(4) == 0 ? 0 : random.nextInt(COUNTER_COUNT)), "uses");
    switch (random.nextInt(32)) {
      case 0, 1 -> readKeys(List.of(note));
      case 2 -> readKeys(List.of(counter));
      case 3, 4 -> readKeys(List.of(note, counter, log));
      case 5 ->
          addRequest(
              Request.newBuilder()
                  .setScan(ScanRequest.newBuilder().setPartition(log.getPartition())),
              _ -> {});
      default -> saveNote(userIndex, note, counter, log);
    }
  }

  private void readKeys(List<Key> keys) {
    addRequest(Request.newBuilder().setRead(ReadRequest.newBuilder().addAllKeys(keys)), _ -> {});
  }

  private void saveNote(int userIndex, Key note, Key counter, Key log) {
    long version = noteVersions[userIndex];
    // Half of the values are large enough for a blob file.
    int sizeBytes = random.nextBoolean() ? 100 : random.nextInt(BYTES.size() / 2, BYTES.size());
    Step put =
        Steps.put(
            note,
            (random.nextInt(4) == 0 ? TEXT : BYTES).substring(0, sizeBytes),
            version == 0 ? Versions.ABSENT : Versions.ofTimestamp(version));
    List<Step> otherSteps =
        List.of(Steps.add(counter, 1), Steps.append(log, BYTES.substring(0, 40)));
    switch (random.nextInt(24)) {
      case 0, 1 -> {
        TransactionId id = generateId(note);
        addRequest(
            Request.newBuilder().setStage(Steps.createStageRequest(0, List.of(put)).setId(id)),
            response -> {
              if (response.hasDigest()) {
                commitSave(userIndex, id, Steps.staged(response.getDigest()), otherSteps);
              }
            });
      }
      case 2 -> {
        TransactionId id = generateId(note);
        commitSave(userIndex, id, put, otherSteps);
        commitSave(userIndex, id, put, otherSteps);
      }
      case 3 -> {
        commitSave(userIndex, generateId(note), put, otherSteps);
        commitSave(userIndex, generateId(note), put, otherSteps);
      }
      case 4, 5, 6, 7 -> commitSave(userIndex, generateId(counter), put, otherSteps);
      default -> commitSave(userIndex, generateId(note), put, otherSteps);
    }
  }

  private void commitSave(int userIndex, TransactionId id, Step noteStep, List<Step> otherSteps) {
    var commit = CommitRequest.newBuilder().setId(id).addSteps(noteStep).addAllSteps(otherSteps);
    addRequest(
        Request.newBuilder().setCommit(commit),
        response -> {
          var outcome = response.getOutcome();
          if (outcome.getStatus() == TransactionStatus.COMMITTED) {
            commitCount++;
            noteVersions[userIndex] = outcome.getCommitTimestamp();
          } else if (outcome.getConflictsCount() > 0) {
            noteVersions[userIndex] = outcome.getConflicts(0).getCurrentVersion().getTimestamp();
          } else {
            addRequest(Request.newBuilder().setGetStatus(id), _ -> {});
          }
        });
  }

  private TransactionId generateId(Key homeKey) {
    return TransactionIds.generateId(homeKey.getPartition(), System.currentTimeMillis(), random);
  }

  private void addRequest(Request.Builder request, Consumer<Response> callback) {
    callbacksById.put(++requestCount, callback);
    batch.addRequests(
        MessageValues.encodeRequest(
            request.setRequestId(requestCount).setTimeoutMillis(TIMEOUT_MILLIS).build(),
            ValueEnvelope::compressValue));
  }

  /** Uses the methods that the client port uses. */
  private static byte[] serializeResponse(ClientResponse response) {
    int sizeBytes = response.getSerializedSize();
    ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(sizeBytes);
    response.writeTo(new UnsafeBuffer(buffer.nioBuffer(0, sizeBytes).slice()), 0);
    byte[] bytes = ByteBufUtil.getBytes(buffer, 0, sizeBytes);
    buffer.release();
    return bytes;
  }

  private static byte[] createRandomBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new SplittableRandom().nextBytes(bytes);
    return bytes;
  }
}
