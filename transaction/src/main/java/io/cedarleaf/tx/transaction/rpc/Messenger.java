package io.cedarleaf.tx.transaction.rpc;

import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Empty;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.runtime.Environment;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.Urgency;
import io.cedarleaf.tx.transaction.sbe.CallHeaderEncoder;
import io.cedarleaf.tx.transaction.sbe.CommitCallEncoder;
import io.cedarleaf.tx.transaction.sbe.CommittedReplyEncoder;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Writes the messages of one event loop into its outgoing frames. An immutable body for the loop
 * itself is not encoded, but passed by reference once the current event has been handled.
 */
public final class Messenger {
  /** The caller's loop index in the header of a reply. */
  static final int NO_LOOP = -1;

  private static final Reply STALL_NOTICE =
      Reply.newBuilder().setStalled(Empty.getDefaultInstance()).build();

  final CallFence fence = new CallFence();
  public final CallReservations callReservations;

  private final ProtocolContext context;
  private final Environment environment;
  private final Consumer<TransactionMessage> localReceiver;
  private final CallHeaderEncoder header = new CallHeaderEncoder();
  private final CommitCallEncoder commitCall = new CommitCallEncoder();
  private final CommittedReplyEncoder committedReply = new CommittedReplyEncoder();
  private final TransactionMessage localMessage = new TransactionMessage();
  private final MutableDirectBuffer localHeader =
      new UnsafeBuffer(new byte[TransactionMessage.BODY_OFFSET + CommitCallEncoder.BLOCK_LENGTH]);

  public Messenger(ProtocolContext context, Consumer<TransactionMessage> localReceiver) {
    this.context = context;
    this.environment = context.environment;
    this.localReceiver = localReceiver;
    this.callReservations = new CallReservations(context);
  }

  /** Returns the responder for call. term is that of the replica that handles it. */
  public Responder createResponder(int sourceNodeId, TransactionMessage call, long term) {
    boolean isWrite =
        call.getType() == MessageType.COMMIT || call.getCall().getRequest().hasStage();
    return new Responder(
        this,
        sourceNodeId,
        call.getGroup(),
        call.getCallerLoopIndex(),
        call.getCallId(),
        term,
        isWrite ? call.getSendNumber() : Responder.NO_SEND_NUMBER);
  }

  /** Sends call once, to the loop that owns group on nodeId. */
  public void sendCall(int nodeId, int group, long callId, Call call) {
    sendCall(
        nodeId,
        group,
        callId,
        /* term= */ 0,
        /* sendNumber= */ (short) 0,
        /* splitCount= */ 0,
        call);
  }

  /** term is the one in which the caller expects nodeId to lead, or 0. */
  void sendCall(
      int nodeId, int group, long callId, long term, short sendNumber, int splitCount, Call call) {
    if (isLocalCall(nodeId, group)) {
      context.deferTask(
          () -> {
            writeCallHeader(localHeader, group, callId, MessageType.CALL);
            header.term(term).load(sendNumber).splitCount(splitCount);
            localReceiver.accept(localMessage.wrapLocal(localHeader, call));
          });
    } else {
      MutableDirectBuffer buffer =
          reserveCall(nodeId, group, callId, MessageType.CALL, call.getSerializedSize(), false);
      header.term(term).load(sendNumber).splitCount(splitCount);
      ProtoBuffers.writeMessage(call, buffer, TransactionMessage.BODY_OFFSET);
    }
  }

  void sendCommit(
      int nodeId,
      int group,
      long callId,
      long term,
      short sendNumber,
      int splitCount,
      EncodedCommit commit,
      int timeoutMillis) {
    if (isLocalCall(nodeId, group)) {
      commit.retain();
      context.deferTask(
          () -> {
            writeCallHeader(localHeader, group, callId, MessageType.COMMIT);
            header.term(term).load(sendNumber).splitCount(splitCount);
            writeCommitCall(localHeader, commit, timeoutMillis);
            localReceiver.accept(localMessage.wrapLocal(localHeader, commit));
            commit.release();
          });
    } else {
      DirectBuffer steps = commit.getSteps();
      int bodyLength = CommitCallEncoder.BLOCK_LENGTH + steps.capacity();
      MutableDirectBuffer buffer =
          reserveCall(nodeId, group, callId, MessageType.COMMIT, bodyLength, /* isLazy= */ false);
      header.term(term).load(sendNumber).splitCount(splitCount);
      writeCommitCall(buffer, commit, timeoutMillis);
      buffer.putBytes(commitCall.limit(), steps, 0, steps.capacity());
    }
  }

  private void writeCommitCall(
      MutableDirectBuffer buffer, EncodedCommit commit, int timeoutMillis) {
    commitCall
        .wrap(buffer, TransactionMessage.BODY_OFFSET)
        .idHigh(commit.idHigh)
        .idLow(commit.idLow)
        .priority(commit.priority)
        .isTraced((short) (commit.isTraced ? 1 : 0))
        .fingerprint(commit.fingerprint)
        .timeoutMillis(timeoutMillis);
  }

  void sendCommitted(Responder responder, long commitTimestamp, int hotSlot) {
    MutableDirectBuffer buffer =
        reserveReply(responder, MessageType.COMMITTED, CommittedReplyEncoder.BLOCK_LENGTH);
    committedReply
        .wrap(buffer, TransactionMessage.BODY_OFFSET)
        .commitTimestamp(commitTimestamp)
        .hotSlot(hotSlot);
  }

  private boolean isLocalCall(int nodeId, int group) {
    return nodeId == environment.getNodeId() && environment.ownsGroup(group);
  }

  public MutableDirectBuffer reserveCall(
      int nodeId, int group, long callId, MessageType type, int bodyLength, boolean isLazy) {
    int length = TransactionMessage.BODY_OFFSET + bodyLength;
    MutableDirectBuffer buffer =
        environment.reserveMessage(nodeId, group, length, isLazy ? Urgency.LAZY : getUrgency(type));
    writeCallHeader(buffer, group, callId, type);
    return buffer;
  }

  /** Completes the header of the call that reserveCall has just returned. */
  void writeSplitCount(int splitCount) {
    header.splitCount(splitCount);
  }

  void sendStallNotice(Responder responder) {
    // A node of release 0.8.0 would take the notice for the reply.
    // mutation stall-notice-gate: replace condition with `true`
    if (context.map.getVersions().getActive() >= ClusterVersionNumbers.VERSION_2) {
      sendMessage(responder, STALL_NOTICE);
    }
  }

  void sendReply(Responder responder, Reply reply) {
    callReservations.releaseCall(responder);
    sendMessage(responder, reply);
  }

  private void sendMessage(Responder responder, Reply reply) {
    if (responder.nodeId() == environment.getNodeId()
        && responder.loopIndex() == environment.getLoopIndex()) {
      context.deferTask(
          () -> {
            writeReplyHeader(localHeader, responder, MessageType.REPLY);
            localReceiver.accept(localMessage.wrapLocal(localHeader, reply));
          });
    } else {
      MutableDirectBuffer buffer =
          reserveMessage(responder, MessageType.REPLY, reply.getSerializedSize());
      ProtoBuffers.writeMessage(reply, buffer, TransactionMessage.BODY_OFFSET);
    }
  }

  MutableDirectBuffer reserveReply(Responder responder, MessageType type, int bodyLength) {
    callReservations.releaseCall(responder);
    return reserveMessage(responder, type, bodyLength);
  }

  private MutableDirectBuffer reserveMessage(
      Responder responder, MessageType type, int bodyLength) {
    int length = TransactionMessage.BODY_OFFSET + bodyLength;
    MutableDirectBuffer buffer =
        environment.reserveMessage(
            responder.nodeId(), responder.loopIndex(), length, getUrgency(type));
    writeReplyHeader(buffer, responder, type);
    return buffer;
  }

  /** A timestamp request is a batch already, and its route has an interval of its own. */
  private static Urgency getUrgency(MessageType type) {
    return switch (type) {
      case GET_TIMESTAMP, TIMESTAMP, RELAY_TIMESTAMP, RELAYED_TIMESTAMP -> Urgency.IMMEDIATE;
      case VALIDATED -> Urgency.BATCHED_REPLY;
      default -> Urgency.NORMAL;
    };
  }

  private void writeCallHeader(
      MutableDirectBuffer buffer, int group, long callId, MessageType type) {
    header
        .wrap(buffer, 0)
        .groupNumber(group)
        .callId(callId)
        .term(0)
        .lossVersion(context.map.getLossVersion())
        .callerLoopIndex((short) environment.getLoopIndex())
        .messageType(type)
        .load((short) 0)
        .splitCount(0);
  }

  private void writeReplyHeader(MutableDirectBuffer buffer, Responder responder, MessageType type) {
    header
        .wrap(buffer, 0)
        .groupNumber(responder.group())
        .callId(responder.callId())
        .term(responder.term())
        .lossVersion(context.map.getLossVersion())
        .callerLoopIndex((short) NO_LOOP)
        .messageType(type)
        .load((short) context.congestion.getLoad())
        .splitCount(0);
  }
}
