package io.cedarleaf.tx.storage.kv;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies each group that target lacks, and that reads cleanly, from source. Each step adds one
 * compressed file to target's last level, which causes no compaction. With freesSource, it then
 * deletes source's files below that key, and so needs little free space however large a group is.
 */
record GenerationCopier(StoreGeneration source, StoreGeneration target, boolean freesSource) {
  /**
   * Returns those of groups whose remaining rows can only be in a generation before source. Can be
   * repeated after a crash. Neither generation may be written meanwhile.
   */
  List<Integer> copyGroups(List<Integer> groups) throws IOException {
    var olderGroups = new ArrayList<Integer>();
    for (int group : groups) {
      try {
        if (!source.getMissingGroups().contains(group)) {
          copyGroup(group);
        } else if (freesSource && (!source.isPartlyMoved(group) || copyFirstRows(group))) {
          // mutation repair-older-generation: delete statement
          olderGroups.add(group);
        }
      } catch (DamageException damage) {
        // The group stays missing.
      }
    }
    return olderGroups;
  }

  /** Copies what an earlier repair has moved to source. Returns false if that is gone. */
  private boolean copyFirstRows(int group) throws IOException {
    return copyRows(group) && target.isPartlyMoved(group);
  }

  private void copyGroup(int group) throws IOException {
    if (!copyRows(group)) {
      return;
    }
    target.completeGroup(group);
    if (freesSource) {
      for (Table table : Table.values()) {
        source.getRows().deleteFiles(table, findFirstCopiedKey(group), Ints.toByteArray(group + 1));
      }
    }
  }

  /** Returns false if target has lost rows of group that were moved to it. */
  private boolean copyRows(int group) throws IOException {
    byte[] startKey = Ints.toByteArray(group);
    byte[] endKey = Ints.toByteArray(group + 1);
    Map<Table, byte[]> lastKeys = Map.of();
    if (target.isPartlyMoved(group)) {
      lastKeys = findLastKeys(startKey, endKey);
      // mutation repair-copy-after-deletion: replace condition with `false`
      if (lastKeys.isEmpty()) {
        // A deletion of the group was interrupted, and source no longer has the first rows.
        return false;
      }
    } else {
      // An interrupted copy may have left rows that source had not flushed.
      target.getRows().deleteRows(startKey, endKey);
    }
    for (Table table : Table.values()) {
      byte[] lastKey = lastKeys.get(table);
      do {
        lastKey = copyFile(group, table, lastKey);
      } while (lastKey != null);
    }
    return true;
  }

  /** Copies rows of group after previousKey. Returns the last one's key, or null without any. */
  byte @Nullable [] copyFile(int group, Table table, byte @Nullable [] previousKey)
      throws IOException {
    byte[] startKey =
        previousKey == null
            ? Ints.toByteArray(group)
            : Arrays.copyOf(previousKey, previousKey.length + 1);
    byte[] lastKey;
    // An open view would keep the deleted files on disk.
    try (View view = source.getRows().openSnapshot(Ints.toByteArray(group + 1))) {
      Cursor cursor = view.getCursor(table);
      // mutation storage-row-conversion: replace condition with `false`
      if (source.getRows().hasOldRows()) {
        cursor = new ConvertingCursor(table, cursor);
      }
      lastKey = target.getRows().ingestFile(table, cursor, startKey);
    }
    // mutation repair-copy-frees-files: replace condition with `false`
    if (freesSource && lastKey != null) {
      // mutation repair-copy-resumes: delete statement
      target.markPartlyMoved(group);
      source.getRows().deleteFiles(table, findFirstCopiedKey(group), lastKey);
    }
    return lastKey;
  }

  /** A file may span several groups, so the range starts after the previous missing one. */
  private byte[] findFirstCopiedKey(int group) {
    Integer missingGroup = target.getMissingGroups().lower(group);
    return Ints.toByteArray(missingGroup == null ? 0 : missingGroup + 1);
  }

  private Map<Table, byte[]> findLastKeys(byte[] startKey, byte[] endKey) {
    var lastKeys = new EnumMap<Table, byte[]>(Table.class);
    try (View view = target.getRows().openSnapshot(endKey)) {
      for (Table table : Table.values()) {
        Cursor cursor = view.getCursor(table);
        for (byte[] key = cursor.seek(startKey); key != null; key = cursor.next()) {
          lastKeys.put(table, key);
        }
      }
    }
    return lastKeys;
  }

  /** The rows of an earlier store format, in the {@link RowFormat}. */
  private static final class ConvertingCursor implements Cursor {
    private final Table table;
    private final Cursor oldRows;
    private byte @Nullable [] rowKey;

    ConvertingCursor(Table table, Cursor oldRows) {
      this.table = table;
      this.oldRows = oldRows;
    }

    @Override
    public byte @Nullable [] seek(byte[] key) {
      rowKey = oldRows.seek(key);
      return rowKey;
    }

    @Override
    public byte @Nullable [] next() {
      rowKey = oldRows.next();
      return rowKey;
    }

    @Override
    public byte @Nullable [] seekBefore(byte[] key) {
      rowKey = oldRows.seekBefore(key);
      return rowKey;
    }

    @Override
    public byte @Nullable [] previous() {
      rowKey = oldRows.previous();
      return rowKey;
    }

    @Override
    public byte[] getValue() {
      return RowFormat.convertOldRow(table, requireNonNull(rowKey), oldRows.getValue());
    }
  }
}
