package io.cedarleaf.tx.raft;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.io.DirectBufferOutputStream;

/** Nests the rare messages, which are Protocol Buffers, in Agrona buffers. */
public final class ProtoBuffers {
  /** A larger message reaches a buffer outside the heap without a temporary array of its size. */
  private static final int MAX_TEMPORARY_BYTES = 16 << 10;

  private ProtoBuffers() {}

  public static void writeMessage(MessageLite message, MutableDirectBuffer buffer, int offset) {
    int length = message.getSerializedSize();
    buffer.checkLimit(offset + length); // Grows an expandable buffer.
    byte[] array = buffer.byteArray();
    try {
      if (array != null) {
        message.writeTo(
            CodedOutputStream.newInstance(array, buffer.wrapAdjustment() + offset, length));
      } else if (length <= MAX_TEMPORARY_BYTES) {
        buffer.putBytes(offset, message.toByteArray());
      } else {
        message.writeTo(new DirectBufferOutputStream(buffer, offset, length));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a message exceeds its length=" + length, e);
    }
  }

  public static <T> T parseMessage(Parser<T> parser, DirectBuffer buffer) {
    return parseMessage(parser, buffer, 0, buffer.capacity());
  }

  /** The result shares no memory with buffer. */
  public static <T> T parseMessage(Parser<T> parser, DirectBuffer buffer, int offset, int length) {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    return parseArray(parser, bytes, 0, length);
  }

  /** The values of the result's bytes fields are valid only while the bytes of buffer are. */
  public static <T> T parseInPlace(Parser<T> parser, DirectBuffer buffer, int offset, int length) {
    buffer.boundsCheck(offset, length);
    byte[] array = buffer.byteArray();
    return array == null
        ? parseMessage(parser, buffer, offset, length)
        : parseArray(parser, array, buffer.wrapAdjustment() + offset, length);
  }

  private static <T> T parseArray(Parser<T> parser, byte[] array, int offset, int length) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(array, offset, length).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("a message of length=%d is malformed".formatted(length), e);
    }
  }
}
