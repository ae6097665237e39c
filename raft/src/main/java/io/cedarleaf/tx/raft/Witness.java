package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.WitnessReply;
import io.cedarleaf.tx.raft.proto.WitnessRequest;
import io.cedarleaf.tx.raft.proto.WitnessState;
import io.cedarleaf.tx.raft.sbe.BodyType;
import io.cedarleaf.tx.raft.sbe.HeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** The rules of a node that stores a term and a position for a group, but has no replica of it. */
public final class Witness {
  private Witness() {}

  /** Returns the state that must be durable before the reply to message is sent. */
  public static WitnessState applyRequest(WitnessState state, RaftMessage message) {
    WitnessRequest request = message.getControl().getWitnessRequest();
    // mutation witness-old-term: replace condition with `false`
    if (message.getTerm() < state.getTerm()) {
      return state;
    }
    WitnessState.Builder next = state.toBuilder().setTerm(message.getTerm());
    if (message.getTerm() > state.getTerm()) {
      next.clearVotedForNonce();
    }
    if (request.getUpdate().hasPosition() && isWithin(state, request.getUpdate().getPosition())) {
      return next.setPosition(request.getUpdate().getPosition()).build();
    }
    if (!state.hasPosition() || request.hasQuery()) {
      return state;
    }
    if (request.hasVote()) {
      return isWithin(state, request.getVote()) && next.getVotedForNonce() == 0
          ? next.setVotedForNonce(message.getNonce()).build()
          : state;
    }
    return next.build();
  }

  public static RaftMessage createReply(WitnessState state, RaftMessage message, long nonce) {
    ControlMessage body =
        ControlMessage.newBuilder()
            .setWitnessReply(
                WitnessReply.newBuilder()
                    .setRequest(message.getControl().getWitnessRequest())
                    .setState(state))
            .build();
    var buffer = new UnsafeBuffer(new byte[RaftMessage.BODY_OFFSET + body.getSerializedSize()]);
    new HeaderEncoder()
        .wrap(buffer, 0)
        .group(message.getGroup())
        .sourceId(message.getTargetId())
        .targetId(message.getSourceId())
        .term(message.getTerm())
        .nonce(nonce)
        .bodyType(BodyType.CONTROL);
    ProtoBuffers.writeMessage(body, buffer, RaftMessage.BODY_OFFSET);
    return new RaftMessage().wrapBuffer(buffer);
  }

  /** Returns whether a log that ends at logEnd has the position in state. */
  static boolean isWithin(WitnessState state, LogPosition logEnd) {
    // mutation witness-position: replace statement with `return true;`
    return RaftLog.comparePositions(state.getPosition(), logEnd) <= 0;
  }
}
