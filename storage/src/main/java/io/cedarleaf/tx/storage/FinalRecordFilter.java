package io.cedarleaf.tx.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.api.proto.TransactionId;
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

  void addId(TransactionId id) {
    if (hasCreationTime(id)) {
      raiseSlot(getSlot(id), id.getHigh());
    }
  }

  boolean mayContain(TransactionId id) {
    return !hasCreationTime(id) || id.getHigh() <= highestIds[getSlot(id)];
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

  private static boolean hasCreationTime(TransactionId id) {
    return (id.getHigh() & 0xF000) == 0x7000;
  }

  private static int getSlot(TransactionId id) {
    long hash = (id.getHigh() ^ id.getLow()) * 0x9E3779B97F4A7C15L;
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }
}
