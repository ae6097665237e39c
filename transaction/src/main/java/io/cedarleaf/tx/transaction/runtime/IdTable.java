package io.cedarleaf.tx.transaction.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table keyed by the two halves of a transaction ID, with linear probing. It allocates only
 * to resize, and its iteration order depends only on the calls made.
 */
public final class IdTable<V> {
  private static final int MIN_CAPACITY = 16;

  /** A table of up to this capacity does not shrink, so that a varying load causes no resizing. */
  private static final int RETAINED_CAPACITY = 1_024;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Receives the entries of a table, which it must not change. */
  public interface Visitor<V> {
    void visitEntry(long idHigh, long idLow, V value);
  }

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
    return size == 0 ? null : getValue(findSlot(idHigh, idLow));
  }

  /** Returns the previous value. */
  public @Nullable V put(long idHigh, long idLow, V value) {
    int slot = findSlot(idHigh, idLow);
    V previous = getValue(slot);
    setSlot(slot, idHigh, idLow, value);
    if (previous == null && ++size > values.length / 2) {
      resize(2 * values.length);
    }
    return previous;
  }

  public @Nullable V remove(long idHigh, long idLow) {
    if (size == 0) {
      return null;
    }
    int slot = findSlot(idHigh, idLow);
    V value = getValue(slot);
    if (value != null) {
      clearSlot(slot);
      if (--size < values.length / 16 && values.length > RETAINED_CAPACITY) {
        resize(values.length / 2);
      }
    }
    return value;
  }

  public void clear() {
    if (values.length > RETAINED_CAPACITY) {
      ids = new long[2 * MIN_CAPACITY];
      values = new Object[MIN_CAPACITY];
    } else if (size > 0) {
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
    int slot = getFirstSlot(idHigh, idLow);
    while (values[slot] != null && (ids[2 * slot + 1] != idLow || ids[2 * slot] != idHigh)) {
      slot = (slot + 1) & (values.length - 1);
    }
    return slot;
  }

  private int getFirstSlot(long idHigh, long idLow) {
    long hash = (Long.rotateLeft(idHigh * GOLDEN_RATIO, 32) ^ idLow) * GOLDEN_RATIO;
    return (int) Math.unsignedMultiplyHigh(hash, values.length);
  }

  /** Moves back the later entries whose probe sequences cross the slot. */
  private void clearSlot(int slot) {
    int mask = values.length - 1;
    int emptySlot = slot;
    for (int next = (slot + 1) & mask; values[next] != null; next = (next + 1) & mask) {
      int probeLength = (next - getFirstSlot(ids[2 * next], ids[2 * next + 1])) & mask;
      if (probeLength >= ((next - emptySlot) & mask)) {
        setSlot(emptySlot, ids[2 * next], ids[2 * next + 1], values[next]);
        emptySlot = next;
      }
    }
    values[emptySlot] = null;
  }

  private void resize(int capacity) {
    long[] oldIds = ids;
    @Nullable Object[] oldValues = values;
    ids = new long[2 * capacity];
    values = new Object[capacity];
    for (int slot = 0; slot < oldValues.length; slot++) {
      if (oldValues[slot] != null) {
        long idHigh = oldIds[2 * slot];
        long idLow = oldIds[2 * slot + 1];
        setSlot(findSlot(idHigh, idLow), idHigh, idLow, oldValues[slot]);
      }
    }
  }

  private void setSlot(int slot, long idHigh, long idLow, @Nullable Object value) {
    ids[2 * slot] = idHigh;
    ids[2 * slot + 1] = idLow;
    values[slot] = value;
  }

  @SuppressWarnings("unchecked") // Only put adds values.
  private @Nullable V getValue(int slot) {
    return (V) values[slot];
  }
}
