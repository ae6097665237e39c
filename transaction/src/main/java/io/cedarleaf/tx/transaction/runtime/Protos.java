package io.cedarleaf.tx.transaction.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import org.agrona.DirectBuffer;

/** Parses stored messages. */
public final class Protos {
  private Protos() {}

  public static ByteString copyBytes(DirectBuffer buffer, int offset, int length) {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  public static ByteString copyBytes(DirectBuffer buffer) {
    return copyBytes(buffer, 0, buffer.capacity());
  }

  /** Values in the result share the memory of data. */
  public static <T> T parse(Parser<T> parser, ByteString data) {
    try {
      CodedInputStream input = data.newCodedInput();
      input.enableAliasing(true);
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException(
          "cannot parse a stored message of %d bytes".formatted(data.size()), exception);
    }
  }
}
