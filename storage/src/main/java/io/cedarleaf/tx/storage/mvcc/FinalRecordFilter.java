package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Verify.verify;
import static java.nio.ByteOrder.BIG_ENDIAN;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.nio.LongBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Proves, without a read, that a new version 7 ID has no final record in one group.
 *
 * <p>Each slot holds the highest first half, which starts with the creation time, of the stored IDs
 * that hash to it. An ID from a clock far in the future disables only its own slot.
 */
final class FinalRecordFilter {
  private static final int SLOT_BITS = 10;
  private static final int SLOT_COUNT = 1 << SLOT_BITS;
  private static final int ENCODED_BYTES = SLOT_COUNT * Long.BYTES;

  /**
   * Each slot twice, in adjacent elements. A memory error that lowered a slot would hide final
   * records, so a retried commit would apply twice, and each checkpoint would store that slot.
   */
  private final long[] highestIds = new long[2 * SLOT_COUNT];

  void addId(long idHigh, long idLow) {
    if (hasCreationTime(idHigh)) {
      raiseSlot(getSlot(idHigh, idLow), idHigh);
    }
  }

  boolean mayContain(long idHigh, long idLow) {
    return !hasCreationTime(idHigh) || idHigh <= getHighestId(getSlot(idHigh, idLow));
  }

  /** Returns the highest first half of any version 7 ID, or 0. */
  long findNewestIdHigh() {
    return Longs.max(highestIds);
  }

  /** Adds the metadata row of key to batch. */
  void writeSlots(byte[] key, WriteBatch batch) {
    var encoded = new UnsafeBuffer(new byte[ENCODED_BYTES]);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      encoded.putLong(slot * Long.BYTES, getHighestId(slot), BIG_ENDIAN);
    }
    batch.addPut(Table.METADATA, key, key.length, encoded, 0, ENCODED_BYTES);
  }

  /** Adds the IDs of the filter that writeSlots wrote. */
  void mergeSlots(ByteString encoded) {
    checkArgument(
        encoded.size() == ENCODED_BYTES,
        "final record filter has an invalid size of %s bytes",
        encoded.size());
    LongBuffer slots = encoded.asReadOnlyByteBuffer().asLongBuffer();
    for (int slot = 0; slot < slots.capacity(); slot++) {
      raiseSlot(slot, slots.get(slot));
    }
  }

  private void raiseSlot(int slot, long high) {
    long highestId = Math.max(getHighestId(slot), high);
    highestIds[2 * slot] = highestId;
    highestIds[2 * slot + 1] = highestId;
  }

  private long getHighestId(int slot) {
    long highestId = highestIds[2 * slot];
    // mutation storage-filter-checksum: delete statement
    verify(
        highestId == highestIds[2 * slot + 1],
        "slot=%s of the final record filter was altered in memory",
        slot);
    return highestId;
  }

  private static boolean hasCreationTime(long idHigh) {
    return (idHigh & 0xF000) == 0x7000;
  }

  private static int getSlot(long idHigh, long idLow) {
    long hash = (idHigh ^ idLow) * 0x9E3779B97F4A7C15L;
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }
}
