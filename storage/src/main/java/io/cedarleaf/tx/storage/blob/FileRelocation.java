package io.cedarleaf.tx.storage.blob;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Comparator.comparing;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.function.LongPredicate;

/** Copies the live blobs of one file to the newest file, in small steps. */
final class FileRelocation {
  private static final int MAX_STEP_LOOKUP_COUNT = 128;
  private static final int MAX_STEP_BYTES = 256 << 10;

  private final BlobStore store;
  private final BlobFile file;
  private final CollectionCounts counts;
  private final WriteBatch puts = new WriteBatch();

  /** The blobs that may be live. Each is looked up before it is copied or dropped. */
  private final Deque<IndexedBlob> remainingBlobs = new ArrayDeque<>();

  private long copiedBytes;
  private boolean hasFoundDamage;

  FileRelocation(BlobStore store, BlobFile file, CollectionCounts counts) {
    this.store = store;
    this.file = file;
    this.counts = counts;
  }

  /** Precedes the first step. Returns the size of the blobs that isMarked does not rule out. */
  long listBlobs(BlobIndexReader index, LongPredicate isMarked) throws IOException {
    var blobs = new ArrayList<IndexedBlob>();
    try {
      file.readIndex(index);
      for (int blobIndex = 0; blobIndex < index.getBlobCount(); blobIndex++) {
        if (!isMarked.test(index.computeGarbageMark(blobIndex))) {
          blobs.add(index.copyBlob(blobIndex));
        }
      }
    } catch (CorruptBlobException damagedIndex) {
      listBlobsFromRows();
    }
    // Lookups in key order share index blocks.
    blobs.sort(comparing(IndexedBlob::key, ByteString.unsignedLexicographicalComparator()));
    remainingBlobs.addAll(blobs);
    return remainingBlobs.stream().mapToLong(IndexedBlob::length).sum();
  }

  /** Returns the size of the blobs that it has looked up. */
  long relocateBlobs() {
    var blobs = new ArrayList<IndexedBlob>();
    long stepBytes = 0;
    while (!isFinished() && blobs.size() < MAX_STEP_LOOKUP_COUNT && stepBytes < MAX_STEP_BYTES) {
      blobs.add(remainingBlobs.remove());
      stepBytes += blobs.getLast().length();
    }
    store.beginRelocation(blobs.stream().map(IndexedBlob::key).toList());
    puts.clear();
    try (View view = store.openRowView()) {
      blobs.forEach(blob -> copyIfLive(view, blob));
    }
    store.finishRelocation(puts);
    counts.lookups.add(blobs.size());
    return stepBytes;
  }

  BlobFile getFile() {
    return file;
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  boolean isFinished() {
    return remainingBlobs.isEmpty();
  }

  /** If so, rows may still refer to the file. */
  boolean hasFoundDamage() {
    return hasFoundDamage;
  }

  private void copyIfLive(View view, IndexedBlob blob) {
    try {
      BlobReference reference = blob.findReference(view);
      if (reference != null) {
        byte[] key = blob.key().toByteArray();
        puts.addPut(Table.DATA, key, unsafeWrap(store.readBlob(key, reference)));
        copiedBytes += reference.length();
        counts.relocatedBytes.add(reference.length());
      }
    } catch (DamageException damage) {
      store.reportDamage(damage);
      hasFoundDamage = true;
    }
  }

  /** Reads every row, so that a damaged index costs no group anything. */
  private void listBlobsFromRows() {
    var scanner =
        new ReferenceScanner(
            (key, reference) -> {
              if (reference.fileNumber() == file.number) {
                remainingBlobs.add(
                    new IndexedBlob(
                        unsafeWrap(key), file.number, reference.offset(), reference.length()));
              }
            });
    try (View view = store.openRowSnapshot()) {
      scanner.scanSnapshot(view, /* startGroup= */ 0, _ -> hasFoundDamage = true);
    } catch (DamageException damagedRows) {
      hasFoundDamage = true;
    }
  }
}
