package io.cedarleaf.tx.storage.blob;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Bloom filters of the recently deleted data keys. A blob whose key they lack still has its row, so
 * the collector needs no lookup. Not thread-safe.
 */
final class DeletionFilter {
  private static final int MEMORY_DIVISOR = 8;
  private static final int MAX_GENERATION_COUNT = 4;
  private static final int MIN_WORD_COUNT = 8;

  /** A key sets bits of one word, which gives about 1% false positives in a full generation. */
  private static final int KEYS_PER_WORD = 5;

  private static final int BITS_PER_KEY = 5;
  private static final int BIT_INDEX_BITS = 6;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** newestFileNumber is that of the newest file at the generation's last deletion, or above. */
  @SuppressWarnings("ArrayRecordComponent") // Generations are never compared.
  private record Generation(long[] words, int newestFileNumber) {}

  private final LongSupplier collectorMemoryBytes;
  private final IntSupplier newestFileNumber;

  /** The oldest first. */
  private final Deque<Generation> fullGenerations = new ArrayDeque<>();

  private long[] words = {};
  private int keyCount;

  /** The rows of the files through this number may have deletions that no generation has. */
  private int newestUncoveredNumber;

  /** The filters take at most an eighth of collectorMemoryBytes. */
  DeletionFilter(LongSupplier collectorMemoryBytes, IntSupplier newestFileNumber) {
    this.collectorMemoryBytes = collectorMemoryBytes;
    this.newestFileNumber = newestFileNumber;
    addAllKeys();
  }

  void addKey(int keyChecksum) {
    if (keyCount == words.length * KEYS_PER_WORD) {
      startGeneration();
    }
    words[getWordIndex(words, keyChecksum)] |= computeMask(keyChecksum);
    keyCount++;
  }

  /** Counts the rows of all existing files as possibly deleted. */
  void addAllKeys() {
    newestUncoveredNumber = newestFileNumber.getAsInt();
    fullGenerations.clear();
  }

  /** Returns false only if no row of the key was deleted since the file was created. */
  boolean mayBeDeleted(int keyChecksum, int fileNumber) {
    boolean mayBeDeleted = fileNumber <= newestUncoveredNumber || containsKey(words, keyChecksum);
    for (Generation generation : fullGenerations) {
      mayBeDeleted |=
          fileNumber <= generation.newestFileNumber()
              && containsKey(generation.words(), keyChecksum);
    }
    return mayBeDeleted;
  }

  long getSizeBytes() {
    return Long.BYTES
        * (words.length + fullGenerations.stream().mapToLong(full -> full.words().length).sum());
  }

  private void startGeneration() {
    if (keyCount > 0) {
      fullGenerations.add(new Generation(words, newestFileNumber.getAsInt()));
    }
    if (fullGenerations.size() == MAX_GENERATION_COUNT) {
      // mutation storage-blob-filter-age: replace statement with `fullGenerations.remove();`
      newestUncoveredNumber = fullGenerations.remove().newestFileNumber();
    }
    long sizeBytes = collectorMemoryBytes.getAsLong() / MEMORY_DIVISOR / MAX_GENERATION_COUNT;
    words = new long[(int) Math.max(MIN_WORD_COUNT, sizeBytes / Long.BYTES)];
    keyCount = 0;
  }

  private static boolean containsKey(long[] words, int keyChecksum) {
    return words.length > 0
        && (~words[getWordIndex(words, keyChecksum)] & computeMask(keyChecksum)) == 0;
  }

  private static int getWordIndex(long[] words, int keyChecksum) {
    return (int) ((Integer.toUnsignedLong(keyChecksum) * words.length) >>> Integer.SIZE);
  }

  private static long computeMask(int keyChecksum) {
    long hash = keyChecksum * HASH_MULTIPLIER;
    long mask = 0;
    for (int count = 1; count <= BITS_PER_KEY; count++) {
      mask |= 1L << (hash >>> (Long.SIZE - count * BIT_INDEX_BITS));
    }
    return mask;
  }
}
