package io.cedarleaf.tx.api.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.io.IOException;

/** A reusable view of a part of an array. */
public final class ByteRange {
  private static final byte[] EMPTY_ARRAY = {};

  private byte[] array = EMPTY_ARRAY;
  private int offset;
  private int length;

  ByteRange() {}

  static ByteRange serializeMessage(MessageLite message) {
    var range = new ByteRange();
    range.wrap(message.toByteArray(), 0, message.getSerializedSize());
    return range;
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public ByteString toByteString() {
    return isEmpty() ? ByteString.EMPTY : ByteString.copyFrom(array, offset, length);
  }

  String decodeText() {
    return new String(array, offset, length, UTF_8);
  }

  void wrap(byte[] newArray, int newOffset, int newLength) {
    array = newArray;
    offset = newOffset;
    length = newLength;
  }

  void clear() {
    wrap(EMPTY_ARRAY, 0, 0);
  }

  /** Wraps the length-delimited value that follows in input, which decodes source. */
  void readBytes(CodedInputStream input, ByteRange source) throws IOException {
    int valueLength = input.readRawVarint32();
    input.skipRawBytes(valueLength);
    wrap(source.array, source.offset + input.getTotalBytesRead() - valueLength, valueLength);
  }

  void readText(CodedInputStream input, ByteRange source) throws IOException {
    readBytes(input, source);
    if (!Utf8.isWellFormed(array, offset, length)) {
      throw new InvalidProtocolBufferException("a string field is not valid UTF-8");
    }
  }
}
