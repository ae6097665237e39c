package io.cedarleaf.tx.transaction.gateway;

import static java.nio.ByteOrder.BIG_ENDIAN;

import com.google.protobuf.WireFormat;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import org.agrona.DirectBuffer;

/** Finds the {@link ValueEnvelope}s in a well-formed serialized ReadResult, without allocating. */
final class ResultEnvelopes {
  private ResultEnvelopes() {}

  /** Returns the sum of {@link ValueEnvelope#measurePlainSize} over the envelopes. */
  static long sumPlainSizes(DirectBuffer buffer, int offset, int length) {
    return sumFields(buffer, offset, offset + length, /* isRecord= */ false);
  }

  private static long sumFields(DirectBuffer buffer, int start, int end, boolean isRecord) {
    long sum = 0;
    int offset = start;
    while (offset < end) {
      int tag = readVarint(buffer, offset);
      offset = skipVarint(buffer, offset);
      switch (WireFormat.getTagWireType(tag)) {
        case WireFormat.WIRETYPE_VARINT -> offset = skipVarint(buffer, offset);
        case WireFormat.WIRETYPE_FIXED64 -> offset += Long.BYTES;
        case WireFormat.WIRETYPE_FIXED32 -> offset += Integer.BYTES;
        case WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
          int length = readVarint(buffer, offset);
          offset = skipVarint(buffer, offset);
          int fieldNumber = WireFormat.getTagFieldNumber(tag);
          if (isRecord && fieldNumber == KeyRecord.VALUE_FIELD_NUMBER) {
            sum += measureValue(buffer, offset, length);
          } else if (!isRecord && fieldNumber == ReadResult.RECORDS_FIELD_NUMBER) {
            sum += sumFields(buffer, offset, offset + length, /* isRecord= */ true);
          }
          offset += length;
        }
        // The tags of a group have no value.
        default -> {}
      }
    }
    return sum;
  }

  private static long measureValue(DirectBuffer buffer, int offset, int length) {
    return length >= ValueEnvelope.HEADER_BYTES
            && buffer.getLong(offset, BIG_ENDIAN) == ValueEnvelope.MAGIC
        ? ValueEnvelope.measurePlainSize(buffer.getInt(offset + Long.BYTES, BIG_ENDIAN))
        : 0;
  }

  /** Returns the low 32 bits. */
  private static int readVarint(DirectBuffer buffer, int offset) {
    int value = 0;
    for (int index = 0; index < 5; index++) {
      byte next = buffer.getByte(offset + index);
      value |= (next & 0x7F) << (7 * index);
      if (next >= 0) {
        break;
      }
    }
    return value;
  }

  private static int skipVarint(DirectBuffer buffer, int offset) {
    int last = offset;
    while (buffer.getByte(last) < 0) {
      last++;
    }
    return last + 1;
  }
}
