package io.cedarleaf.tx.transaction.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.proto.Request;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.agrona.DirectBuffer;

/** Parses stored messages. */
public final class Protos {
  /** A larger value bypasses the buffer. */
  private static final int CHECKSUM_BUFFER_BYTES = 128;

  private Protos() {}

  public static ByteString copyBytes(DirectBuffer buffer, int offset, int length) {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  public static ByteString copyBytes(DirectBuffer buffer) {
    return copyBytes(buffer, 0, buffer.capacity());
  }

  /** The result shares no memory with array, and each of its values has an array of its own. */
  public static <T> T parseCopy(Parser<T> parser, byte[] array, int offset, int length) {
    return parse(parser, CodedInputStream.newInstance(array, offset, length), length);
  }

  /** Values in the result share the memory of data. */
  public static <T> T parse(Parser<T> parser, ByteString data) {
    CodedInputStream input = data.newCodedInput();
    input.enableAliasing(true);
    return parse(parser, input, data.size());
  }

  private static <T> T parse(Parser<T> parser, CodedInputStream input, int length) {
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException(
          "cannot parse a stored message of %d bytes".formatted(length), exception);
    }
  }

  /** Returns the CRC-32C of request without its timeout, which each send changes. */
  public static int computeChecksum(Request request) {
    try (var output = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C())) {
      var encoder = CodedOutputStream.newInstance(output, CHECKSUM_BUFFER_BYTES);
      request.toBuilder().clearTimeoutMillis().build().writeTo(encoder);
      encoder.flush();
      return (int) output.getChecksum().getValue();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
