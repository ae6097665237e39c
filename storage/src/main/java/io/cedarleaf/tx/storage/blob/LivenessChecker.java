package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import org.jspecify.annotations.Nullable;

/** Finds out whether blobs of complete files are live, for one step of the collector. */
final class LivenessChecker implements AutoCloseable {
  private final BlobStore store;
  private final CollectionCounts counts;
  private final View rows;

  LivenessChecker(BlobStore store, CollectionCounts counts) {
    this.store = store;
    this.counts = counts;
    rows = store.openRowView();
  }

  /** Returns blob with the reference of its row, or null if it is garbage. */
  @Nullable IndexedBlob findLiveBlob(IndexedBlob blob) {
    // The lookup fails for a missing group, whose blobs a relocation would copy without effect.
    if (!store.mayBeDeleted(blob) && store.getMissingGroups().isEmpty()) {
      return blob;
    }
    counts.lookups.increment();
    byte[] key = blob.key().toByteArray();
    BlobReference reference = BlobReference.decodeRow(key, rows.getValue(Table.DATA, key));
    // mutation repair-unreadable-blob-file: delete `.toOriginal()`
    return reference != null
            && reference.toOriginal().getLocation() == blob.reference().getLocation()
        ? new IndexedBlob(blob.key(), blob.keyChecksum(), reference)
        : null;
  }

  @Override
  public void close() {
    rows.close();
  }
}
