package io.cedarleaf.tx.transaction.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A call to a shard's leader, which a {@link ShardRpcClient} sends until it has a reply. The object
 * may be started again after its reply or its cancellation.
 */
public abstract class PendingCall {
  static final int NOT_SENT = -1;

  /** Null unless the call is pending. */
  @Nullable Route route;

  @Nullable PendingCall previous;
  @Nullable PendingCall next;
  long callId;
  int targetNodeId;
  long sentTerm;
  long sentNanos;
  int sentBytes;
  int timeoutCount;
  boolean inDoubt;
  boolean isStalled;

  /** Whether the shard was chosen for a slot, when it had splitCount. */
  boolean followsSlots;

  int splitCount;

  private byte sendCount;

  /** When a reply is expected at the latest. Resends do not change it. */
  long dueNanos;

  /** Returns false once the reply is of no use. The RPC client then drops the call. */
  protected abstract boolean isActive();

  /** Encodes the call for one send, with one of the methods below. */
  protected abstract void send();

  /** Receives the first reply of a leader, which is valid during this method only. */
  protected abstract void onReply(TransactionMessage reply);

  /**
   * Replaces onReply if a split may have moved the slots for which the shard was chosen. The loop's
   * ShardMap then has that split, and an earlier send may have been executed.
   */
  protected void onMoved() {
    throw new VerifyException("a call for slots has no handler for their move");
  }

  /**
   * Called at most once before the reply, if that has to wait for the end of an outage: the shard
   * is silent, or its leader has sent a stall notice.
   */
  protected void onStalled() {}

  /** Returns the memory that is reserved for a holder which waits for this call. */
  protected long getHeldBytes() {
    return 0;
  }

  /** Returns the target of the latest send, or a negative number before the first. */
  public final int getTargetNodeId() {
    return targetNodeId;
  }

  public final boolean isPending() {
    return route != null;
  }

  /** Returns whether a send of the call went unanswered and may still be executed. */
  public final boolean isInDoubt() {
    return inDoubt;
  }

  /** Returns the buffer in which to encode the body, at {@link TransactionMessage#BODY_OFFSET}. */
  protected final MutableDirectBuffer reserveCall(MessageType type, int bodyLength) {
    sentBytes = bodyLength;
    Messenger messenger = requireNonNull(route).messenger;
    MutableDirectBuffer buffer =
        messenger.reserveCall(
            targetNodeId, route.group, callId, type, bodyLength, /* isLazy= */ false);
    messenger.writeSplitCount(splitCount);
    return buffer;
  }

  protected final void sendCommit(EncodedCommit commit, int timeoutMillis) {
    sentBytes = commit.getSteps().capacity();
    requireNonNull(route)
        .messenger
        .sendCommit(
            targetNodeId,
            route.group,
            callId,
            route.term,
            allocateSendNumber(),
            splitCount,
            commit,
            timeoutMillis);
  }

  protected final void sendCall(Call call) {
    sentBytes = call.getSerializedSize();
    requireNonNull(route)
        .messenger
        .sendCall(
            targetNodeId, route.group, callId, route.term, allocateSendNumber(), splitCount, call);
  }

  /** A number that repeats costs at most a redirect. */
  private short allocateSendNumber() {
    return (short) Byte.toUnsignedInt(sendCount++);
  }
}
