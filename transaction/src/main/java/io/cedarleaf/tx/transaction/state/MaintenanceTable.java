package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StandbyStart;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.transaction.proto.Pin;
import io.cedarleaf.tx.transaction.proto.ReplayCommand;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.timestamp.Lifetimes;
import io.cedarleaf.tx.transaction.timestamp.TimestampDates;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** A shard's replicated state for backup, restore, standby, fence and outcome retention. */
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

  /** Returns whether the shard may have only part of a backup's pages. */
  public boolean isLoading() {
    return state.getRestoring() && !state.hasStandbyPosition();
  }

  public boolean isStandby() {
    return state.getRestoring() && state.hasStandbyPosition();
  }

  public boolean isFenced() {
    return state.getFenceEpoch() % 2 == 1;
  }

  /** Returns the lifetimes of this shard's values, which a restore may have shifted. */
  public Lifetimes addInheritedJumps(Lifetimes lifetimes) {
    // mutation expiry-inherited-jumps: replace statement with `return lifetimes;`
    return new Lifetimes(
        Lifetimes.addJumps(state.getInheritedJumpsList(), lifetimes.history()),
        lifetimes.nowTimestamp());
  }

  /** Returns the age of the standby's position at epochMicros, or 0 if this is no standby. */
  public long computeStandbyLagMillis(long epochMicros) {
    long date =
        TimestampDates.removeLead(
            state.getPrimaryCorrection(), state.getStandbyPosition().getCommitTimestamp());
    return isStandby() ? Math.max(1, (epochMicros - Timestamps.toEpochMicros(date)) / 1000) : 0;
  }

  /** Returns whether the changes from start to below end are the next that the shard may apply. */
  public boolean acceptsChanges(EntryPosition start, EntryPosition end) {
    // mutation standby-position: replace `!state.getStandbyPosition().equals(start)` with `false`
    if (!isStandby() || !state.getStandbyPosition().equals(start)) {
      return false;
    }
    // mutation standby-promotion-bound: replace statement with `return true;`
    return !state.getPromoting() || EntryPositions.ORDER.compare(end, getPromotionBound()) <= 0;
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

  void raiseFenceEpoch(long epoch, String archive) {
    // The attempts of the leader that replaces the proposer need other sequence numbers.
    state.setBeginCount(state.getBeginCount() + 1);
    // mutation standby-fence-epoch: replace `Math.max(state.getFenceEpoch(), epoch)` with `epoch`
    state.setFenceEpoch(Math.max(state.getFenceEpoch(), epoch));
    if (!isFenced()) {
      state.clearFenceArchive();
    } else if (epoch == state.getFenceEpoch() && !archive.isEmpty()) {
      state.setFenceArchive(archive);
    }
  }

  void setRetention(long seconds, long observedTimestamp) {
    // mutation late-retention: replace condition with `true`
    if (observedTimestamp >= state.getRetentionTimestamp()) {
      state.setRetentionSeconds(seconds).setRetentionTimestamp(observedTimestamp);
    }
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
  long applyRestore(RestoreRequest command, long observedTimestamp) {
    if (command.hasBeginSnapshot()) {
      state.setBeginCount(state.getBeginCount() + 1);
    }
    if (command.hasBeginSnapshot() || command.hasCancel()) {
      // mutation late-restore: replace condition with `false`
      if (observedTimestamp < state.getRestoreTimestamp()) {
        return 0;
      }
      // Also if there is nothing to cancel, since the beginning may still be in transit.
      state.setRestoreTimestamp(observedTimestamp);
    }
    if (command.hasBeginSnapshot()) {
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
    if (command.hasFollow()) {
      applyFollow(command.getFollow(), observedTimestamp);
      return 0;
    }
    if (isStandby()) {
      return applyToStandby(command);
    }
    if (command.hasLoad()) {
      markWritten();
      // mutation index-repeated-page: delete statement
      store.invalidateHeads();
      command.getLoad().getRecordsList().forEach(this::writeRecord);
      command.getLoad().getOutcomesList().forEach(this::writeOutcome);
    } else if (command.hasFinish()) {
      applyFinish(command.getFinish());
    } else if (command.hasCancel() && !state.getWritten()) {
      state.clearRestoring().clearBackupId().clearBackupSnapshot();
    }
    return command.getFinish().getHorizon();
  }

  /** Applies command, unless the shard has moved since the leader evaluated it. */
  void applyReplay(ReplayCommand command, CommitApplier commitApplier) {
    if (!acceptsChanges(command.getStart(), command.getEnd())) {
      return;
    }
    var effects = new EffectList();
    for (ReplayCommand.Commit commit : command.getCommitsList()) {
      effects.wrap(
          new UnsafeBuffer(commit.getEffects().toByteArray()), 0, commit.getEffects().size());
      TransactionId id = commit.getId();
      commitApplier.applyEffects(
          effects, commit.getTimestamp(), id.getHigh(), id.getLow(), ValueSlice.NO_LOG_POSITION);
    }
    for (ReplayCommand.Fold fold : command.getFoldsList()) {
      store.foldCounter(EncodedKey.parseBytes(fold.getKey()), fold.getTimestamp(), fold.getTotal());
    }
    // mutation standby-outcomes: delete statement
    command.getOutcomesList().forEach(this::writeOutcome);
    state.setStandbyPosition(command.getEnd());
    // A standby serves no read, so it needs only each key's newest state.
    long horizon = command.getEnd().getCommitTimestamp() - 1;
    // mutation standby-garbage: delete statement
    store.collectGarbage(horizon, horizon);
  }

  private void applyFollow(StandbyStart start, long observedTimestamp) {
    markWritten();
    if (!state.hasStandbyPosition()) {
      state.setStandbyPosition(FeedPosition.createBoundAbove(start.getTimestamp()));
    }
    advanceOutcomeHorizon(start.getOutcomeHorizonMillis());
    setRetention(start.getRetentionSeconds(), observedTimestamp);
    if (start.hasPrimaryCorrection()) {
      state.setPrimaryCorrection(start.getPrimaryCorrection());
    }
  }

  /** Like applyRestore. It ignores a delayed load, which would bring back replaced records. */
  private long applyToStandby(RestoreRequest command) {
    // mutation standby-delayed-load: insert
    // `command.getLoad().getRecordsList().forEach(this::writeRecord);`
    long epoch = command.getPromotionEpoch();
    // mutation standby-resume-decided: delete `&& state.getPromotionTimestamp() == 0`
    if (command.hasResume()
        && epoch > state.getPromotionEpoch()
        && state.getPromotionTimestamp() == 0) {
      state.setPromoting(false).setPromotionEpoch(epoch);
    }
    // mutation standby-abandoned-promotion: delete `&& epoch >= state.getPromotionEpoch()`
    if (command.hasPromoteTimestamp() && epoch >= state.getPromotionEpoch()) {
      state.setPromoting(true).setPromotionEpoch(epoch);
      long timestamp = command.getPromoteTimestamp();
      // mutation standby-one-promotion: delete `&& state.getPromotionTimestamp() == 0`
      if (timestamp != 0 && state.getPromotionTimestamp() == 0) {
        int residue = Timestamps.getResidue(state.getBackupSnapshot());
        state.setPromotionTimestamp(timestamp);
        // mutation standby-promotion-snapshot: delete statement
        state.setBackupSnapshot(Timestamps.findOracleTimestampAbove(timestamp, residue));
      }
      return 0;
    }
    // mutation standby-early-finish: replace
    // `!state.getStandbyPosition().equals(getPromotionBound())`
    // with `false`
    if (!command.hasFinish() || !state.getStandbyPosition().equals(getPromotionBound())) {
      return 0;
    }
    applyFinish(command.getFinish());
    return command.getFinish().getHorizon();
  }

  private EntryPosition getPromotionBound() {
    return FeedPosition.createBoundAbove(state.getPromotionTimestamp());
  }

  private void applyFinish(RestoreFinish finish) {
    state.setRestoring(false).addAllInheritedJumps(finish.getInheritedJumpsList());
    advanceOutcomeHorizon(finish.getOutcomeHorizonMillis());
    if (finish.hasRetentionSeconds()) {
      state.setRetentionSeconds(finish.getRetentionSeconds());
    }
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
      finalRecord
          .setAbort(outcome.getAbort())
          .setAbortTimestamp(outcome.getAbortTimestamp())
          .setAbortDelay(outcome.getAbortDelay());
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
