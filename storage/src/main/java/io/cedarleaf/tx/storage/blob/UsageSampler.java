package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Updates a file's {@link FileUsage} by looking up the rows of a sample of its blobs. */
final class UsageSampler {
  private static final int SAMPLE_COUNT = 32;

  private final BlobStore store;
  private final BlobIndexReader index;
  private final CollectionCounts counts;

  UsageSampler(BlobStore store, BlobIndexReader index, CollectionCounts counts) {
    this.store = store;
    this.index = index;
    this.counts = counts;
  }

  void sampleFile(BlobFile file) throws IOException {
    file.readIndex(index);
    long blobBytes = IntStream.range(0, index.getBlobCount()).mapToLong(index::getLength).sum();
    int liveCount = 0;
    try (View view = store.openRowView()) {
      for (int blobIndex : drawSamples(file.number, blobBytes)) {
        liveCount += isGarbage(view, index.copyBlob(blobIndex)) ? 0 : 1;
      }
    }
    long sizeBytes = file.isSegment() ? Math.max(blobBytes, file.readActualSizeBytes()) : blobBytes;
    file.usage.setBytes(sizeBytes, blobBytes * liveCount / SAMPLE_COUNT);
  }

  /** Draws the blob of one random byte from each of SAMPLE_COUNT equal parts of blobBytes. */
  private List<Integer> drawSamples(int seed, long blobBytes) {
    var random = new SplittableRandom(seed);
    var blobIndexes = new ArrayList<Integer>(SAMPLE_COUNT);
    int blobCount = 0;
    long precedingBytes = 0;
    for (int part = 0; part < SAMPLE_COUNT; part++) {
      long sampledByte = (long) ((part + random.nextDouble()) * blobBytes / SAMPLE_COUNT);
      while (precedingBytes <= sampledByte && blobCount < index.getBlobCount()) {
        precedingBytes += index.getLength(blobCount++);
      }
      blobIndexes.add(blobCount - 1);
    }
    return blobIndexes;
  }

  /** A blob whose row is unreadable stays, since it may be the last copy. */
  private boolean isGarbage(View view, IndexedBlob blob) {
    counts.lookups.increment();
    try {
      return blob.findReference(view) == null;
    } catch (DamageException damage) {
      store.reportDamage(damage);
      return false;
    }
  }
}
