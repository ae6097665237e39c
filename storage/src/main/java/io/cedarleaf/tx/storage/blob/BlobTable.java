package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.kv.BlobOptions;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the recent writes say about blobs: the references of live rows, and the blobs whose rows
 * were deleted. It forgets freely, but what it knows spares a lookup in every sorted run.
 * Thread-safe.
 *
 * <p>References are in a set-associative table of primitive arrays. A row is identified by 128 bits
 * of its key's SHA-256 digest.
 */
final class BlobTable {
  // The words of an entry. A file number of 0 marks a free entry.
  private static final int DIGEST_HIGH = 0;
  private static final int DIGEST_LOW = 1;
  private static final int FILE_AND_OFFSET = 2;
  private static final int LENGTH_AND_CHECKSUM = 3;
  private static final int ENTRY_WORDS = 4;
  private static final int SET_WORDS = 8 * ENTRY_WORDS;

  /** Segments are allocated on first use, so that no single allocation delays the writes. */
  private static final int SEGMENT_COUNT = 256;

  private static final int MAX_MARKED_FILE_COUNT = 512;

  private final int minBlobBytes;
  private final LongSupplier capacityBytes;
  private final MessageDigest digester = createDigester();
  private final long[] @Nullable [] segments = new long[SEGMENT_COUNT][];

  /** By file number, a bit for each garbage blob at its offset divided by minBlobBytes. */
  private final NavigableMap<Integer, BitSet> garbageMarks = new TreeMap<>();

  /** The set of entries for one digest, which starts at index start of words. */
  @SuppressWarnings("ArrayRecordComponent") // A view of the table that is never compared.
  private record EntrySet(long[] words, int start, long digestHigh, long digestLow) {
    /** Returns -1 if the digest has no entry. */
    int findEntry() {
      for (int index = start; index < start + SET_WORDS; index += ENTRY_WORDS) {
        if (words[index + DIGEST_HIGH] == digestHigh
            && words[index + DIGEST_LOW] == digestLow
            && words[index + FILE_AND_OFFSET] != 0) {
          return index;
        }
      }
      return -1;
    }

    /** Returns a free entry, or else that of the oldest blob. */
    int findOldestEntry() {
      int oldest = start;
      for (int index = start; index < start + SET_WORDS; index += ENTRY_WORDS) {
        oldest = words[index + FILE_AND_OFFSET] < words[oldest + FILE_AND_OFFSET] ? index : oldest;
      }
      return oldest;
    }

    BlobReference getReference(int index) {
      long position = words[index + FILE_AND_OFFSET];
      long content = words[index + LENGTH_AND_CHECKSUM];
      return new BlobReference(
          (int) (position >>> Integer.SIZE),
          (int) position,
          (int) (content >>> Integer.SIZE),
          (int) content);
    }

    void setEntry(int index, BlobReference reference) {
      words[index + DIGEST_HIGH] = digestHigh;
      words[index + DIGEST_LOW] = digestLow;
      words[index + FILE_AND_OFFSET] = joinInts(reference.fileNumber(), reference.offset());
      words[index + LENGTH_AND_CHECKSUM] = joinInts(reference.length(), reference.checksum());
    }

    private static long joinInts(int high, int low) {
      return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
    }
  }

  BlobTable(BlobOptions options, LongSupplier capacityBytes) {
    this.minBlobBytes = options.minBlobBytes();
    this.capacityBytes = capacityBytes;
  }

  /** Returns null if the row's reference is unknown, or the row has none. */
  synchronized @Nullable BlobReference findReference(byte[] key) {
    EntrySet set = selectSet(key);
    int index = set.findEntry();
    return index < 0 ? null : set.getReference(index);
  }

  synchronized boolean isKnownGarbage(int fileNumber, int offset, int length) {
    BitSet marks = garbageMarks.get(fileNumber);
    return marks != null && length >= minBlobBytes && marks.get(offset / minBlobBytes);
  }

  synchronized void putReference(byte[] key, BlobReference reference) {
    EntrySet set = selectSet(key);
    removeEntry(set);
    set.setEntry(set.findOldestEntry(), reference);
  }

  synchronized void removeReference(byte[] key) {
    removeEntry(selectSet(key));
  }

  synchronized void forgetReferences() {
    Arrays.fill(segments, null);
  }

  synchronized void forgetFile(int fileNumber) {
    garbageMarks.remove(fileNumber);
  }

  private void removeEntry(EntrySet set) {
    int index = set.findEntry();
    if (index < 0) {
      return;
    }
    BlobReference reference = set.getReference(index);
    set.words()[index + FILE_AND_OFFSET] = 0;
    // A shorter blob may share its bit with the next one.
    if (reference.length() >= minBlobBytes) {
      garbageMarks
          .computeIfAbsent(reference.fileNumber(), _ -> new BitSet())
          .set(reference.offset() / minBlobBytes);
      if (garbageMarks.size() > MAX_MARKED_FILE_COUNT) {
        garbageMarks.pollFirstEntry();
      }
    }
  }

  private EntrySet selectSet(byte[] key) {
    var digest = ByteBuffer.wrap(digester.digest(key));
    int segmentIndex = Math.floorMod(digest.getInt(), SEGMENT_COUNT);
    long[] words = segments[segmentIndex];
    if (words == null) {
      long setCount = capacityBytes.getAsLong() / SEGMENT_COUNT / SET_WORDS / Long.BYTES;
      words = new long[Math.toIntExact(Math.max(1, setCount) * SET_WORDS)];
      segments[segmentIndex] = words;
    }
    int start = Math.floorMod(digest.getInt(), words.length / SET_WORDS) * SET_WORDS;
    return new EntrySet(words, start, digest.getLong(), digest.getLong());
  }

  private static MessageDigest createDigester() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException("every Java platform must provide SHA-256", error);
    }
  }
}
