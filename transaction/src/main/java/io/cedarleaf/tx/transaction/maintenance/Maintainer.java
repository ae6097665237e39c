package io.cedarleaf.tx.transaction.maintenance;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.LostValues;
import io.cedarleaf.tx.api.SlotSet;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.key.CursorScope;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Pin;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.ObservedTimestamps;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.MaintenanceTable;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A leader's handling of maintenance requests. */
public final class Maintainer {
  private static final int MAX_PIN_COUNT = 64;

  /** Exceeds the advance of timestamps until a shard's report has reached the oracle. */
  private static final long RESTORE_SKIP_INTERVAL = Timestamps.toInterval(Duration.ofSeconds(1));

  private static final long MAX_BEGIN_AGE = Timestamps.toInterval(Duration.ofSeconds(10));

  private final Leadership leadership;
  private final MaintenanceTable table;
  private final ChangeReplayer replayer;

  public Maintainer(Leadership leadership) {
    this.leadership = leadership;
    this.table = leadership.state.maintenance;
    this.replayer = new ChangeReplayer(leadership);
  }

  /**
   * Returns whether call must not run, because the shard is fenced or has only part of a backup.
   */
  public boolean refuseIfNotServing(TransactionMessage message, Responder responder) {
    Call call = message.getCall();
    // The promoted standby may have newer data. A decided transaction still gets its outcome.
    // mutation standby-fence-read: replace `table.isFenced()` with `false`
    if (table.isFenced()
        && (message.getType() == MessageType.READ
            || call.getRequest().hasScan()
            || call.getRequest().hasStage()
            || call.getRequest().hasInspect())) {
      leadership.sendRefusal(responder, RefusalCode.UNAVAILABLE, leadership.describeFence());
      return true;
    }
    if (!table.isRestoring()
        || call.hasProbe()
        || call.hasSplit()
        || call.getRequest().hasMaintenance()) {
      return false;
    }
    // The calls of other shards are resent until their deadlines.
    if (call.hasRequest()
        || message.getType() == MessageType.COMMIT
        || message.getType() == MessageType.READ) {
      leadership.sendRefusal(responder, RefusalCode.UNAVAILABLE, describeRestore());
    } else {
      responder.abandonCall();
    }
    return true;
  }

  public void handleRequest(MaintenanceRequest request, int timeoutMillis, Responder responder) {
    if ((request.getObservedTimestamp() != 0 || !request.getFenceArchive().isEmpty())
        && leadership.log.getGroupVersion() < ClusterVersionNumbers.VERSION_2) {
      leadership.sendRefusal(
          responder, RefusalCode.UNAVAILABLE, ObservedTimestamps.UPGRADE_MESSAGE);
      return;
    }
    long deadlineNanos = leadership.context.getDeadlineNanos(timeoutMillis);
    BooleanSupplier isActive = () -> leadership.isActiveBefore(deadlineNanos);
    var slots =
        new SlotSet(
            Math.max(request.getShardCount(), leadership.context.shardMap.getInitialShardCount()),
            request.getShard());
    // These must reach every slot, and a new shard inherits only what precedes its handover.
    // mutation split-refuses-fence: replace condition with `false`
    if ((request.hasRestore() || request.hasRaiseFenceEpoch())
        && !slots.equals(leadership.state.splits.getSlots())) {
      leadership.sendRefusal(
          responder,
          RefusalCode.INVALID_ARGUMENT,
          "shard %d is being split; run the command again once the split has ended"
              .formatted(leadership.shard));
      return;
    }
    switch (request.getBodyCase()) {
      case DESCRIBE ->
          leadership.confirmLeadership(
              () ->
                  leadership.timestampClient.fetchTimestamp(
                      isActive, oracleTimestamp -> describeShard(oracleTimestamp, responder)));
      case PIN ->
          leadership.timestampClient.fetchTimestamp(
              isActive,
              oracleTimestamp -> pinSnapshot(request.getPin(), slots, oracleTimestamp, responder));
      case READ_PAGE -> readPage(request.getReadPage(), slots, responder);
      case RESTORE -> {
        RestoreRequest restore = request.getRestore().toBuilder().clearExpectedLossTerm().build();
        if (!hasVersion2() && needsVersion2(restore)) {
          leadership.sendRefusal(
              responder,
              RefusalCode.UNAVAILABLE,
              "resume, promotion_epoch, inherited_jumps and min_timestamp need cluster version 2; finalize the upgrade");
        } else if (hasLostPages(request.getRestore())) {
          sendConfirmedState(responder);
        } else if (restore.hasBeginSnapshot()) {
          beginIfRecent(restore, request.getObservedTimestamp(), isActive, responder);
        } else if (restore.hasFinish()) {
          leadership.timestampClient.fetchTimestamp(
              isActive, oracleTimestamp -> finishRestore(restore, oracleTimestamp, responder));
        } else if (restore.hasApply()) {
          applyBatch(restore, responder);
        } else if (checkPage(restore.getLoad(), responder)) {
          proposeCommand(
              Command.newBuilder()
                  .setRestore(restore)
                  .setObservedTimestamp(request.getObservedTimestamp()),
              responder);
        }
      }
      case RAISE_FENCE_EPOCH ->
          raiseFenceEpoch(request.getRaiseFenceEpoch(), request.getFenceArchive(), responder);
      case SET_RETENTION_SECONDS ->
          setRetention(request.getSetRetentionSeconds(), request.getObservedTimestamp(), responder);
      case BODY_NOT_SET -> throw new VerifyException("a maintenance request has no body");
    }
  }

  private void setRetention(long seconds, long observedTimestamp, Responder responder) {
    leadership.proposals.propose(
        Command.newBuilder()
            .setSetRetentionSeconds(seconds)
            .setObservedTimestamp(observedTimestamp),
        _ -> {
          MaintenanceState state = table.getState();
          if (state.getRetentionTimestamp() <= observedTimestamp) {
            sendState(responder);
            return;
          }
          leadership.sendRefusal(
              responder,
              RefusalCode.INVALID_ARGUMENT,
              "observed_timestamp is %d, but a command at %d has set the retention to %d s; repeat this one, with release 0.9.0 or later"
                  .formatted(
                      observedTimestamp,
                      state.getRetentionTimestamp(),
                      state.getRetentionSeconds()));
        });
  }

  private boolean hasVersion2() {
    return leadership.log.getGroupVersion() >= ClusterVersionNumbers.VERSION_2;
  }

  private static boolean needsVersion2(RestoreRequest request) {
    return request.hasResume()
        || request.getFollow().hasPrimaryCorrection()
        || request.getPromotionEpoch() != 0
        || request.getFinish().getInheritedJumpsCount() > 0
        || request.getFinish().getMinTimestamp() != 0;
  }

  /** A recovery ends this leader's term, so the result holds for what it proposes later. */
  private boolean hasLostPages(RestoreRequest request) {
    // mutation restore-loss-term: replace statement with `return false;`
    return request.hasExpectedLossTerm()
        && request.getExpectedLossTerm() != leadership.log.getLastLoss().getTerm();
  }

  private MaintenanceState.Builder describeState() {
    MaintenanceState.Builder state = table.getState().toBuilder();
    return hasVersion2() ? state.setLossTerm(leadership.log.getLastLoss().getTerm()) : state;
  }

  private void describeShard(long oracleTimestamp, Responder responder) {
    MaintenanceState state = table.getState();
    // mutation transaction-restore-residue: replace `state.getRestoring()` with `false`
    boolean hasSourceResidue =
        state.getRestoring()
            && Timestamps.getResidue(oracleTimestamp)
                == Timestamps.getResidue(state.getBackupSnapshot());
    if (oracleTimestamp > state.getBackupSnapshot() && !hasSourceResidue) {
      responder.sendResponse(
          Response.newBuilder()
              .setMaintenanceState(
                  describeState()
                      .setOracleTimestamp(oracleTimestamp)
                      .setClockHistory(leadership.timestampClient.getLifetimes().history())
                      .setLifetimeTimestamp(leadership.timestampClient.getLifetimeTimestamp()))
              .build());
      return;
    }
    // The oracle issues a timestamp only below its replicated ceiling, so the first timestamp above
    // the
    // backup's snapshot proves that no later one will be below it. It adopts the residue of a used
    // timestamp that is above its oracle timestamps.
    leadership.timestampClient.reportUsedTimestamp(
        Timestamps.findOracleTimestampAbove(
            Math.max(oracleTimestamp, state.getBackupSnapshot()) + RESTORE_SKIP_INTERVAL,
            Timestamps.getResidue(oracleTimestamp) + (hasSourceResidue ? 1 : 0)));
    leadership.sendRefusal(
        responder,
        RefusalCode.UNAVAILABLE,
        "the timestamp oracle has not passed the backup's snapshot yet");
  }

  /** A parent also serves the slots of its pending shards, which are pinned and released alone. */
  private TransactionId createPinKey(TransactionId pinId, SlotSet slots) {
    int offset = slots.remainder() / leadership.context.shardMap.getInitialShardCount();
    // mutation split-pin-per-slots: delete `+ offset`
    return TransactionIds.createId(pinId.getHigh(), pinId.getLow() + offset);
  }

  private void pinSnapshot(
      PinRequest request, SlotSet slots, long oracleTimestamp, Responder responder) {
    TransactionId id = createPinKey(request.getPinId(), slots);
    if (table.isRestoring()) {
      leadership.sendRefusal(responder, RefusalCode.INVALID_ARGUMENT, describeRestore());
    } else if (request.getSnapshot() > oracleTimestamp) {
      leadership.sendRefusal(
          responder,
          RefusalCode.INVALID_ARGUMENT,
          "snapshot %d is above the newest timestamp, %d"
              .formatted(request.getSnapshot(), oracleTimestamp));
    } else if (table.pins.get(id) == null && table.pins.size() >= MAX_PIN_COUNT) {
      leadership.sendRefusal(
          responder,
          RefusalCode.LIMIT_EXCEEDED,
          "shard %d has reached its limit of %d pins".formatted(leadership.shard, MAX_PIN_COUNT));
    } else {
      proposePin(request.toBuilder().setPinId(id).build(), oracleTimestamp, responder);
    }
  }

  private void proposePin(PinRequest request, long oracleTimestamp, Responder responder) {
    // Every commit record and intent at or below the snapshot now precedes the pin in the log.
    // mutation transaction-backup-floor: delete statement
    leadership.raiseFloor(request.getSnapshot());
    boolean releases = request.getLifetimeSeconds() == 0;
    Duration delay =
        Timestamps.addMargin(Duration.ofSeconds(request.getLifetimeSeconds()))
            .minus(leadership.context.options.snapshotLifetime());
    Pin.Builder pin =
        Pin.newBuilder()
            .setId(request.getPinId())
            .setSnapshot(request.getSnapshot())
            .setStartTimestamp(leadership.encodeLifetimeStart(oracleTimestamp))
            .setExpiryHorizon(releases ? 0 : oracleTimestamp + Timestamps.toInterval(delay));
    leadership.proposals.propose(
        Command.newBuilder().setPin(pin),
        _ -> {
          if (releases || request.getSnapshot() >= leadership.state.getHorizon()) {
            sendState(responder);
          } else {
            refuseExpired(responder);
          }
        });
  }

  /**
   * A replica that has applied the pin and holds no intent at or below its snapshot has everything
   * that will ever commit up to that snapshot. So even a deposed leader's page is correct.
   */
  private void readPage(PageRequest request, SlotSet slots, Responder responder) {
    Pin pin = table.pins.get(createPinKey(request.getPinId(), slots));
    if (pin == null) {
      refuseExpired(responder);
      return;
    }
    long snapshot = pin.getSnapshot();
    var scope = CursorScope.ofBackup(slots.remainder(), snapshot, request.getReadsOutcomes());
    // mutation cursor-page-scope: replace condition with `false`
    if (!scope.acceptsCursor(request.getCursor())) {
      leadership.sendRefusal(
          responder,
          RefusalCode.INVALID_ARGUMENT,
          "cursor must come from a page with the same shard, snapshot and reads_outcomes");
      return;
    }
    // mutation transaction-backup-intents: replace condition with `false`
    if (leadership.state.validatedIntents.findMinCommitTimestamp() <= snapshot) {
      leadership.sendRefusal(
          responder,
          RefusalCode.UNAVAILABLE,
          "shard %d has unsettled intents at or below the snapshot".formatted(leadership.shard));
      return;
    }
    Consumer<BackupPage> sendPage =
        leadership.guardCallback(
            loaded -> {
              BackupPage page = selectSlots(loaded, slots);
              // mutation repair-lost-value-backup: replace `!request.getSkipsLostValues()` with
              // `false`
              if (snapshot < leadership.state.getHorizon()) {
                refuseExpired(responder);
              } else if (page.getLostKeysCount() > 0 && !request.getSkipsLostValues()) {
                responder.sendResponse(
                    Response.newBuilder()
                        .setRefusal(LostValues.createRefusal(page.getLostKeys(0)))
                        .build());
              } else {
                BackupPage.Builder result = dropLaterCommits(page, snapshot);
                if (!page.getCursor().isEmpty()) {
                  result.setCursor(scope.encodeCursor(page.getCursor()));
                }
                responder.sendResponse(Response.newBuilder().setBackupPage(result).build());
              }
            });
    ByteString position = CursorScope.getPosition(request.getCursor());
    if (request.getReadsOutcomes()) {
      leadership.store.readOutcomePage(position, request.getSizeBytes(), sendPage);
    } else {
      leadership.store.readRecordPage(snapshot, position, request.getSizeBytes(), sendPage);
    }
  }

  private BackupPage selectSlots(BackupPage page, SlotSet slots) {
    // mutation split-page-requested-slots: replace condition with `true`
    if (slots.modulus() <= leadership.state.splits.getSlots().modulus()) {
      return page;
    }
    var result = BackupPage.newBuilder().setCursor(page.getCursor());
    page.getRecordsList().stream()
        .filter(record -> slots.containsKey(record.getKey()))
        .forEach(result::addRecords);
    page.getOutcomesList().stream()
        .filter(outcome -> slots.containsId(outcome.getId()))
        .forEach(result::addOutcomes);
    page.getLostKeysList().stream().filter(slots::containsKey).forEach(result::addLostKeys);
    return result.build();
  }

  /** An abort agrees with the data of every snapshot, so all aborts stay. */
  private static BackupPage.Builder dropLaterCommits(BackupPage page, long snapshot) {
    return page.toBuilder()
        .clearOutcomes()
        .addAllOutcomes(
            page.getOutcomesList().stream()
                .filter(outcome -> outcome.getCommitTimestamp() <= snapshot)
                .toList());
  }

  /** The command that sent an old request may have failed, and the cluster be in use since. */
  private void beginIfRecent(
      RestoreRequest request,
      long observedTimestamp,
      BooleanSupplier isActive,
      Responder responder) {
    if (observedTimestamp == 0) {
      beginRestore(request, observedTimestamp, responder);
      return;
    }
    leadership.timestampClient.fetchTimestamp(
        isActive,
        oracleTimestamp -> {
          // mutation restore-begin-age: replace condition with `false`
          if (oracleTimestamp - observedTimestamp > MAX_BEGIN_AGE) {
            sendConfirmedState(responder);
          } else {
            beginRestore(request, observedTimestamp, responder);
          }
        });
  }

  /**
   * Running commits and cached keys assume an empty shard. So the command is this leader's last,
   * and {@link Shard} then replaces the leader's state as if the term had changed.
   */
  private void beginRestore(RestoreRequest request, long observedTimestamp, Responder responder) {
    MaintenanceState state = table.getState();
    // A rerun must supersede the cancellation of an earlier run, which may be in transit.
    boolean isRerun =
        !state.getWritten()
            && state.getBackupId().equals(request.getBackupId())
            && observedTimestamp > state.getRestoreTimestamp();
    if (observedTimestamp >= state.getRestoreTimestamp() && (table.canBeginRestore() || isRerun)) {
      proposeCommand(
          Command.newBuilder().setRestore(request).setObservedTimestamp(observedTimestamp),
          responder);
      // mutation transaction-restore-new-leader: delete statement
      leadership.proposals.closeQueue();
    } else {
      sendConfirmedState(responder);
    }
  }

  /** Like beginRestore, it ends this leader's running commits, so no final record follows it. */
  private void raiseFenceEpoch(long epoch, String archive, Responder responder) {
    proposeCommand(
        Command.newBuilder().setRaiseFenceEpoch(epoch).setFenceArchive(archive), responder);
    // mutation standby-fence-new-leader: replace condition with `false`
    if (epoch > table.getState().getFenceEpoch()) {
      leadership.proposals.closeQueue();
    }
  }

  private void applyBatch(RestoreRequest request, Responder responder) {
    ChangeBatch batch = request.getApply();
    DiskShortage shortage = leadership.log.getDiskShortage();
    if (!request.getBackupId().equals(table.getState().getBackupId())) {
      sendConfirmedState(responder);
    } else if (shortage != null && !table.getState().getPromoting()) {
      leadership.sendRefusal(
          responder, RefusalCode.DISK_FULL, shortage.describeShortage(leadership.shard));
    } else if (batch.getTransactionsList().stream().allMatch(this::belongsToShard)) {
      if (!replayer.tryReplayBatch(batch, responder, () -> sendState(responder))) {
        // mutation standby-stale-position: replace statement with `sendState(responder);`
        sendConfirmedState(responder);
      }
    } else {
      leadership.sendRefusal(
          responder,
          RefusalCode.INVALID_ARGUMENT,
          "apply has content outside shard %d".formatted(leadership.shard));
    }
  }

  private boolean belongsToShard(FeedTransaction transaction) {
    ProtocolContext context = leadership.context;
    return (!transaction.hasOutcome()
            || context.getHomeShard(transaction.getOutcome().getId()) == leadership.shard)
        && transaction.getChangesList().stream()
            .allMatch(
                change -> context.getShard(change.getKey().getPartition()) == leadership.shard);
  }

  private void finishRestore(RestoreRequest request, long oracleTimestamp, Responder responder) {
    long horizon = request.getFinish().getHorizon();
    if (horizon > oracleTimestamp || horizon <= table.getState().getBackupSnapshot()) {
      leadership.sendRefusal(
          responder,
          RefusalCode.INVALID_ARGUMENT,
          "horizon is %d; expected an oracle timestamp from describe".formatted(horizon));
      return;
    }
    long minTimestamp = request.getFinish().getMinTimestamp();
    if (oracleTimestamp < minTimestamp
        && table.isRestoring()
        && request.getBackupId().equals(table.getState().getBackupId())) {
      leadership.timestampClient.reportUsedTimestamp(
          Timestamps.findOracleTimestampAbove(
              minTimestamp, Timestamps.getResidue(oracleTimestamp)));
      leadership.sendRefusal(
          responder,
          RefusalCode.UNAVAILABLE,
          "the timestamp oracle has not passed min_timestamp yet");
      return;
    }
    leadership.raiseFloor(oracleTimestamp);
    proposeCommand(Command.newBuilder().setRestore(request), responder);
  }

  /** Returns false after refusing a page with content of another shard or a later snapshot. */
  private boolean checkPage(BackupPage page, Responder responder) {
    DiskShortage shortage = leadership.log.getDiskShortage();
    if (shortage != null && page.getSerializedSize() > 0) {
      leadership.sendRefusal(
          responder, RefusalCode.DISK_FULL, shortage.describeShortage(leadership.shard));
      return false;
    }
    long snapshot = table.getState().getBackupSnapshot();
    ProtocolContext context = leadership.context;
    boolean valid = true;
    for (KeyRecord keyRecord : page.getRecordsList()) {
      valid &=
          context.getShard(keyRecord.getKey().getPartition()) == leadership.shard
              && keyRecord.getVersion().getTimestamp() <= snapshot;
    }
    for (StoredOutcome outcome : page.getOutcomesList()) {
      valid &=
          context.getHomeShard(outcome.getId()) == leadership.shard
              && outcome.getCommitTimestamp() <= snapshot;
    }
    if (!valid) {
      leadership.sendRefusal(
          responder,
          RefusalCode.INVALID_ARGUMENT,
          "load has content outside shard %d or above the backup's snapshot, %d"
              .formatted(leadership.shard, snapshot));
    }
    return valid;
  }

  private void proposeCommand(Command.Builder command, Responder responder) {
    leadership.proposals.propose(command, _ -> sendState(responder));
  }

  /** For a request that proposes nothing. A deposed leader would return an earlier state. */
  private void sendConfirmedState(Responder responder) {
    leadership.confirmLeadership(() -> sendState(responder));
  }

  private void sendState(Responder responder) {
    responder.sendResponse(Response.newBuilder().setMaintenanceState(describeState()).build());
  }

  private void refuseExpired(Responder responder) {
    leadership.sendRefusal(
        responder,
        RefusalCode.SNAPSHOT_EXPIRED,
        "the snapshot's pin on shard %d has expired, because it was not renewed or a disk had no space for it"
            .formatted(leadership.shard));
  }

  private String describeRestore() {
    if (table.isStandby()) {
      return "shard %d belongs to a standby cluster, which serves only after 'cedartx standby promote'"
          .formatted(leadership.shard);
    }
    return "shard %d is being restored from a backup; if the restore was interrupted, run it again"
        .formatted(leadership.shard);
  }
}
