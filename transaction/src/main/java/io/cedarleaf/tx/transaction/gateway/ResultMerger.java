package io.cedarleaf.tx.transaction.gateway;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.ScratchBuffer;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.WireWriter;
import org.agrona.DirectBuffer;

/** Puts the serialized records of several shards into the order of the request. Reusable. */
final class ResultMerger {
  private static final int MAX_RETAINED_BYTES = 16 << 10;
  private static final int MAX_RETAINED_KEY_COUNT = 128;

  /** A bound on the tags, versions and cursors of a result. */
  private static final int MAX_ENCODING_BYTES = 256 * Limits.MAX_READ_KEY_COUNT;

  /** The records in the order of their arrival, and then the merged result. */
  private final ScratchBuffer buffer = new ScratchBuffer(MAX_RETAINED_BYTES);

  private final WireWriter writer = new WireWriter();
  private int[] nextIndexes = new int[0];
  private int[] recordOffsets = new int[0];
  private int[] recordLengths = new int[0];
  private int recordCount;
  private int recordBytes;

  /** The next byte of the result that is being added. */
  private int inputOffset;

  /**
   * Starts a result. For each record, links has the index of the next one from its shard, or -1.
   */
  void reset(int[] links) {
    nextIndexes = links;
    recordOffsets = Ints.ensureCapacity(recordOffsets, links.length, 0);
    recordLengths = Ints.ensureCapacity(recordLengths, links.length, 0);
    recordCount = 0;
    recordBytes = 0;
  }

  /** Copies the records of a READ_RESULT message, of which the first belongs at firstIndex. */
  void addResult(TransactionMessage reply, int firstIndex) {
    DirectBuffer input = reply.getBuffer();
    inputOffset = reply.getBodyOffset();
    long unusedSnapshot = readFieldHeader(input);
    for (int index = firstIndex; index >= 0; index = nextIndexes[index]) {
      int length = (int) readFieldHeader(input);
      buffer.putBytes(recordBytes, input, inputOffset, length);
      recordOffsets[index] = recordBytes;
      recordLengths[index] = length;
      recordCount++;
      recordBytes += length;
      inputOffset += length;
    }
  }

  /** Skips a tag of one byte, and returns the varint after it: the field's value or length. */
  private long readFieldHeader(DirectBuffer input) {
    inputOffset++;
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.getByte(inputOffset++);
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /**
   * Counts keys and values as a shard does. It may return true only once the result is complete.
   */
  boolean exceedsResultLimit() {
    if (recordBytes > Limits.MAX_RESULT_BYTES + MAX_ENCODING_BYTES) {
      return true;
    }
    if (recordBytes <= Limits.MAX_RESULT_BYTES || !isComplete()) {
      return false;
    }
    long sizeBytes = 0;
    for (int index = 0; index < recordCount; index++) {
      KeyRecord record =
          ProtoBuffers.parseMessage(
              KeyRecord.parser(), buffer, recordOffsets[index], recordLengths[index]);
      sizeBytes += Steps.getSizeBytes(record.getKey()) + record.getValue().size();
      for (LogEntry entry : record.getEntriesList()) {
        sizeBytes += entry.getValue().size() + Limits.LOG_ENTRY_OVERHEAD_BYTES;
      }
    }
    return sizeBytes > Limits.MAX_RESULT_BYTES;
  }

  boolean isComplete() {
    return recordCount == nextIndexes.length;
  }

  /**
   * Discards the result. Returns whether this object then holds little enough memory to be kept.
   */
  boolean trimCapacity() {
    buffer.trimCapacity();
    return recordOffsets.length <= MAX_RETAINED_KEY_COUNT;
  }

  void sendResult(long snapshot, ClientRequest client) {
    writer.wrap(buffer, recordBytes);
    writer.writeVarint(ReadResult.SNAPSHOT_FIELD_NUMBER, snapshot);
    for (int index = 0; index < recordCount; index++) {
      writer.writeBytes(
          ReadResult.RECORDS_FIELD_NUMBER, buffer, recordOffsets[index], recordLengths[index]);
    }
    client.finishRead(buffer, recordBytes, writer.getOffset() - recordBytes);
  }
}
