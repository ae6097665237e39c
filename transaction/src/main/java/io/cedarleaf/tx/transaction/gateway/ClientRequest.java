package io.cedarleaf.tx.transaction.gateway;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.FeedRequests;
import io.cedarleaf.tx.api.wire.KeyView;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.api.wire.StepView;
import io.cedarleaf.tx.api.wire.ViewList;
import io.cedarleaf.tx.storage.mvcc.LoadCharge;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.rpc.EncodedCommit;
import io.cedarleaf.tx.transaction.runtime.EncodedRead;
import io.cedarleaf.tx.transaction.runtime.KeyListReader;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.Protos;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A client's request on the node that received it, from admission to its one response. */
final class ClientRequest {
  static final int NOT_ACTIVE = -1;

  /** A leader's timeout ends earlier by this much, or by a fifth, so that its answer arrives. */
  private static final int REPLY_MARGIN_MILLIS = 250;

  /** A request costs one unit, and one more for each such number of bytes or keys. */
  private static final int BYTES_PER_COST_UNIT = 16 << 10;

  private static final int KEYS_PER_COST_UNIT = 5;

  /** A request of a higher cost is large. So is a scan or a page of a backup, at this cost. */
  private static final int MAX_SMALL_COST = 8;

  private static final long RESERVED_RUN_NANOS = 2_000_000_000;

  private static final int[] ALL_SHARDS = {CreditQueue.ALL_SHARDS};

  final long requestId;
  final Request.BodyCase type;
  final ResponseSink sink;

  /** The shards that the request names. The first is the one that a forwarded request goes to. */
  int[] shards;

  /** The one that has chosen shards. */
  ShardMap shardMap;

  /** The distinct shards whose credits the request needs, or holds once it has started. */
  int[] creditedShards;

  /** Whether the request needs the credits that all shards share. */
  final boolean isLarge;

  final int sizeBytes;

  /** An estimate of the work, in small requests. */
  final int cost;

  final long arrivalNanos;
  final long deadlineNanos;

  /** The number of credit queues that the request has entered or passed, from the last shard on. */
  int passedQueueCount;

  /** When the request got its credits. */
  long startNanos;

  /** The position among the gateway's started requests, or NOT_ACTIVE. */
  int activeIndex = NOT_ACTIVE;

  private final ProtocolContext context;
  private final Gateway gateway;

  /** A copy of the content, in the form that a call sends. */
  private final Object body;

  /** Of a body that has no encoded form. */
  private final int messageChecksum;

  private @Nullable LoadCharge resultCharge;
  private boolean isStalled;

  ClientRequest(ProtocolContext context, Gateway gateway, RequestView request, ResponseSink sink) {
    this.context = context;
    this.gateway = gateway;
    this.sink = sink;
    this.requestId = request.getRequestId();
    this.type = request.getBodyCase();
    this.body =
        switch (type) {
          case COMMIT ->
              EncodedCommit.encode(request.getCommit(), context.environment.getBufferPool());
          case READ -> EncodedRead.encodeRead(request.getRead());
          default -> request.decodeRequest();
        };
    this.messageChecksum = body instanceof Request message ? Protos.computeChecksum(message) : 0;
    this.shardMap = context.shardMap;
    this.shards = findShards(request, shardMap);
    this.sizeBytes = request.getBytes().getLength();
    boolean isPage =
        type == Request.BodyCase.SCAN
            || type == Request.BodyCase.MAINTENANCE
            || FeedRequests.isFeedRequest(type);
    this.cost =
        (isPage ? MAX_SMALL_COST : 1)
            + sizeBytes / BYTES_PER_COST_UNIT
            + shards.length / KEYS_PER_COST_UNIT;
    this.isLarge = isPage || cost > MAX_SMALL_COST;
    this.creditedShards = isLarge ? ALL_SHARDS : removeDuplicates(shards);
    this.arrivalNanos = context.getNowNanos();
    this.deadlineNanos =
        context.getDeadlineNanos(
                request.getTimeoutMillis() == 0
                    ? Limits.DEFAULT_TIMEOUT_MILLIS
                    : request.getTimeoutMillis())
            - sink.getQueuedNanos();
  }

  private static int[] findShards(RequestView request, ShardMap shardMap) {
    if (request.getBodyCase() == Request.BodyCase.READ) {
      ViewList<KeyView> keys = request.getRead().getKeys();
      int[] shards = new int[keys.size()];
      for (int index = 0; index < shards.length; index++) {
        shards[index] = keys.get(index).getShard(shardMap);
      }
      return shards;
    }
    if (request.getBodyCase() != Request.BodyCase.COMMIT) {
      return new int[] {request.getPreferredShard(shardMap)};
    }
    ViewList<StepView> steps = request.getCommit().getSteps();
    int homeShard = request.getPreferredShard(shardMap);
    int[] shards = new int[Math.max(1, steps.size())];
    int count = 0;
    shards[count++] = homeShard;
    for (int index = 0; index < steps.size(); index++) {
      KeyView key = steps.get(index).getKey();
      int shard = key.isPresent() ? key.getShard(shardMap) : homeShard;
      if (shard != homeShard) {
        shards = Ints.ensureCapacity(shards, count + 1, 0);
        shards[count++] = shard;
      }
    }
    // The usual commit has one step on its home shard, and fills the array.
    return count == shards.length ? shards : Arrays.copyOf(shards, count);
  }

  /** Routes the request by the splits since its arrival. Its credits stay where they are. */
  void updateShards() {
    shardMap = context.shardMap;
    shards = shards.clone();
    switch (body) {
      case EncodedCommit commit -> shards[0] = shardMap.getHomeShard(commit.idHigh, commit.idLow);
      case EncodedRead read -> {
        var keys = new KeyListReader();
        keys.wrap(read);
        for (int index = 0; keys.next(); index++) {
          shards[index] = keys.getKey().getShard(shardMap);
        }
      }
      default -> shards[0] = new RequestView().wrap(getMessage()).getPreferredShard(shardMap);
    }
    releaseResult();
  }

  /** Keeps the order. Returns shards itself if it has no duplicate. */
  private static int[] removeDuplicates(int[] shards) {
    int distinctCount = 0;
    for (int index = 0; index < shards.length; index++) {
      distinctCount += Ints.indexOf(shards, shards[index]) == index ? 1 : 0;
    }
    if (distinctCount == shards.length) {
      return shards;
    }
    int[] distinctShards = new int[distinctCount];
    for (int index = 0, count = 0; count < distinctCount; index++) {
      if (Ints.indexOf(shards, shards[index]) == index) {
        distinctShards[count++] = shards[index];
      }
    }
    return distinctShards;
  }

  /** Excludes the time so far from the request's run time, since that wait was no sign of load. */
  void resetStartTime() {
    startNanos = context.getNowNanos();
  }

  long getTimeoutNanos() {
    return deadlineNanos - arrivalNanos;
  }

  /** Returns the time after which too little of the timeout remains for the request to start. */
  long getLatestStartNanos() {
    return deadlineNanos - Math.min(RESERVED_RUN_NANOS, getTimeoutNanos() / 2);
  }

  /** Requires the type COMMIT. */
  EncodedCommit getCommit() {
    return (EncodedCommit) body;
  }

  /** Requires the type READ. */
  EncodedRead getRead() {
    return (EncodedRead) body;
  }

  /** Requires a type that has no encoded form. */
  Request getMessage() {
    return (Request) body;
  }

  /** Called once, when the request has been answered. */
  void releaseBody() {
    if (body instanceof EncodedCommit commit) {
      commit.release();
    }
  }

  /** Charges sizeBytes more of a partial result until the response. Throws OVERLOADED. */
  void chargeResult(int sizeBytes) {
    getResultCharge().addBytes(sizeBytes);
  }

  /** Like chargeResult, for the objects of a parsed result. */
  void chargeObjects(long overheadBytes) {
    getResultCharge().addOverhead(overheadBytes);
  }

  private LoadCharge getResultCharge() {
    if (resultCharge == null) {
      resultCharge = new LoadCharge(context.environment.getMemoryBudget());
    }
    return resultCharge;
  }

  long getResultBytes() {
    return resultCharge == null ? 0 : resultCharge.getChargedBytes();
  }

  /** Notes that a call of this started request waits for the end of an outage. */
  void markStalled() {
    if (!isStalled) {
      isStalled = true;
      gateway.stallRequest(this);
    }
  }

  boolean isStalled() {
    return isStalled;
  }

  void releaseResult() {
    if (resultCharge != null) {
      resultCharge.release();
      resultCharge = null;
    }
  }

  boolean isActive() {
    return activeIndex != NOT_ACTIVE;
  }

  /** Returns the timeout of a call that is sent now for this request. */
  int getCallTimeoutMillis() {
    int remainingMillis = context.getRemainingMillis(deadlineNanos);
    return remainingMillis - Math.min(REPLY_MARGIN_MILLIS, remainingMillis / 5);
  }

  Call.Builder createCall() {
    return Call.newBuilder()
        .setRequestChecksum(messageChecksum)
        .setRequest(getMessage().toBuilder().setTimeoutMillis(getCallTimeoutMillis()));
  }

  void finish(Response response) {
    gateway.finishRequest(this, gateway.prepareResponse(this).setMessage(response));
  }

  void finishCommit(long commitTimestamp, int hotSlot) {
    gateway.finishRequest(
        this,
        gateway.prepareResponse(this).setCommitTimestamp(commitTimestamp).setHotSlot(hotSlot));
  }

  /** Answers with a serialized ReadResult, which is copied during the call. */
  void finishRead(DirectBuffer buffer, int offset, int length) {
    gateway.finishRequest(
        this, gateway.prepareResponse(this).setReadResult(buffer, offset, length));
  }

  /** Answers a request that was not started. */
  void refuse(Response refusal) {
    releaseBody();
    gateway.sendResponse(sink, gateway.prepareResponse(this).setMessage(refusal));
  }
}
