package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.ShardStore;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists staged steps by transaction: a home's OPEN records, or a shard's staged intents. */
public final class StagingTable {
  private final CheckpointTable<OpenRecord> rows;
  private long serializedBytes;
  private int conditionCount;

  /** No row has an earlier deadline. */
  private long minDeadline = Long.MAX_VALUE;

  StagingTable(int stateTable) {
    rows = CheckpointTable.ofMessages(stateTable, OpenRecord.parser());
  }

  public @Nullable OpenRecord get(long idHigh, long idLow) {
    return rows.get(idHigh, idLow);
  }

  public @Nullable OpenRecord get(TransactionId id) {
    return rows.get(id);
  }

  public int size() {
    return rows.size();
  }

  public long getSerializedBytes() {
    return serializedBytes;
  }

  /** Returns the transactions whose deadline is below tick. */
  public List<TransactionId> findExpiredIds(long tick) {
    if (tick <= minDeadline) {
      return List.of();
    }
    List<OpenRecord> records = rows.copyRows();
    minDeadline = records.stream().mapToLong(OpenRecord::getDeadline).min().orElse(Long.MAX_VALUE);
    return records.stream().filter(row -> row.getDeadline() < tick).map(OpenRecord::getId).toList();
  }

  long findOldestConditionSnapshot() {
    return conditionCount == 0
        ? Steps.NO_SNAPSHOT
        : rows.copyRows().stream().mapToLong(OpenRecord::getConditionSnapshot).min().orElseThrow();
  }

  /** Returns false if the steps are listed already. */
  boolean addSteps(OpenRecord addition) {
    OpenRecord existing = rows.get(addition.getId());
    OpenRecord row = addition;
    if (existing != null) {
      if (existing.getStepsList().containsAll(addition.getStepsList())) {
        return false;
      }
      countRow(existing, -1);
      row =
          existing.toBuilder()
              .addAllSteps(addition.getStepsList())
              .setSizeBytes(existing.getSizeBytes() + addition.getSizeBytes())
              .setConditionSnapshot(
                  Math.min(existing.getConditionSnapshot(), addition.getConditionSnapshot()))
              .build();
    }
    rows.put(row.getId().getHigh(), row.getId().getLow(), row);
    countRow(row, 1);
    return true;
  }

  @Nullable OpenRecord remove(long idHigh, long idLow) {
    OpenRecord row = rows.remove(idHigh, idLow);
    if (row != null) {
      countRow(row, -1);
    }
    return row;
  }

  private void countRow(OpenRecord row, int sign) {
    serializedBytes += (long) sign * row.getSerializedSize();
    conditionCount += row.getConditionSnapshot() == Steps.NO_SNAPSHOT ? 0 : sign;
    minDeadline = Math.min(minDeadline, row.getDeadline());
  }

  void writeCheckpoint(ShardStore store) {
    rows.writeCheckpoint(store);
  }

  void restore(List<StateRow> storedRows) {
    rows.restore(storedRows);
    serializedBytes = 0;
    conditionCount = 0;
    rows.copyRows().forEach(row -> countRow(row, 1));
  }
}
