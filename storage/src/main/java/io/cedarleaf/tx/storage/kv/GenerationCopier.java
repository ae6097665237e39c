package io.cedarleaf.tx.storage.kv;

import com.google.common.primitives.Ints;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Copies each group that target lacks, and that reads cleanly, from source. With freesSource, it
 * deletes source's files as their groups become durable in target, and so needs little free space.
 */
record GenerationCopier(StoreGeneration source, StoreGeneration target, boolean freesSource) {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int FLUSH_BYTES = 16 << 20;

  /** Can be repeated after a crash. Neither generation may be written meanwhile. */
  void copyGroups() throws IOException {
    var copiedGroups = new ArrayList<Integer>();
    long unflushedBytes = 0;
    for (int group : List.copyOf(target.getMissingGroups())) {
      OptionalLong sizeBytes = copyGroup(group);
      if (sizeBytes.isPresent()) {
        copiedGroups.add(group);
        unflushedBytes += sizeBytes.getAsLong();
      }
      if (unflushedBytes >= FLUSH_BYTES) {
        completeGroups(copiedGroups);
        unflushedBytes = 0;
      }
    }
    completeGroups(copiedGroups);
  }

  /** Returns the size of the rows, or nothing if they are damaged. */
  private OptionalLong copyGroup(int group) {
    byte[] startKey = Ints.toByteArray(group);
    byte[] endKey = Ints.toByteArray(group + 1);
    try (View view = source.getRows().openSnapshot(endKey)) {
      source.checkGroups(startKey, group + 1);
      // An interrupted copy may have left rows that source had not flushed.
      target.getRows().deleteRows(startKey, endKey);
      long sizeBytes = 0;
      for (Table table : Table.values()) {
        sizeBytes += copyRows(table, view.getCursor(table), startKey);
      }
      return OptionalLong.of(sizeBytes);
    } catch (DamageException damage) {
      return OptionalLong.empty();
    }
  }

  private long copyRows(Table table, Cursor cursor, byte[] startKey) {
    var batch = new WriteBatch();
    long writtenBytes = 0;
    for (byte[] key = cursor.seek(startKey); key != null; key = cursor.next()) {
      batch.addPut(table, key, UnsafeByteOperations.unsafeWrap(cursor.getValue()));
      if (batch.getSizeBytes() >= BATCH_BYTES) {
        target.getRows().write(batch);
        writtenBytes += batch.getSizeBytes();
        batch.clear();
      }
    }
    target.getRows().write(batch);
    return writtenBytes + batch.getSizeBytes();
  }

  private void completeGroups(List<Integer> groups) throws IOException {
    target.completeGroups(groups);
    if (freesSource) {
      for (int group : groups) {
        // A file may span several groups, so the range starts after the previous missing one.
        Integer missingGroup = target.getMissingGroups().lower(group);
        byte[] startKey = Ints.toByteArray(missingGroup == null ? 0 : missingGroup + 1);
        source.getRows().deleteFiles(startKey, Ints.toByteArray(group + 1));
      }
    }
    groups.clear();
  }
}
