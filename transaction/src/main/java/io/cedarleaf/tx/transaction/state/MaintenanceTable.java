package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.transaction.proto.Pin;
import io.cedarleaf.tx.transaction.runtime.Protos;
import java.util.List;

/** A shard's replicated state for backup, restore and outcome retention. */
public final class MaintenanceTable {
  private static final int STATE_TABLE = 6;

  public final CheckpointTable<Pin> pins = CheckpointTable.ofMessages(5, Pin.parser());

  private final ShardStore store;
  private final MaintenanceState.Builder state = MaintenanceState.newBuilder();

  MaintenanceTable(ShardStore store) {
    this.store = store;
  }

  public MaintenanceState getState() {
    return state.build();
  }

  public boolean isRestoring() {
    return state.getRestoring();
  }

  boolean isRestored() {
    return !state.getRestoring() && !state.getBackupId().isEmpty();
  }

  public boolean canBeginRestore() {
    return !state.getWritten() && state.getBackupId().isEmpty();
  }

  boolean isBelowOutcomeHorizon(long idHigh, long idLow) {
    return TransactionIds.isCreatedBefore(idHigh, idLow, state.getOutcomeHorizonMillis());
  }

  void markWritten() {
    state.setWritten(true);
  }

  void setRetention(long seconds) {
    state.setRetentionSeconds(seconds);
  }

  void advanceOutcomeHorizon(long epochMillis) {
    state.setOutcomeHorizonMillis(Math.max(state.getOutcomeHorizonMillis(), epochMillis));
  }

  void applyPin(Pin pin, long horizon) {
    if (pin.getExpiryHorizon() == 0 || pin.getSnapshot() < horizon) {
      pins.remove(pin.getId().getHigh(), pin.getId().getLow());
    } else {
      pins.put(pin.getId().getHigh(), pin.getId().getLow(), pin);
    }
  }

  void removePins() {
    pins.copyRows().forEach(pin -> pins.remove(pin.getId().getHigh(), pin.getId().getLow()));
  }

  /** Removes the pins that have expired, and returns as much of horizon as the others permit. */
  long limitHorizon(long horizon) {
    long limit = horizon;
    for (Pin pin : pins.copyRows()) {
      if (pin.getExpiryHorizon() < horizon) {
        pins.remove(pin.getId().getHigh(), pin.getId().getLow());
      } else {
        limit = Math.min(limit, pin.getSnapshot());
      }
    }
    return limit;
  }

  /** Returns the garbage collection horizon that the command calls for, or 0. */
  long applyRestore(RestoreRequest command) {
    if (command.hasBeginSnapshot()) {
      state.setBeginCount(state.getBeginCount() + 1);
      if (canBeginRestore()) {
        state
            .setRestoring(true)
            .setBackupId(command.getBackupId())
            .setBackupSnapshot(command.getBeginSnapshot());
      }
      return 0;
    }
    // A delayed load must not bring back what a client has deleted since the restore finished.
    // mutation transaction-restore-delayed-load: delete `!state.getRestoring() ||`
    if (!state.getRestoring() || !state.getBackupId().equals(command.getBackupId())) {
      return 0;
    }
    if (command.hasLoad()) {
      markWritten();
      // mutation index-repeated-page: delete statement
      store.invalidateHeads();
      command.getLoad().getRecordsList().forEach(this::writeRecord);
      command.getLoad().getOutcomesList().forEach(this::writeOutcome);
    } else if (command.hasFinish()) {
      state.setRestoring(false);
      advanceOutcomeHorizon(command.getFinish().getOutcomeHorizonMillis());
      if (command.getFinish().hasRetentionSeconds()) {
        setRetention(command.getFinish().getRetentionSeconds());
      }
    } else if (!state.getWritten()) {
      state.clearRestoring().clearBackupId().clearBackupSnapshot();
    }
    return command.getFinish().getHorizon();
  }

  /** Writes the same rows each time, so a page may be loaded repeatedly and in any order. */
  private void writeRecord(KeyRecord keyRecord) {
    var key = EncodedKey.encodeKey(keyRecord.getKey());
    long version = keyRecord.getVersion().getTimestamp();
    switch (keyRecord.getKind()) {
      case VALUE -> {
        ValueSlice value = ValueSlice.copyOf(keyRecord.getValue());
        if (keyRecord.getExpiresAt() == 0) {
          store.putValue(key, version, value, RecordKind.ABSENT, 0);
        } else {
          store.putExpiringValue(
              key, version, value, RecordKind.ABSENT, 0, keyRecord.getExpiresAt());
        }
      }
      case COUNTER -> store.putDelta(key, version, 0, 0, keyRecord.getCounter());
      case LOG -> {
        for (LogEntry entry : keyRecord.getEntriesList()) {
          TransactionId id = entry.getTransactionId();
          store.putLogEntry(
              key,
              entry.getCommitTimestamp(),
              id.getHigh(),
              id.getLow(),
              entry.getStepIndex(),
              ValueSlice.copyOf(entry.getValue()));
        }
        if (keyRecord.hasTrimmedThrough()) {
          store.putTrim(key, version, keyRecord.getTrimmedThrough());
        }
      }
      case ABSENT, UNRECOGNIZED -> {}
    }
  }

  private void writeOutcome(StoredOutcome outcome) {
    var finalRecord =
        FinalRecord.newBuilder()
            .setFingerprint(outcome.getFingerprint())
            .setCommitTimestamp(outcome.getCommitTimestamp());
    if (outcome.hasAbort()) {
      finalRecord.setAbort(outcome.getAbort()).setAbortTimestamp(outcome.getAbortTimestamp());
    }
    store.putFinalRecord(outcome.getId(), finalRecord.build());
  }

  void writeCheckpoint() {
    pins.writeCheckpoint(store);
    store.putStateRow(new StateRow(STATE_TABLE, ByteString.EMPTY, getState().toByteString()));
  }

  void restore(List<StateRow> rows) {
    pins.restore(rows);
    state.clear();
    for (StateRow row : rows) {
      if (row.table() == STATE_TABLE) {
        state.mergeFrom(Protos.parse(MaintenanceState.parser(), row.value()));
      }
    }
  }
}
