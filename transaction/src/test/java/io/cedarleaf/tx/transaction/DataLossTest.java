package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isFrom;
import static io.cedarleaf.tx.transaction.TestNetwork.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.UnresolvedTransaction;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Transactions after a recovery that has discarded commits, while the lost leader still runs. */
class DataLossTest extends Scenario {
  private static final long CLEANUP_MILLIS = 4_000;

  @Test
  @DetectsMutation(
      name = "loss-wait-for-map",
      rule = "A recovered shard serves only once the map has its loss.")
  void servesOnlyOnceTheMapHasTheLoss() {
    loseCommits(PARTICIPANT);
    cluster.advanceMillis(1_000);
    assertThat(participant.getLeader().getStatus().getServing()).isFalse();

    cluster.publishLoss(PARTICIPANT);
    assertThat(participant.getLeader().getStatus().getServing()).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "loss-timestamp-version",
      rule = "A loop accepts an oracle timestamp only if its map has every loss.")
  @DetectsMutation(
      name = "loss-stop-leader",
      rule = "A leader from before a loss in the map stops.")
  void lostLeaderCommitsNothingWithOrWithoutTheNewMap() {
    TestReplica lostLeader = loseCommits(PARTICIPANT);
    ClusterMap map = cluster.publishLoss(PARTICIPANT, lostLeader.node);
    Filter probes = network.hold(isCall(Call.BodyCase.PROBE, PARTICIPANT));

    PendingResponse commit =
        submit(lostLeader.node, createCommit(createId(PARTICIPANT), add(KEY, 1)));
    cluster.advanceMillis(500);
    assertThat(commit.isDone()).isFalse();
    lostLeader.node.service.updateMap(map);
    probes.remove();

    commit.awaitCommit();
    assertThat(lostLeader.getStatus().getServing()).isFalse();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "loss-repeat-attempt",
      rule = "An attempt from before a loss is repeated.")
  void repeatsAttemptThatLostLeaderHasValidated() {
    TestReplica lostLeader = loseCommits(PARTICIPANT);
    ClusterMap map = cluster.publishLoss(PARTICIPANT, lostLeader.node, home.getLeader().node);

    PendingResponse commit =
        submit(home.getLeader().node, createCommit(createId(HOME), add(KEY, 1)));
    assertThat(lostLeader.getStatus().getValidatedIntentCount()).isOne();
    home.getLeader().node.service.updateMap(map);

    commit.awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "loss-clear-watermark",
      rule = "A home discards a watermark from before a loss.")
  void discardsWatermarkFromBeforeTheLoss() {
    // Starts the interval of a second during which the home only collects watermarks.
    commit(HOME, add(OTHER_KEY, 1));
    cluster.advanceMillis(20);
    participant.detachFollowers();
    for (int count = 0; count < 20; count++) {
      commit(HOME, add(KEY, 10));
    }
    participant.recoverWithLoss(DataLoss.newBuilder());
    cluster.publishLoss(PARTICIPANT);

    assertNextCommitSurvivesCleanup(() -> {});
  }

  @Test
  @DetectsMutation(name = "loss-drop-reply", rule = "A reply from before a loss is dropped.")
  void ignoresDelayedWatermarkOfLostLeader() {
    participant.detachFollowers();
    for (int count = 0; count < 20; count++) {
      commit(PARTICIPANT, add(KEY, 10));
    }
    commit(HOME, add(KEY, 10));
    Filter replies = network.hold(isFrom(participant.getLeader()).and(isTo(home.getLeader())));
    cluster.advanceMillis(CLEANUP_MILLIS);
    TestReplica lostLeader = participant.recoverWithLoss(DataLoss.newBuilder());
    network.hold(isCall(Call.BodyCase.GET_WATERMARK, PARTICIPANT));
    cluster.publishLoss(PARTICIPANT, lostLeader.node);

    assertNextCommitSurvivesCleanup(replies::release);
  }

  @Test
  @DetectsMutation(
      name = "loss-refuse-validation",
      rule = "A home validates only if it knows of the loss.")
  void refusesValidationByHomeThatDoesNotKnowTheLoss() {
    loseCommits(PARTICIPANT);
    TestNode homeNode = home.getLeader().node;
    cluster.publishLoss(PARTICIPANT, homeNode);
    TestReplica leader = participant.getLeader();
    homeNode.service.updateLeader(PARTICIPANT, leader.leaderId, leader.term);

    submit(homeNode, createCommit(createId(HOME), add(KEY, 1)));

    assertThat(leader.getStatus().getValidatedIntentCount()).isZero();
  }

  @Test
  @DetectsMutation(
      name = "loss-earlier-abort",
      rule = "An abort drops no intent of a later generation.")
  void lostAbortDoesNotDropIntentOfLaterCommit() {
    home.detachFollowers();
    Filter replies = holdValidatedReplies(PARTICIPANT);
    Filter drops = network.hold(isCall(Call.BodyCase.DROP_INTENTS, PARTICIPANT));
    startCommit(id, add(KEY, 1));
    startAbort().awaitAbort(AbortReason.ABORT_REASON_REQUESTED);
    replies.remove();
    home.recoverWithLoss(DataLoss.newBuilder());
    cluster.publishLoss(HOME);

    holdResolutions(PARTICIPANT);
    startCommit(id, add(KEY, 1)).awaitCommit();
    assertThat(drops.getMessageCount()).isPositive();
    drops.release();

    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(name = "loss-horizons", rule = "A loss raises both horizons.")
  @DetectsMutation(name = "loss-pins", rule = "A loss removes all pins.")
  void expiresSnapshotsConditionsAndPinsFromBeforeTheLoss() {
    long snapshot = takeSnapshot();
    Step staged = stage(0, put(KEY, NEW, Version.newBuilder().setAbsentSince(snapshot).build()));
    var pin = PinRequest.newBuilder().setPinId(id).setSnapshot(snapshot).setLifetimeSeconds(60);
    runMaintenance(PARTICIPANT, MaintenanceRequest.newBuilder().setPin(pin));
    loseCommits(PARTICIPANT);
    cluster.publishLoss(PARTICIPANT);

    submit(createRead(snapshot, KEY)).awaitRefusal(RefusalCode.SNAPSHOT_EXPIRED);
    startCommit(id, staged).awaitAbort(AbortReason.ABORT_REASON_SNAPSHOT_EXPIRED);
    var page = PageRequest.newBuilder().setPinId(id).setSizeBytes(1_024);
    startMaintenance(PARTICIPANT, MaintenanceRequest.newBuilder().setReadPage(page))
        .awaitRefusal(RefusalCode.SNAPSHOT_EXPIRED);
  }

  @Test
  void laterLeaderExpiresNoSnapshot() {
    loseCommits(PARTICIPANT);
    cluster.publishLoss(PARTICIPANT);
    long version = commit(PARTICIPANT, put(KEY, NEW, ANY));
    participant.replicas.getLast().writeCheckpoint();
    participant.replicas.getLast().restoreCheckpoint();
    participant.replaceLeader();

    assertThat(readAt(version, KEY).getValue()).isEqualTo(NEW);
  }

  @Test
  void readThatWaitsForTheRecoveryGetsAFreshSnapshot() {
    TestReplica lostLeader = loseCommits(PARTICIPANT);
    network.hold(isTo(lostLeader));
    PendingResponse read = startRead(KEY, OTHER_KEY);
    cluster.publishLoss(PARTICIPANT);

    assertThat(read.awaitRecord().getCounter()).isZero();
  }

  @Test
  @DetectsMutation(name = "loss-outcome-horizon", rule = "A loss restores the outcome horizon.")
  void adoptsTheOutcomeHorizonOfTheCluster() {
    home.detachFollowers();
    home.recoverWithLoss(DataLoss.newBuilder().setOutcomeHorizonMillis(1_000));
    cluster.publishLoss(HOME);

    startCommit(id, add(KEY, 1)).awaitRefusal(RefusalCode.EXPIRED);
  }

  /** P407. */
  @Test
  @DetectsMutation(name = "loss-retention", rule = "A loss ends the retention of outcomes.")
  void restoresNoWithdrawnRetentionPeriod() {
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setSetRetentionSeconds(60));
    home.detachFollowers();
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setSetRetentionSeconds(0));
    home.recoverWithLoss(DataLoss.newBuilder());
    cluster.publishLoss(HOME);

    assertThat(
            runMaintenance(HOME, MaintenanceRequest.newBuilder().setDescribe(true))
                .getRetentionSeconds())
        .isZero();
    var setting =
        MaintenanceRequest.newBuilder()
            .setSetRetentionSeconds(90)
            .setObservedTimestamp(takeSnapshot());
    assertThat(runMaintenance(HOME, setting).getRetentionSeconds()).isEqualTo(90);
  }

  @Test
  @DetectsMutation(name = "loss-fence", rule = "A loss restores the fence epoch of the cluster.")
  void adoptsTheFenceOfTheCluster() {
    home.detachFollowers();
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setRaiseFenceEpoch(1));
    runMaintenance(OTHER, MaintenanceRequest.newBuilder().setRaiseFenceEpoch(1));
    long fenceEpoch = cluster.getGroup(OTHER).getLeader().getStatus().getFenceEpoch();
    home.recoverWithLoss(DataLoss.newBuilder().setFenceEpoch(fenceEpoch));
    cluster.publishLoss(HOME);

    assertThat(startRead(HOME_KEY).awaitResponse().getRefusal().getMessage()).contains("fenced");
  }

  @Test
  void keepsAFenceThatOnlyLostReplicasHad() {
    home.detachFollowers();
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setRaiseFenceEpoch(1));
    assertThat(home.getLeader().getStatus().getFenced()).isTrue();
    home.recoverWithLoss(DataLoss.newBuilder());
    cluster.publishLoss(HOME);
    Response response = startRead(HOME_KEY).awaitResponse();

    KnownBug.expectFailure(
        "P407", "read_result", () -> assertThat(response.toString()).contains("fenced"));
  }

  @Test
  void listsBothSidesOfTransactionsThatTheLossSplits() {
    Filter resolutions = holdResolutions(PARTICIPANT);
    startCommit(id, add(KEY, 1)).awaitCommit();
    participant.detachFollowers();
    resolutions.release();
    cluster.advanceMillis(CLEANUP_MILLIS);
    long lostTimestamp = commit(HOME, add(KEY, 10));
    commit(HOME, add(OTHER_KEY, 1));
    participant.recoverWithLoss(DataLoss.newBuilder());
    cluster.publishLoss(PARTICIPANT);

    assertThat(read(KEY).getCounter()).isZero();
    assertThat(listUnresolved(participant))
        .singleElement()
        .matches(intent -> intent.getId().equals(id) && intent.getKeysList().equals(List.of(KEY)));
    assertThat(listUnresolved(home))
        .extracting(UnresolvedTransaction::getCommitTimestamp)
        .containsExactly(lostTimestamp);
  }

  /** The recovery commands omit the later transactions by these fields. */
  @Test
  void separatesTheTransactionsAfterALossByTheStartTimestamp() {
    holdResolutions(PARTICIPANT);
    startCommit(id, add(KEY, 1)).awaitCommit();
    participant.detachFollowers();
    participant.recoverWithLoss(DataLoss.newBuilder());
    cluster.publishLoss(PARTICIPANT);
    long startTimestamp = participant.getLeader().getStatus().getStartTimestamp();
    startCommit(createId(HOME), add(KEY, 1)).awaitCommit();

    for (TestGroup group : List.of(home, participant)) {
      assertThat(listUnresolved(group))
          .anyMatch(transaction -> transaction.getId().equals(id))
          .anyMatch(transaction -> !transaction.getId().equals(id))
          .allMatch(transaction -> transaction.getAttemptTerm() == home.getLeader().term)
          .allMatch(
              transaction ->
                  transaction.getId().equals(id)
                      == (Math.max(
                              transaction.getCommitTimestamp(), transaction.getMinCommitTimestamp())
                          <= startTimestamp));
    }
  }

  @Test
  @DetectsMutation(
      name = "loss-oracle-collected",
      rule = "A recovered oracle passes every collected timestamp.")
  void oracleStartsAboveTheCollectedTimestampAndKeepsItsResidue() {
    oracle.detachFollowers();
    cluster.advanceMillis(10_000);
    long lostOracleTimestamp = takeSnapshot();
    long minTimestamp =
        Timestamps.findOracleTimestampAbove(
            lostOracleTimestamp + Timestamps.toInterval(Duration.ofHours(1)),
            Timestamps.getResidue(lostOracleTimestamp) + 1);
    TestReplica lostLeader =
        oracle.recoverWithLoss(DataLoss.newBuilder().setMinTimestamp(minTimestamp));
    cluster.publishLoss(ORACLE, lostLeader.node);

    long oracleTimestamp = takeSnapshot();
    assertThat(oracleTimestamp).isGreaterThan(minTimestamp);
    assertThat(Timestamps.getResidue(oracleTimestamp))
        .isEqualTo(Timestamps.getResidue(minTimestamp));
  }

  @Test
  @DetectsMutation(
      name = "loss-oracle-wall-clock",
      rule = "A recovered oracle passes the wall clock.")
  void oracleStartsAboveTimestampsThatOnlyLostNodesKnew() {
    oracle.detachFollowers();
    cluster.advanceMillis(10_000);
    // The next leader's own calls only read the host clocks.
    network.hold(
        isCall(MessageType.GET_TIMESTAMP, ORACLE)
            .and(TestNetwork.isFrom(oracle.replicas.get(1)).negate()));
    long lostCeiling = oracle.getLeader().getStatus().getHighestTimestamp();
    oracle.recoverWithLoss(DataLoss.newBuilder());

    assertThat(oracle.getLeader().getStatus().getHighestTimestamp())
        .isGreaterThan(lostCeiling + Timestamps.toInterval(Duration.ofMillis(1_900)));
  }

  private TestReplica loseCommits(int shard) {
    cluster.getGroup(shard).detachFollowers();
    commit(shard, add(createKey(shard, "key"), 100));
    return cluster.getGroup(shard).recoverWithLoss(DataLoss.newBuilder());
  }

  private void assertNextCommitSurvivesCleanup(Runnable afterCommit) {
    holdResolutions(PARTICIPANT);
    Filter settlement = network.hold(isCall(MessageType.SETTLE, HOME));
    commit(HOME, add(KEY, 1));
    afterCommit.run();
    cluster.advanceMillis(CLEANUP_MILLIS);
    settlement.release();

    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  private static List<UnresolvedTransaction> listUnresolved(TestGroup group) {
    return group
        .getLeader()
        .node
        .service
        .listUnresolvedTransactions(Set.of(PARTICIPANT))
        .getTransactionsList();
  }
}
