package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.proto.RefusalCode.INVALID_ARGUMENT;
import static io.cedarleaf.tx.api.proto.RefusalCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.DateCorrection;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StandbyStart;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.storage.shard.ShardStore.Expiry;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.maintenance.ChangeWindow;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One shard of a standby, whose loaded counter is 7, and whose primary's clock is a year ahead. */
class StandbyTest extends Scenario {
  private static final long DAY = Timestamps.toInterval(Duration.ofDays(1));

  private final long start = takeSnapshot() + 365 * DAY;
  private final RestoreRequest.Builder load =
      RestoreRequest.newBuilder()
          .setLoad(
              BackupPage.newBuilder()
                  .addRecords(
                      KeyRecord.newBuilder()
                          .setKey(HOME_KEY)
                          .setKind(RecordKind.COUNTER)
                          .setVersion(Versions.ofTimestamp(start))
                          .setCounter(7)));
  private MaintenanceState state = MaintenanceState.getDefaultInstance();
  private long transactionCount;

  @BeforeEach
  void startFollowing() {
    runRestore(RestoreRequest.newBuilder().setBeginSnapshot(start));
    runRestore(load);
    runRestore(
        RestoreRequest.newBuilder().setFollow(StandbyStart.newBuilder().setTimestamp(start)));
  }

  @Test
  @DetectsMutation(name = "standby-outcomes", rule = "A standby stores the primary's outcomes.")
  @DetectsMutation(
      name = "standby-promotion-snapshot",
      rule = "A promoted standby commits only above the primary's timestamps.")
  void servesOnlyAfterPromotionAndAppliesAResentIdOnce() {
    var outcome = StoredOutcome.newBuilder().setId(id).setCommitTimestamp(start + DAY);
    applyBatch(DAY, createAdd(DAY).setId(id).setOutcome(outcome));
    startCommit(HOME, add(HOME_KEY, 1)).awaitRefusal(UNAVAILABLE);
    startRead(HOME_KEY).awaitRefusal(UNAVAILABLE);
    startGetStatus().awaitRefusal(UNAVAILABLE);
    home.getLeader().writeCheckpoint();
    home.replaceLeader();
    promoteAt(DAY);

    assertThat(takeSnapshot()).isGreaterThan(start + DAY);
    assertThat(startCommit(id, add(HOME_KEY, 1)).awaitCommit()).isEqualTo(start + DAY);
    commit(HOME, add(HOME_KEY, 1));
    assertThat(read(HOME_KEY).getCounter()).isEqualTo(9);
  }

  @Test
  void lagExcludesTheLeadOfThePrimarysTimestamps() {
    runRestore(createCorrection(start, 365 * DAY));
    home.getLeader().writeCheckpoint();
    home.replicas.forEach(TestReplica::restartStateMachine);
    home.replaceLeader();
    cluster.advanceMillis(100_000);
    assertThat(getLagMillis()).isBetween(98_000L, 103_000L);

    // Timestamps that are ahead lose 10%, so these are those of 50 s.
    applyBatch(Timestamps.toInterval(Duration.ofSeconds(45)));
    assertThat(getLagMillis()).isBetween(48_000L, 53_000L);

    // The position precedes this correction, which is 50 s old.
    runRestore(
        createCorrection(start + DAY, 366 * DAY - Timestamps.toInterval(Duration.ofSeconds(50))));
    assertThat(getLagMillis()).isBetween(48_000L, 53_000L);
  }

  /** The primary has no correction to pass on while its clocks are still ahead. */
  @Test
  void lagGrowsWhileThePrimarysClocksAreAhead() {
    assertLagGrowsWithoutBatches();
  }

  @Test
  void lagGrowsAtVersion1AfterThePrimarysClocksAreCorrected() {
    home.replicas.forEach(replica -> replica.groupVersion = ClusterVersionNumbers.VERSION_2 - 1);
    startRestore(createCorrection(start, 365 * DAY)).awaitResponse();

    assertLagGrowsWithoutBatches();
  }

  private void assertLagGrowsWithoutBatches() {
    cluster.advanceMillis(100_000);
    long lagMillis = getLagMillis();

    KnownBug.expectFailure(
        "P967",
        "lagMillis",
        () -> assertThat(lagMillis).as("lagMillis").isGreaterThanOrEqualTo(98_000L));
  }

  @Test
  void version1StoresNoCorrection() {
    home.replicas.forEach(replica -> replica.groupVersion = ClusterVersionNumbers.VERSION_2 - 1);

    assertThat(startRestore(createCorrection(start, DAY)).awaitResponse().hasRefusal()).isTrue();
  }

  private RestoreRequest.Builder createCorrection(long timestamp, long leadInterval) {
    var correction =
        DateCorrection.newBuilder().setTimestamp(timestamp).setLeadInterval(leadInterval);
    return RestoreRequest.newBuilder()
        .setFollow(StandbyStart.newBuilder().setTimestamp(start).setPrimaryCorrection(correction));
  }

  private long getLagMillis() {
    return home.getLeader().getStatus().getStandbyLagMillis();
  }

  @Test
  @DetectsMutation(
      name = "standby-position",
      rule = "A standby applies a batch only at its position.")
  void repeatedAndEarlyBatchesHaveNoEffect() {
    RestoreRequest.Builder first = createBatch(10, createAdd(5));
    runRestore(first);
    RestoreRequest.Builder third = createBatch(30, createAdd(25));
    third.getApplyBuilder().setStart(createBound(20));

    assertThat(runRestore(third).getStandbyPosition()).isEqualTo(createBound(10));
    runRestore(first);
    promoteAt(10);
    assertThat(read(HOME_KEY).getCounter()).isEqualTo(8);
  }

  @Test
  @DetectsMutation(name = "standby-delayed-load", rule = "A standby ignores a delayed page.")
  @DetectsMutation(name = "standby-garbage", rule = "A standby collects what is deleted.")
  void deletedKeyIsErasedAndStaysDeleted() {
    applyBatch(10, createTransaction(5, createChange(Operation.DELETE)));
    home.getLeader().writeCheckpoint();
    applyBatch(20);
    cluster.advanceMillis(1_000);
    runRestore(load);

    List<Response> responses = new ArrayList<>();
    home.getLeader()
        .store
        .readRecords(
            ReadRequest.newBuilder().setSnapshot(start).addKeys(HOME_KEY).build(), responses::add);
    cluster.advanceMillis(50);
    assertThat(responses.getFirst().getReadResult().getRecords(0).getKind())
        .isEqualTo(RecordKind.ABSENT);
  }

  @Test
  @DetectsMutation(
      name = "standby-promotion-bound",
      rule = "A promoting standby applies nothing above the promotion's timestamp.")
  void promotionStopsARunningBatch() {
    home.getLeader().holdLoads("loadHead");
    PendingResponse running = startRestore(createBatch(10, createAdd(5)));
    runRestore(RestoreRequest.newBuilder().setPromoteTimestamp(0));
    home.getLeader().releaseLoads();

    assertThat(running.awaitResponse().getMaintenanceState().getStandbyPosition())
        .isEqualTo(createBound(0));
    runRestore(RestoreRequest.newBuilder().setPromoteTimestamp(start + 6));
    assertThat(applyBatch(10, createAdd(5), createAdd(8))).isEqualTo(createBound(0));
    assertThat(applyBatch(6, createAdd(5))).isEqualTo(createBound(6));
  }

  @Test
  @DetectsMutation(name = "standby-one-promotion", rule = "The first promotion timestamp is final.")
  @DetectsMutation(
      name = "standby-early-finish",
      rule = "A standby serves only once it has reached the promotion's timestamp.")
  void finishesOnlyAtTheFirstPromotionTimestamp() {
    assertThat(finishRestore().getRestoring()).isTrue();
    runRestore(RestoreRequest.newBuilder().setPromoteTimestamp(start + 10));
    runRestore(RestoreRequest.newBuilder().setPromoteTimestamp(start + 20));
    assertThat(state.getPromotionTimestamp()).isEqualTo(start + 10);
    assertThat(finishRestore().getRestoring()).isTrue();
    applyBatch(10);
    assertThat(finishRestore().getRestoring()).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "standby-pending-range",
      rule = "A standby writes a key of a deleted range only after its tombstone.")
  void addAfterRangeDeletionStartsAtZero() {
    FeedTransaction.Builder addition = createAdd(8);
    applyBatch(
        10,
        createTransaction(5, ItemRange.ofPrefix(HOME_KEY.getPartition(), "").createDeletion()),
        addition);
    cluster.advanceMillis(100);
    if (!state.getStandbyPosition().equals(createBound(10))) {
      applyBatch(10, addition);
    }
    promoteAt(10);

    assertThat(read(HOME_KEY).getCounter()).isOne();
  }

  @Test
  @DetectsMutation(
      name = "standby-fold-timestamp",
      rule = "A standby folds a counter only at a timestamp whose adds it has all applied.")
  void foldKeepsTheAddsThatShareATimestamp() {
    applyBatch(
        30,
        IntStream.range(0, 60)
            .mapToObj(index -> createAdd(1 + index / 3))
            .toArray(FeedTransaction.Builder[]::new));
    home.getLeader().store.invalidateHeads();
    promoteAt(30);

    assertThat(read(HOME_KEY).getCounter()).isEqualTo(67);
  }

  @Test
  @DetectsMutation(
      name = "standby-expiry-removal",
      rule = "A standby removes the expiry of a value that is replaced.")
  void keepsOnlyTheNewestExpiry() {
    applyBatch(
        10,
        createTransaction(2, createChange(Operation.PUT).setValue(OLD).setExpiresAt(start + DAY)),
        createTransaction(
            4, createChange(Operation.PUT).setValue(NEW).setExpiresAt(start + 2 * DAY)));
    promoteAt(10);

    List<Expiry> expiries = new ArrayList<>();
    home.getLeader().store.loadExpiries(10, expiries::addAll);
    cluster.advanceMillis(50);
    assertThat(expiries).extracting(Expiry::expiresAt).containsExactly(start + 2 * DAY);
    assertThat(read(HOME_KEY).getValue()).isEqualTo(NEW);
  }

  @Test
  @DetectsMutation(
      name = "size-restore-deletes",
      rule = "A standby deletes a key before a change with follows_deletion.")
  @DetectsMutation(
      name = "size-standby-batch",
      rule = "A batch is compact if its plain form would exceed the limit of a request.")
  void batchOfALargeTransactionHasEachKeyOnce() {
    FeedTransaction.Builder transaction =
        createTransaction(5, ItemRange.ofPrefix(HOME_KEY.getPartition(), "").createDeletion());
    for (int index = 0; index <= 7_000; index++) {
      Key key = index == 0 ? HOME_KEY : createLongKey(index);
      transaction
          .addChanges(createChange(Operation.DELETE).setKey(key))
          .addChanges(createChange(Operation.ADD).setKey(key).setDelta(1));
    }

    ChangeBatch batch = createWindowBatch(transaction);

    assertThat(batch.getSerializedSize()).isLessThan(Limits.MAX_TRANSACTION_BYTES);
    runRestore(RestoreRequest.newBuilder().setApply(batch));
    promoteAt(10);
    assertThat(read(HOME_KEY).getCounter()).isOne();
  }

  @Test
  @DetectsMutation(
      name = "size-batch-gate",
      rule = "A standby at cluster version 1 gets no batch in the compact form.")
  void version1GetsOnlyThePlainForm() {
    cluster.publishMap(cluster.getMap().toBuilder().clearVersions());
    FeedTransaction.Builder transaction =
        createTransaction(5, ItemRange.ofPrefix(HOME_KEY.getPartition(), "").createDeletion())
            .addChanges(createChange(Operation.ADD).setDelta(1).setFollowsDeletion(true));

    startRestore(createBatch(10, transaction)).awaitRefusal(RefusalCode.LIMIT_EXCEEDED);

    runRestore(RestoreRequest.newBuilder().setApply(createWindowBatch(transaction)));
    promoteAt(10);
    assertThat(read(HOME_KEY).getCounter()).isOne();
  }

  @Test
  @DetectsMutation(
      name = "restore-abort-delay-gate",
      rule = "A standby at cluster version 1 stores no abort_delay, which release 0.8.0 drops.")
  void version1StoresTheDelayOfAnAbortInItsTimestamp() {
    cluster.publishMap(cluster.getMap().toBuilder().clearVersions());
    var abort =
        StoredOutcome.newBuilder()
            .setId(id)
            .setAbort(Outcome.newBuilder().setStatus(TransactionStatus.ABORTED))
            .setAbortTimestamp(start + 5)
            .setAbortDelay(7);
    applyBatch(10, createAdd(5).clearChanges().setId(id).setOutcome(abort));

    List<StoredOutcome> outcomes = new ArrayList<>();
    home.getLeader()
        .store
        .readOutcomePage(ByteString.EMPTY, 1_000, page -> outcomes.addAll(page.getOutcomesList()));
    cluster.advanceMillis(10);
    assertThat(outcomes)
        .containsExactly(abort.setAbortTimestamp(start + 12).clearAbortDelay().build());
  }

  @Test
  @DetectsMutation(
      name = "size-replay-entry",
      rule = "A standby's leader proposes no batch that a follower of release 0.8.0 would drop.")
  void version1RefusesABatchAboveTheFrameLimit() {
    Change.Builder put = createChange(Operation.PUT).setExpiresAt(start + DAY);
    applyBatch(10, createLongKeyChanges(5, 5_500, put));
    home.replicas.forEach(replica -> replica.groupVersion = 1);
    RestoreRequest.Builder renewal = createBatch(20, createLongKeyChanges(15, 5_500, put));

    startRestore(renewal).awaitRefusal(RefusalCode.LIMIT_EXCEEDED);

    home.replicas.forEach(replica -> replica.groupVersion = 2);
    assertThat(runRestore(renewal).getStandbyPosition()).isEqualTo(createBound(20));
  }

  @Test
  @DetectsMutation(name = "size-replay-folds", rule = "The folds of a batch have a bounded size.")
  void foldsDoNotDoubleTheEntry() {
    Change.Builder addition = createChange(Operation.ADD).setDelta(1);
    for (int offset = 1; offset <= OPTIONS.foldDeltaCount(); offset++) {
      applyBatch(offset, createLongKeyChanges(offset, 600, addition));
    }
    home.holdCommits();
    RestoreRequest.Builder batch = createBatch(100, createLongKeyChanges(100, 600, addition));
    startRestore(batch);
    cluster.advanceMillis(100);

    int batchBytes = batch.getApply().getSerializedSize();
    assertThat(home.getLeader().uncommittedEntries.stream().mapToInt(ByteString::size).sum())
        .isBetween(batchBytes + (1 << 19), batchBytes + (3 << 19));
  }

  @Test
  void lostValueLeavesItsKeyAbsent() {
    applyBatch(10, createTransaction(2, createChange(Operation.PUT).setValueLost(true)));
    promoteAt(10);

    assertThat(read(HOME_KEY).getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void refusesMalformedBatches() {
    for (RestoreRequest.Builder batch :
        List.of(
            createBatch(10, createAdd(0)),
            createBatch(10, createAdd(11)),
            createBatch(10, createAdd(5), createAdd(4)),
            createBatch(10, createTransaction(5, createChange(Operation.CHECK))),
            createBatch(10, createTransaction(5, createChange(Operation.TRIM))),
            createBatch(10, createTransaction(5, createChange(Operation.PUT).setExpiresAt(1))),
            createBatch(10, createTransaction(5, createChange(Operation.ADD).setKey(KEY))))) {
      startRestore(batch).awaitRefusal(INVALID_ARGUMENT);
    }
  }

  @Test
  @DetectsMutation(
      name = "standby-stale-position",
      rule = "A deposed leader does not answer a batch with its earlier position.")
  void deposedLeaderReturnsNoPosition() {
    home.deposeLeader();
    applyBatch(10, createAdd(5));
    var request =
        MaintenanceRequest.newBuilder()
            .setShard(HOME)
            .setRestore(createBatch(20, createAdd(15)).setBackupId("backup"));

    Response response =
        submit(cluster.addStaleGateway(), Request.newBuilder().setMaintenance(request))
            .awaitResponse();

    assertThat(response.getMaintenanceState().getStandbyPosition()).isEqualTo(createBound(20));
  }

  @Test
  @DetectsMutation(
      name = "standby-abandoned-promotion",
      rule = "A delayed request of an abandoned promotion has no effect.")
  @DetectsMutation(
      name = "standby-resume-decided",
      rule = "A promotion that has its timestamp cannot be abandoned.")
  void promotionCanBeAbandonedOnlyUntilItHasItsTimestamp() {
    runRestore(RestoreRequest.newBuilder().setPromoteTimestamp(0));
    var resumption = RestoreRequest.newBuilder().setResume(true).setPromotionEpoch(1);
    runRestore(resumption);
    runRestore(RestoreRequest.newBuilder().setPromoteTimestamp(start + 5));
    assertThat(applyBatch(10, createAdd(7))).isEqualTo(createBound(10));

    var promotion = RestoreRequest.newBuilder().setPromotionEpoch(1);
    runRestore(promotion.setPromoteTimestamp(0));
    assertThat(runRestore(resumption).getPromoting()).isTrue();
    runRestore(promotion.setPromoteTimestamp(start + 10));
    assertThat(runRestore(resumption.setPromotionEpoch(2)).getPromoting()).isTrue();
    assertThat(finishRestore().getRestoring()).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "restore-loss-term",
      rule = "A shard that may have lost pages ignores the end of their load.")
  void loadDoesNotEndAfterADataLoss() {
    var begin = RestoreRequest.newBuilder().setBackupId("backup").setBeginSnapshot(start);
    long lossTerm = runOnParticipant(begin).getLossTerm();
    participant.detachFollowers();
    runOnParticipant(begin.clone().setLoad(BackupPage.getDefaultInstance()));
    participant.recoverWithLoss(DataLoss.newBuilder());
    cluster.publishLoss(PARTICIPANT);

    var follow = begin.clone().setFollow(StandbyStart.newBuilder().setTimestamp(start));
    MaintenanceState unchanged = runOnParticipant(follow.setExpectedLossTerm(lossTerm));
    assertThat(unchanged.hasStandbyPosition()).isFalse();
    follow.setExpectedLossTerm(unchanged.getLossTerm());
    assertThat(runOnParticipant(follow).hasStandbyPosition()).isTrue();
  }

  private MaintenanceState runOnParticipant(RestoreRequest.Builder restore) {
    return runMaintenance(PARTICIPANT, MaintenanceRequest.newBuilder().setRestore(restore));
  }

  private static Change.Builder createChange(Operation operation) {
    return Change.newBuilder().setOperation(operation).setKey(HOME_KEY);
  }

  private static Key createLongKey(int index) {
    return Steps.key(HOME_KEY.getPartition(), index + "k".repeat(4_000));
  }

  private FeedTransaction.Builder createLongKeyChanges(
      long offset, int keyCount, Change.Builder change) {
    FeedTransaction.Builder transaction = createTransaction(offset, change).clearChanges();
    IntStream.range(0, keyCount)
        .forEach(index -> transaction.addChanges(change.setKey(createLongKey(index))));
    return transaction;
  }

  /** Returns the batch up to the offset 10 that a follower sends for transaction. */
  private ChangeBatch createWindowBatch(FeedTransaction.Builder transaction) {
    var window = new ChangeWindow(ShardMap.of(cluster.getMap()), start, start + 10, Long.MAX_VALUE);
    window.addTransaction(transaction.build());
    return window.createBatch(HOME, state.getStandbyPosition());
  }

  private FeedTransaction.Builder createAdd(long offset) {
    return createTransaction(offset, createChange(Operation.ADD).setDelta(1));
  }

  /** Each offset in this class is relative to start. */
  private FeedTransaction.Builder createTransaction(long offset, Change.Builder change) {
    return FeedTransaction.newBuilder()
        .setId(TransactionIds.createId(0, ++transactionCount))
        .setCommitTimestamp(start + offset)
        .addChanges(change);
  }

  private EntryPosition createBound(long offset) {
    return FeedPosition.createBoundAbove(start + offset);
  }

  private RestoreRequest.Builder createBatch(
      long endOffset, FeedTransaction.Builder... transactions) {
    var batch =
        ChangeBatch.newBuilder()
            .setStart(state.getStandbyPosition())
            .setEnd(createBound(endOffset));
    List.of(transactions).forEach(batch::addTransactions);
    return RestoreRequest.newBuilder().setApply(batch);
  }

  private EntryPosition applyBatch(long endOffset, FeedTransaction.Builder... transactions) {
    return runRestore(createBatch(endOffset, transactions)).getStandbyPosition();
  }

  private void promoteAt(long offset) {
    runRestore(RestoreRequest.newBuilder().setPromoteTimestamp(start + offset));
    assertThat(finishRestore().getRestoring()).isFalse();
  }

  private MaintenanceState finishRestore() {
    MaintenanceRequest.Builder describe = MaintenanceRequest.newBuilder().setDescribe(true);
    startMaintenance(HOME, describe).awaitResponse();
    cluster.advanceMillis(50);
    var finish =
        RestoreFinish.newBuilder().setHorizon(runMaintenance(HOME, describe).getOracleTimestamp());
    return runRestore(RestoreRequest.newBuilder().setFinish(finish));
  }

  private PendingResponse startRestore(RestoreRequest.Builder restore) {
    return startMaintenance(
        HOME, MaintenanceRequest.newBuilder().setRestore(restore.setBackupId("backup")));
  }

  private MaintenanceState runRestore(RestoreRequest.Builder restore) {
    state =
        runMaintenance(
            HOME, MaintenanceRequest.newBuilder().setRestore(restore.setBackupId("backup")));
    return state;
  }
}
