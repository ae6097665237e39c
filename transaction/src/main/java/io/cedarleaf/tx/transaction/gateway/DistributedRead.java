package io.cedarleaf.tx.transaction.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.EncodedRead;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.timestamp.TimestampClient;
import io.cedarleaf.tx.transaction.timestamp.TimestampWaiter;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Reads a client's keys from their shards at one snapshot. */
final class DistributedRead implements TimestampWaiter {
  /** The most that the uncharged parts of one result total. */
  private static final int MAX_UNCHARGED_BYTES = 16 << 10;

  final ClientRequest client;

  private final ReadSender sender;

  /** 0 if the only shard chooses it. A restart lowers it, which voids the earlier calls. */
  private long snapshot;

  /** See {@link ReadSender#sendParts}. */
  private int @Nullable [] nextIndexes;

  /** Null until the first of several shards has replied. */
  private @Nullable ResultMerger merger;

  private int chargedBytes;

  /** The keys whose parts are sent and unanswered. */
  private int pendingKeyCount;

  /**
   * The first key index of each part that found no room, perhaps because of the other parts. They
   * are sent again one at a time. Null until there is one.
   */
  private @Nullable ArrayDeque<Integer> deferredParts;

  private boolean isSequential;

  /** Whether snapshot comes from a shard's offer, which requires allow_stale. */
  private boolean isSnapshotStale;

  /** The stale snapshot at which the previous attempt expired, or 0 in the first attempt. */
  private long expiredSnapshot;

  /** Whether a later attempt serves the client, which voids this attempt's calls. */
  private boolean isSuperseded;

  DistributedRead(ReadSender sender, ClientRequest client) {
    this.sender = sender;
    this.client = client;
    this.snapshot = client.getRead().snapshot;
  }

  void start(TimestampClient timestampClient) {
    if (hasOneShard()) {
      sender.sendRead(this, /* firstIndex= */ 0, client.getRead());
    } else if (snapshot != 0) {
      readAt(snapshot);
    } else {
      timestampClient.fetchTimestamp(this);
    }
  }

  private boolean hasOneShard() {
    return Ints.min(client.shards) == Ints.max(client.shards);
  }

  @Override
  public boolean isActive() {
    return !isSuperseded && client.isActive();
  }

  boolean isActiveAt(long callSnapshot) {
    return callSnapshot == snapshot && isActive();
  }

  @Override
  public void onTimestamp(long oracleTimestamp) {
    readAt(oracleTimestamp);
  }

  private void readAt(long timestamp) {
    snapshot = timestamp;
    merger = null;
    client.releaseResult();
    chargedBytes = 0;
    pendingKeyCount = client.shards.length;
    deferredParts = null;
    isSequential = false;
    nextIndexes = sender.sendParts(this, snapshot);
  }

  void receiveReply(TransactionMessage reply, int firstIndex) {
    if (reply.getReply().hasBlockedTimestamp()) {
      client.resetStartTime();
      isSnapshotStale = true;
      readAt(reply.getReply().getBlockedTimestamp() - 1);
    } else if (isRetryableExpiry(reply)) {
      startNextAttempt(snapshot);
    } else if (reply.getType() != MessageType.READ_RESULT) {
      receiveRefusal(reply.getReply().getResponse(), firstIndex);
    } else if (merger == null && hasOneShard()) {
      client.finishRead(reply.getBuffer(), reply.getBodyOffset(), reply.getBodyLength());
    } else {
      mergeResult(reply, firstIndex);
    }
  }

  /**
   * A stale snapshot expires if the intent that retained it resolves after the offer, and a fresh
   * one if a shard adopts a data loss. A new attempt then gets a higher snapshot. If it does not,
   * the expiry has another cause and is final.
   */
  private boolean isRetryableExpiry(TransactionMessage reply) {
    // mutation transaction-stale-retry: replace `isSnapshotStale ||` with `!isSnapshotStale &&`
    return (isSnapshotStale || client.getRead().snapshot == 0)
        && snapshot > expiredSnapshot
        && reply.getReply().getResponse().getRefusal().getCode() == RefusalCode.SNAPSHOT_EXPIRED;
  }

  void retryAfterSplit() {
    client.updateShards();
    startNextAttempt(expiredSnapshot);
  }

  /** Uses a new instance, since the next attempt may repeat a snapshot that has calls pending. */
  private void startNextAttempt(long lastExpiredSnapshot) {
    // mutation transaction-stale-retry-superseded: replace `true` with `false`
    isSuperseded = true;
    merger = null;
    client.releaseResult();
    var nextAttempt = new DistributedRead(sender, client);
    // mutation transaction-stale-retry-limit: replace `lastExpiredSnapshot` with `0`
    nextAttempt.expiredSnapshot = lastExpiredSnapshot;
    nextAttempt.start(sender.timestampClient);
  }

  private void receiveRefusal(Response refusal, int firstIndex) {
    // mutation bound-deferred-parts: replace `isSequential` with `true`
    if (refusal.getRefusal().getCode() != RefusalCode.OVERLOADED || isSequential || hasOneShard()) {
      merger = null;
      client.finish(refusal);
      return;
    }
    if (deferredParts == null) {
      deferredParts = new ArrayDeque<>();
    }
    deferredParts.add(firstIndex);
    finishPart(firstIndex);
  }

  /** Sends the next deferred part once no other is pending. */
  private void finishPart(int firstIndex) {
    pendingKeyCount -= countKeys(firstIndex);
    if (pendingKeyCount > 0) {
      return;
    }
    int nextPartIndex = requireNonNull(deferredParts).remove();
    isSequential = true;
    pendingKeyCount = countKeys(nextPartIndex);
    EncodedRead read = client.getRead();
    EncodedRead part =
        read.selectKeys(
            read.findKeyOffsets(client.shards.length),
            nextPartIndex,
            requireNonNull(nextIndexes),
            snapshot);
    sender.sendRead(
        this,
        nextPartIndex,
        merger != null && merger.isShortened() ? part.withEntryLimit(1) : part);
  }

  private int countKeys(int firstIndex) {
    int keyCount = 0;
    for (int index = firstIndex; index >= 0; index = requireNonNull(nextIndexes)[index]) {
      keyCount++;
    }
    return keyCount;
  }

  private void mergeResult(TransactionMessage reply, int firstIndex) {
    try {
      if (reply.getBodyLength() > MAX_UNCHARGED_BYTES / client.shards.length) {
        // The merger keeps nothing beyond the limit of a result.
        int addedBytes = Math.min(reply.getBodyLength(), Limits.MAX_RESULT_BYTES - chargedBytes);
        // mutation budget-partial-results: replace `addedBytes` with `0`
        client.chargeResult(addedBytes);
        chargedBytes += addedBytes;
      }
    } catch (InvalidRequestException shortage) {
      receiveRefusal(Response.newBuilder().setRefusal(shortage.toRefusal()).build(), firstIndex);
      return;
    }
    if (merger == null) {
      merger = sender.createMerger(requireNonNull(nextIndexes));
    }
    merger.addResult(reply, firstIndex);
    if (!merger.fitResultLimit(snapshot)) {
      client.finish(
          Messages.createRefusal(
              RefusalCode.LIMIT_EXCEEDED,
              "the result exceeds the limit of %d bytes; read fewer keys"
                  .formatted(Limits.MAX_RESULT_BYTES)));
    } else if (merger.isComplete()) {
      merger.sendResult(snapshot, client);
    } else {
      finishPart(firstIndex);
    }
  }
}
