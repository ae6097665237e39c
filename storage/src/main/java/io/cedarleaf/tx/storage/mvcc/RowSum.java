package io.cedarleaf.tx.storage.mvcc;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.storage.kv.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the hashes of one replica's row keys. Values have their own checksums. A change needs
 * to know whether its row existed, which this object knows for the rows with a recent write order.
 */
final class RowSum {
  private static final int MAX_GENERATION_ROW_COUNT = 4096;
  private static final int TABLE_COUNT = Table.values().length;

  /** The hashes of all rows of one table whose write order exceeds floorOrder. */
  private static final class RecentRows {
    LongHashSet newerHashes = new LongHashSet();
    LongHashSet olderHashes = new LongHashSet();
    long floorOrder = Long.MAX_VALUE;
    long olderMaxOrder;
    long maxOrder;
  }

  /** The passes in progress, which must learn of each change. */
  final List<RowSumPass> passes = new ArrayList<>();

  private final RecentRows[] recentRows = new RecentRows[TABLE_COUNT];
  private boolean isKnown;
  private long value;

  private RowSum() {
    for (int index = 0; index < TABLE_COUNT; index++) {
      recentRows[index] = new RecentRows();
    }
  }

  static RowSum createEmpty() {
    var sum = new RowSum();
    sum.initialize(0, new long[TABLE_COUNT]);
    return sum;
  }

  /** row is a result of toRow, or null if the sum is unknown. */
  static RowSum parseRow(byte @Nullable [] row) {
    var sum = new RowSum();
    if (row != null) {
      ByteBuffer buffer = ByteBuffer.wrap(row);
      long value = buffer.getLong();
      long[] maxOrders = new long[TABLE_COUNT];
      buffer.asLongBuffer().get(maxOrders);
      sum.initialize(value, maxOrders);
    }
    return sum;
  }

  static long hashKey(Table table, byte[] key) {
    return Hashing.farmHashFingerprint64().hashBytes(key).asLong() + table.getId();
  }

  /** maxOrders has, for each table, an upper bound of the write orders of its rows. */
  void initialize(long value, long[] maxOrders) {
    this.value = value;
    isKnown = true;
    for (int index = 0; index < TABLE_COUNT; index++) {
      RecentRows rows = recentRows[index];
      rows.maxOrder = Math.max(rows.maxOrder, maxOrders[index]);
      rows.olderMaxOrder = rows.maxOrder;
      rows.floorOrder = rows.maxOrder;
    }
  }

  byte[] toRow() {
    ByteBuffer buffer = ByteBuffer.allocate((1 + TABLE_COUNT) * Long.BYTES).putLong(value);
    for (RecentRows rows : recentRows) {
      buffer.putLong(rows.maxOrder);
    }
    return buffer.array();
  }

  boolean isKnown() {
    return isKnown;
  }

  boolean isTracked() {
    return isKnown || !passes.isEmpty();
  }

  long getValue() {
    return value;
  }

  /** Returns whether hasRecentRow is exact for a row with this write order. */
  boolean isRecent(Table table, long order) {
    return order > recentRows[table.getId()].floorOrder;
  }

  boolean hasRecentRow(Table table, long hash) {
    RecentRows rows = recentRows[table.getId()];
    return rows.newerHashes.contains(hash) || rows.olderHashes.contains(hash);
  }

  /** Adds a row that did not exist if isPut, and otherwise removes one that did. */
  void applyChange(Table table, byte[] key, long hash, long order, boolean isPut) {
    long difference = isPut ? hash : -hash;
    value += difference;
    passes.forEach(pass -> pass.applyChange(table, key, difference));
    RecentRows rows = recentRows[table.getId()];
    if (!isPut) {
      rows.newerHashes.remove(hash);
      rows.olderHashes.remove(hash);
      return;
    }
    rows.maxOrder = Math.max(rows.maxOrder, order);
    if (isRecent(table, order)) {
      rows.newerHashes.add(hash);
    }
    if (rows.newerHashes.size() >= MAX_GENERATION_ROW_COUNT) {
      LongHashSet reused = rows.olderHashes;
      reused.clear();
      rows.olderHashes = rows.newerHashes;
      rows.newerHashes = reused;
      rows.floorOrder = rows.olderMaxOrder;
      rows.olderMaxOrder = rows.maxOrder;
    }
  }
}
