package io.cedarleaf.tx.server;

import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.cedarleaf.tx.transaction.runtime.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The unsent responses of one stream, serialized as gRPC messages of type ResponseBatch. Above a
 * bound, the results of reads are replaced with OVERLOADED. Thread-safe.
 */
final class ResponseBacklog {
  private static final long MAX_SIZE_BYTES = 128 << 20;
  private static final int MIN_BUFFER_BYTES = 64 << 10;

  /** A compression flag, and the message's length in 4 big-endian bytes. */
  private static final int MESSAGE_HEADER_BYTES = 5;

  private final ByteBufAllocator allocator;
  private final ArrayDeque<ByteBuf> messages = new ArrayDeque<>();
  private final UnsafeBuffer lastMessageView = new UnsafeBuffer(new byte[0]);
  private final WireWriter writer = new WireWriter();
  private long sizeBytes;
  private long addedCount;
  private boolean closed;

  ResponseBacklog(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  synchronized void addResponse(ClientResponse response) {
    if (closed) {
      return;
    }
    addedCount++;
    writeResponse(
        sizeBytes > MAX_SIZE_BYTES && isReadOnly(response)
            ? response.toRefusal(
                RefusalCode.OVERLOADED, "the client has not read earlier responses")
            : response);
  }

  /** Returns the oldest message, which the caller must release, or null. */
  synchronized @Nullable ByteBuf takeMessage() {
    ByteBuf message = messages.poll();
    if (message == null) {
      return null;
    }
    sizeBytes -= message.capacity();
    return message.setInt(1, message.writerIndex() - MESSAGE_HEADER_BYTES);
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

  private void writeResponse(ClientResponse response) {
    int responseBytes = response.getSerializedSize();
    int fieldBytes =
        WireWriter.computeDelimitedSize(ResponseBatch.RESPONSES_FIELD_NUMBER, responseBytes);
    ByteBuf message = messages.peekLast();
    if (message == null || message.writableBytes() < fieldBytes) {
      message =
          allocator.directBuffer(Math.max(MIN_BUFFER_BYTES, MESSAGE_HEADER_BYTES + fieldBytes));
      messages.add(message.writeZero(MESSAGE_HEADER_BYTES));
      sizeBytes += message.capacity();
      lastMessageView.wrap(message.nioBuffer(0, message.capacity()).slice());
    }
    writer.wrap(lastMessageView, message.writerIndex());
    writer.beginDelimited(ResponseBatch.RESPONSES_FIELD_NUMBER, responseBytes);
    response.writeTo(lastMessageView, writer.getOffset());
    message.writerIndex(message.writerIndex() + fieldBytes);
  }

  private static boolean isReadOnly(ClientResponse response) {
    return switch (response.getRequestType()) {
      case READ, SCAN, INSPECT -> true;
      default -> false;
    };
  }
}
