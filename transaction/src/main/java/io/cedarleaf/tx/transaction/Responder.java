package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.TransactionMessage;

/** Sends the reply to one call. A call that gets no reply is resent by its {@link Router}. */
record Responder(
    Environment environment, int nodeId, int group, int loopIndex, long callId, long term) {
  void sendReply(Reply.Builder reply) {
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
  void sendResponse(Response response) {
    sendReply(Reply.newBuilder().setResponse(response));
  }

  void sendDone() {
    sendReply(Reply.newBuilder().setDone(Empty.getDefaultInstance()));
  }

  /** For a call whose reply no client waits for. */
  void sendDoneLazily() {
    environment.sendLazily(
        nodeId, createMessage(Reply.newBuilder().setDone(Empty.getDefaultInstance())));
  }

  /** States that the call was not executed. leaderId is -1 if it is unknown. */
  void sendNotLeader(int leaderId) {
    sendReply(Reply.newBuilder().setNotLeader(leaderId));
  }
}
