package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.LostValueException;
import io.cedarleaf.tx.storage.kv.Table;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the rows that a {@link GroupExport} would, with a new snapshot for each step. */
final class GroupVerification implements ReplicaStore.Verification {
  private final GroupKeys keys;
  private final AsyncStore store;

  // Used by background tasks, one at a time.
  private final Queue<Table> remainingTables = new ArrayDeque<>(List.of(Table.values()));
  private byte[] nextKey;
  private final RowSumPass sumPass = new RowSumPass();

  /** Set by the writer thread. It reports its changes to sumPass. */
  private @Nullable RowSum sum;

  /** False once sums were enabled or reset during the pass, which then has missed changes. */
  private boolean isSumComplete;

  GroupVerification(GroupKeys keys, AsyncStore store) {
    this.keys = keys;
    this.store = store;
    nextKey = keys.createStart();
    store.submitBarrier(
        _ -> {
          sum = store.getRowSums().loadSum(keys.group());
          if (sum != null) {
            sum.passes.add(sumPass);
          }
        });
  }

  @Override
  public void verifyRows(int maxBytes, Consumer<Long> callback) {
    store.loadOrdered(
        keys.createEnd(),
        view -> readRows(view, maxBytes),
        sizeBytes -> {
          if (remainingTables.isEmpty()) {
            store.submitBarrier(_ -> finishSum());
          }
          callback.accept(sizeBytes);
        });
    // This barrier shares the batch of the snapshot.
    store.submitBarrier(_ -> startSumStep());
  }

  @Override
  public void close() {
    store.submitBarrier(
        _ -> {
          if (sum != null) {
            sum.passes.remove(sumPass);
          }
        });
  }

  private void startSumStep() {
    isSumComplete =
        sum != null
            && sum == store.getRowSums().loadSum(keys.group())
            && sum.passes.contains(sumPass);
    sumPass.startStep(
        remainingTables.isEmpty() ? Integer.MAX_VALUE : remainingTables.element().getId(), nextKey);
  }

  private void finishSum() {
    startSumStep();
    if (sum != null && sum.passes.remove(sumPass) && isSumComplete && !sum.isKnown()) {
      sum.initialize(sumPass.getSum(), sumPass.getMaxOrders());
      store.getRowSums().writeSum(keys.group(), sum);
    }
  }

  private long readRows(View view, int maxBytes) {
    long sizeBytes = 0;
    for (; !remainingTables.isEmpty(); remainingTables.remove()) {
      Cursor cursor = view.getCursor(remainingTables.element());
      for (byte[] key = cursor.seek(nextKey); key != null; key = cursor.next()) {
        if (sizeBytes > maxBytes) {
          nextKey = key;
          return sizeBytes;
        }
        sumPass.addRow(remainingTables.element(), key);
        sizeBytes += key.length + readValueLength(cursor) + GroupExport.ROW_OVERHEAD_BYTES;
      }
      nextKey = keys.createStart();
    }
    if (isSumComplete) {
      store.getRowSums().verifySum(keys, view, sumPass.getSum());
    }
    return sizeBytes;
  }

  private static int readValueLength(Cursor cursor) {
    try {
      return cursor.getValue().length;
    } catch (LostValueException _) {
      return 0;
    }
  }
}
