package io.cedarleaf.tx.storage.index;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.ByteOrder.BIG_ENDIAN;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.storage.shard.ChangeCache;
import io.cedarleaf.tx.storage.shard.ChangeRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Copies of a shard's newest change rows with their values, in a {@link ChangeRing}. A consumer
 * that keeps up therefore needs no background thread and no disk. Used on the loop alone.
 */
public final class RecentChanges implements ChangeCache {
  private static final int MAX_ROW_COUNT = 1 << 17;
  private static final int INITIAL_ROW_COUNT = 16;

  /** A record has the timestamp and the ID, and then the content. */
  private static final int POSITION_BYTES = 3 * Long.BYTES;

  /** The rows of one timestamp are copied together, to order them by their IDs. */
  private static final int MAX_EQUAL_BYTES = 4 * ChangeRing.MAX_RECORD_BYTES;

  private static final int BLOCK_ROW_COUNT = 256;

  private record Slot(long timestamp, long address) {}

  private final ChangeRing ring;
  private final ExpandableArrayBuffer prefix = new ExpandableArrayBuffer();
  private final UnsafeBuffer prefixView = new UnsafeBuffer();

  // Circular arrays in the order of arrival, which is nearly that of the timestamps.
  private long[] timestamps = new long[INITIAL_ROW_COUNT];
  private long[] addresses = new long[INITIAL_ROW_COUNT];

  /** For each row, the highest timestamp of it and all earlier ones. */
  private long[] maxTimestamps = new long[INITIAL_ROW_COUNT];

  /** The lowest timestamp in each block of rows, so that a search skips those above its range. */
  private final long[] blockTimestamps = new long[2 * MAX_ROW_COUNT / BLOCK_ROW_COUNT];

  private long firstSequence;
  private long endSequence;
  private long maxTimestamp;

  /** No row that is missing here is above this timestamp. */
  private long missingTimestamp;

  /** No existing row may be above newestTimestamp, and every later row must be added. */
  public RecentChanges(ChangeRing ring, long newestTimestamp) {
    this.ring = ring;
    this.missingTimestamp = newestTimestamp;
  }

  @Override
  public void addRow(
      long timestamp,
      long idHigh,
      long idLow,
      DirectBuffer header,
      int headerLength,
      DirectBuffer effects) {
    prefix.putLong(0, timestamp, BIG_ENDIAN);
    prefix.putLong(Long.BYTES, idHigh, BIG_ENDIAN);
    prefix.putLong(2 * Long.BYTES, idLow, BIG_ENDIAN);
    prefix.putBytes(POSITION_BYTES, header, 0, headerLength);
    prefixView.wrap(prefix, 0, POSITION_BYTES + headerLength);
    long address = ring.addRecord(prefixView, effects);
    if (address == ChangeRing.NO_ADDRESS) {
      // mutation feed-recent-large-row: delete statement
      missingTimestamp = Math.max(missingTimestamp, timestamp);
      return;
    }
    removeEvictedRows();
    if (endSequence - firstSequence == MAX_ROW_COUNT) {
      removeFirstRow();
    } else if (endSequence - firstSequence == timestamps.length) {
      addresses = doubleArray(addresses);
      maxTimestamps = doubleArray(maxTimestamps);
      timestamps = doubleArray(timestamps);
    }
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    int blockIndex = getBlockIndex(endSequence);
    blockTimestamps[blockIndex] =
        endSequence % BLOCK_ROW_COUNT == 0
            ? timestamp
            : Math.min(blockTimestamps[blockIndex], timestamp);
    int index = getIndex(endSequence++);
    timestamps[index] = timestamp;
    addresses[index] = address;
    maxTimestamps[index] = maxTimestamp;
  }

  @Override
  public @Nullable ChangeRows findRows(EntryPosition start, long endTimestamp, int sizeBytes) {
    removeEvictedRows();
    // mutation feed-recent-coverage: replace condition with `false`
    if (start.getCommitTimestamp() <= missingTimestamp) {
      return null;
    }
    List<Slot> slots = new ArrayList<>();
    long nextTimestamp = Long.MAX_VALUE;
    for (long sequence = findFirstSequence(start); sequence < endSequence; sequence++) {
      long blockTimestamp = blockTimestamps[getBlockIndex(sequence)];
      if (blockTimestamp > Math.max(endTimestamp, start.getCommitTimestamp())) {
        nextTimestamp = Math.min(nextTimestamp, blockTimestamp);
        sequence |= BLOCK_ROW_COUNT - 1;
        continue;
      }
      long timestamp = timestamps[getIndex(sequence)];
      if (timestamp < start.getCommitTimestamp()) {
        continue;
      }
      if (timestamp > endTimestamp) {
        nextTimestamp = Math.min(nextTimestamp, timestamp);
      } else {
        slots.add(new Slot(timestamp, addresses[getIndex(sequence)]));
      }
    }
    slots.sort(Comparator.comparingLong(Slot::timestamp));
    var collector = new ChangeRows.Collector(start, endTimestamp, sizeBytes);
    var equalRows = new ArrayList<ChangeRows.Row>();
    int equalBytes = 0;
    for (int index = 0; index < slots.size(); index++) {
      Slot slot = slots.get(index);
      byte[] record = ring.copyRecord(slot.address);
      if (record == null) {
        missingTimestamp = Math.max(missingTimestamp, slot.timestamp);
        return null;
      }
      equalBytes += record.length;
      if (equalBytes > MAX_EQUAL_BYTES) {
        return null;
      }
      equalRows.add(decodeRow(record));
      if (index + 1 == slots.size() || slots.get(index + 1).timestamp != slot.timestamp) {
        equalRows.sort(Comparator.comparing(ChangeRows.Row::position, EntryPositions.ORDER));
        for (ChangeRows.Row row : equalRows) {
          ChangeRows rows = collector.addRow(row);
          if (rows != null) {
            return rows;
          }
        }
        equalRows.clear();
        equalBytes = 0;
      }
    }
    return collector.finishRows(
        nextTimestamp == Long.MAX_VALUE ? null : FeedPosition.createBoundAbove(nextTimestamp - 1));
  }

  private static ChangeRows.Row decodeRow(byte[] record) {
    ByteBuffer input = ByteBuffer.wrap(record);
    return new ChangeRows.Row(
        EntryPositions.of(
            input.getLong(), TransactionIds.createId(input.getLong(), input.getLong()), 0),
        unsafeWrap(record, POSITION_BYTES, record.length - POSITION_BYTES));
  }

  /** Returns the lowest sequence number whose row has a timestamp at or above that of start. */
  private long findFirstSequence(EntryPosition start) {
    long low = firstSequence;
    for (long high = endSequence; low < high; ) {
      long middle = (low + high) >>> 1;
      if (maxTimestamps[getIndex(middle)] < start.getCommitTimestamp()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void removeEvictedRows() {
    while (firstSequence < endSequence && !ring.isRetained(addresses[getIndex(firstSequence)])) {
      removeFirstRow();
    }
  }

  private void removeFirstRow() {
    // mutation feed-recent-eviction: delete statement
    missingTimestamp = Math.max(missingTimestamp, timestamps[getIndex(firstSequence)]);
    firstSequence++;
  }

  /** Repeating the content keeps each element at its sequence number modulo the length. */
  private static long[] doubleArray(long[] array) {
    return Longs.concat(array, array);
  }

  private int getBlockIndex(long sequence) {
    return (int) (sequence / BLOCK_ROW_COUNT % blockTimestamps.length);
  }

  private int getIndex(long sequence) {
    return (int) sequence & (timestamps.length - 1);
  }
}
