package io.cedarleaf.tx.transaction.gateway;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.WireWriter;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Puts the serialized records of several shards into the order of the request. Its bytes are in
 * pooled buffers, which a read that fails leaves to the garbage collector.
 */
final class ResultMerger {

  /** A bound on the tags, versions and cursors of a result. */
  private static final int MAX_ENCODING_BYTES = 256 * Limits.MAX_READ_KEY_COUNT;

  private final BufferPool pool;
  private final int[] nextIndexes;

  // For each record: the copy of its shard's result, and its range there.
  private final UnsafeBuffer[] recordBuffers;
  private final int[] recordOffsets;
  private final int[] recordLengths;

  private int recordCount;
  private int recordBytes;

  /** The next byte of the result that is being added. */
  private int inputOffset;

  /** For each record, nextIndexes has the index of the next one from its shard, or -1. */
  ResultMerger(BufferPool pool, int[] nextIndexes) {
    this.pool = pool;
    this.nextIndexes = nextIndexes;
    recordBuffers = new UnsafeBuffer[nextIndexes.length];
    recordOffsets = new int[nextIndexes.length];
    recordLengths = new int[nextIndexes.length];
  }

  /** Copies the records of a READ_RESULT message, of which the first belongs at firstIndex. */
  void addResult(TransactionMessage reply, int firstIndex) {
    UnsafeBuffer input = pool.acquireBuffer(reply.getBodyLength());
    input.putBytes(0, reply.getBuffer(), reply.getBodyOffset(), reply.getBodyLength());
    inputOffset = 0;
    long unusedSnapshot = readFieldHeader(input);
    for (int index = firstIndex; index >= 0; index = nextIndexes[index]) {
      int length = (int) readFieldHeader(input);
      recordBuffers[index] = input;
      recordOffsets[index] = inputOffset;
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
              KeyRecord.parser(), recordBuffers[index], recordOffsets[index], recordLengths[index]);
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

  /** Must be the last call. */
  void sendResult(long snapshot, ClientRequest client) {
    int length = WireWriter.computeVarintSize(ReadResult.SNAPSHOT_FIELD_NUMBER, snapshot);
    for (int recordLength : recordLengths) {
      length += WireWriter.computeDelimitedSize(ReadResult.RECORDS_FIELD_NUMBER, recordLength);
    }
    UnsafeBuffer result = pool.acquireBuffer(length);
    var writer = new WireWriter();
    writer.wrap(result, 0);
    writer.writeVarint(ReadResult.SNAPSHOT_FIELD_NUMBER, snapshot);
    for (int index = 0; index < recordCount; index++) {
      writer.writeBytes(
          ReadResult.RECORDS_FIELD_NUMBER,
          recordBuffers[index],
          recordOffsets[index],
          recordLengths[index]);
      if (nextIndexes[index] < 0) {
        pool.releaseBuffer(recordBuffers[index]);
      }
    }
    client.finishRead(result, 0, length);
    pool.releaseBuffer(result);
  }
}
