package io.cedarleaf.tx.storage.fake;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store for simulations, on one thread. It stays usable after close and after a crash. */
public final class MemoryStore implements KeyValueStore {
  private static final ByteString DAMAGED_VALUE = ByteString.copyFromUtf8("injected row damage");

  private Tables current = new Tables();
  private int maxBatchBytes;
  private Tables durable = new Tables();
  private final List<WriteBatch> unflushedBatches = new ArrayList<>();
  private MemoryDirectory blobDirectory = new MemoryDirectory();
  private boolean full;
  private Set<Integer> nextMissingGroups = Set.of();
  private Set<Integer> missingGroups = Set.of();

  /** Keeps a random prefix of the batches since the last flush. */
  public void crash(RandomGenerator random) {
    int keptCount = missingGroups.isEmpty() ? random.nextInt(unflushedBatches.size() + 1) : 0;
    missingGroups = Set.of();
    nextMissingGroups = Set.of();
    unflushedBatches.subList(0, keptCount).forEach(durable::applyBatch);
    unflushedBatches.clear();
    current = durable.copy();
    blobDirectory.crash(random);
  }

  /** Returns an independent copy, with which a simulation can roll a disk back. */
  public MemoryStore copy() {
    var copy = new MemoryStore();
    copy.current = current.copy();
    copy.durable = durable.copy();
    copy.unflushedBatches.addAll(unflushedBatches);
    copy.blobDirectory = blobDirectory.copy();
    return copy;
  }

  /** While full is true, write and flush fail. */
  public void setFull(boolean full) {
    this.full = full;
    blobDirectory.setFull(full);
  }

  /**
   * Makes reads of the value of one random flushed row of group fail, until that row is replaced or
   * deleted. Returns false if the group has no flushed row.
   */
  public boolean damageRow(int group, RandomGenerator random) {
    var candidates = new ArrayList<WriteBatch>();
    for (Table table : Table.values()) {
      durable
          .getRows(table)
          .subMap(Ints.toByteArray(group), Ints.toByteArray(group + 1))
          .forEach(
              (key, value) -> {
                if (value.equals(current.getRows(table).get(key))) {
                  candidates.add(new WriteBatch().addPut(table, key, DAMAGED_VALUE));
                }
              });
    }
    if (candidates.isEmpty()) {
      return false;
    }
    WriteBatch damage = candidates.get(random.nextInt(candidates.size()));
    current.applyBatch(damage);
    durable.applyBatch(damage);
    return true;
  }

  /**
   * Models read errors in the next flush of a {@code RepairableStore}. From that flush until a
   * crash, groups are missing and no write becomes durable. So groups must include every group with
   * rows.
   */
  public void loseGroupsInNextFlush(Set<Integer> groups) {
    nextMissingGroups = groups;
  }

  @Override
  public Set<Integer> getMissingGroups() {
    return missingGroups;
  }

  /** Returns whether group has a row that {@link #damageRow} damaged, now or after a crash. */
  public boolean hasDamagedRow(int group) {
    return Arrays.stream(Table.values())
        .flatMap(table -> Stream.of(current.getRows(table), durable.getRows(table)))
        .map(rows -> rows.subMap(Ints.toByteArray(group), Ints.toByteArray(group + 1)))
        .anyMatch(rows -> rows.containsValue(DAMAGED_VALUE));
  }

  /** Returns whether a corrupted log segment serves as a blob file. */
  public boolean hasCorruptedBlobFile() {
    return blobDirectory.hasCorruptedFile();
  }

  public long getCursorMoveCount() {
    return current.cursorMoveCount;
  }

  public int getRowCount(Table table) {
    return current.getRows(table).size();
  }

  /** Returns the size of the largest batch that this object has written. */
  public int getMaxBatchBytes() {
    return maxBatchBytes;
  }

  @Override
  public void write(WriteBatch batch) {
    checkSpace();
    maxBatchBytes = Math.max(maxBatchBytes, batch.getSizeBytes());
    var copy = new WriteBatch();
    copy.addWrites(batch);
    current.applyBatch(copy);
    unflushedBatches.add(copy);
  }

  @Override
  public void flush() {
    checkSpace();
    missingGroups = nextMissingGroups;
    if (missingGroups.isEmpty()) {
      unflushedBatches.forEach(durable::applyBatch);
    }
    unflushedBatches.clear();
  }

  /** Small, so that simulations drain often. */
  @Override
  public long getWriteBufferBytes() {
    return 20 << 10;
  }

  /** Small, so that simulations record and skip spans. */
  @Override
  public int getMinSpanRowCount() {
    return 2;
  }

  /** Small, so that simulations evict heads. */
  @Override
  public long getRecordIndexBytes() {
    return 16 << 10;
  }

  /** Small, so that simulations evict values. */
  @Override
  public long getValueCacheBytes() {
    return 10 << 10;
  }

  /** Small, so that simulations read changes both from memory and from the store. */
  @Override
  public long getChangeRingBytes() {
    return 16 << 10;
  }

  /** Small, so that simulations write and collect many files. */
  @Override
  public BlobOptions getBlobOptions() {
    return new BlobOptions(
        blobDirectory,
        /* minBlobBytes= */ 12,
        /* fileBytes= */ 32 << 10,
        /* maxOpenFileCount= */ Integer.MAX_VALUE);
  }

  @Override
  public View openPrefixView() {
    int length = Table.PREFIX_BYTES;
    return new MemoryView(
        current, (seekKey, key) -> Arrays.equals(seekKey, 0, length, key, 0, length));
  }

  @Override
  public View openSnapshot(byte[] endKey) {
    var snapshot = new MemoryView(current, (_, key) -> Arrays.compareUnsigned(key, endKey) < 0);
    current.snapshots.add(snapshot);
    return snapshot;
  }

  @Override
  public void close() {}

  private static byte[] readValue(byte[] key, ByteString value) {
    if (value.equals(DAMAGED_VALUE)) {
      throw new DamageException(key, new IOException(value.toStringUtf8()));
    }
    return value.toByteArray();
  }

  private void checkSpace() {
    if (full) {
      throw new UncheckedIOException(new IOException("No space left on device"));
    }
  }

  private static final class Tables {
    private long cursorMoveCount;
    private final Map<Table, NavigableMap<byte[], ByteString>> tables = new EnumMap<>(Table.class);

    /** The open snapshots that read these tables. They get a copy before the next write. */
    private final List<MemoryView> snapshots = new ArrayList<>();

    NavigableMap<byte[], ByteString> getRows(Table table) {
      return tables.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    void applyBatch(WriteBatch batch) {
      if (!snapshots.isEmpty()) {
        Tables copy = copy();
        snapshots.forEach(snapshot -> snapshot.tables = copy);
        snapshots.clear();
      }
      for (int position = 0;
          position < batch.getSizeBytes();
          position = batch.getNextPosition(position)) {
        NavigableMap<byte[], ByteString> rows = getRows(batch.getTable(position));
        byte[] key = batch.copyKey(position);
        switch (batch.getOperation(position)) {
          case PUT -> rows.put(key, unsafeWrap(batch.copyValue(position)));
          case PUT_REFERENCE ->
              throw new IllegalArgumentException("operation=PUT_REFERENCE needs a BlobStore");
          case DELETE -> rows.remove(key);
          case DELETE_RANGE -> rows.subMap(key, batch.copyValue(position)).clear();
        }
      }
    }

    Tables copy() {
      var copy = new Tables();
      tables.forEach((table, rows) -> copy.tables.put(table, new TreeMap<>(rows)));
      return copy;
    }
  }

  private static final class MemoryView implements View {
    private final BiPredicate<byte[], byte[]> inRange;
    private final Map<Table, Cursor> cursors = new EnumMap<>(Table.class);
    private Tables tables;

    /** inRange tests a seek key and a row's key. */
    MemoryView(Tables tables, BiPredicate<byte[], byte[]> inRange) {
      this.tables = tables;
      this.inRange = inRange;
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
      ByteString value = tables.getRows(table).get(key);
      return value == null ? null : readValue(key, value);
    }

    @Override
    public Cursor getCursor(Table table) {
      return cursors.computeIfAbsent(table, this::createCursor);
    }

    private Cursor createCursor(Table table) {
      return new Cursor() {
        private byte[] seekKey = {};
        private Map.@Nullable Entry<byte[], ByteString> row;

        @Override
        public byte @Nullable [] seek(byte[] key) {
          seekKey = key;
          return moveTo(tables.getRows(table).ceilingEntry(key));
        }

        @Override
        public byte @Nullable [] next() {
          return moveTo(tables.getRows(table).higherEntry(Objects.requireNonNull(row).getKey()));
        }

        @Override
        public byte @Nullable [] seekBefore(byte[] key) {
          seekKey = key;
          return moveTo(tables.getRows(table).lowerEntry(key));
        }

        @Override
        public byte @Nullable [] previous() {
          return moveTo(tables.getRows(table).lowerEntry(Objects.requireNonNull(row).getKey()));
        }

        @Override
        public byte[] getValue() {
          return readValue(seekKey, Objects.requireNonNull(row).getValue());
        }

        private byte @Nullable [] moveTo(Map.@Nullable Entry<byte[], ByteString> entry) {
          tables.cursorMoveCount++;
          row = entry != null && inRange.test(seekKey, entry.getKey()) ? entry : null;
          return row == null ? null : row.getKey();
        }
      };
    }

    @Override
    public void close() {
      tables.snapshots.remove(this);
    }
  }
}
