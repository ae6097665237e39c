package io.cedarleaf.tx.transaction.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table keyed by the two halves of a transaction ID, with linear probing. It allocates only
 * to resize, and its iteration order depends only on the calls made.
 *
 * <p>Most searches are for an absent ID. They read only tags, which take a twentieth of the memory
 * and so tend to stay in the processor's cache.
 */
public final class IdTable<V> {
  private static final int MIN_CAPACITY = 16;

  /** A table of up to this capacity does not shrink, so that a varying load causes no resizing. */
  private static final int RETAINED_CAPACITY = 128;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final byte EMPTY_TAG = 0;

  /** Receives the entries of a table, which it must not change. */
  public interface Visitor<V> {
    void visitEntry(long idHigh, long idLow, V value);
  }

  /** For each slot, EMPTY_TAG or seven bits of its ID's hash. */
  private byte[] tags = new byte[MIN_CAPACITY];

  /** The high and the low half of each slot's ID. */
  private long[] ids = new long[2 * MIN_CAPACITY];

  private @Nullable Object[] values = new Object[MIN_CAPACITY];
  private int size;

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public @Nullable V get(long idHigh, long idLow) {
    if (size == 0) {
      return null;
    }
    int slot = findSlot(idHigh, idLow);
    return tags[slot] == EMPTY_TAG ? null : getValue(slot);
  }

  /** Returns the previous value. */
  public @Nullable V put(long idHigh, long idLow, V value) {
    int slot = findSlot(idHigh, idLow);
    V previous = tags[slot] == EMPTY_TAG ? null : getValue(slot);
    setSlot(slot, idHigh, idLow, value);
    if (previous == null && ++size > tags.length / 2) {
      resize(2 * tags.length);
    }
    return previous;
  }

  public @Nullable V remove(long idHigh, long idLow) {
    if (size == 0) {
      return null;
    }
    int slot = findSlot(idHigh, idLow);
    if (tags[slot] == EMPTY_TAG) {
      return null;
    }
    V value = getValue(slot);
    clearSlot(slot);
    if (--size < tags.length / 32 && tags.length > RETAINED_CAPACITY) {
      resize(tags.length / 2);
    }
    return value;
  }

  public void clear() {
    if (tags.length > RETAINED_CAPACITY) {
      allocateSlots(RETAINED_CAPACITY);
    } else if (size > 0) {
      Arrays.fill(tags, EMPTY_TAG);
      Arrays.fill(values, null);
    }
    size = 0;
  }

  public void forEach(Visitor<V> visitor) {
    for (int slot = 0, remainingCount = size; remainingCount > 0; slot++) {
      V value = getValue(slot);
      if (value != null) {
        remainingCount--;
        visitor.visitEntry(ids[2 * slot], ids[2 * slot + 1], value);
      }
    }
  }

  public List<V> copyValues() {
    List<V> copy = new ArrayList<>(size);
    forEach((_, _, value) -> copy.add(value));
    return copy;
  }

  /** Returns the slot that holds the ID, or else the empty slot where it belongs. */
  private int findSlot(long idHigh, long idLow) {
    long hash = computeHash(idHigh, idLow);
    byte tag = getTag(hash);
    int slot = getFirstSlot(hash);
    while (tags[slot] != EMPTY_TAG
        && (tags[slot] != tag || ids[2 * slot + 1] != idLow || ids[2 * slot] != idHigh)) {
      slot = (slot + 1) & (tags.length - 1);
    }
    return slot;
  }

  private static long computeHash(long idHigh, long idLow) {
    return (Long.rotateLeft(idHigh * GOLDEN_RATIO, 32) ^ idLow) * GOLDEN_RATIO;
  }

  /** The highest bits of hash select the slot, so the tag takes lower ones. */
  private static byte getTag(long hash) {
    return (byte) (hash >>> 32 | 0x80);
  }

  private int getFirstSlot(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, tags.length);
  }

  /** Moves back the later entries whose probe sequences cross the slot. */
  private void clearSlot(int slot) {
    int mask = tags.length - 1;
    int emptySlot = slot;
    for (int next = (slot + 1) & mask; tags[next] != EMPTY_TAG; next = (next + 1) & mask) {
      int probeLength = (next - getFirstSlot(computeHash(ids[2 * next], ids[2 * next + 1]))) & mask;
      if (probeLength >= ((next - emptySlot) & mask)) {
        setSlot(emptySlot, ids[2 * next], ids[2 * next + 1], values[next]);
        emptySlot = next;
      }
    }
    tags[emptySlot] = EMPTY_TAG;
    values[emptySlot] = null;
  }

  private void resize(int capacity) {
    long[] oldIds = ids;
    @Nullable Object[] oldValues = values;
    allocateSlots(capacity);
    for (int slot = 0; slot < oldValues.length; slot++) {
      if (oldValues[slot] != null) {
        long idHigh = oldIds[2 * slot];
        long idLow = oldIds[2 * slot + 1];
        setSlot(findSlot(idHigh, idLow), idHigh, idLow, oldValues[slot]);
      }
    }
  }

  private void allocateSlots(int capacity) {
    tags = new byte[capacity];
    ids = new long[2 * capacity];
    values = new Object[capacity];
  }

  private void setSlot(int slot, long idHigh, long idLow, @Nullable Object value) {
    tags[slot] = getTag(computeHash(idHigh, idLow));
    ids[2 * slot] = idHigh;
    ids[2 * slot + 1] = idLow;
    values[slot] = value;
  }

  @SuppressWarnings("unchecked") // Only put adds values.
  private @Nullable V getValue(int slot) {
    return (V) values[slot];
  }
}
