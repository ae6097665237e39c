package io.cedarleaf.tx.transaction.state;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.WriteNotice;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of the writes that a leader has applied, for the gateways that have watches. It
 * holds nothing for a single watch, and records nothing while no gateway polls.
 */
public final class RecentWrites {
  private static final int CAPACITY = 1 << 14;

  /** Below the time after which a rpcClient suspects the leader. */
  private static final long HOLD_MILLIS = 30;

  private static final long IDLE_TIMEOUT_MILLIS = 10_000;

  private record Poll(Responder responder, long writeCount, long deadlineNanos) {}

  private final Leadership leadership;
  private final ProtocolContext context;
  private final ArrayDeque<Poll> heldPolls = new ArrayDeque<>();

  /** A ring buffer, indexed by the write count. */
  private int @Nullable [] partitionHashes;

  private long epoch;
  private long writeCount;
  private long idleDeadlineNanos;

  RecentWrites(Leadership leadership) {
    this.leadership = leadership;
    this.context = leadership.context;
  }

  public void recordWrite(EncodedKey key) {
    if (partitionHashes != null) {
      partitionHashes[(int) (writeCount++ % CAPACITY)] = key.getPartitionHash();
      leadership.requestTurnEnd();
    }
  }

  public void handlePoll(WriteNotice position, Responder responder) {
    if (partitionHashes == null) {
      partitionHashes = new int[CAPACITY];
      epoch =
          Hashing.murmur3_128()
              .newHasher()
              .putLong(responder.term())
              .putLong(context.allocateCallId())
              .hash()
              .asLong();
    }
    idleDeadlineNanos = context.getDeadlineNanos(IDLE_TIMEOUT_MILLIS);
    if (position.getEpoch() == epoch && position.getWriteCount() == writeCount) {
      heldPolls.add(new Poll(responder, writeCount, context.getDeadlineNanos(HOLD_MILLIS)));
    } else {
      sendNotice(responder, position.getEpoch() == epoch ? position.getWriteCount() : writeCount);
    }
  }

  public void finishTurn() {
    while (!heldPolls.isEmpty()
        && (heldPolls.element().writeCount != writeCount
            || context.hasPassed(heldPolls.element().deadlineNanos))) {
      Poll poll = heldPolls.remove();
      sendNotice(poll.responder, poll.writeCount);
    }
  }

  public void tick() {
    finishTurn();
    if (partitionHashes != null && context.hasPassed(idleDeadlineNanos)) {
      partitionHashes = null;
    }
  }

  /** Lists no partition if the buffer lacks one of the writes after firstCount. */
  private void sendNotice(Responder responder, long firstCount) {
    var notice = WriteNotice.newBuilder().setEpoch(epoch).setWriteCount(writeCount);
    if (firstCount >= Math.max(0, writeCount - CAPACITY)) {
      for (long count = firstCount; count < writeCount; count++) {
        notice.addPartitionHashes(requireNonNull(partitionHashes)[(int) (count % CAPACITY)]);
      }
    }
    responder.sendReply(Reply.newBuilder().setWriteNotice(notice));
  }
}
