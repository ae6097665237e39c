package io.cedarleaf.tx.transaction.runtime;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.raft.memory.Varints;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Writes protobuf fields to a buffer. Unlike a {@link CodedOutputStream}, it is reusable. */
public final class WireWriter {
  private static final MutableDirectBuffer NO_BUFFER = BufferViews.createView();

  private MutableDirectBuffer buffer = NO_BUFFER;
  private int offset;

  public static int computeVarintSize(int fieldNumber, long value) {
    return CodedOutputStream.computeInt64Size(fieldNumber, value);
  }

  /** Returns the size of a string, bytes or message field whose value has length bytes. */
  public static int computeDelimitedSize(int fieldNumber, int length) {
    return computeVarintSize(fieldNumber, length) + length;
  }

  public void wrap(MutableDirectBuffer output, int outputOffset) {
    buffer = output;
    offset = outputOffset;
  }

  /** Drops the reference to the last buffer. */
  public void clear() {
    wrap(NO_BUFFER, 0);
  }

  /** Returns the offset of the next byte to be written. */
  public int getOffset() {
    return offset;
  }

  public void writeVarint(int fieldNumber, long value) {
    writeTag(fieldNumber, WireFormat.WIRETYPE_VARINT);
    writeRawVarint(value);
  }

  public void writeFixed64(int fieldNumber, long value) {
    writeTag(fieldNumber, WireFormat.WIRETYPE_FIXED64);
    buffer.putLong(offset, value, LITTLE_ENDIAN);
    offset += Long.BYTES;
  }

  /** Begins a string, bytes or message field. The caller must then write length bytes. */
  public void beginDelimited(int fieldNumber, int length) {
    writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    writeRawVarint(length);
  }

  public void writeBytes(int fieldNumber, DirectBuffer source, int sourceOffset, int length) {
    beginDelimited(fieldNumber, length);
    buffer.putBytes(offset, source, sourceOffset, length);
    offset += length;
  }

  private void writeTag(int fieldNumber, int wireType) {
    writeRawVarint(((long) fieldNumber << 3) | wireType);
  }

  private void writeRawVarint(long value) {
    offset = Varints.writeVarint(buffer, offset, value);
  }
}
