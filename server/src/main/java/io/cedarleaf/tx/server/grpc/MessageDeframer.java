package io.cedarleaf.tx.server.grpc;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.server.request.CallMemory;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits the request body of a gRPC call into messages in heap buffers. Unlike Armeria's deframer,
 * it charges a message to the budget before it buffers any of it.
 */
final class MessageDeframer {
  /** A compression flag, and the message's length in 4 big-endian bytes. */
  static final int HEADER_BYTES = 5;

  static final String SUPPORTED_ENCODINGS = "identity,gzip,deflate";

  private final ByteBufAllocator allocator;
  private final CallMemory memory;
  private final String encoding;
  private long header;
  private int headerLength;
  private @Nullable ByteBuf message;

  MessageDeframer(ByteBufAllocator allocator, CallMemory memory, String encoding) {
    this.allocator = allocator;
    this.memory = memory;
    this.encoding = encoding;
  }

  /**
   * Consumes input up to the end of a message. Returns the message, which the caller must charge
   * and release, or null if more input or more memory is needed.
   */
  @Nullable ByteBuf readMessage(ByteBuf input) throws StatusException {
    for (; headerLength < HEADER_BYTES; headerLength++) {
      if (!input.isReadable()) {
        return null;
      }
      header = (header << Byte.SIZE) | input.readUnsignedByte();
    }
    long flag = header >>> Integer.SIZE;
    int length = checkLength(Integer.toUnsignedLong((int) header));
    if (flag > 1) {
      throw createError(Status.INTERNAL, "the compression flag is " + flag + "; expected 0 or 1");
    }
    if (message == null) {
      if (!memory.tryCharge(Use.REQUESTS, memory.getBudget().estimateCharge(length))) {
        return null;
      }
      message = allocator.heapBuffer(length);
    }
    message.writeBytes(input, Math.min(input.readableBytes(), length - message.writerIndex()));
    if (message.writerIndex() < length) {
      return null;
    }
    try {
      return flag == 0 ? message.retain() : decompressMessage(message);
    } finally {
      discardMessage();
    }
  }

  boolean hasPartialMessage() {
    return headerLength > 0;
  }

  boolean isWaitingForMemory() {
    return headerLength == HEADER_BYTES && message == null;
  }

  void discardMessage() {
    header = 0;
    headerLength = 0;
    if (message != null) {
      message.release();
      message = null;
      memory.releaseAll(Use.REQUESTS);
    }
  }

  private ByteBuf decompressMessage(ByteBuf compressed) throws StatusException {
    try (InputStream input = openDecompressor(new ByteBufInputStream(compressed))) {
      byte[] content = input.readNBytes(Limits.MAX_MESSAGE_BYTES + 1);
      checkLength(content.length);
      // Unlike wrappedBuffer, this has an array even if content is empty.
      return content.length == 0 ? Unpooled.buffer(1) : Unpooled.wrappedBuffer(content);
    } catch (IOException exception) {
      throw createError(
          Status.INVALID_ARGUMENT,
          "the message is not valid %s: %s".formatted(encoding, exception.getMessage()));
    }
  }

  private InputStream openDecompressor(InputStream compressed) throws IOException, StatusException {
    return switch (encoding) {
      case "gzip" -> new GZIPInputStream(compressed);
      case "deflate" -> new InflaterInputStream(compressed);
      case "identity" ->
          throw createError(Status.INTERNAL, "a message is compressed without a grpc-encoding");
      default ->
          throw createError(
              Status.UNIMPLEMENTED,
              "grpc-encoding is %s; supported: %s".formatted(encoding, SUPPORTED_ENCODINGS));
    };
  }

  private static int checkLength(long length) throws StatusException {
    if (length > Limits.MAX_MESSAGE_BYTES) {
      throw createError(
          Status.RESOURCE_EXHAUSTED,
          "the message size in bytes exceeds the limit of " + Limits.MAX_MESSAGE_BYTES);
    }
    return (int) length;
  }

  private static StatusException createError(Status status, String description) {
    return status.withDescription(description).asException();
  }
}
