package io.cedarleaf.tx.transaction.rpc;

import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import org.agrona.MutableDirectBuffer;

/** Sends the reply to one call. A call that gets no reply is resent by its {@link Router}. */
public record Responder(
    Messenger messenger, int nodeId, int group, int loopIndex, long callId, long term) {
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

  public void sendDone() {
    sendReply(Reply.newBuilder().setDone(Empty.getDefaultInstance()));
  }

  /** States that the call was not executed. leaderId is -1 if it is unknown. */
  public void sendNotLeader(int leaderId) {
    sendReply(Reply.newBuilder().setNotLeader(leaderId));
  }
}
