package io.cedarleaf.tx.storage.blob;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import java.io.IOException;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads the whole data table, and passes each row key that refers to a blob, even to an unreadable
 * one, to visitor.
 */
record ReferenceScanner(BiConsumer<byte[], BlobReference> visitor) {
  /**
   * Skips the groups that store lacks, and passes each unreadable value to damageListener. After
   * any other damage, it has store repair its files, and starts over.
   */
  void scanStore(KeyValueStore store, Consumer<DamageException> damageListener) {
    try {
      scanPresentGroups(store, damageListener);
    } catch (DamageException damage) {
      store.repairFiles();
      scanPresentGroups(store, damageListener);
    }
  }

  /** Scans snapshot from startGroup to its end. */
  void scanSnapshot(View snapshot, int startGroup, Consumer<DamageException> damageListener) {
    Cursor cursor = snapshot.getCursor(Table.DATA);
    for (byte[] key = cursor.seek(Ints.toByteArray(startGroup)); key != null; key = cursor.next()) {
      BlobReference reference;
      try {
        reference = BlobReference.decodeRow(key, cursor.getValue());
      } catch (DamageException damage) {
        damageListener.accept(new DamageException(key, new IOException(damage)));
        continue;
      }
      if (reference != null && reference.getLocation() != BlobReference.LOST_LOCATION) {
        visitor.accept(key, reference);
      }
    }
  }

  private void scanPresentGroups(KeyValueStore store, Consumer<DamageException> damageListener) {
    var endGroups = new TreeSet<>(store.getMissingGroups());
    endGroups.add(Integer.MAX_VALUE);
    int startGroup = 0;
    for (int endGroup : endGroups) {
      try (View snapshot = store.openSnapshot(Ints.toByteArray(endGroup))) {
        scanSnapshot(snapshot, startGroup, damageListener);
      }
      startGroup = endGroup + 1;
    }
  }
}
