package io.cedarleaf.tx.transaction.rpc;

import com.google.protobuf.Parser;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.sbe.CallHeaderDecoder;
import io.cedarleaf.tx.transaction.sbe.CommitCallDecoder;
import io.cedarleaf.tx.transaction.sbe.CommittedReplyDecoder;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one message between event loops: a header, and then a body of the header's
 * type. The view is valid only while the wrapped bytes are.
 */
public final class TransactionMessage {
  public static final int BODY_OFFSET = CallHeaderDecoder.BLOCK_LENGTH;

  private final CallHeaderDecoder header = new CallHeaderDecoder();
  private final CommitCallDecoder commitCall = new CommitCallDecoder();
  private final CommittedReplyDecoder committedReply = new CommittedReplyDecoder();
  private DirectBuffer buffer = BufferViews.EMPTY;
  private int bodyOffset;
  private int bodyLength;

  /** The body as an immutable object, if it was passed by reference or has been decoded. */
  private @Nullable Object body;

  public TransactionMessage wrap(DirectBuffer source) {
    return wrap(source, 0, source.capacity());
  }

  public TransactionMessage wrap(DirectBuffer source, int offset, int length) {
    header.wrap(source, offset, BODY_OFFSET, CallHeaderDecoder.SCHEMA_VERSION);
    buffer = source;
    bodyOffset = offset + BODY_OFFSET;
    bodyLength = length - BODY_OFFSET;
    body = null;
    return this;
  }

  /** Wraps a message whose body was passed by reference. */
  TransactionMessage wrapLocal(DirectBuffer encodedHeader, Object localBody) {
    wrap(encodedHeader);
    body = localBody;
    return this;
  }

  /** Drops the body, which may be large, once the message has been handled. */
  public void releaseBody() {
    body = null;
  }

  public MessageType getType() {
    return header.messageType();
  }

  public boolean isReply() {
    return header.callerLoopIndex() == Messenger.NO_LOOP;
  }

  public int getGroup() {
    return header.groupNumber();
  }

  public long getCallId() {
    return header.callId();
  }

  /** Returns the term of the replica that sent a reply, or that which a client request expects. */
  public long getTerm() {
    return header.term();
  }

  /** Returns the loss version of the sender's map. */
  public long getLossVersion() {
    return header.lossVersion();
  }

  /** Returns the load in percent of the loop that sent a reply. */
  int getLoad() {
    return header.load();
  }

  /** Tells a resend of a call from a copy of an earlier send. */
  int getSendNumber() {
    return header.load();
  }

  /** Returns the split count that the caller has presumed for the shard. */
  public int getSplitCount() {
    return header.splitCount();
  }

  int getCallerLoopIndex() {
    return header.callerLoopIndex();
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getBodyOffset() {
    return bodyOffset;
  }

  public int getBodyLength() {
    return bodyLength;
  }

  /** Returns the body of a CALL message, or the default instance for any other type. */
  public Call getCall() {
    return getType() == MessageType.CALL
        ? (Call) parseBody(Call.parser())
        : Call.getDefaultInstance();
  }

  /** Returns the body of a REPLY message, or the default instance for any other type. */
  public Reply getReply() {
    return getType() == MessageType.REPLY
        ? (Reply) parseBody(Reply.parser())
        : Reply.getDefaultInstance();
  }

  /** Returns the body of a COMMIT message, which the caller must release. */
  public EncodedCommit retainCommit(BufferPool pool) {
    return body instanceof EncodedCommit local
        ? local.retain()
        : EncodedCommit.decodeCall(
            wrapCommitCall(), bodyLength - CommitCallDecoder.BLOCK_LENGTH, pool);
  }

  /** Requires the type COMMIT. */
  public int getCommitTimeoutMillis() {
    return wrapCommitCall().timeoutMillis();
  }

  private CommitCallDecoder wrapCommitCall() {
    return commitCall.wrap(buffer, bodyOffset, CommitCallDecoder.BLOCK_LENGTH, 0);
  }

  /** Requires the type COMMITTED. */
  public int getHotSlot() {
    return committedReply.wrap(buffer, bodyOffset, CommittedReplyDecoder.BLOCK_LENGTH, 0).hotSlot();
  }

  /** Requires the type COMMITTED. */
  public long getCommitTimestamp() {
    return committedReply
        .wrap(buffer, bodyOffset, CommittedReplyDecoder.BLOCK_LENGTH, 0)
        .commitTimestamp();
  }

  private Object parseBody(Parser<?> parser) {
    if (body == null) {
      body = ProtoBuffers.parseMessage(parser, buffer, bodyOffset, bodyLength);
    }
    return body;
  }

  /** type is a MessageType, a Call.BodyCase or a Reply.BodyCase. */
  public boolean hasType(Enum<?> type) {
    return type.equals(
        switch (getType()) {
          case CALL -> getCall().getBodyCase();
          case REPLY -> getReply().getBodyCase();
          default -> getType();
        });
  }

  /** Returns the direction and the innermost type, such as "call SCAN". */
  public String getTypeName() {
    Call call = getCall();
    Reply reply = getReply();
    Enum<?> type =
        switch (getType()) {
          case CALL -> call.hasRequest() ? call.getRequest().getBodyCase() : call.getBodyCase();
          case REPLY ->
              reply.hasResponse() ? reply.getResponse().getBodyCase() : reply.getBodyCase();
          default -> getType();
        };
    return (isReply() ? "reply " : "call ") + type;
  }
}
