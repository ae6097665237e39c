package io.cedarleaf.tx.transaction.rpc;

import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Environment;

/** Sends the reply to one call. A call that gets no reply is resent by its {@link Router}. */
public record Responder(
    Environment environment, int nodeId, int group, int loopIndex, long callId, long term) {
  public void sendReply(Reply.Builder reply) {
    environment.send(nodeId, createMessage(reply));
  }

  private TransactionMessage createMessage(Reply.Builder reply) {
    return TransactionMessage.newBuilder()
        .setGroup(group)
        .setLoopIndex(loopIndex)
        .setCallId(callId)
        .setReply(reply.setTerm(term))
        .build();
  }

  /** For a refusal, use {@link Leadership#sendRefusal}. */
  public void sendResponse(Response response) {
    sendReply(Reply.newBuilder().setResponse(response));
  }

  public void sendDone() {
    sendReply(Reply.newBuilder().setDone(Empty.getDefaultInstance()));
  }

  /** For a call whose reply no client waits for. */
  public void sendDoneLazily() {
    environment.sendLazily(
        nodeId, createMessage(Reply.newBuilder().setDone(Empty.getDefaultInstance())));
  }

  /** States that the call was not executed. leaderId is -1 if it is unknown. */
  public void sendNotLeader(int leaderId) {
    sendReply(Reply.newBuilder().setNotLeader(leaderId));
  }
}
