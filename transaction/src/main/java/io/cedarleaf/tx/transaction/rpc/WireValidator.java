package io.cedarleaf.tx.transaction.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Checks in place that the generated parser would accept a serialized message, which that parser
 * can only do by copying its fields. Rejects groups, which no node sends. Not thread-safe.
 */
final class WireValidator {
  private final @Nullable WireValidator[] validatorsByField;
  private final BitSet stringFields = new BitSet();
  private int position;

  /** type must not contain itself, or a repeated numeric field. */
  WireValidator(Descriptor type) {
    int maxNumber = type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
    validatorsByField = new WireValidator[maxNumber + 1];
    for (FieldDescriptor field : type.getFields()) {
      checkArgument(!field.isPackable(), "field=%s may be packed", field.getFullName());
      stringFields.set(field.getNumber(), field.getType() == FieldDescriptor.Type.STRING);
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        validatorsByField[field.getNumber()] = new WireValidator(field.getMessageType());
      }
    }
  }

  /** Throws a RuntimeException unless the bytes from offset to endOffset are one message. */
  void checkMessage(DirectBuffer buffer, int offset, int endOffset) {
    for (position = offset; position < endOffset; ) {
      int tag = readSize(buffer);
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      checkArgument(fieldNumber > 0, "tag=%s has no field number", tag);
      switch (WireFormat.getTagWireType(tag)) {
        case WireFormat.WIRETYPE_VARINT -> readVarint(buffer);
        case WireFormat.WIRETYPE_FIXED64 -> position += Long.BYTES;
        case WireFormat.WIRETYPE_FIXED32 -> position += Integer.BYTES;
        case WireFormat.WIRETYPE_LENGTH_DELIMITED -> checkDelimited(buffer, fieldNumber, endOffset);
        default -> throw new IllegalArgumentException("tag=" + tag + " has an invalid wire type");
      }
    }
    checkArgument(position == endOffset, "a field exceeds endOffset=%s", endOffset);
  }

  private void checkDelimited(DirectBuffer buffer, int fieldNumber, int endOffset) {
    int length = readSize(buffer);
    checkArgument(length <= endOffset - position, "length=%s exceeds its message", length);
    WireValidator nested =
        fieldNumber < validatorsByField.length ? validatorsByField[fieldNumber] : null;
    if (nested != null) {
      nested.checkMessage(buffer, position, position + length);
    } else if (stringFields.get(fieldNumber)) {
      checkArgument(isUtf8(buffer, position, length), "field=%s is not UTF-8", fieldNumber);
    }
    position += length;
  }

  private static boolean isUtf8(DirectBuffer buffer, int offset, int length) {
    for (int index = 0; index < length; index++) {
      if (buffer.getByte(offset + index) < 0) {
        byte[] remainder = new byte[length - index];
        buffer.getBytes(offset + index, remainder);
        return Utf8.isWellFormed(remainder);
      }
    }
    return true;
  }

  private int readSize(DirectBuffer buffer) {
    long value = readVarint(buffer);
    checkArgument(value >= 0 && value <= Integer.MAX_VALUE, "value=%s is no tag or length", value);
    return (int) value;
  }

  private long readVarint(DirectBuffer buffer) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer.getByte(position++);
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("a varint has more than 10 bytes");
  }
}
