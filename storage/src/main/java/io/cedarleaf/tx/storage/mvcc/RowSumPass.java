package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.kv.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sums a group's rows in steps that each read another snapshot. The writer thread reports the
 * changes in between, and those before the next step's first row correct the result.
 */
final class RowSumPass {
  private record Change(int tableId, byte[] key, long difference) {}

  // Used by the steps, one at a time.
  private final long[] maxOrders = new long[Table.values().length];
  private long scannedSum;

  // Used by the writer thread.
  private final List<Change> pendingChanges = new ArrayList<>();
  private long correction;

  void addRow(Table table, byte[] key) {
    if (GroupKeys.isSummed(table, key)) {
      scannedSum += RowSum.hashKey(table, key);
      maxOrders[table.getId()] =
          Math.max(maxOrders[table.getId()], GroupKeys.getWriteOrder(table, key));
    }
  }

  void applyChange(Table table, byte[] key, long difference) {
    pendingChanges.add(new Change(table.getId(), key, difference));
  }

  /** Must run at the snapshot of a step that starts at startKey of the table with tableId. */
  void startStep(int tableId, byte[] startKey) {
    for (Change change : pendingChanges) {
      if (change.tableId() < tableId
          || (change.tableId() == tableId && Arrays.compareUnsigned(change.key(), startKey) < 0)) {
        correction += change.difference();
      }
    }
    pendingChanges.clear();
  }

  /** After the last step, returns the sum of all rows at the last call of startStep. */
  long getSum() {
    return scannedSum + correction;
  }

  long[] getMaxOrders() {
    return maxOrders;
  }
}
