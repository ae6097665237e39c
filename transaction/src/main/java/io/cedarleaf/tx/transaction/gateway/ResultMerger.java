package io.cedarleaf.tx.transaction.gateway;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.WireWriter;
import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Puts the serialized records of several shards into the order of the request. Its bytes are in
 * pooled buffers, which a read that fails leaves to the garbage collector.
 */
final class ResultMerger {

  private final BufferPool pool;
  private final int[] nextIndexes;

  // For each record: the copy of its shard's result, and its range there.
  private final UnsafeBuffer[] recordBuffers;
  private final int[] recordOffsets;
  private final int[] recordLengths;

  private int recordCount;

  /** The serialized size of the records as they arrived, plus the plain size of their envelopes. */
  private long recordBytes;

  // Once recordBytes exceeds the limit: the records with an unpooled buffer of their own, those of
  // them that have log entries, and their keys' and values' size.
  private final BitSet copiedIndexes = new BitSet();
  private final BitSet logIndexes = new BitSet();
  private long contentBytes;
  private boolean isShortened;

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
    // mutation envelope-merged-limit: delete statement
    recordBytes += ResultEnvelopes.sumPlainSizes(input, 0, reply.getBodyLength());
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
   * Shortens logs until the records so far fit the limit, as a shard does with its own. Returns
   * false if the other records exceed it. Counts keys and values as a shard does.
   */
  boolean fitResultLimit(long snapshot) {
    if (recordBytes <= Limits.MAX_RESULT_BYTES) {
      return true;
    }
    for (int index = 0; index < recordBuffers.length; index++) {
      if (recordBuffers[index] != null && !copiedIndexes.get(index)) {
        KeyRecord record = parseRecord(index);
        contentBytes +=
            Steps.getSizeBytes(record.getKey()) + ValueEnvelope.getPlainSize(record.getValue());
        contentBytes +=
            record.getEntriesList().stream().mapToLong(ResultMerger::getSizeBytes).sum();
        // A shard's buffer would keep the entries that are dropped.
        copyRecord(index, shortenLog(record, snapshot));
      }
    }
    for (int index = logIndexes.length() - 1;
        index >= 0 && contentBytes > Limits.MAX_RESULT_BYTES;
        index = logIndexes.previousSetBit(index - 1)) {
      copyRecord(index, shortenLog(parseRecord(index), snapshot));
    }
    return contentBytes <= Limits.MAX_RESULT_BYTES;
  }

  /** Drops the oldest entries of record while contentBytes exceeds the limit. */
  private KeyRecord shortenLog(KeyRecord record, long snapshot) {
    int droppedCount = 0;
    while (contentBytes > Limits.MAX_RESULT_BYTES && droppedCount < record.getEntriesCount()) {
      contentBytes -= getSizeBytes(record.getEntries(droppedCount++));
    }
    if (droppedCount == 0) {
      return record;
    }
    isShortened = true;
    // The cursor continues below the next step index, and so with the newest dropped entry.
    LogEntry next = record.getEntries(droppedCount - 1);
    ByteString cursor =
        CursorScope.ofLog(EncodedKey.encodeKey(record.getKey()))
            .encodeLogCursor(
                snapshot,
                next.getCommitTimestamp(),
                next.getTransactionId().getHigh(),
                next.getTransactionId().getLow(),
                next.getStepIndex() + 1);
    return record.toBuilder()
        .clearEntries()
        .addAllEntries(record.getEntriesList().subList(droppedCount, record.getEntriesCount()))
        .setCursor(cursor)
        .build();
  }

  private static long getSizeBytes(LogEntry entry) {
    return (long) entry.getValue().size() + Limits.LOG_ENTRY_OVERHEAD_BYTES;
  }

  private KeyRecord parseRecord(int index) {
    return ProtoBuffers.parseInPlace(
        KeyRecord.parser(), recordBuffers[index], recordOffsets[index], recordLengths[index]);
  }

  private void copyRecord(int index, KeyRecord record) {
    recordBuffers[index] = new UnsafeBuffer(record.toByteArray());
    recordOffsets[index] = 0;
    recordLengths[index] = record.getSerializedSize();
    copiedIndexes.set(index);
    logIndexes.set(index, record.getEntriesCount() > 0);
  }

  /** Returns whether entries were dropped, so that further ones would only displace others. */
  boolean isShortened() {
    return isShortened;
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
      if (nextIndexes[index] < 0 && !copiedIndexes.get(index)) {
        pool.releaseBuffer(recordBuffers[index]);
      }
    }
    client.finishRead(result, 0, length);
    pool.releaseBuffer(result);
  }
}
