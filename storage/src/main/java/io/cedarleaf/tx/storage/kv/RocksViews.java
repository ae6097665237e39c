package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** The readers of a {@link RocksStore}. Thread-safe. */
final class RocksViews {
  /** RocksDB counts for each native thread across its databases, so no reader may be virtual. */
  private static final ThreadLocal<PerfContext> THREAD_COUNTERS = new ThreadLocal<>();

  private final RocksDB database;
  private final List<ColumnFamilyHandle> columnFamilies;
  private final ReadOptions prefixOptions;
  private final Runnable damageListener;
  private final List<IteratorPool> iteratorPools = new ArrayList<>();
  private final Set<SnapshotView> openSnapshots = ConcurrentHashMap.newKeySet();

  /** damageListener runs when a read finds a damaged file. */
  RocksViews(
      RocksDB database,
      List<ColumnFamilyHandle> columnFamilies,
      ReadOptions prefixOptions,
      Runnable damageListener) {
    this.database = database;
    this.columnFamilies = columnFamilies;
    this.prefixOptions = prefixOptions;
    this.damageListener = damageListener;
    for (ColumnFamilyHandle columnFamily : columnFamilies) {
      iteratorPools.add(new IteratorPool(options -> database.newIterator(columnFamily, options)));
    }
  }

  View openPrefixView() {
    return new PrefixView();
  }

  View openSnapshot(byte[] endKey) {
    synchronized (openSnapshots) {
      var view = new SnapshotView(database.getSnapshot(), endKey);
      openSnapshots.add(view);
      return view;
    }
  }

  /** Must follow each change of the database. */
  void invalidateIterators() {
    iteratorPools.forEach(IteratorPool::invalidateIterators);
  }

  /** An idle iterator retains the files that compactions have replaced. May follow closeViews. */
  synchronized void closeIdleIterators() {
    // mutation disk-full-idle-iterators: delete statement
    invalidateIterators();
  }

  synchronized void closeViews() {
    invalidateIterators();
    openSnapshots.forEach(SnapshotView::close);
  }

  /** Such a snapshot may still read the rows from key on, which a later deletion does not hide. */
  boolean hasSnapshotAbove(byte[] key) {
    synchronized (openSnapshots) {
      // mutation storage-files-of-snapshot: replace `Arrays.compareUnsigned(view.endKeyBytes, key)
      // > 0` with `Arrays.compareUnsigned(view.endKeyBytes, key) < 0`
      return openSnapshots.stream()
          .anyMatch(view -> Arrays.compareUnsigned(view.endKeyBytes, key) > 0);
    }
  }

  private UncheckedIOException wrapReadError(byte[] key, RocksDBException error) {
    if (!RocksErrors.isReadDamage(error)) {
      return RocksErrors.wrapError(error);
    }
    damageListener.run();
    return new DamageException(key, new IOException("RocksDB: " + error.getMessage(), error));
  }

  private byte @Nullable [] readValue(Table table, ReadOptions options, byte[] key) {
    try {
      return database.get(columnFamilies.get(table.getId()), options, key);
    } catch (RocksDBException error) {
      throw wrapReadError(key, error);
    }
  }

  private final class PrefixView implements View {
    private final Map<Table, IteratorPool.Lease> leases = new EnumMap<>(Table.class);

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
      return readValue(table, prefixOptions, key);
    }

    @Override
    public Cursor getCursor(Table table) {
      IteratorPool pool = iteratorPools.get(table.getId());
      IteratorPool.Lease lease = leases.computeIfAbsent(table, _ -> pool.acquireIterator());
      return new RocksCursor(lease.iterator(), lease.bounds());
    }

    @Override
    public void close() {
      leases.forEach((table, lease) -> iteratorPools.get(table.getId()).releaseIterator(lease));
      leases.clear();
    }
  }

  private final class SnapshotView implements View {
    private final ReadOptions options = new ReadOptions();
    private final Map<Table, RocksCursor> cursors = new EnumMap<>(Table.class);
    private final Snapshot snapshot;
    private final byte[] endKeyBytes;
    private final Slice endKey;

    SnapshotView(Snapshot snapshot, byte[] endKeyBytes) {
      this.snapshot = snapshot;
      this.endKeyBytes = endKeyBytes;
      endKey = new Slice(endKeyBytes);
      options.setSnapshot(snapshot).setTotalOrderSeek(true);
      options.setIterateUpperBound(endKey).setFillCache(false);
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
      return readValue(table, options, key);
    }

    @Override
    public Cursor getCursor(Table table) {
      return cursors.computeIfAbsent(
          table,
          _ ->
              new RocksCursor(
                  database.newIterator(columnFamilies.get(table.getId()), options),
                  /* bounds= */ null));
    }

    @Override
    public void close() {
      if (openSnapshots.remove(this)) {
        cursors.values().forEach(cursor -> cursor.iterator.close());
        options.close();
        endKey.close();
        database.releaseSnapshot(snapshot);
      }
    }
  }

  private final class RocksCursor implements Cursor {
    private final RocksIterator iterator;
    private final @Nullable IteratorBounds bounds;
    private byte[] seekKey = {};

    RocksCursor(RocksIterator iterator, @Nullable IteratorBounds bounds) {
      this.iterator = iterator;
      this.bounds = bounds;
    }

    @Override
    public byte @Nullable [] seek(byte[] key) {
      return seek(key, null);
    }

    @Override
    public byte @Nullable [] seek(byte[] key, byte @Nullable [] endKey) {
      seekKey = key;
      if (bounds != null) {
        // mutation storage-iterator-upper-bound: replace `endKey` with `null`
        bounds.setBounds(null, endKey);
      }
      iterator.seek(key);
      return readKey();
    }

    @Override
    public long getMarkerCount() {
      PerfContext counters = THREAD_COUNTERS.get();
      if (counters == null) {
        database.setPerfLevel(PerfLevel.ENABLE_COUNT);
        counters = database.getPerfContext();
        THREAD_COUNTERS.set(counters);
      }
      return counters.getInternalDeleteSkippedCount();
    }

    @Override
    public byte @Nullable [] next() {
      iterator.next();
      return readKey();
    }

    @Override
    public byte @Nullable [] seekBefore(byte[] key) {
      return seekBefore(key, null);
    }

    @Override
    public byte @Nullable [] seekBefore(byte[] key, byte @Nullable [] startKey) {
      seekKey = key;
      if (bounds != null) {
        bounds.setBounds(startKey, null);
      }
      iterator.seekForPrev(key);
      byte[] row = readKey();
      return Arrays.equals(row, key) ? previous() : row;
    }

    @Override
    public byte @Nullable [] previous() {
      iterator.prev();
      return readKey();
    }

    @Override
    public byte[] getValue() {
      return iterator.value();
    }

    @Override
    public int copyValue(byte[] buffer) {
      return iterator.value(buffer);
    }

    private byte @Nullable [] readKey() {
      if (iterator.isValid()) {
        return iterator.key();
      }
      try {
        // A read error also invalidates the iterator, and must not look like an absent row.
        iterator.status();
        return null;
      } catch (RocksDBException error) {
        throw wrapReadError(seekKey, error);
      }
    }
  }
}
