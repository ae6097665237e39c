package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.storage.ShardStore;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.storage.proto.IndexedAbort;
import io.cedarleaf.tx.transaction.proto.AbortScan;
import io.cedarleaf.tx.transaction.runtime.Protos;
import java.util.List;

/**
 * Tracks the aborts whose details, the conflicts and the message, are still stored. A new abort is
 * indexed by time when it is applied. One scan finds those of a backup or a store of format 3.
 */
public final class AbortDetailTable {
  private static final int STATE_TABLE = 7;

  private final ShardStore store;
  private final MaintenanceTable maintenance;
  private AbortScan scan = AbortScan.getDefaultInstance();

  AbortDetailTable(ShardStore store, MaintenanceTable maintenance) {
    this.store = store;
    this.maintenance = maintenance;
  }

  public static boolean hasDetails(Outcome abort) {
    return abort.getConflictsCount() > 0 || !abort.getMessage().isEmpty();
  }

  /** Returns the position of the scan. */
  public AbortScan getScan() {
    return scan;
  }

  void restartScan() {
    scan = AbortScan.getDefaultInstance();
  }

  void applyScan(AbortScan step) {
    step.getIdsList().forEach(id -> store.indexAbort(step.getTimestamp(), id));
    scan = step.toBuilder().clearIds().build();
  }

  void applyErasure(IndexedAbort erased) {
    store.unindexAbort(erased.getTimestamp(), erased.getId());
    if (maintenance.isBelowOutcomeHorizon(erased.getId().getHigh(), erased.getId().getLow())) {
      // A purge may have deleted the record since the leader read it.
      store.deleteFinalRecord(erased.getId());
    } else if (erased.hasFinalRecord()) {
      store.putFinalRecord(erased.getId(), erased.getFinalRecord());
    }
  }

  void writeCheckpoint() {
    store.putStateRow(new StateRow(STATE_TABLE, ByteString.EMPTY, scan.toByteString()));
  }

  void restore(List<StateRow> rows) {
    restartScan();
    for (StateRow row : rows) {
      if (row.table() == STATE_TABLE) {
        scan = Protos.parse(AbortScan.parser(), row.value());
      }
    }
  }
}
