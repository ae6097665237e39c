package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * The fields of one serialized message. As in the generated parser, the last occurrence of a scalar
 * field wins, and the occurrences of a message field are merged.
 */
public abstract class MessageView {
  // A tag is the field number, shifted left by 3, and one of these wire types.
  static final int VARINT = WireFormat.WIRETYPE_VARINT;
  static final int FIXED64 = WireFormat.WIRETYPE_FIXED64;
  static final int DELIMITED = WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private boolean present;
  private int unknownFieldNumber;

  MessageView() {}

  /** Returns whether the enclosing message has this field. */
  public final boolean isPresent() {
    return present;
  }

  /** Returns the number of a field that the schema lacks, or 0. */
  public final int getUnknownFieldNumber() {
    return unknownFieldNumber;
  }

  /**
   * Reads the value after tag from input, which decodes source. Returns false if tag is unknown.
   */
  abstract boolean readField(int tag, CodedInputStream input, ByteRange source) throws IOException;

  abstract void clearFields();

  final void clear() {
    present = false;
    unknownFieldNumber = 0;
    clearFields();
  }

  /** Replaces the fields with those of the message that fills source. */
  final void decodeFields(ByteRange source) throws IOException {
    clear();
    mergeFields(
        CodedInputStream.newInstance(source.getArray(), source.getOffset(), source.getLength()),
        source);
  }

  /** Merges the length-delimited message that follows in input. */
  final void mergeMessage(CodedInputStream input, ByteRange source) throws IOException {
    mergeMessage(input, source, input.readRawVarint32());
  }

  /** Merges the message in the next length bytes of input. */
  final void mergeMessage(CodedInputStream input, ByteRange source, int length) throws IOException {
    int outerLimit = input.pushLimit(length);
    mergeFields(input, source);
    input.popLimit(outerLimit);
  }

  private void mergeFields(CodedInputStream input, ByteRange source) throws IOException {
    present = true;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (!readField(tag, input, source)) {
        unknownFieldNumber = WireFormat.getTagFieldNumber(tag);
        if (!input.skipField(tag)) {
          throw new InvalidProtocolBufferException("an end-group tag has no start-group tag");
        }
      }
    }
  }
}
