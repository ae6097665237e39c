package io.cedarleaf.tx.transaction.gateway;

import static io.cedarleaf.tx.transaction.runtime.WireWriter.computeDelimitedSize;
import static io.cedarleaf.tx.transaction.runtime.WireWriter.computeVarintSize;

import io.cedarleaf.tx.api.MessageValues;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.LeaderHint;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.WireWriter;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a {@link Response}, which a sink serializes into its own buffer. Reusable. The body
 * is a commit timestamp, a serialized read result, or, in the rare cases, a message.
 */
public final class ClientResponse {
  private static final int NO_HINT = -1;

  private final WireWriter writer = new WireWriter();
  private long requestId;
  private long waitedNanos;
  private Request.BodyCase requestType = Request.BodyCase.BODY_NOT_SET;
  private int hintShard = NO_HINT;
  private int hintNodeId;
  private int hotSlot = Sharding.NO_SLOT;
  private int batchDelayMicros;
  private boolean isolated;
  private boolean avoided;
  private Response message = Response.getDefaultInstance();
  private long commitTimestamp;
  private @Nullable DirectBuffer readResult;
  private int readResultOffset;
  private int readResultLength;

  public static ClientResponse createRefusal(RequestView request, RefusalCode code, String text) {
    return new ClientResponse()
        .reset(request.getRequestId(), request.getBodyCase())
        .setMessage(Messages.createRefusal(code, text));
  }

  /** Returns another response to the same request. */
  public ClientResponse replaceBody(Response body) {
    var response = new ClientResponse().reset(requestId, requestType).setMessage(body);
    response.isolated = isolated;
    response.avoided = avoided;
    return response;
  }

  public long getRequestId() {
    return requestId;
  }

  public Request.BodyCase getRequestType() {
    return requestType;
  }

  /** Returns the body if it is a message, as every failure is. Otherwise the result is empty. */
  public Response getMessage() {
    return message;
  }

  public int getSerializedSize() {
    int size = computeVarintSize(Response.REQUEST_ID_FIELD_NUMBER, requestId);
    if (hintShard != NO_HINT) {
      size += computeDelimitedSize(Response.LEADER_HINT_FIELD_NUMBER, getHintSize());
    }
    if (hotSlot != Sharding.NO_SLOT) {
      size += computeVarintSize(Response.HOT_SLOT_FIELD_NUMBER, hotSlot);
    }
    if (batchDelayMicros != 0) {
      size += computeVarintSize(Response.BATCH_DELAY_MICROS_FIELD_NUMBER, batchDelayMicros);
    }
    if (isolated) {
      size += computeVarintSize(Response.ISOLATED_FIELD_NUMBER, 1);
    }
    if (avoided) {
      size += computeVarintSize(Response.AVOIDED_FIELD_NUMBER, 1);
    }
    if (commitTimestamp != 0) {
      return size + computeDelimitedSize(Response.OUTCOME_FIELD_NUMBER, getOutcomeSize());
    }
    if (readResult != null) {
      return size + computeDelimitedSize(Response.READ_RESULT_FIELD_NUMBER, readResultLength);
    }
    return size + message.getSerializedSize();
  }

  /** Returns the sum of {@link ValueEnvelope#measurePlainSize} over the body's envelopes. */
  public long measureEnvelopes() {
    if (commitTimestamp != 0) {
      return 0;
    }
    return readResult == null
        ? MessageValues.sumEnvelopes(message, ValueEnvelope::measureEnvelope)
        : ResultEnvelopes.sumPlainSizes(readResult, readResultOffset, readResultLength);
  }

  /** Writes {@link #getSerializedSize} bytes. */
  public void writeTo(MutableDirectBuffer output, int offset) {
    writer.wrap(output, offset);
    writer.writeVarint(Response.REQUEST_ID_FIELD_NUMBER, requestId);
    if (hintShard != NO_HINT) {
      writer.beginDelimited(Response.LEADER_HINT_FIELD_NUMBER, getHintSize());
      writer.writeVarint(LeaderHint.SHARD_FIELD_NUMBER, hintShard);
      writer.writeVarint(LeaderHint.NODE_ID_FIELD_NUMBER, hintNodeId);
    }
    if (hotSlot != Sharding.NO_SLOT) {
      writer.writeVarint(Response.HOT_SLOT_FIELD_NUMBER, hotSlot);
    }
    if (batchDelayMicros != 0) {
      writer.writeVarint(Response.BATCH_DELAY_MICROS_FIELD_NUMBER, batchDelayMicros);
    }
    if (isolated) {
      writer.writeVarint(Response.ISOLATED_FIELD_NUMBER, 1);
    }
    if (avoided) {
      writer.writeVarint(Response.AVOIDED_FIELD_NUMBER, 1);
    }
    if (commitTimestamp != 0) {
      writer.beginDelimited(Response.OUTCOME_FIELD_NUMBER, getOutcomeSize());
      writer.writeVarint(Outcome.STATUS_FIELD_NUMBER, TransactionStatus.COMMITTED_VALUE);
      writer.writeVarint(Outcome.COMMIT_TIMESTAMP_FIELD_NUMBER, commitTimestamp);
    } else if (readResult != null) {
      writer.writeBytes(
          Response.READ_RESULT_FIELD_NUMBER, readResult, readResultOffset, readResultLength);
    } else {
      ProtoBuffers.writeMessage(message, output, writer.getOffset());
    }
    writer.clear();
  }

  /** Returns the response as a client would parse it. */
  public Response decode() {
    var buffer = new UnsafeBuffer(new byte[getSerializedSize()]);
    writeTo(buffer, 0);
    return ProtoBuffers.parseInPlace(Response.parser(), buffer, 0, buffer.capacity());
  }

  public ClientResponse reset(long newRequestId, Request.BodyCase newRequestType) {
    requestId = newRequestId;
    requestType = newRequestType;
    hintShard = NO_HINT;
    hotSlot = Sharding.NO_SLOT;
    clearBody();
    return this;
  }

  void clearBody() {
    message = Response.getDefaultInstance();
    commitTimestamp = 0;
    readResult = null;
  }

  /** body must have no request ID and no leader hint. */
  public ClientResponse setMessage(Response body) {
    message = body;
    return this;
  }

  boolean hasOutcome() {
    return commitTimestamp != 0 || message.hasOutcome();
  }

  /** Returns an empty outcome if the body is none. */
  public Outcome decodeOutcome() {
    return commitTimestamp == 0 ? message.getOutcome() : decode().getOutcome();
  }

  void replaceOutcome(Outcome outcome) {
    commitTimestamp = 0;
    message = message.toBuilder().setOutcome(outcome).build();
  }

  ClientResponse setCommitTimestamp(long timestamp) {
    commitTimestamp = timestamp;
    return this;
  }

  ClientResponse setReadResult(DirectBuffer buffer, int offset, int length) {
    readResult = buffer;
    readResultOffset = offset;
    readResultLength = length;
    return this;
  }

  ClientResponse setHotSlot(int slot) {
    hotSlot = slot;
    return this;
  }

  public int getBatchDelayMicros() {
    return batchDelayMicros;
  }

  public void setBatchDelayMicros(int delayMicros) {
    batchDelayMicros = delayMicros;
  }

  void setAvoided(boolean isAvoided) {
    avoided = isAvoided;
  }

  void setIsolated(boolean isIsolated) {
    isolated = isIsolated;
  }

  void setLeaderHint(int shard, int nodeId) {
    hintShard = shard;
    hintNodeId = nodeId;
  }

  private int getHintSize() {
    return computeVarintSize(LeaderHint.SHARD_FIELD_NUMBER, hintShard)
        + computeVarintSize(LeaderHint.NODE_ID_FIELD_NUMBER, hintNodeId);
  }

  private int getOutcomeSize() {
    return computeVarintSize(Outcome.STATUS_FIELD_NUMBER, TransactionStatus.COMMITTED_VALUE)
        + computeVarintSize(Outcome.COMMIT_TIMESTAMP_FIELD_NUMBER, commitTimestamp);
  }

  /** Returns how long a watch has waited for a write, which is no part of its latency. */
  public long getWaitedNanos() {
    return waitedNanos;
  }

  void setWaitedNanos(long nanos) {
    waitedNanos = nanos;
  }
}
