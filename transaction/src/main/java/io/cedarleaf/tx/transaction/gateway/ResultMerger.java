package io.cedarleaf.tx.transaction.gateway;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.raft.memory.ScratchBuffer;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.WireWriter;
import org.agrona.DirectBuffer;

/** Puts the serialized records of several shards into the order of the request. Reusable. */
final class ResultMerger {
  private static final int MAX_RETAINED_BYTES = 16 << 10;
  private static final int MAX_RETAINED_KEY_COUNT = 128;

  /** The records in the order of their arrival, and then the merged result. */
  private final ScratchBuffer buffer = new ScratchBuffer(MAX_RETAINED_BYTES);

  private final WireWriter writer = new WireWriter();
  private int[] keyShards = new int[0];
  private int[] recordOffsets = new int[0];
  private int[] recordLengths = new int[0];
  private int recordCount;
  private int recordBytes;

  /** The next byte of the result that is being added. */
  private int inputOffset;

  /** Starts a result whose record at each index comes from that element of shards. */
  void reset(int[] shards) {
    keyShards = shards;
    recordOffsets = Ints.ensureCapacity(recordOffsets, shards.length, 0);
    recordLengths = Ints.ensureCapacity(recordLengths, shards.length, 0);
    recordCount = 0;
    recordBytes = 0;
  }

  /** Copies the records of a READ_RESULT message. */
  void addResult(TransactionMessage reply) {
    DirectBuffer input = reply.getBuffer();
    inputOffset = reply.getBodyOffset();
    long unusedSnapshot = readFieldHeader(input);
    int shard = reply.getGroup();
    for (int index = 0; index < keyShards.length; index++) {
      if (keyShards[index] == shard) {
        int length = (int) readFieldHeader(input);
        buffer.putBytes(recordBytes, input, inputOffset, length);
        recordOffsets[index] = recordBytes;
        recordLengths[index] = length;
        recordCount++;
        recordBytes += length;
        inputOffset += length;
      }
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

  int getRecordBytes() {
    return recordBytes;
  }

  boolean isComplete() {
    return recordCount == keyShards.length;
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
