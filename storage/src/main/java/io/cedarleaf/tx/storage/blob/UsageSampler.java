package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.kv.DamageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;

/**
 * Corrects a file's {@link FileUsage}. The blobs that a deletion has named count as garbage
 * exactly. For the others it looks up a sample, since many deletions cannot name their blob.
 */
final class UsageSampler {
  private static final int SAMPLE_COUNT = 32;

  private final BlobStore store;
  private final BlobIndexReader index;
  private final GarbageMarks garbageMarks;
  private final CollectionCounts counts;

  UsageSampler(
      BlobStore store, BlobIndexReader index, GarbageMarks garbageMarks, CollectionCounts counts) {
    this.garbageMarks = garbageMarks;
    this.store = store;
    this.index = index;
    this.counts = counts;
  }

  void sampleFile(BlobFile file) throws IOException {
    file.readIndex(index);
    IntHashSet markedOffsets = garbageMarks.copyOffsets(file.number);
    int[] unmarkedIndexes =
        IntStream.range(0, index.getBlobCount())
            .filter(blobIndex -> !markedOffsets.contains(index.getOffset(blobIndex)))
            .toArray();
    long unmarkedBytes = sumLengths(Arrays.stream(unmarkedIndexes));
    long liveSampleCount;
    try (var checker = new LivenessChecker(store, counts)) {
      liveSampleCount =
          drawSamples(file.number, unmarkedIndexes, unmarkedBytes).stream()
              .filter(blob -> !isGarbage(checker, blob))
              .count();
    }
    long blobBytes = sumLengths(IntStream.range(0, index.getBlobCount()));
    file.usage.setUsage(
        file.isSegment() ? Math.max(blobBytes, file.readActualSizeBytes()) : blobBytes,
        unmarkedBytes * liveSampleCount / SAMPLE_COUNT,
        (int) (unmarkedIndexes.length * liveSampleCount / SAMPLE_COUNT));
  }

  private long sumLengths(IntStream blobIndexes) {
    return blobIndexes.mapToLong(index::getLength).sum();
  }

  /** Draws the blob of one random byte from each of SAMPLE_COUNT equal parts of the given blobs. */
  private List<IndexedBlob> drawSamples(int seed, int[] blobIndexes, long blobBytes) {
    var random = new SplittableRandom(seed);
    var samples = new ArrayList<IndexedBlob>(SAMPLE_COUNT);
    int blobCount = 0;
    long precedingBytes = 0;
    for (int part = 0; part < SAMPLE_COUNT && blobBytes > 0; part++) {
      long sampledByte = (long) ((part + random.nextDouble()) * blobBytes / SAMPLE_COUNT);
      while (precedingBytes <= sampledByte && blobCount < blobIndexes.length) {
        precedingBytes += index.getLength(blobIndexes[blobCount++]);
      }
      samples.add(index.copyBlob(blobIndexes[blobCount - 1]));
    }
    return samples;
  }

  /** A blob whose row is unreadable stays, since it may be the last copy. */
  private boolean isGarbage(LivenessChecker checker, IndexedBlob blob) {
    try {
      return checker.findLiveBlob(blob) == null;
    } catch (DamageException damage) {
      store.reportDamage(damage);
      return false;
    }
  }
}
