package io.cedarleaf.tx.transaction.gateway;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.transaction.rpc.PendingCall;
import io.cedarleaf.tx.transaction.rpc.ShardRpcClient;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.EncodedRead;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.ReadCallEncoder;
import io.cedarleaf.tx.transaction.timestamp.TimestampClient;
import java.util.ArrayDeque;
import java.util.Map;
import org.agrona.collections.Object2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends the reads of one loop turn to their shards. Equal reads share one call, so the leader of a
 * hot key gets one read per loop and turn. That is safe at a new snapshot too: the call leaves
 * after all of its readers have arrived.
 */
final class ReadSender {

  /** One client's read on one shard. The first of several equal ones makes the call for all. */
  private final class ShardRead extends PendingCall {
    final DistributedRead owner;
    final int firstIndex;
    final EncodedRead read;
    final ShardMap shardMap;
    final int shard;

    /** The next equal read that this one's call serves. */
    @Nullable ShardRead nextEqual;

    ShardRead(DistributedRead owner, int firstIndex, EncodedRead read) {
      this.owner = owner;
      this.firstIndex = firstIndex;
      this.read = read;
      this.shardMap = owner.client.shardMap;
      this.shard = owner.client.shards[firstIndex];
    }

    @Override
    protected boolean isActive() {
      for (ShardRead equal = this; equal != null; equal = equal.nextEqual) {
        if (equal.owner.isActiveAt(read.snapshot)) {
          return true;
        }
      }
      return false;
    }

    @Override
    protected void send() {
      int timeoutMillis = 0;
      for (ShardRead equal = this; equal != null; equal = equal.nextEqual) {
        timeoutMillis = Math.max(timeoutMillis, equal.owner.client.getCallTimeoutMillis());
      }
      encoder
          .wrap(reserveCall(MessageType.READ, read.getCallLength()), TransactionMessage.BODY_OFFSET)
          .knownTimestamp(timestampClient.getNewestTimestamp())
          .timeoutMillis(timeoutMillis);
      read.encodeCall(encoder);
    }

    @Override
    protected void onReply(TransactionMessage reply) {
      for (ShardRead equal = this; equal != null; equal = equal.nextEqual) {
        if (equal.owner.isActiveAt(read.snapshot)) {
          equal.owner.receiveReply(reply, equal.firstIndex);
        }
      }
    }

    @Override
    protected void onStalled() {
      for (ShardRead equal = this; equal != null; equal = equal.nextEqual) {
        if (equal.owner.isActiveAt(read.snapshot)) {
          equal.owner.client.markStalled();
        }
      }
    }

    @Override
    protected void onMoved() {
      for (ShardRead equal = this; equal != null; equal = equal.nextEqual) {
        if (equal.owner.isActiveAt(read.snapshot)) {
          equal.owner.retryAfterSplit();
        }
      }
    }
  }

  final TimestampClient timestampClient;

  private final ProtocolContext context;
  private final ShardRpcClient rpcClient;
  private final ReadCallEncoder encoder = new ReadCallEncoder();
  private final ArrayDeque<ShardRead> unsentReads = new ArrayDeque<>();
  private final Map<EncodedRead, ShardRead> unsentReadsByContent = new Object2ObjectHashMap<>();

  private int[] firstIndexByShard = {};

  ReadSender(ProtocolContext context, ShardRpcClient rpcClient, TimestampClient timestampClient) {
    this.context = context;
    this.rpcClient = rpcClient;
    this.timestampClient = timestampClient;
  }

  /**
   * Sends each shard that owner names the read of its keys at snapshot. Returns for each key the
   * index of the next one on its shard, or -1.
   */
  int[] sendParts(DistributedRead owner, long snapshot) {
    int[] shards = owner.client.shards;
    int[] nextIndexes = new int[shards.length];
    firstIndexByShard = Ints.ensureCapacity(firstIndexByShard, context.shardMap.getShardCount(), 0);
    for (int shard : shards) {
      firstIndexByShard[shard] = -1;
    }
    for (int index = shards.length - 1; index >= 0; index--) {
      nextIndexes[index] = firstIndexByShard[shards[index]];
      firstIndexByShard[shards[index]] = index;
    }
    EncodedRead read = owner.client.getRead();
    int[] keyOffsets = read.findKeyOffsets(shards.length);
    for (int index = 0; index < shards.length; index++) {
      if (firstIndexByShard[shards[index]] == index) {
        sendRead(owner, index, read.selectKeys(keyOffsets, index, nextIndexes, snapshot));
      }
    }
    return nextIndexes;
  }

  /** firstIndex is the index of read's first key in the client's request. */
  void sendRead(DistributedRead owner, int firstIndex, EncodedRead read) {
    var added = new ShardRead(owner, firstIndex, read);
    ShardRead first = unsentReadsByContent.putIfAbsent(read, added);
    if (first == null) {
      unsentReads.add(added);
    } else {
      context.countEvent(Event.READ_SHARED);
      added.nextEqual = first.nextEqual;
      first.nextEqual = added;
    }
  }

  void finishTurn() {
    while (!unsentReads.isEmpty()) {
      ShardRead first = unsentReads.remove();
      unsentReadsByContent.remove(first.read);
      rpcClient.startCall(first.shardMap, first.shard, first);
    }
  }

  ResultMerger createMerger(int[] nextIndexes) {
    return new ResultMerger(context.environment.getBufferPool(), nextIndexes);
  }
}
