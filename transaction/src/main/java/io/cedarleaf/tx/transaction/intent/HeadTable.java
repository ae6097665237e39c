package io.cedarleaf.tx.transaction.intent;

import io.cedarleaf.tx.api.proto.RecordKind;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The newest state of recently used keys, at 32 bytes a key in one array: a lookup costs one cache
 * miss, and the garbage collector has nothing to trace. A key is identified by 112 bits of its
 * SHA-256 digest. The table is set-associative, and grows up to its capacity.
 */
final class HeadTable {
  /** unfoldedCount is the number of a counter's adds that no fold covers. */
  record Entry(RecordKind kind, long version, long total, int unfoldedCount) {}

  private static final int WAY_COUNT = 4;
  private static final int INITIAL_SET_COUNT = 64;

  // An entry is: the digest's first word; its second, with the attributes in place of the low 16
  // bits; the version; the total.
  private static final int ENTRY_WORDS = 4;
  private static final int SET_WORDS = WAY_COUNT * ENTRY_WORDS;
  private static final long ATTRIBUTE_MASK = 0xFFFF;
  private static final int OCCUPIED_FLAG = 0x8000;
  private static final int KIND_SHIFT = 13;
  private static final int MAX_UNFOLDED_COUNT = (1 << KIND_SHIFT) - 1;

  private final int maxSetCount;
  private long[] words;
  private int entryCount;

  HeadTable(int capacity) {
    maxSetCount = Integer.highestOneBit(Math.max(1, capacity / WAY_COUNT));
    words = new long[Math.min(maxSetCount, INITIAL_SET_COUNT) * SET_WORDS];
  }

  /** Removes and returns the entry of the key with this digest. */
  @Nullable Entry takeEntry(UUID digest) {
    int start = getSetStart(digest.getMostSignificantBits());
    for (int index = start; index < start + SET_WORDS; index += ENTRY_WORDS) {
      if (words[index] == digest.getMostSignificantBits()
          && ((words[index + 1] ^ digest.getLeastSignificantBits()) & ~ATTRIBUTE_MASK) == 0
          && isOccupied(words, index)) {
        int attributes = (int) words[index + 1];
        var entry =
            new Entry(
                RecordKind.forNumber((attributes >> KIND_SHIFT) & 3),
                words[index + 2],
                words[index + 3],
                attributes & MAX_UNFOLDED_COUNT);
        int lastIndex = start + SET_WORDS - ENTRY_WORDS;
        System.arraycopy(words, index + ENTRY_WORDS, words, index, lastIndex - index);
        words[lastIndex + 1] = 0;
        entryCount--;
        return entry;
      }
    }
    return null;
  }

  /** The table must not hold the key. A full set loses its oldest entry. */
  void putEntry(UUID digest, Entry entry) {
    int setCount = words.length / SET_WORDS;
    if (setCount < maxSetCount && entryCount > setCount) {
      growTable();
    }
    int index = insertEntry(digest.getMostSignificantBits());
    int attributes =
        OCCUPIED_FLAG
            | entry.kind().getNumber() << KIND_SHIFT
            | Math.min(entry.unfoldedCount(), MAX_UNFOLDED_COUNT);
    words[index + 1] = (digest.getLeastSignificantBits() & ~ATTRIBUTE_MASK) | attributes;
    words[index + 2] = entry.version();
    words[index + 3] = entry.total();
  }

  /** Makes room at the front of the digest's set, and returns that index. */
  private int insertEntry(long firstWord) {
    int start = getSetStart(firstWord);
    entryCount += isOccupied(words, start + SET_WORDS - ENTRY_WORDS) ? 0 : 1;
    System.arraycopy(words, start, words, start + ENTRY_WORDS, SET_WORDS - ENTRY_WORDS);
    words[start] = firstWord;
    return start;
  }

  private void growTable() {
    long[] previous = words;
    words = new long[previous.length * 2];
    entryCount = 0;
    for (int index = previous.length - ENTRY_WORDS; index >= 0; index -= ENTRY_WORDS) {
      if (isOccupied(previous, index)) {
        System.arraycopy(previous, index, words, insertEntry(previous[index]), ENTRY_WORDS);
      }
    }
  }

  private int getSetStart(long firstWord) {
    return ((int) firstWord & (words.length / SET_WORDS - 1)) * SET_WORDS;
  }

  private static boolean isOccupied(long[] words, int index) {
    return (words[index + 1] & OCCUPIED_FLAG) != 0;
  }
}
