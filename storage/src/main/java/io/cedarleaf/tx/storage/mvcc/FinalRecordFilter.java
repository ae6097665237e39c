package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.ByteOrder.BIG_ENDIAN;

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

  /** In their stored form. */
  private final UnsafeBuffer highestIds = new UnsafeBuffer(new byte[Long.BYTES << SLOT_BITS]);

  void addId(long idHigh, long idLow) {
    if (hasCreationTime(idHigh)) {
      raiseSlot(getSlot(idHigh, idLow), idHigh);
    }
  }

  boolean mayContain(long idHigh, long idLow) {
    return !hasCreationTime(idHigh) || idHigh <= getHighestId(getSlot(idHigh, idLow));
  }

  /** Adds the metadata row of key to batch. */
  void writeSlots(byte[] key, WriteBatch batch) {
    batch.addPut(Table.METADATA, key, key.length, highestIds, 0, highestIds.capacity());
  }

  /** Adds the IDs of the filter that writeSlots wrote. */
  void mergeSlots(ByteString encoded) {
    checkArgument(
        encoded.size() == highestIds.capacity(),
        "final record filter has an invalid size of %s bytes",
        encoded.size());
    LongBuffer slots = encoded.asReadOnlyByteBuffer().asLongBuffer();
    for (int slot = 0; slot < slots.capacity(); slot++) {
      raiseSlot(slot, slots.get(slot));
    }
  }

  private void raiseSlot(int slot, long high) {
    highestIds.putLong(slot * Long.BYTES, Math.max(getHighestId(slot), high), BIG_ENDIAN);
  }

  private long getHighestId(int slot) {
    return highestIds.getLong(slot * Long.BYTES, BIG_ENDIAN);
  }

  private static boolean hasCreationTime(long idHigh) {
    return (idHigh & 0xF000) == 0x7000;
  }

  private static int getSlot(long idHigh, long idLow) {
    long hash = (idHigh ^ idLow) * 0x9E3779B97F4A7C15L;
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }
}
