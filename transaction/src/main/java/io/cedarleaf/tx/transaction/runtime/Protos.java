package io.cedarleaf.tx.transaction.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses stored messages. */
public final class Protos {
  private Protos() {}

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
