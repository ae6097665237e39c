package io.cedarleaf.tx.storage.blob;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Comparator.comparingInt;

import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Copies the live blobs of one file to the newest file, in small steps. */
final class FileRelocation {
  private static final int MAX_STEP_BLOB_COUNT = 128;
  private static final int MAX_STEP_BYTES = 256 << 10;

  private final BlobStore store;
  private final BlobFile file;
  private final CollectionCounts counts;
  private final BlobRangeReader rangeReader;
  private final WriteBatch puts = WriteBatch.createChecksummedBatch();

  /** The blobs that may be live, in file order. */
  private final Deque<IndexedBlob> remainingBlobs = new ArrayDeque<>();

  private final IntHashSet indexedGroups = new IntHashSet();
  private boolean isIndexDamaged;
  private long copiedBytes;
  private boolean hasFoundDamage;

  FileRelocation(
      BlobStore store, BlobFile file, CollectionCounts counts, BlobRangeReader rangeReader) {
    this.rangeReader = rangeReader;
    this.store = store;
    this.file = file;
    this.counts = counts;
  }

  /** Precedes the first step. Returns the size of the blobs that isMarked does not rule out. */
  long listBlobs(BlobIndexReader index, LongPredicate isMarked) throws IOException {
    file.hasNewUnreadableBlob = false;
    var blobs = new ArrayList<IndexedBlob>();
    try {
      file.readIndex(index);
      for (int blobIndex = 0; blobIndex < index.getBlobCount(); blobIndex++) {
        indexedGroups.add(index.getGroup(blobIndex));
        if (!isMarked.test(index.computeGarbageMark(blobIndex))) {
          blobs.add(index.copyBlob(blobIndex));
        }
      }
    } catch (CorruptBlobException damagedIndex) {
      isIndexDamaged = true;
      listBlobsFromRows(blobs);
    }
    blobs.sort(comparingInt(IndexedBlob::getOffset));
    remainingBlobs.addAll(blobs);
    return remainingBlobs.stream().mapToLong(IndexedBlob::getLength).sum();
  }

  /** Returns the size of the blobs that it has copied or dropped. */
  long relocateBlobs() throws IOException {
    var blobs = new ArrayList<IndexedBlob>();
    long stepBytes = 0;
    while (!isFinished() && blobs.size() < MAX_STEP_BLOB_COUNT && stepBytes < MAX_STEP_BYTES) {
      blobs.add(remainingBlobs.remove());
      stepBytes += blobs.getLast().getLength();
    }
    store.beginRelocation(file, blobs);
    puts.clear();
    copyBlobs(selectLiveBlobs(blobs));
    store.finishRelocation(puts);
    return stepBytes;
  }

  BlobFile getFile() {
    return file;
  }

  /** Returns a test for whether a group may have a live or dead blob in the file. */
  Predicate<Integer> createGroupFilter() {
    return isIndexDamaged ? _ -> true : indexedGroups::contains;
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  boolean isFinished() {
    return remainingBlobs.isEmpty();
  }

  /** If so, rows may still refer to the file. */
  boolean hasFoundDamage() {
    return hasFoundDamage || file.hasNewUnreadableBlob;
  }

  private List<IndexedBlob> selectLiveBlobs(List<IndexedBlob> blobs) {
    var liveBlobs = new ArrayList<IndexedBlob>(blobs.size());
    try (var checker = new LivenessChecker(store, counts)) {
      for (IndexedBlob blob : blobs) {
        try {
          IndexedBlob liveBlob = checker.findLiveBlob(blob);
          if (liveBlob != null && liveBlob.reference().isUnreadable()) {
            hasFoundDamage = true;
          } else if (liveBlob != null) {
            liveBlobs.add(liveBlob);
          }
        } catch (DamageException damage) {
          reportDamage(damage);
        }
      }
    }
    return liveBlobs;
  }

  private void copyBlobs(List<IndexedBlob> blobs) throws IOException {
    try (LogFile source = blobs.isEmpty() ? null : file.openDirectFile()) {
      for (int start = 0; start < blobs.size(); ) {
        int count = rangeReader.countNeighbors(blobs.subList(start, blobs.size()));
        List<IndexedBlob> neighbors = blobs.subList(start, start + count);
        ByteBuffer range = source == null ? null : rangeReader.readRange(source, neighbors);
        for (IndexedBlob blob : neighbors) {
          int offset = blob.getOffset() - neighbors.getFirst().getOffset();
          copyBlob(blob, range == null ? null : range.slice(offset, blob.getLength()));
        }
        start += count;
      }
    }
  }

  /** Reads the blob again, which reports any damage, unless content is intact. */
  private void copyBlob(IndexedBlob blob, @Nullable ByteBuffer content) {
    byte[] key = blob.key().toByteArray();
    try {
      DirectBuffer value =
          content != null && BlobReference.computeChecksum(content) == blob.reference().checksum()
              ? new UnsafeBuffer(content)
              : new UnsafeBuffer(store.readBlob(key, blob.reference()));
      puts.addPut(Table.DATA, key, key.length, value, 0, value.capacity());
      copiedBytes += blob.getLength();
      counts.relocatedBytes.add(blob.getLength());
    } catch (DamageException damage) {
      reportDamage(damage);
    }
  }

  private void reportDamage(DamageException damage) {
    store.reportDamage(damage);
    hasFoundDamage = true;
  }

  /** Reads every row, so that a damaged index costs no group anything. */
  private void listBlobsFromRows(List<IndexedBlob> blobs) {
    var scanner =
        new ReferenceScanner(
            (key, reference) -> {
              if (reference.toOriginal().fileNumber() == file.number) {
                int keyChecksum = GarbageMarks.computeKeyChecksum(key, 0, key.length);
                blobs.add(new IndexedBlob(unsafeWrap(key), keyChecksum, reference.toOriginal()));
              }
            });
    try (View view = store.openRowSnapshot()) {
      scanner.scanSnapshot(view, /* startGroup= */ 0, _ -> hasFoundDamage = true);
    } catch (DamageException damagedRows) {
      hasFoundDamage = true;
    }
  }
}
