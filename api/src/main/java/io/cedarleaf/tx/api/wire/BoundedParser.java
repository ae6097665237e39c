package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.cedarleaf.tx.api.proto.Request;
import java.io.IOException;

/**
 * Runs the generated parser only on a request that makes it allocate a bounded number of objects.
 * That parser allocates up to 200 bytes for an unknown field or an empty message of 2 bytes.
 */
final class BoundedParser {
  private static final int MAX_UNKNOWN_FIELD_COUNT = 64;

  private final CodedInputStream input;
  private final int maxMessageCount;
  private int messageCount;
  private int unknownFieldCount;

  private BoundedParser(CodedInputStream input, int maxMessageCount) {
    this.input = input;
    this.maxMessageCount = maxMessageCount;
  }

  /** Throws if bytes is malformed, or has more than maxMessageCount nested messages. */
  static Request parseRequest(ByteRange bytes, int maxMessageCount) throws IOException {
    var input =
        CodedInputStream.newInstance(bytes.getArray(), bytes.getOffset(), bytes.getLength());
    // mutation port-bounded-parser: delete statement
    new BoundedParser(input, maxMessageCount).countFields(Request.getDescriptor());
    return Request.parser().parseFrom(bytes.getArray(), bytes.getOffset(), bytes.getLength());
  }

  /** The schema has no recursive type, which bounds the depth, and no repeated scalar. */
  private void countFields(Descriptor type) throws IOException {
    int groupDepth = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      int wireType = WireFormat.getTagWireType(tag);
      FieldDescriptor field = groupDepth == 0 ? type.findFieldByNumber(number) : null;
      boolean known = field != null && field.getLiteType().getWireType() == wireType;
      if (!known && ++unknownFieldCount > MAX_UNKNOWN_FIELD_COUNT) {
        throw new InvalidProtocolBufferException(
            "it has more than %d unknown fields, such as the number %d in %s"
                .formatted(MAX_UNKNOWN_FIELD_COUNT, number, type.getName()));
      }
      if (wireType == WireFormat.WIRETYPE_START_GROUP) {
        groupDepth++;
      } else if (wireType == WireFormat.WIRETYPE_END_GROUP) {
        groupDepth--;
      } else if (field != null && known && field.getType() == FieldDescriptor.Type.MESSAGE) {
        countMessage(field.getMessageType());
      } else {
        input.skipField(tag);
      }
    }
  }

  private void countMessage(Descriptor type) throws IOException {
    if (++messageCount > maxMessageCount) {
      throw new InvalidProtocolBufferException(
          "it has more than %d nested messages".formatted(maxMessageCount));
    }
    int outerLimit = input.pushLimit(input.readRawVarint32());
    countFields(type);
    input.popLimit(outerLimit);
  }
}
