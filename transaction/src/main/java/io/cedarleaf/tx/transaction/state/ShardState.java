package io.cedarleaf.tx.transaction.state;

import static com.google.common.base.Verify.verify;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.storage.ShardStore;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Effects;
import io.cedarleaf.tx.transaction.proto.Finish;
import io.cedarleaf.tx.transaction.proto.Fold;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.proto.Participants;
import io.cedarleaf.tx.transaction.proto.Resolution;
import io.cedarleaf.tx.transaction.proto.Stage;
import io.cedarleaf.tx.transaction.proto.StoredIntent;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.Protos;
import java.util.List;
import java.util.UUID;

/** The replicated state of a shard. Applies commands without reading the store. */
public final class ShardState {
  private static final int TIMESTAMP_TABLE = 0;
  private static final ByteString HORIZON_KEY = ByteString.EMPTY;
  private static final ByteString TOMBSTONE_HORIZON_KEY = ByteString.copyFromUtf8("tombstone");
  private static final ByteString NEWEST_COMMIT_KEY = ByteString.copyFromUtf8("commit");
  private static final ByteString READ_CEILING_KEY = ByteString.copyFromUtf8("read");

  public final CheckpointTable<StoredIntent> validatedIntents =
      new CheckpointTable<>(1, StoredIntent.parser());
  public final CheckpointTable<OpenRecord> stagedIntents =
      new CheckpointTable<>(2, OpenRecord.parser());
  public final CheckpointTable<OpenRecord> openRecords =
      new CheckpointTable<>(3, OpenRecord.parser());

  /** Committed transactions that some participant may not have resolved. */
  public final CheckpointTable<Participants> unresolvedCommits =
      new CheckpointTable<>(4, Participants.parser());

  public final MaintenanceTable maintenance;
  public final AbortDetailTable abortDetails;
  final StagedStepBuffer stagedSteps;

  private final List<CheckpointTable<?>> tables =
      List.of(validatedIntents, stagedIntents, openRecords, unresolvedCommits);
  private final ShardStore store;
  private long horizon;
  private long tombstoneHorizon;
  private long newestCommitTimestamp;
  private long readCeiling;
  private long finishCount;

  public ShardState(ShardStore store) {
    this.store = store;
    this.maintenance = new MaintenanceTable(store);
    this.abortDetails = new AbortDetailTable(store, maintenance);
    this.stagedSteps = new StagedStepBuffer(store);
  }

  /** Returns the timestamp below which versions may have been removed. */
  public long getHorizon() {
    return maintenance.isRestoring() ? Long.MAX_VALUE : horizon;
  }

  /** Returns the timestamp below which a key's newest version may have been removed. */
  public long getTombstoneHorizon() {
    return maintenance.isRestoring() ? Long.MAX_VALUE : tombstoneHorizon;
  }

  /** Returns whether a condition at snapshot stays checkable while id has staged intents here. */
  public boolean isConditionRegistered(TransactionId id, long snapshot) {
    return snapshot >= Math.max(tombstoneHorizon, getConditionSnapshot(id));
  }

  private long getConditionSnapshot(TransactionId id) {
    OpenRecord staged = stagedIntents.get(Messages.toUuid(id));
    return staged == null ? Steps.NO_SNAPSHOT : staged.getConditionSnapshot();
  }

  /** Returns the timestamp up to which a leader serves reads without a confirmation. */
  public long getReadCeiling() {
    return readCeiling;
  }

  public long getNewestCommitTimestamp() {
    return newestCommitTimestamp;
  }

  /** Returns the number of final records that this object has applied. It is not replicated. */
  public long getFinishCount() {
    return finishCount;
  }

  /** Returns whether id can never get a final record. It may have one already. */
  public boolean isExpired(TransactionId id) {
    return maintenance.isBelowOutcomeHorizon(id) && openRecords.get(Messages.toUuid(id)) == null;
  }

  /** Returns false, and changes nothing, if command would create the record of an expired ID. */
  public boolean applyCommand(long index, Command command) {
    // The horizon may have risen since the leader checked it, and a client may have seen EXPIRED.
    if ((command.hasFinish() && isExpired(command.getFinish().getId()))
        || (command.hasOpen() && isExpired(command.getOpen().getId()))) {
      return false;
    }
    if (command.hasValidate() || command.hasFinish() || command.hasOpen() || command.hasStage()) {
      maintenance.markWritten();
    } else if (command.hasRestore() && maintenance.isRestoring()) {
      abortDetails.restartScan();
    }
    switch (command.getBodyCase()) {
      case VALIDATE ->
          validatedIntents.put(
              Messages.toUuid(command.getValidate().getId()),
              StoredIntent.newBuilder()
                  .setIntent(command.getValidate())
                  .setLogIndex(index)
                  .build());
      case RESOLVE -> applyResolution(command.getResolve());
      case FINISH -> applyFinish(command.getFinish());
      case DROP_PARTICIPANTS ->
          unresolvedCommits.remove(Messages.toUuid(command.getDropParticipants()));
      case OPEN -> addSteps(openRecords, command.getOpen());
      case STAGE -> applyStage(command.getStage());
      case FOLD -> {
        Fold fold = command.getFold();
        store.foldCounter(
            EncodedKey.encodeKey(fold.getKey()), fold.getTimestamp(), fold.getTotal());
      }
      case ADVANCE_HORIZON ->
          advanceHorizons(command.getAdvanceHorizon(), findOldestConditionSnapshot());
      case ADVANCE_BOTH_HORIZONS ->
          advanceHorizons(command.getAdvanceBothHorizons(), Steps.NO_SNAPSHOT);
      case RAISE_READ_CEILING -> readCeiling = Math.max(readCeiling, command.getRaiseReadCeiling());
      case PIN -> maintenance.applyPin(command.getPin(), horizon);
      case RESTORE -> {
        long restoreHorizon = maintenance.applyRestore(command.getRestore());
        horizon = Math.max(horizon, restoreHorizon);
        tombstoneHorizon = Math.max(tombstoneHorizon, restoreHorizon);
      }
      case SET_RETENTION_SECONDS -> maintenance.setRetention(command.getSetRetentionSeconds());
      case ADVANCE_OUTCOME_HORIZON_MILLIS ->
          maintenance.advanceOutcomeHorizon(command.getAdvanceOutcomeHorizonMillis());
      case PURGE -> command.getPurge().getIdsList().forEach(this::purgeFinalRecord);
      case SCAN_ABORTS -> abortDetails.applyScan(command.getScanAborts());
      case ERASE_DETAILS ->
          command.getEraseDetails().getAbortsList().forEach(abortDetails::applyErasure);
      case BODY_NOT_SET ->
          throw new VerifyException("unknown command in the entry at index=" + index);
    }
    return true;
  }

  private void advanceHorizons(long proposedHorizon, long conditionSnapshot) {
    horizon = Math.max(horizon, maintenance.limitHorizon(proposedHorizon));
    tombstoneHorizon = Math.max(tombstoneHorizon, Math.min(horizon, conditionSnapshot));
    store.collectGarbage(horizon, tombstoneHorizon);
  }

  private long findOldestConditionSnapshot() {
    return stagedIntents.getRows().values().stream()
        .mapToLong(OpenRecord::getConditionSnapshot)
        .min()
        .orElse(Steps.NO_SNAPSHOT);
  }

  private void purgeFinalRecord(TransactionId id) {
    if (unresolvedCommits.get(Messages.toUuid(id)) == null) {
      store.deleteFinalRecord(id);
    }
  }

  private void applyResolution(Resolution resolution) {
    UUID id = Messages.toUuid(resolution.getId());
    StoredIntent stored = validatedIntents.get(id);
    // A duplicate validation can recreate a resolved intent, with the same attempt at a new index.
    if (stored != null
        && stored.getLogIndex() == resolution.getLogIndex()
        && stored.getIntent().getAttempt().equals(resolution.getAttempt())) {
      validatedIntents.remove(id);
      if (resolution.getCommitTimestamp() != 0) {
        verify(
            resolution.getCommitTimestamp() >= stored.getIntent().getMinCommitTimestamp(),
            "commit timestamp of transaction %s is below its intent's minimum",
            id);
        applyEffects(
            stored.getIntent().getEffects(), resolution.getCommitTimestamp(), resolution.getId());
      }
    }
    if (resolution.getIsFinal()) {
      dropStagedIntents(id);
    }
  }

  private void applyFinish(Finish finish) {
    UUID id = Messages.toUuid(finish.getId());
    verify(unresolvedCommits.get(id) == null, "transaction %s already has a final record", id);
    finishCount++;
    store.putFinalRecord(finish.getId(), finish.getFinalRecord());
    if (finish.getDetailsTimestamp() != 0) {
      store.indexAbort(finish.getDetailsTimestamp(), finish.getId());
    }
    applyEffects(finish.getEffects(), finish.getFinalRecord().getCommitTimestamp(), finish.getId());
    if (finish.hasParticipants()) {
      unresolvedCommits.put(id, finish.getParticipants());
    }
    openRecords.remove(id);
    dropStagedIntents(id);
  }

  private void applyEffects(Effects effects, long commitTimestamp, TransactionId id) {
    newestCommitTimestamp = Math.max(newestCommitTimestamp, commitTimestamp);
    for (Mutation mutation : effects.getMutationsList()) {
      store.applyMutation(mutation, commitTimestamp, id);
    }
  }

  private void applyStage(Stage stage) {
    StagedStep step = stage.getStep();
    long snapshot = stage.getConditionSnapshot();
    // If expired snapshots registered, a chain of transactions could retain tombstones forever.
    boolean expired = snapshot != 0 && snapshot < horizon;
    OpenRecord addition =
        OpenRecord.newBuilder()
            .setId(stage.getId())
            .setDeadline(stage.getDeadline())
            .addSteps(step.toBuilder().clearStep())
            .setConditionSnapshot(expired ? Steps.NO_SNAPSHOT : snapshot)
            .build();
    if (addSteps(stagedIntents, addition)) {
      stagedSteps.addStep(stage.getId(), step);
    }
  }

  /** Returns false if table already lists the steps. */
  private static boolean addSteps(CheckpointTable<OpenRecord> table, OpenRecord command) {
    // A digest shares the memory of the frame in which it arrived, and may be kept for hours.
    OpenRecord addition = Protos.parse(OpenRecord.parser(), command.toByteString());
    UUID id = Messages.toUuid(addition.getId());
    OpenRecord existing = table.get(id);
    if (existing == null) {
      table.put(id, addition);
    } else if (existing.getStepsList().containsAll(addition.getStepsList())) {
      return false;
    } else {
      table.put(
          id,
          existing.toBuilder()
              .addAllSteps(addition.getStepsList())
              .setSizeBytes(existing.getSizeBytes() + addition.getSizeBytes())
              .setConditionSnapshot(
                  Math.min(existing.getConditionSnapshot(), addition.getConditionSnapshot()))
              .build());
    }
    return true;
  }

  private void dropStagedIntents(UUID id) {
    OpenRecord staged = stagedIntents.remove(id);
    if (staged != null) {
      stagedSteps.deleteSteps(staged);
    }
  }

  public void writeCheckpoint() {
    tables.forEach(table -> table.writeCheckpoint(store));
    stagedSteps.writeCheckpoint();
    maintenance.writeCheckpoint();
    abortDetails.writeCheckpoint();
    writeTimestamp(HORIZON_KEY, horizon);
    writeTimestamp(TOMBSTONE_HORIZON_KEY, tombstoneHorizon);
    writeTimestamp(NEWEST_COMMIT_KEY, newestCommitTimestamp);
    writeTimestamp(READ_CEILING_KEY, readCeiling);
  }

  private void writeTimestamp(ByteString key, long timestamp) {
    store.putStateRow(new StateRow(TIMESTAMP_TABLE, key, Int64Value.of(timestamp).toByteString()));
  }

  public void restore(List<StateRow> rows) {
    tables.forEach(table -> table.restore(rows));
    stagedSteps.clear();
    maintenance.restore(rows);
    abortDetails.restore(rows);
    horizon = findTimestamp(rows, HORIZON_KEY, 0);
    // A store of format 3 has no such row, and has removed tombstones up to its horizon.
    tombstoneHorizon = findTimestamp(rows, TOMBSTONE_HORIZON_KEY, horizon);
    newestCommitTimestamp = findTimestamp(rows, NEWEST_COMMIT_KEY, 0);
    readCeiling = findTimestamp(rows, READ_CEILING_KEY, 0);
  }

  private static long findTimestamp(List<StateRow> rows, ByteString key, long defaultTimestamp) {
    for (StateRow row : rows) {
      if (row.table() == TIMESTAMP_TABLE && row.key().equals(key)) {
        return Protos.parse(Int64Value.parser(), row.value()).getValue();
      }
    }
    return defaultTimestamp;
  }
}
