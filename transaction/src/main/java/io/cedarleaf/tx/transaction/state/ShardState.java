package io.cedarleaf.tx.transaction.state;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.SlotSet;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.storage.proto.CommitStateRow;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Finish;
import io.cedarleaf.tx.transaction.proto.LossAdoption;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.proto.Stage;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.sbe.CommitCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** The replicated state of a shard. Applies commands without reading the store. */
public final class ShardState {
  private static final int TIMESTAMP_TABLE = 0;
  private static final ByteString HORIZON_KEY = ByteString.EMPTY;
  private static final ByteString TOMBSTONE_HORIZON_KEY = ByteString.copyFromUtf8("tombstone");
  private static final ByteString NEWEST_COMMIT_KEY = ByteString.copyFromUtf8("commit");
  private static final ByteString READ_CEILING_KEY = ByteString.copyFromUtf8("read");
  private static final ByteString LOSS_TERM_KEY = ByteString.copyFromUtf8("loss");
  private static final ByteString UNINDEXED_KEY = ByteString.copyFromUtf8("unindexed");

  static final int STAGED_INTENT_TABLE = 2;

  public final IntentTable validatedIntents;
  public final StagingTable stagedIntents = new StagingTable(STAGED_INTENT_TABLE);
  public final StagingTable openRecords = new StagingTable(3);
  public final UnresolvedCommits unresolvedCommits = new UnresolvedCommits();
  public final MaintenanceTable maintenance;
  public final PendingRangeTable pendingRanges;
  public final AbortDetailTable abortDetails;
  public final FeedTable feeds;
  public final SplitTable splits;
  final StagedStepBuffer stagedSteps;
  final ShardStore store;
  final CommitApplier commitApplier;

  private final List<StagingTable> tables = List.of(stagedIntents, openRecords);
  private final EntryApplier applier;
  public final ChangeRecorder changeRecorder;

  /** Rows of format 1, which the next checkpoint replaces. */
  private final List<StateRow> convertedRows = new ArrayList<>();

  /** See ShardStore.limitUnindexedTimestamp. Long.MAX_VALUE before cluster version 2. */
  private long unindexedTimestamp = Long.MAX_VALUE;

  private final BufferPool pool;
  private long horizon;
  private long tombstoneHorizon;
  private long newestCommitTimestamp;
  private long readCeiling;
  private long lossTerm;
  private long finishCount;
  private boolean precedesEnvelopes;
  private long plainTimestamp;

  public ShardState(
      ShardStore store, BufferPool pool, EntryApplier applier, ShardMap shardMap, int shard) {
    this.store = store;
    this.pool = pool;
    this.applier = applier;
    this.pendingRanges = new PendingRangeTable(store);

    this.feeds = new FeedTable(store);
    this.splits = new SplitTable(store, shardMap, shard, new SplitListener());
    this.changeRecorder = new ChangeRecorder(store, feeds, () -> horizon);
    this.commitApplier = new CommitApplier(store, pendingRanges, changeRecorder);
    this.validatedIntents = new IntentTable(store, pool, commitApplier);
    this.maintenance = new MaintenanceTable(store);
    this.abortDetails = new AbortDetailTable(store, maintenance);
    this.stagedSteps = new StagedStepBuffer(store, pool);
  }

  /** Must precede each entry from cluster version 2 on, which no release before 0.8.0 applies. */
  public void initializeUnindexedTimestamp() {
    unindexedTimestamp = Math.min(unindexedTimestamp, newestCommitTimestamp);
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
    StagedTransaction staged = stagedIntents.get(id);
    return staged == null ? Steps.NO_SNAPSHOT : staged.getConditionSnapshot();
  }

  /** Returns the timestamp up to which a leader serves reads without a confirmation. */
  public long getReadCeiling() {
    return readCeiling;
  }

  public long getNewestCommitTimestamp() {
    return newestCommitTimestamp;
  }

  public long getHighestTimestamp() {
    return Math.max(horizon, Math.max(newestCommitTimestamp, readCeiling));
  }

  /** Returns the term of the last data loss that this shard has adopted, or 0. */
  public long getLossTerm() {
    return lossTerm;
  }

  /** Returns whether release 0.7.0 or earlier wrote the last applied entry. */
  public boolean precedesEnvelopes() {
    return precedesEnvelopes;
  }

  /** Returns whether this shard may have values and staged steps that were stored unescaped. */
  boolean hasPlainValues() {
    return plainTimestamp != 0;
  }

  /** Returns the number of final records that this object has applied. It is not replicated. */
  public long getFinishCount() {
    return finishCount;
  }

  /** Returns whether the transaction can never get a final record. It may have one already. */
  public boolean isExpired(long idHigh, long idLow) {
    return maintenance.isBelowOutcomeHorizon(idHigh, idLow)
        && openRecords.get(idHigh, idLow) == null;
  }

  public boolean isExpired(TransactionId id) {
    return isExpired(id.getHigh(), id.getLow());
  }

  /**
   * Applies the commands of a committed entry.
   *
   * @param logPosition where this node's log holds the entry's first byte, or 0
   * @param proposers returns the proposer of each command in turn
   */
  public void applyEntry(
      long index,
      DirectBuffer buffer,
      int offset,
      int length,
      long logPosition,
      Supplier<Proposer> proposers) {
    byte format = buffer.getByte(offset);
    precedesEnvelopes =
        format == Format1Migration.FIRST_ENTRY_BYTE || format == EntryWriter.MIN_FORMAT_VERSION;
    if (format == Format1Migration.FIRST_ENTRY_BYTE) {
      applyConvertedEntry(index, new Format1Migration().convertEntry(buffer, offset, length));
    } else {
      applier.applyEntry(this, index, buffer, offset, length, logPosition, proposers);
    }
  }

  void applyConvertedEntry(long index, DirectBuffer entry) {
    applier.applyEntry(
        this, index, entry, 0, entry.capacity(), ValueSlice.NO_LOG_POSITION, () -> Proposer.NONE);
  }

  /** Returns whether a command may write the status record, which an expired ID must not get. */
  private boolean admitRecord(long idHigh, long idLow) {
    // The horizon may have risen since the leader checked it, and a client may have seen EXPIRED.
    if (isExpired(idHigh, idLow)) {
      return false;
    }
    maintenance.markWritten();
    return true;
  }

  /** Returns false, and changes nothing, if command would create the record of an expired ID. */
  boolean applyCommand(Command command) {
    if (command.hasFinish() || command.hasOpen()) {
      TransactionId id =
          command.hasOpen() ? command.getOpen().getId() : command.getFinish().getId();
      if (!admitRecord(id.getHigh(), id.getLow())) {
        return false;
      }
    } else if (command.hasRestore() && maintenance.isLoading()) {
      // mutation deletion-restored-abort-details: delete statement
      abortDetails.restartScan();
    }
    switch (command.getBodyCase()) {
      case FINISH -> applyAbort(command.getFinish());
      case DROP_PARTICIPANTS -> unresolvedCommits.removeTransaction(command.getDropParticipants());
      case OPEN -> openRecords.addSteps(command.getOpen());
      case STAGE -> applyStage(command.getStage());
      case ADVANCE_HORIZON ->
          advanceHorizons(command.getAdvanceHorizon(), stagedIntents.findOldestConditionSnapshot());
      // mutation condition-previous-log: replace `Steps.NO_SNAPSHOT` with
      // `stagedIntents.findOldestConditionSnapshot()`
      case ADVANCE_BOTH_HORIZONS ->
          advanceHorizons(command.getAdvanceBothHorizons(), Steps.NO_SNAPSHOT);
      case RAISE_READ_CEILING -> {
        readCeiling = Math.max(readCeiling, command.getRaiseReadCeiling());
        if (command.getPlainTimestamp() != 0) {
          setPlainTimestamp(command.getPlainTimestamp());
        }
      }
      case PIN -> maintenance.applyPin(command.getPin(), horizon);
      case RESTORE -> {
        // Restored values are in stored form, and keep their earlier timestamps.
        // mutation envelope-plain-restore: replace condition with `false`
        if (maintenance.isLoading()
            && (command.getRestore().hasLoad() || command.getRestore().hasFollow())) {
          setPlainTimestamp(0);
        }
        long restoreHorizon =
            maintenance.applyRestore(command.getRestore(), command.getObservedTimestamp());
        if (restoreHorizon != 0) {
          feeds.expireFeeds("the cluster was restored from a backup");
        }
        horizon = Math.max(horizon, restoreHorizon);
        // mutation condition-restore: replace `restoreHorizon` with `0`
        tombstoneHorizon = Math.max(tombstoneHorizon, restoreHorizon);
      }
      case REPLAY -> maintenance.applyReplay(command.getReplay(), commitApplier);
      case RAISE_FENCE_EPOCH ->
          maintenance.raiseFenceEpoch(command.getRaiseFenceEpoch(), command.getFenceArchive());
      case EXPAND_RANGE -> commitApplier.applyExpansion(command.getExpandRange());
      case FEED ->
          feeds.applyCommand(
              command.getFeed(),
              command.getObservedTimestamp(),
              Math.max(horizon, newestCommitTimestamp));
      case SPLIT -> splits.applyCommand(command.getSplit());
      case ADOPT_LOSS -> applyLoss(command.getAdoptLoss());
      case SET_RETENTION_SECONDS ->
          maintenance.setRetention(
              command.getSetRetentionSeconds(), command.getObservedTimestamp());
      case ADVANCE_OUTCOME_HORIZON_MILLIS ->
          maintenance.advanceOutcomeHorizon(command.getAdvanceOutcomeHorizonMillis());
      case PURGE -> {
        abortDetails.initializeDefaultAbortTimestamp(command.getPurge().getDefaultAbortTimestamp());
        purgeFinalRecords(command.getPurge().getIdsList());
      }
      case SCAN_ABORTS -> abortDetails.applyScan(command.getScanAborts());
      case ERASE_DETAILS -> abortDetails.applyErasure(command.getEraseDetails());
      case BODY_NOT_SET -> throw new VerifyException("unknown command: " + command);
    }
    return true;
  }

  private void setPlainTimestamp(long timestamp) {
    plainTimestamp = timestamp;
    store.setPlainTimestamp(timestamp);
  }

  private void applyLoss(LossAdoption loss) {
    lossTerm = loss.getLossTerm();
    // mutation feed-data-loss: delete statement
    feeds.expireFeeds(FeedTable.LOSS_REASON);
    // mutation feed-loss-timestamp: replace condition with `false`
    if (loss.getExpiresAllFeeds()) {
      feeds.recordLoss(loss.getHorizon());
    }
    // mutation loss-pins: delete statement
    maintenance.removePins();
    // mutation loss-outcome-horizon: delete statement
    maintenance.advanceOutcomeHorizon(loss.getOutcomeHorizonMillis());
    // mutation loss-horizons: delete statement
    advanceHorizons(loss.getHorizon(), Steps.NO_SNAPSHOT);
  }

  private void advanceHorizons(long proposedHorizon, long conditionSnapshot) {
    // mutation feed-horizon: replace `feeds.limitHorizon` with `Long.valueOf`
    horizon = Math.max(horizon, feeds.limitHorizon(maintenance.limitHorizon(proposedHorizon)));
    // mutation condition-registration: replace `Math.min(horizon, conditionSnapshot)` with
    // `horizon`
    tombstoneHorizon = Math.max(tombstoneHorizon, Math.min(horizon, conditionSnapshot));
    // mutation split-collect-after-checkpoint: replace condition with `true`
    if (!splits.mayReplayCopy()) {
      store.collectGarbage(horizon, tombstoneHorizon);
    }
  }

  private void purgeFinalRecords(List<TransactionId> ids) {
    Set<TransactionId> unresolvedIds = unresolvedCommits.copyIds();
    for (TransactionId id : ids) {
      // mutation transaction-retention-resolved: replace condition with `true`
      if (!unresolvedIds.contains(id)) {
        store.deleteFinalRecord(id);
      }
    }
  }

  void applyResolution(ResolveCommandDecoder resolution) {
    if (validatedIntents.resolveIntent(resolution)) {
      newestCommitTimestamp = Math.max(newestCommitTimestamp, resolution.commitTimestamp());
    }
    if (resolution.flags().isFinal()) {
      dropStagedIntents(resolution.idHigh(), resolution.idLow());
    }
  }

  /**
   * Writes the record but not the effects. Returns false, and changes nothing, for an expired ID.
   */
  boolean applyCommit(CommitCommandDecoder commit, ParticipantList participants) {
    long idHigh = commit.idHigh();
    long idLow = commit.idLow();
    // mutation transaction-retention-at-apply: replace condition with `!admitRecord(idHigh, idLow)
    // && false`
    if (!admitRecord(idHigh, idLow)) {
      return false;
    }
    long timestamp = commit.commitTimestamp();
    newestCommitTimestamp = Math.max(newestCommitTimestamp, timestamp);
    store.putCommitRecord(idHigh, idLow, commit.fingerprint(), timestamp);
    unresolvedCommits.addCommit(idHigh, idLow, timestamp, participants);
    finishTransaction(idHigh, idLow);
    return true;
  }

  private void applyAbort(Finish abort) {
    store.putFinalRecord(abort.getId(), abort.getFinalRecord());
    changeRecorder.recordAbort(abort.getId(), abort.getFinalRecord());
    if (abort.getDetailsTimestamp() != 0) {
      store.indexAbort(abort.getDetailsTimestamp(), abort.getId());
    }
    finishTransaction(abort.getId().getHigh(), abort.getId().getLow());
  }

  private void finishTransaction(long idHigh, long idLow) {
    finishCount++;
    openRecords.remove(idHigh, idLow);
    dropStagedIntents(idHigh, idLow);
  }

  private void applyStage(Stage stage) {
    maintenance.markWritten();
    StagedStep step = stage.getStep();
    long snapshot = stage.getConditionSnapshot();
    // If expired snapshots registered, a chain of transactions could retain tombstones forever.
    // mutation condition-expired-registration: replace `snapshot != 0 && snapshot < horizon` with
    // `false`
    boolean expired = snapshot != 0 && snapshot < horizon;

    OpenRecord addition =
        OpenRecord.newBuilder()
            .setId(stage.getId())
            .setDeadline(stage.getDeadline())
            .addSteps(step.toBuilder().clearStep())
            .setConditionSnapshot(expired ? Steps.NO_SNAPSHOT : snapshot)
            .build();
    if (stagedIntents.addSteps(addition)) {
      stagedSteps.addStep(stage.getId(), step);
    }
  }

  private void dropStagedIntents(long idHigh, long idLow) {
    StagedTransaction staged = stagedIntents.remove(idHigh, idLow);
    if (staged != null) {
      stagedSteps.deleteSteps(staged);
    }
  }

  /** isLeader keeps the newest staged steps in memory for their commits. */
  public void writeCheckpoint(boolean isLeader) {
    splits.writeCheckpoint();
    if (splits.isPending()) {
      return;
    }
    convertedRows.forEach(row -> store.deleteStateRow(row.table(), row.key()));
    convertedRows.clear();
    validatedIntents.writeCheckpoint();
    unresolvedCommits.writeCheckpoint(store, pool);
    tables.forEach(table -> table.writeCheckpoint(store));
    stagedSteps.writeCheckpoint(isLeader);
    maintenance.writeCheckpoint();
    abortDetails.writeCheckpoint();
    // mutation range-checkpoint: delete statement
    pendingRanges.writeCheckpoint();
    feeds.writeCheckpoint();
    writeTimestamp(HORIZON_KEY, horizon);
    // mutation condition-checkpoint: replace `tombstoneHorizon` with `horizon`
    writeTimestamp(TOMBSTONE_HORIZON_KEY, tombstoneHorizon);
    CommitStateRow commitRow =
        CommitStateRow.newBuilder()
            .setNewestCommitTimestamp(newestCommitTimestamp)
            .setPrecedesEnvelopes(precedesEnvelopes)
            .setPlainTimestamp(plainTimestamp)
            .build();
    store.putStateRow(new StateRow(TIMESTAMP_TABLE, NEWEST_COMMIT_KEY, commitRow.toByteString()));
    // mutation transaction-ceiling-checkpoint: delete statement
    writeTimestamp(READ_CEILING_KEY, readCeiling);
    if (unindexedTimestamp != Long.MAX_VALUE) {
      writeTimestamp(UNINDEXED_KEY, unindexedTimestamp);
    }
    if (lossTerm != 0) {
      writeTimestamp(LOSS_TERM_KEY, lossTerm);
    }
  }

  private void writeTimestamp(ByteString key, long timestamp) {
    store.putStateRow(new StateRow(TIMESTAMP_TABLE, key, Int64Value.of(timestamp).toByteString()));
  }

  public void restore(List<StateRow> rows) {
    splits.restore(rows);
    // An activation after the checkpoint may have written its rows.
    restoreTables(splits.isPending() ? List.of() : rows);
  }

  /** Returns whether a new shard gets row from its parent, which settles its own attempts. */
  public static boolean isInherited(StateRow row) {
    // mutation split-inherit-ceiling: replace `LOSS_TERM_KEY` with `READ_CEILING_KEY`
    return row.table() != SplitTable.STATE_TABLE
        && row.table() != UnresolvedCommits.STATE_TABLE
        && !(row.table() == TIMESTAMP_TABLE && row.key().equals(LOSS_TERM_KEY));
  }

  private void restoreTables(List<StateRow> rows) {
    validatedIntents.restore(rows);
    unresolvedCommits.restore(rows);
    tables.forEach(table -> table.restore(rows));
    stagedSteps.clear();
    maintenance.restore(rows);
    abortDetails.restore(rows);
    pendingRanges.restore(rows);
    feeds.restore(rows);
    horizon = findTimestamp(rows, HORIZON_KEY, 0);
    // A store of format 3 has no such row, and has removed tombstones up to its horizon.
    // mutation condition-previous-checkpoint: replace `horizon` with `0`
    tombstoneHorizon = findTimestamp(rows, TOMBSTONE_HORIZON_KEY, horizon);
    CommitStateRow commitRow =
        rows.stream()
            .filter(row -> row.table() == TIMESTAMP_TABLE && row.key().equals(NEWEST_COMMIT_KEY))
            .map(row -> Protos.parse(CommitStateRow.parser(), row.value()))
            .findFirst()
            .orElse(CommitStateRow.getDefaultInstance());
    precedesEnvelopes = commitRow.getPrecedesEnvelopes();
    setPlainTimestamp(commitRow.getPlainTimestamp());
    newestCommitTimestamp = commitRow.getNewestCommitTimestamp();
    store.setNewestCommitTimestamp(newestCommitTimestamp);
    readCeiling = findTimestamp(rows, READ_CEILING_KEY, 0);
    lossTerm = findTimestamp(rows, LOSS_TERM_KEY, 0);
    unindexedTimestamp = findTimestamp(rows, UNINDEXED_KEY, Long.MAX_VALUE);
    // mutation log-unindexed-limit: replace condition with `false`
    if (unindexedTimestamp != Long.MAX_VALUE) {
      store.limitUnindexedTimestamp(unindexedTimestamp);
    }
    convertedRows.clear();
    var migration = new Format1Migration();
    for (StateRow row : rows) {
      if (migration.convertRow(row, this)) {
        convertedRows.add(row);
      }
    }
  }

  private static long findTimestamp(List<StateRow> rows, ByteString key, long defaultTimestamp) {
    for (StateRow row : rows) {
      if (row.table() == TIMESTAMP_TABLE && row.key().equals(key)) {
        return Protos.parse(Int64Value.parser(), row.value()).getValue();
      }
    }
    return defaultTimestamp;
  }

  private final class SplitListener implements SplitTable.Listener {
    @Override
    public void adoptStateRows(List<StateRow> rows) {
      rows.forEach(store::putStateRow);
      restoreTables(rows);
    }

    /** A staged intent does not list its key, so both halves keep it until its transaction ends. */
    @Override
    public void retainSlots(SlotSet slots) {
      openRecords.listIds().stream()
          .filter(id -> !slots.containsId(id))
          .forEach(id -> openRecords.remove(id.getHigh(), id.getLow()));
      pendingRanges.retainSlots(slots);
    }
  }
}
