package io.cedarleaf.tx.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;

/**
 * Proves, without a read, that a new version 7 ID has no final record in one group.
 *
 * <p>Each slot holds the highest first half, which starts with the creation time, of the stored IDs
 * that hash to it. An ID from a clock far in the future disables only its own slot.
 */
final class FinalRecordFilter {
  private static final int SLOT_BITS = 10;

  private final long[] highestIds = new long[1 << SLOT_BITS];

  void addId(long idHigh, long idLow) {
    if (hasCreationTime(idHigh)) {
      raiseSlot(getSlot(idHigh, idLow), idHigh);
    }
  }

  boolean mayContain(long idHigh, long idLow) {
    return !hasCreationTime(idHigh) || idHigh <= highestIds[getSlot(idHigh, idLow)];
  }

  ByteString encodeSlots() {
    byte[] bytes = new byte[highestIds.length * Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().put(highestIds);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Adds the IDs of the filter that encodeSlots returned. */
  void mergeSlots(ByteString encoded) {
    checkArgument(
        encoded.size() == highestIds.length * Long.BYTES,
        "final record filter has an invalid size of %s bytes",
        encoded.size());
    LongBuffer slots = encoded.asReadOnlyByteBuffer().asLongBuffer();
    for (int slot = 0; slot < highestIds.length; slot++) {
      raiseSlot(slot, slots.get(slot));
    }
  }

  private void raiseSlot(int slot, long high) {
    highestIds[slot] = Math.max(highestIds[slot], high);
  }

  private static boolean hasCreationTime(long idHigh) {
    return (idHigh & 0xF000) == 0x7000;
  }

  private static int getSlot(long idHigh, long idLow) {
    long hash = (idHigh ^ idLow) * 0x9E3779B97F4A7C15L;
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }
}
