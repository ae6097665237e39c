package io.cedarleaf.tx.transaction.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.timestamp.TickClient;
import io.cedarleaf.tx.transaction.timestamp.TickWaiter;
import org.jspecify.annotations.Nullable;

/** Reads a client's keys from their shards at one snapshot. */
final class DistributedRead implements TickWaiter {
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

  DistributedRead(ReadSender sender, ClientRequest client) {
    this.sender = sender;
    this.client = client;
    this.snapshot = client.getRead().snapshot;
  }

  void start(TickClient ticks) {
    if (hasOneShard()) {
      sender.sendRead(this, /* firstIndex= */ 0, client.getRead());
    } else if (snapshot != 0) {
      readAt(snapshot);
    } else {
      ticks.fetchTick(this);
    }
  }

  private boolean hasOneShard() {
    return Ints.min(client.shards) == Ints.max(client.shards);
  }

  @Override
  public boolean isActive() {
    return client.isActive();
  }

  boolean isActiveAt(long callSnapshot) {
    return callSnapshot == snapshot && isActive();
  }

  @Override
  public void onTick(long tick) {
    readAt(tick);
  }

  private void readAt(long timestamp) {
    snapshot = timestamp;
    merger = null;
    client.releaseResult();
    nextIndexes = sender.sendParts(this, snapshot);
  }

  void receiveReply(TransactionMessage reply, int firstIndex) {
    if (reply.getReply().hasBlockedTimestamp()) {
      client.resetStartTime();
      readAt(reply.getReply().getBlockedTimestamp() - 1);
    } else if (reply.getType() != MessageType.READ_RESULT) {
      client.finish(reply.getReply().getResponse());
    } else if (merger == null && hasOneShard()) {
      client.finishRead(reply.getBuffer(), reply.getBodyOffset(), reply.getBodyLength());
    } else {
      mergeResult(reply, firstIndex);
    }
  }

  private void mergeResult(TransactionMessage reply, int firstIndex) {
    try {
      if (reply.getBodyLength() > MAX_UNCHARGED_BYTES / client.shards.length) {
        client.chargeResult(reply.getBodyLength());
      }
    } catch (InvalidRequestException shortage) {
      merger = null;
      client.finish(Response.newBuilder().setRefusal(shortage.toRefusal()).build());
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
    }
  }
}
