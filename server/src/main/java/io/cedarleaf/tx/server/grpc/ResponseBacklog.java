package io.cedarleaf.tx.server.grpc;

import static io.cedarleaf.tx.server.grpc.MessageDeframer.HEADER_BYTES;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.cedarleaf.tx.server.request.CallMemory;
import io.cedarleaf.tx.server.request.ResponseSubstitute;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.cedarleaf.tx.transaction.runtime.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The unsent responses of one call, serialized as gRPC messages. One for which the memory budget
 * has no room is replaced with a {@link ResponseSubstitute}. Thread-safe.
 */
final class ResponseBacklog {
  private static final int MIN_BATCH_BYTES = 64 << 10;

  private final CallMemory memory;
  private final boolean unary;
  private final ByteBufAllocator allocator;
  private final ArrayDeque<ByteBuf> messages = new ArrayDeque<>();
  private final UnsafeBuffer lastMessageView = new UnsafeBuffer(new byte[0]);
  private final WireWriter writer = new WireWriter();
  private long sizeBytes;
  private long addedCount;
  private boolean closed;

  /** A message is a Response if unary is set, and otherwise a ResponseBatch. */
  ResponseBacklog(ByteBufAllocator allocator, CallMemory memory, boolean unary) {
    this.allocator = allocator;
    this.memory = memory;
    this.unary = unary;
  }

  synchronized void addResponse(ClientResponse response) {
    if (closed) {
      return;
    }
    addedCount++;
    Request.BodyCase type = response.getRequestType();
    Response body = response.getMessage();
    if (!tryWriteResponse(response, ResponseSubstitute.isReplaceable(type, body))) {
      Response substitute = ResponseSubstitute.createSubstitute(type, body, memory.getBudget());
      tryWriteResponse(response.replaceBody(substitute), /* refusable= */ false);
    }
  }

  /**
   * Returns the oldest message, or null. The caller must release it, and then its capacity's
   * charge.
   */
  synchronized @Nullable ByteBuf takeMessage() {
    ByteBuf message = messages.poll();
    if (message == null) {
      return null;
    }
    sizeBytes -= message.capacity();
    return message.setInt(1, message.writerIndex() - HEADER_BYTES);
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the number of responses that were ever added. */
  synchronized long getAddedCount() {
    return addedCount;
  }

  /** Discards the present and all later responses. */
  synchronized void close() {
    closed = true;
    messages.forEach(ByteBuf::release);
    messages.clear();
    sizeBytes = 0;
  }

  private boolean tryWriteResponse(ClientResponse response, boolean refusable) {
    int responseBytes = response.getSerializedSize();
    int fieldBytes =
        unary
            ? responseBytes
            : WireWriter.computeDelimitedSize(ResponseBatch.RESPONSES_FIELD_NUMBER, responseBytes);
    ByteBuf message = messages.peekLast();
    if (message == null || message.writableBytes() < fieldBytes) {
      int capacity = Math.max(unary ? 0 : MIN_BATCH_BYTES, HEADER_BYTES + fieldBytes);
      // mutation budget-unread-responses: replace condition with `true`
      if (!refusable) {
        memory.forceCharge(Use.RESPONSES, capacity);
      } else if (!memory.tryCharge(Use.RESPONSES, capacity)) {
        return false;
      }
      message = allocator.directBuffer(capacity);
      messages.add(message.writeZero(HEADER_BYTES));
      sizeBytes += capacity;
      lastMessageView.wrap(message.nioBuffer(0, capacity).slice());
    }
    writer.wrap(lastMessageView, message.writerIndex());
    if (!unary) {
      writer.beginDelimited(ResponseBatch.RESPONSES_FIELD_NUMBER, responseBytes);
    }
    response.writeTo(lastMessageView, writer.getOffset());
    message.writerIndex(message.writerIndex() + fieldBytes);
    return true;
  }
}
