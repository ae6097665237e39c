package io.cedarleaf.tx.transaction.rpc;

import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import org.agrona.MutableDirectBuffer;

/**
 * Sends the reply to one call. A call that gets no reply is resent by its {@link ShardRpcClient}.
 */
public record Responder(
    Messenger messenger,
    int nodeId,
    int group,
    int loopIndex,
    long callId,
    long term,
    int sendNumber) {
  /** The sendNumber of any call but a commit or staging request, whose sends are all alike. */
  static final int NO_SEND_NUMBER = -1;

  /** Returns whether the call is a client's commit or staging request. */
  public boolean isWrite() {
    return sendNumber != NO_SEND_NUMBER;
  }

  /** Must be called when the call is refused, so that no copy of a commit or staging runs later. */
  public void fenceCall() {
    if (isWrite()) {
      messenger.fence.addCall(this);
    }
  }

  /** Must be called when the call is dropped before its deadline, and nothing holds its data. */
  public void abandonCall() {
    // mutation memory-abandoned-call: delete statement
    messenger.callReservations.releaseCall(this);
  }

  public boolean isFenced() {
    return messenger.fence.containsCall(this);
  }

  public void sendReply(Reply.Builder reply) {
    messenger.sendReply(this, reply.build());
  }

  /** Returns the buffer in which to encode the body, at {@link TransactionMessage#BODY_OFFSET}. */
  public MutableDirectBuffer reserveReply(MessageType type, int bodyLength) {
    return messenger.reserveReply(this, type, bodyLength);
  }

  /** For a refusal, use {@link Leadership#sendRefusal}. */
  public void sendResponse(Response response) {
    sendReply(Reply.newBuilder().setResponse(response));
  }

  public void sendCommitted(long commitTimestamp, int hotSlot) {
    messenger.sendCommitted(this, commitTimestamp, hotSlot);
  }

  /** Invokes the caller's {@link PendingCall#onStalled}. The call stays open. */
  public void sendStallNotice() {
    messenger.sendStallNotice(this);
  }

  public void sendDone() {
    sendReply(Reply.newBuilder().setDone(Empty.getDefaultInstance()));
  }

  /** States that the call was not executed. leaderId is -1 if it is unknown. */
  public void sendNotLeader(int leaderId) {
    // mutation transaction-fence-redirect: delete statement
    fenceCall();
    sendReply(Reply.newBuilder().setNotLeader(leaderId));
  }
}
