package io.cedarleaf.tx.storage.mvcc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.storage.file.DiskBudget.Use;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.key.RowKeyEncoder;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.proto.GarbageList;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the rows of one group as they become garbage, and deletes them below the horizon.
 * Tombstones stay until the tombstone horizon has passed them too.
 */
final class GarbageCollector {
  private static final int MAX_REUSED_LIST_COUNT = 2;
  private static final int MAX_RETAINED_STEP_BYTES = 64 << 10;

  /** Above the size of a list's key and of its header in a batch. */
  private static final int LIST_ROW_BYTES = 64;

  private static final int MAX_STEP_BYTES = 128 << 10;
  private static final long STEP_DELAY_NANOS = 5_000_000;
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  /** Deletion markers take space until a compaction, which must keep up with all groups' steps. */
  private static final long FULL_DISK_DELAY_NANOS = 2_000_000_000;

  /** The loads that started between two collections and have not completed. */
  static final class LoadEpoch {
    private int loadCount;
  }

  private final GroupKeys keys;
  private final AsyncStore store;
  private final StorageEnvironment environment;
  private final List<GarbageListEncoder> pendingLists = new ArrayList<>();
  private final Deque<GarbageListEncoder> freeLists = new ArrayDeque<>();

  /** The result of the one step that runs at a time. */
  private WriteBatch stepWrites = new WriteBatch();

  private LoadEpoch loadEpoch = new LoadEpoch();

  /** No change row precedes this key. A search from the first would pass every deletion marker. */
  private byte[] changeKey;

  private long collectedHorizon;
  private boolean collecting;
  private boolean stopped;

  GarbageCollector(GroupKeys keys, AsyncStore store, StorageEnvironment environment) {
    this.keys = keys;
    this.store = store;
    this.environment = environment;
    this.changeKey = keys.createChangeKey(EntryPositions.START);
    store.getGarbageLocations().removeGroup(keys);
  }

  /** Marks row as garbage for reads at or above timestamp. blobLocation is 0 if unknown. */
  void addRow(RowKeyEncoder row, long timestamp, long blobLocation) {
    selectList().addRow(row, timestamp, blobLocation);
  }

  /** Marks all older rows of row's key, and row itself if it is a tombstone. */
  void addCoveringRow(RowKeyEncoder row, long timestamp) {
    selectList().addCoveringRow(row, timestamp);
  }

  /** Marks the entries that a trim's start row removes, and the rows of the previous trim. */
  void addTrimStartRow(RowKeyEncoder row, long timestamp) {
    selectList().addCoveringRow(row, timestamp);
  }

  /**
   * Marks a deletion's start row and the older ones. It must follow the deletion's covering row,
   * whose list it shares: lists are not collected in the order of their rows.
   */
  void addDeletionStartRow(RowKeyEncoder row, long timestamp) {
    pendingLists.getLast().addCoveringRow(row, timestamp);
  }

  /** Writes what was marked since the last checkpoint. After a crash, replay marks it again. */
  void writeLists(long checkpointIndex) {
    if (pendingLists.size() > MAX_REUSED_LIST_COUNT) {
      // They share the batch of the checkpoint, however large they are.
      store
          .openWrites()
          .reserveBytes(
              pendingLists.stream().mapToInt(list -> list.getSizeBytes() + LIST_ROW_BYTES).sum());
    }
    for (int index = 0; index < pendingLists.size(); index++) {
      GarbageListEncoder list = pendingLists.get(index);
      byte[] key = keys.createGarbageKey(list.getMaxTimestamp(), checkpointIndex, index);
      store.getGarbageLocations().addLocations(key, list.copyBlobLocations());
      list.writeList(key, store.openWrites());
      if (freeLists.size() < MAX_REUSED_LIST_COUNT) {
        freeLists.push(list);
      }
    }
    pendingLists.clear();
  }

  /** A load may read below a later horizon, so later collections wait until finishLoad. */
  LoadEpoch startLoad() {
    loadEpoch.loadCount++;
    return loadEpoch;
  }

  static void finishLoad(LoadEpoch epoch) {
    epoch.loadCount--;
  }

  void collectGarbage(long horizon, long tombstoneHorizon) {
    if (!collecting) {
      collecting = true;
      LoadEpoch earlierLoads = loadEpoch;
      loadEpoch = new LoadEpoch();
      runStep(new Sweep(horizon, tombstoneHorizon), earlierLoads);
    }
  }

  /** Returns the horizon of the last complete pass. */
  long getCollectedHorizon() {
    return collectedHorizon;
  }

  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  /** Returns the memory that stays between checkpoints and collections. */
  long getRetainedBytes() {
    return stepWrites.getCapacityBytes()
        + freeLists.stream().mapToLong(GarbageListEncoder::getCapacityBytes).sum();
  }

  private GarbageListEncoder selectList() {
    if (pendingLists.isEmpty() || pendingLists.getLast().isFull()) {
      pendingLists.add(freeLists.isEmpty() ? new GarbageListEncoder() : freeLists.pop());
    }
    return pendingLists.getLast();
  }

  private void runStep(Sweep sweep, LoadEpoch earlierLoads) {
    if (stopped) {
      return;
    }
    Runnable nextStep = () -> runStep(sweep, earlierLoads);
    if (earlierLoads.loadCount > 0 || store.getBacklogBytes() > MAX_BACKLOG_BYTES) {
      environment.schedule(STEP_DELAY_NANOS, nextStep);
      return;
    }
    if (!store.hasRoomForDeletions()) {
      environment.schedule(FULL_DISK_DELAY_NANOS, nextStep);
      return;
    }
    store.loadRange(
        sweep::findDeletes,
        deletes -> {
          collecting = !stopped && !deletes.isEmpty();
          collectedHorizon = deletes.isEmpty() ? sweep.horizon : collectedHorizon;
          long pacedNanos = store.getDeletionSchedule().chargeDeletes(deletes);
          if (collecting) {
            store.openWrites().addWrites(deletes);
            boolean isDiskFull =
                !Use.NEW_DATA.hasRoom(store.getBlobs().getBlobOptions().directory(), 0);
            long minDelayNanos = isDiskFull ? FULL_DISK_DELAY_NANOS : STEP_DELAY_NANOS;
            environment.schedule(Math.max(minDelayNanos, pacedNanos), nextStep);
          } else if (stepWrites.getCapacityBytes() > MAX_RETAINED_STEP_BYTES) {
            stepWrites = new WriteBatch();
          }
        });
  }

  /** One pass over the lists at or below a horizon. Its steps run in the background, in turn. */
  private final class Sweep {
    private final long horizon;
    private final long tombstoneHorizon;
    private final long previousHorizon = collectedHorizon;
    private byte[] listKey = keys.createGarbageKey(0, 0, 0);
    private byte[] tombstoneListKey = keys.createTombstoneListKey(listKey);

    /** Those of the list in progress. It is deleted last, so a crash only repeats work. */
    private @Nullable List<ByteString> coveringRows;

    /** Those of coveringRows whose covered rows must be searched. */
    private List<byte[]> searchedRows = List.of();

    private int coveringRowIndex;

    /** Where the previous step has left deletion markers. */
    private List<byte[]> deletedRows = List.of();

    private byte @Nullable [] resumeKey;

    Sweep(long horizon, long tombstoneHorizon) {
      this.horizon = horizon;
      this.tombstoneHorizon = tombstoneHorizon;
    }

    /** Returns a bounded number of deletes; none at the end of the pass. */
    WriteBatch findDeletes(View view) throws IOException {
      for (byte[] row : deletedRows) {
        // mutation collection-records-gap: delete statement
        passMarkers(view.getCursor(Table.DATA), row);
      }
      WriteBatch deletes = findNextDeletes(view);
      deletedRows = sampleDataRows(deletes);
      return deletes;
    }

    /**
     * Returns the last data row of deletes, preceded by the first of its run in one prefix. A run
     * is cheaper to pass from its start.
     */
    private static List<byte[]> sampleDataRows(WriteBatch deletes) {
      int first = -1;
      int last = -1;
      for (int next = 0; next < deletes.getSizeBytes(); next = deletes.getNextPosition(next)) {
        if (deletes.getTable(next) == Table.DATA) {
          boolean continuesRun =
              last >= 0 && deletes.getKeyPrefix(next) == deletes.getKeyPrefix(last);
          first = continuesRun ? first : next;
          last = next;
        }
      }
      return IntStream.of(first, last)
          .filter(position -> position >= 0)
          .distinct()
          .mapToObj(deletes::copyKey)
          .toList();
    }

    /** Extends the gap around row by one step's markers, so that no read meets those of many. */
    private static void passMarkers(Cursor cursor, byte[] row) {
      var _ = cursor.seek(row);
      var _ = cursor.seekBefore(row);
    }

    private WriteBatch findNextDeletes(View view) throws IOException {
      WriteBatch deletes = stepWrites;
      deletes.clear();
      if (coveringRows == null) {
        Cursor cursor = view.getCursor(Table.METADATA);
        byte[] key = cursor.seek(listKey);
        if (key == null || GroupKeys.getGarbageTimestamp(key) > horizon) {
          WriteBatch tombstones = findRetainedTombstones(cursor);
          return tombstones.isEmpty() ? findChangeRows(cursor, deletes) : tombstones;
        }
        listKey = key;
        coveringRows = deleteListedRows(cursor.getValue(), deletes);
        searchedRows = selectSearchedRows(coveringRows);
        coveringRowIndex = 0;
      }
      for (; coveringRowIndex < searchedRows.size(); coveringRowIndex++) {
        byte[] coveringRow = searchedRows.get(coveringRowIndex);
        resumeKey = findCoveredRows(view.getCursor(Table.DATA), coveringRow, deletes);
        if (resumeKey != null) {
          return deletes;
        }
      }
      // A tombstone hides the older rows until all of them are gone.
      deleteOrRetainTombstones(coveringRows, deletes);
      deletes.addDelete(Table.METADATA, listKey);
      coveringRows = null;
      return deletes;
    }

    /**
     * A value or a tombstone covers all older rows of its key, so only the newest needs a search.
     * It takes the index of the first, which a deletion's start row must follow.
     */
    private static List<byte[]> selectSearchedRows(List<ByteString> coveringRows) {
      List<byte[]> selected = new ArrayList<>();
      Map<ByteString, Integer> indexesByKey = new HashMap<>();
      for (ByteString rowKey : coveringRows) {
        byte[] row = rowKey.toByteArray();
        var recordKey = RecordKey.extractFromRow(row);
        byte type = recordKey.getType(row);
        // mutation collection-newest-covering-row: replace `type == RecordKey.VALUE` with `false`
        Integer index =
            (type == RecordKey.VALUE || type == RecordKey.TOMBSTONE)
                ? indexesByKey.putIfAbsent(
                    ByteString.copyFrom(recordKey.getStart()), selected.size())
                : null;
        if (index == null) {
          selected.add(row);
        } else if (Arrays.compareUnsigned(row, selected.get(index)) < 0) {
          selected.set(index, row);
        }
      }
      return selected;
    }

    private WriteBatch findChangeRows(Cursor cursor, WriteBatch deletes) {
      // After a start, each search passes all deletion markers until a row has been deleted.
      if (horizon == previousHorizon) {
        return deletes;
      }
      for (byte[] key = cursor.seek(changeKey);
          key != null
              && GroupKeys.getGarbageTimestamp(key) <= horizon
              && deletes.getSizeBytes() < MAX_STEP_BYTES;
          key = cursor.next()) {
        // mutation feed-erase-change-rows: replace statement with `deletes.clear();`
        deletes.addDelete(Table.METADATA, key);
        changeKey = key;
      }
      return deletes;
    }

    /** Returns the covering rows of list. Parsing it as a message would allocate for each row. */
    private List<ByteString> deleteListedRows(byte[] list, WriteBatch deletes) throws IOException {
      long[] locations = store.getGarbageLocations().removeLocations(listKey);
      var covering = new ArrayList<ByteString>();
      var input = CodedInputStream.newInstance(list);
      int rowIndex = 0;
      while (!input.isAtEnd()) {
        if (WireFormat.getTagFieldNumber(input.readTag()) == GarbageList.ROW_KEYS_FIELD_NUMBER) {
          int length = input.readRawVarint32();
          long location = locations == null ? 0 : locations[rowIndex++];
          deletes.addDataDelete(list, input.getTotalBytesRead(), length, location);
          input.skipRawBytes(length);
        } else {
          covering.add(input.readBytes());
        }
      }
      return covering;
    }

    private void deleteOrRetainTombstones(List<ByteString> rows, WriteBatch writes) {
      List<ByteString> tombstones = rows.stream().filter(Sweep::isTombstone).toList();
      // mutation condition-tombstone-retention: replace `tombstoneHorizon` with `horizon`
      if (GroupKeys.getGarbageTimestamp(listKey) <= tombstoneHorizon) {
        addDeletes(tombstones, writes);
      } else if (!tombstones.isEmpty()) {
        ByteString retained =
            GarbageList.newBuilder().addAllRowKeys(tombstones).build().toByteString();
        writes.addPut(Table.METADATA, keys.createTombstoneListKey(listKey), retained);
      }
    }

    /** Returns the deletes of one list of tombstones that the tombstone horizon has passed. */
    private WriteBatch findRetainedTombstones(Cursor cursor) throws IOException {
      var deletes = new WriteBatch();
      byte[] key = cursor.seek(tombstoneListKey);
      if (key != null && GroupKeys.getGarbageTimestamp(key) <= tombstoneHorizon) {
        tombstoneListKey = key;
        addDeletes(GarbageList.parseFrom(cursor.getValue()).getRowKeysList(), deletes);
        deletes.addDelete(Table.METADATA, key);
      }
      return deletes;
    }

    private static void addDeletes(List<ByteString> rows, WriteBatch deletes) {
      rows.forEach(row -> deletes.addDelete(Table.DATA, row.toByteArray()));
    }

    private static boolean isTombstone(ByteString rowKey) {
      byte[] row = rowKey.toByteArray();
      return RecordKey.extractFromRow(row).getType(row) == RecordKey.TOMBSTONE;
    }

    /** Like findCoveredRows, for startRow and the older start rows. The oldest goes first. */
    private byte @Nullable [] findStartRows(
        Cursor cursor, RecordKey recordKey, byte[] startRow, WriteBatch deletes) {
      return findRowsBackward(
          cursor, startRow, recordKey.createBound(RecordKey.NEWEST), _ -> true, deletes);
    }

    /**
     * Like findCoveredRows, for the entries between the previous start and startRow. A search from
     * the newest one would step over the deletion markers of every earlier trim.
     */
    private byte @Nullable [] findTrimmedRows(
        Cursor cursor, RecordKey recordKey, byte[] startRow, WriteBatch deletes) {
      byte[] nextRow =
          cursor.seek(
              Arrays.copyOf(startRow, startRow.length + 1),
              recordKey.createBound(RecordKey.NEWEST));
      byte[] previousStartRow = recordKey.isStartRow(nextRow) ? nextRow : null;
      byte[] resumeRow =
          findRowsBackward(
              cursor,
              recordKey.getRemovedBound(startRow),
              previousStartRow == null
                  ? recordKey.createEnd()
                  : recordKey.getRemovedBound(previousStartRow),
              row -> recordKey.getType(row) == RecordKey.LOG_ENTRY,
              deletes);
      if (resumeRow == null && previousStartRow != null) {
        long previousTimestamp = recordKey.getStartTimestamp(previousStartRow);
        if (previousTimestamp < recordKey.getStartTimestamp(startRow)) {
          deletes.addDelete(Table.DATA, recordKey.createRow(previousTimestamp, RecordKey.TRIM));
        }
        deletes.addDelete(Table.DATA, previousStartRow);
      }
      return resumeRow;
    }

    /** Deletes rows from below endKey down to firstKey. Returns the next step's endKey, or null. */
    private byte @Nullable [] findRowsBackward(
        Cursor cursor,
        byte[] firstKey,
        byte[] endKey,
        Predicate<byte[]> filter,
        WriteBatch deletes) {
      for (byte[] row = cursor.seekBefore(resumeKey != null ? resumeKey : endKey, firstKey);
          row != null && Arrays.compareUnsigned(row, firstKey) >= 0;
          row = cursor.previous()) {
        if (filter.test(row)) {
          deletes.addDelete(Table.DATA, row);
        }
        if (deletes.getSizeBytes() >= MAX_STEP_BYTES) {
          return row;
        }
      }
      return null;
    }

    /** Returns the row at which the next step must continue, or null if none remains. */
    private byte @Nullable [] findCoveredRows(
        Cursor cursor, byte[] coveringRow, WriteBatch deletes) {
      var recordKey = RecordKey.extractFromRow(coveringRow);
      byte type = recordKey.getType(coveringRow);
      if (type == RecordKey.LOG_START) {
        return recordKey.isDeletionStart(coveringRow)
            ? findStartRows(cursor, recordKey, coveringRow, deletes)
            : findTrimmedRows(cursor, recordKey, coveringRow, deletes);
      }
      byte[] firstKey = recordKey.createRow(recordKey.getTimestamp(coveringRow), (byte) (type + 1));
      byte[] row = cursor.seek(resumeKey != null ? resumeKey : firstKey, recordKey.createEnd());
      for (; row != null && recordKey.containsRow(row); row = cursor.next()) {
        if (deletes.getSizeBytes() >= MAX_STEP_BYTES) {
          return row;
        }
        deletes.addDelete(Table.DATA, row);
        // The previous base has its own list entry. Going past it would step over the deletion
        // markers of every earlier fold.
        if (type == RecordKey.COUNTER_BASE && recordKey.getType(row) == RecordKey.COUNTER_BASE) {
          break;
        }
      }
      return null;
    }
  }
}
