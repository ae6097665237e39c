package io.cedarleaf.tx.storage.mvcc;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the {@link RowSum} of each group of one loop, in the batch that changes its rows. Only
 * the writer thread may call the methods that take a group number or a batch.
 */
final class RowSums {
  /** Assumes that each deleted row exists. That saves reads, but causes false mismatches. */
  private static final boolean TRUSTS_DELETES = Boolean.getBoolean("rowSums.trustDeletes");

  /** Also reads each row whose existence was inferred, and counts the wrong inferences. */
  private static final boolean AUDITS = Boolean.getBoolean("rowSums.audit");

  private static final long UNWRITTEN = -1;

  private final BlobStore store;
  private final Map<Integer, RowSum> sumsByGroup = new HashMap<>();
  private final Map<String, LongAdder> eventCounts = new ConcurrentHashMap<>();

  /** By row hash: 1 if the current batch has put the row, and 0 if it has deleted it. */
  private final Long2LongHashMap batchRows = new Long2LongHashMap(UNWRITTEN);

  private final Map<Integer, RowSum> changedSums = new TreeMap<>();
  private boolean isEnabled;

  RowSums(BlobStore store) {
    this.store = store;
  }

  /** Must wait until no release without sums can open the store: it would leave them stale. */
  void enableSums() {
    isEnabled = true;
  }

  /** Returns null before enableSums, or if the stored sum is unreadable. */
  @Nullable RowSum loadSum(int group) {
    RowSum sum = sumsByGroup.get(group);
    if (sum == null && isEnabled) {
      try (View view = store.openPrefixView()) {
        sum = RowSum.parseRow(view.getValue(Table.METADATA, new GroupKeys(group).createSumKey()));
      } catch (DamageException damage) {
        store.reportDamage(damage);
        sum = RowSum.parseRow(null);
      }
      sumsByGroup.put(group, sum);
    }
    return sum;
  }

  /** Must follow the deletion of all rows of group. */
  void resetSum(int group) {
    if (isEnabled) {
      sumsByGroup.put(group, RowSum.createEmpty());
    }
  }

  /** Appends to batch the new sum of each group whose set of rows it changes. */
  void addSumRows(WriteBatch batch) {
    if (!isEnabled) {
      return;
    }
    try (View view = store.openPrefixView()) {
      for (int next = 0; next < batch.getSizeBytes(); next = batch.getNextPosition(next)) {
        applyWrite(view, batch, next);
      }
    }
    int sizeBytes = batch.getSizeBytes();
    changedSums.forEach((group, sum) -> addSumRow(batch, group, sum));
    countEvent("row_sum_written_bytes", batch.getSizeBytes() - sizeBytes);
    changedSums.clear();
    batchRows.clear();
  }

  /** Stores a sum that a pass has just initialized. */
  void writeSum(int group, RowSum sum) {
    if (sumsByGroup.get(group) == sum) {
      var batch = new WriteBatch();
      addSumRow(batch, group, sum);
      store.write(batch);
      countEvent("row_sum_initialized", 1);
    }
  }

  /** Throws if snapshot has a sum for the group of keys, and that differs from actualSum. */
  void verifySum(GroupKeys keys, View snapshot, long actualSum) {
    RowSum stored = RowSum.parseRow(snapshot.getValue(Table.METADATA, keys.createSumKey()));
    countEvent(stored.isKnown() ? "row_sum_checked" : "row_sum_unknown", 1);
    if (stored.isKnown() && stored.getValue() != actualSum) {
      countEvent("row_sum_mismatch", 1);
      throw new DamageException(
          keys.createStart(),
          new IOException(
              "a row of group=%s is missing or revived: its rows have sum=%x; expected %x"
                  .formatted(keys.group(), actualSum, stored.getValue())));
    }
  }

  void addEventCounts(Map<String, Long> counts) {
    eventCounts.forEach((name, count) -> counts.merge(name, count.sum(), Long::sum));
  }

  private void addSumRow(WriteBatch batch, int group, RowSum sum) {
    if (sum.isKnown()) {
      batch.addPut(
          Table.METADATA, new GroupKeys(group).createSumKey(), ByteString.copyFrom(sum.toRow()));
      countEvent("row_sum_written", 1);
    }
  }

  private void applyWrite(View view, WriteBatch batch, int position) {
    Table table = batch.getTable(position);
    byte[] key = batch.copyKey(position);
    if (!GroupKeys.isSummed(table, key)) {
      return;
    }
    int group = Ints.fromByteArray(key);
    RowSum sum = loadSum(group);
    if (sum == null || !sum.isTracked()) {
      return;
    }
    boolean isPut = batch.getOperation(position) != Operation.DELETE;
    long hash = RowSum.hashKey(table, key);
    long order = GroupKeys.getWriteOrder(table, key);
    long batchState = batchRows.put(hash, isPut ? 1 : 0);
    boolean existed;
    if (batchState != UNWRITTEN) {
      existed = batchState == 1;
    } else if (sum.isRecent(table, order) || (TRUSTS_DELETES && !isPut)) {
      existed = !sum.isRecent(table, order) || sum.hasRecentRow(table, hash);
      if (AUDITS && existed != readExistence(view, table, key)) {
        countEvent(formatEventName("wrong_inference", table, isPut), 1);
      }
    } else {
      countEvent(formatEventName("read", table, isPut), 1);
      existed = readExistence(view, table, key);
    }
    if (existed != isPut) {
      sum.applyChange(table, key, hash, order, isPut);
      changedSums.put(group, sum);
    }
  }

  private boolean readExistence(View view, Table table, byte[] key) {
    try {
      return view.hasRow(table, key);
    } catch (DamageException damage) {
      store.reportDamage(damage);
      return true;
    }
  }

  private static String formatEventName(String event, Table table, boolean isPut) {
    return "row_sum_"
        + event
        + (isPut ? "_put_" : "_delete_")
        + table.name().toLowerCase(Locale.ROOT);
  }

  private void countEvent(String name, long count) {
    eventCounts.computeIfAbsent(name, _ -> new LongAdder()).add(count);
  }
}
