package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.ControlMessage;
import io.cedarleaf.tx.raft.sbe.AppendRequestDecoder;
import io.cedarleaf.tx.raft.sbe.AppendResponseDecoder;
import io.cedarleaf.tx.raft.sbe.BodyType;
import io.cedarleaf.tx.raft.sbe.HeaderDecoder;
import org.agrona.DirectBuffer;

/** A reusable view of an encoded message. sbe/schema.xml describes the fields. */
public final class RaftMessage {
  static final int BODY_OFFSET = HeaderDecoder.BLOCK_LENGTH;

  /** Marks an absent position in an append response. */
  static final long NO_INDEX = -1;

  private final HeaderDecoder header = new HeaderDecoder();
  private final AppendRequestDecoder appendRequest = new AppendRequestDecoder();
  private final AppendResponseDecoder appendResponse = new AppendResponseDecoder();
  private ControlMessage control = ControlMessage.getDefaultInstance();

  /** Shows the message that fills buffer. Returns this view. */
  public RaftMessage wrapBuffer(DirectBuffer buffer) {
    header.wrap(buffer, 0, HeaderDecoder.BLOCK_LENGTH, HeaderDecoder.SCHEMA_VERSION);
    control =
        hasControl()
            ? ProtoBuffers.parseMessage(
                ControlMessage.parser(), buffer, BODY_OFFSET, buffer.capacity() - BODY_OFFSET)
            : ControlMessage.getDefaultInstance();
    return this;
  }

  public DirectBuffer getBuffer() {
    return header.buffer();
  }

  public int getGroup() {
    return header.group();
  }

  public int getSourceId() {
    return header.sourceId();
  }

  public int getTargetId() {
    return header.targetId();
  }

  public long getTerm() {
    return header.term();
  }

  public long getNonce() {
    return header.nonce();
  }

  public long getAdmissionIndex() {
    return header.admissionIndex();
  }

  boolean isRecovering() {
    return header.flags().recovering();
  }

  boolean isLost() {
    return header.flags().lost();
  }

  public boolean hasAppendRequest() {
    return header.bodyType() == BodyType.APPEND_REQUEST;
  }

  public boolean hasAppendResponse() {
    return header.bodyType() == BodyType.APPEND_RESPONSE;
  }

  public boolean hasControl() {
    return header.bodyType() == BodyType.CONTROL;
  }

  /** Returns the body of an append request, positioned before its entries. */
  public AppendRequestDecoder getAppendRequest() {
    return appendRequest.wrap(
        getBuffer(), BODY_OFFSET, AppendRequestDecoder.BLOCK_LENGTH, HeaderDecoder.SCHEMA_VERSION);
  }

  AppendResponseDecoder getAppendResponse() {
    return appendResponse.wrap(
        getBuffer(), BODY_OFFSET, AppendResponseDecoder.BLOCK_LENGTH, HeaderDecoder.SCHEMA_VERSION);
  }

  /** Returns an empty message for an append request or response. */
  public ControlMessage getControl() {
    return control;
  }
}
