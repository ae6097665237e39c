package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StandbyStart;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Delivers a copy of each administrative request after its reversal, and expects no effect. A
 * request that is added to the schema needs a case here.
 */
class LateAdministrationTest extends AdministrationTest {
  /** The fields and methods of the schema whose late copies a test delivers. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Delays {
    String[] value();
  }

  private static final int SHARD_COUNT = 3;
  private static final int NODE_ID = 3;
  private static final Duration LATENESS = Duration.ofSeconds(15);

  /** They change no state, or only carry another request. */
  private static final List<String> PASSIVE_REQUESTS =
      List.of(
          "inspect",
          "read",
          "scan",
          "get_cluster_map",
          "list_feeds",
          "read_feed",
          "maintenance",
          "describe",
          "read_page",
          "restore",
          "GetNodeStatus",
          "GetStoredMap",
          "ListUnresolvedTransactions",
          "ChangeMembership");

  /** An outcome is final, and a pin is a lease that ends by itself and changes no answer. */
  private static final List<String> REQUESTS_WITHOUT_REVERSAL =
      List.of("commit", "stage", "get_status", "abort", "pin");

  @BeforeEach
  void startFourNodes() {
    var settings =
        MoveSettings.newBuilder().setRebuildDelayMillis(600_000).setBytesPerSecond(1 << 20);
    startRecordedCluster(ClusterConfig.create(4, SHARD_COUNT).withMoves(0, settings.build()));
  }

  @Test
  void hasACaseForEveryRequestOfTheSchema() {
    List<String> schemaNames = new ArrayList<>();
    Stream.of(
            Request.getDescriptor(),
            MaintenanceRequest.getDescriptor(),
            RestoreRequest.getDescriptor(),
            MembershipCommand.getDescriptor())
        .flatMap(message -> message.getRealOneofs().stream())
        .flatMap(body -> body.getFields().stream())
        .forEach(field -> schemaNames.add(field.getName()));
    MembershipCommand.getDescriptor()
        .getFile()
        .findServiceByName("CedartxAdmin")
        .getMethods()
        .forEach(method -> schemaNames.add(method.getName()));
    Set<String> coveredNames = new TreeSet<>(PASSIVE_REQUESTS);
    coveredNames.addAll(REQUESTS_WITHOUT_REVERSAL);
    Stream.of(LateAdministrationTest.class.getDeclaredMethods())
        .filter(
            method ->
                method.isAnnotationPresent(Test.class) && method.isAnnotationPresent(Delays.class))
        .forEach(
            method -> coveredNames.addAll(List.of(method.getAnnotation(Delays.class).value())));

    assertThat(schemaNames).containsExactlyInAnyOrderElementsOf(coveredNames);
  }

  @Test
  @Delays({"delete_feed", "acknowledge_feed"})
  @DetectsMutation(
      name = "late-feed",
      rule = "A shard ignores a feed's creation or deletion after a later one.")
  @DetectsMutation(
      name = "late-feed-client",
      rule = "The client dates a feed's creation or deletion before its first send.")
  void keepsTheNextFeedOfThatName() {
    executeAccepted(createFeedCreation(FEED_NAME));
    cluster.waitFor(client.getFeeds().acknowledge(FEED_NAME, readFeed().getPosition()));
    executeAccepted(createFeedDeletion(FEED_NAME));

    assertCopiesHaveNoEffectAfter(
        () -> {
          executeAccepted(createFeedCreation(FEED_NAME));
          commitAdd(0);
        });

    assertThat(readFeed().getTransactionsList()).hasSize(1);
  }

  /** Clients of 0.8.0 send no observed_timestamp. */
  @Test
  void keepsTheNextFeedAfterALateDeletionWithoutATimestamp() {
    executeAccepted(createFeedCreation(FEED_NAME));
    SimulatedNode node = cluster.getNode(0);
    node.setPaused(true);
    var deletion = createFeedDeletion(FEED_NAME);
    node.submitRequest(deletion.build(), _ -> {});
    executeAccepted(createFeedDeletion(FEED_NAME));
    executeAccepted(createFeedCreation(FEED_NAME));
    List<Object> expectedState = describeState();

    node.setPaused(false);
    cluster.runFor(LATENESS);

    List<Object> state = describeState();
    KnownBug.expectFailure(
        "W300", FEED_NAME, () -> assertThat(state).containsExactlyElementsOf(expectedState));
  }

  @Test
  @Delays("create_feed")
  void keepsAFeedDeleted() {
    executeAccepted(createFeedCreation(FEED_NAME));

    assertCopiesHaveNoEffectAfter(() -> executeAccepted(createFeedDeletion(FEED_NAME)));
  }

  @Test
  @DetectsMutation(
      name = "late-feed-eviction",
      rule = "An evicted feed name still supersedes its earlier requests.")
  void keepsAFeedDeletedAfterManyOtherDeletions() {
    executeAccepted(createFeedCreation(FEED_NAME));

    assertCopiesHaveNoEffectAfter(
        () -> {
          executeAccepted(createFeedDeletion(FEED_NAME));
          IntStream.range(0, 200)
              .forEach(index -> executeAccepted(createFeedDeletion("other" + index)));
        });
  }

  @Test
  @DetectsMutation(
      name = "late-feed-limit",
      rule = "No copy of a creation succeeds after its refusal at the limit.")
  void createsNoFeedThatWasRefusedAtTheLimit() {
    IntStream.range(0, Limits.MAX_FEED_COUNT)
        .forEach(index -> executeAccepted(createFeedCreation("other" + index)));
    assertThat(executeUntilAnswered(createFeedCreation(FEED_NAME)).getRefusal().getCode())
        .isEqualTo(RefusalCode.LIMIT_EXCEEDED);

    assertCopiesHaveNoEffectAfter(() -> executeAccepted(createFeedDeletion("other0")));
  }

  @Test
  @Delays("set_retention_seconds")
  @DetectsMutation(name = "late-retention", rule = "A shard ignores a retention after a later one.")
  void keepsOutcomesForever() {
    setRetention(60);

    assertCopiesHaveNoEffectAfter(() -> setRetention(0));
  }

  @Test
  @Delays("raise_fence_epoch")
  void staysUnfenced() {
    broadcastRequest(MaintenanceRequest.newBuilder().setRaiseFenceEpoch(1));

    assertCopiesHaveNoEffectAfter(
        () -> broadcastRequest(MaintenanceRequest.newBuilder().setRaiseFenceEpoch(2)));
  }

  @Test
  @Delays("begin_snapshot")
  @DetectsMutation(
      name = "late-restore",
      rule = "A shard ignores a restore's beginning or cancellation after a later one.")
  void servesAfterACancellationThatFoundNoRestoreAndKeepsTheRerun() {
    MaintenanceRequest.Builder beginning =
        createRestore(createBeginning()).setObservedTimestamp(fetchTimestamp());
    sentRequests.add(Request.newBuilder().setMaintenance(beginning).build());

    assertCopiesHaveNoEffectAfter(() -> changeRestore(RestoreRequest.newBuilder().setCancel(true)));
    assertCopiesHaveNoEffectAfter(() -> changeRestore(createBeginning()));
  }

  @Test
  @Delays("cancel")
  void keepsTheRerunOfARestoreWhoseCancellationIsInTransit() {
    changeRestore(createBeginning());
    MaintenanceRequest.Builder cancellation =
        createRestore(RestoreRequest.newBuilder().setCancel(true))
            .setObservedTimestamp(fetchTimestamp());
    sentRequests.add(Request.newBuilder().setMaintenance(cancellation).build());

    assertCopiesHaveNoEffectAfter(() -> changeRestore(createBeginning()));
  }

  @Test
  @Delays({"load", "finish"})
  void keepsTheChangesAfterARestore() {
    long version = fetchTimestamp();
    changeRestore(createBeginning());
    var load = RestoreRequest.newBuilder();
    load.getLoadBuilder()
        .addRecordsBuilder()
        .setKey(getKey(0, "note"))
        .setKind(RecordKind.VALUE)
        .getVersionBuilder()
        .setTimestamp(version);
    executeAccepted(Request.newBuilder().setMaintenance(createRestore(load)));
    finishRestore();

    assertCopiesHaveNoEffectAfter(
        () -> {
          setRetention(0);
          assertCommitted(execute(createCommit(0, Steps.delete(getKey(0, "note"), Versions.ANY))));
        });

    assertThat(readRecord(0, "note").getKind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  @Delays({"follow", "apply", "promote_timestamp"})
  void keepsTheRetentionAndThePromotionOfAStandby() {
    RestoreRequest.Builder beginning = createBeginning();
    long start = beginning.getBeginSnapshot();
    changeRestore(beginning);
    var follow = StandbyStart.newBuilder().setTimestamp(start);
    changeRestore(RestoreRequest.newBuilder().setFollow(follow.setRetentionSeconds(60)));
    assertCopiesHaveNoEffectAfter(
        () -> changeRestore(RestoreRequest.newBuilder().setFollow(follow.clearRetentionSeconds())));

    var batch =
        ChangeBatch.newBuilder()
            .setStart(FeedPosition.createBoundAbove(start))
            .setEnd(FeedPosition.createBoundAbove(start + 1));
    changeRestore(RestoreRequest.newBuilder().setApply(batch));
    changeRestore(RestoreRequest.newBuilder().setPromoteTimestamp(start + 1));
    assertCopiesHaveNoEffectAfter(this::finishRestore);

    commitAdd(0);
  }

  @Test
  @Delays("resume")
  void keepsAPromotionAbandonedAndTheNextOneRunning() {
    RestoreRequest.Builder beginning = createBeginning();
    changeRestore(beginning);
    var follow = StandbyStart.newBuilder().setTimestamp(beginning.getBeginSnapshot());
    changeRestore(RestoreRequest.newBuilder().setFollow(follow));
    changeRestore(RestoreRequest.newBuilder().setPromoteTimestamp(0));

    assertCopiesHaveNoEffectAfter(
        () -> changeRestore(RestoreRequest.newBuilder().setResume(true).setPromotionEpoch(1)));
    assertCopiesHaveNoEffectAfter(
        () ->
            changeRestore(RestoreRequest.newBuilder().setPromoteTimestamp(0).setPromotionEpoch(1)));
  }

  @Test
  @Delays("decommission_node_id")
  @DetectsMutation(
      name = "late-membership-trace",
      rule = "A cancellation that finds no decommission supersedes one in transit.")
  void keepsANodeAfterACancellationThatFoundNoDecommission() {
    var decommission =
        MembershipCommand.newBuilder()
            .setDecommissionNodeId(NODE_ID)
            .setBaseVersion(cluster.getMap().getVersion());
    runCommand(MembershipCommand.newBuilder().setRecommissionNodeId(NODE_ID));

    assertCommandHasNoEffect(decommission);
  }

  @Test
  @Delays({"recommission_node_id", "join"})
  void keepsANodeDecommissioned() {
    MembershipCommand.Builder join = runCommand(new SimulatedOperator(cluster).createJoin(NODE_ID));
    runCommand(createConfiguration(0));
    MembershipCommand.Builder cancellation =
        runCommand(MembershipCommand.newBuilder().setRecommissionNodeId(NODE_ID));
    runCommand(MembershipCommand.newBuilder().setDecommissionNodeId(NODE_ID));
    assertCommandHasNoEffect(cancellation);

    runCommand(createConfiguration(8));
    cluster.waitUntil(
        "the node is decommissioned",
        () -> cluster.getMap().getNodes(NODE_ID).getState() == MemberState.DECOMMISSIONED);
    assertCommandHasNoEffect(join);
  }

  @Test
  @Delays({"move_settings", "split_shard_count"})
  @DetectsMutation(
      name = "late-settings",
      rule = "A command for the cluster needs the version of the last one.")
  void keepsTheLaterSettings() {
    MembershipCommand.Builder configuration = runCommand(createConfiguration(0));
    var split =
        MembershipCommand.newBuilder()
            .setSplitShardCount(2 * SHARD_COUNT)
            .setBaseVersion(cluster.getMap().getVersion());
    runCommand(createConfiguration(8));

    assertCommandHasNoEffect(configuration);
    assertCommandHasNoEffect(split);
  }

  @Test
  @Delays("finalize_version")
  void finalizesNoUpgradeForACommandThatWasRefused() {
    var finalization =
        MembershipCommand.newBuilder()
            .setFinalizeVersion(TestRelease.VERSION)
            .setBaseVersion(cluster.getMap().getVersion());
    assertCommandHasNoEffect(finalization);
    for (SimulatedNode node : cluster.getMembers()) {
      node.kill();
      node.installRelease(TestRelease::new);
      node.start();
      cluster.waitUntilReady();
    }
    cluster.runFor(LATENESS);

    assertCommandHasNoEffect(finalization);

    runCommand(finalization);
  }

  @Test
  @Delays("SetDraining")
  @DetectsMutation(
      name = "late-drain",
      rule = "A node ignores a drain or its cancellation after a later one.")
  void keepsANodeDrained() {
    SimulatedNode node = cluster.getNode(0);
    Runnable cancellation = node.prepareDraining(false);
    cluster.runFor(SECOND);
    node.setDraining(true);

    cancellation.run();
    cluster.runFor(LATENESS);

    assertThat(node.getReplicaStatuses()).noneMatch(ReplicaStatus::getServing);
  }

  /** TrustDisk is Recover with an empty request. PausedRecoveryTest covers one that has started. */
  @Test
  @Delays({"Recover", "TrustDisk"})
  void keepsTheCommitsAfterAnAbandonedRecovery() {
    SimulatedNode node = cluster.getNode(0);
    var loss =
        RecoveryRequest.newBuilder().setAcceptDataLoss(true).addAllLostNodeIds(List.of(1, 2, 3));
    Runnable recovery = node.prepareRecovery(loss.build(), _ -> {});
    Runnable trust = node.prepareRecovery(RecoveryRequest.getDefaultInstance(), _ -> {});
    cluster
        .getNetwork()
        .partition(List.of(0), IntStream.range(1, cluster.getHostCount()).boxed().toList());
    cluster.runFor(LATENESS);
    commitAdd(0);

    recovery.run();
    trust.run();
    cluster.runFor(LATENESS);
    cluster.getNetwork().unblockAllLinks();
    cluster.runFor(LATENESS);

    assertThat(readRecord(0, "counter").getCounter()).isOne();
  }

  private FeedPage readFeed() {
    cluster.runFor(SECOND);
    return cluster.waitFor(
        client.getFeeds().read(ReadFeedRequest.newBuilder().setName(FEED_NAME).build()));
  }

  private RestoreRequest.Builder createBeginning() {
    return RestoreRequest.newBuilder().setBeginSnapshot(fetchTimestamp());
  }

  private static MaintenanceRequest.Builder createRestore(RestoreRequest.Builder restore) {
    return MaintenanceRequest.newBuilder().setRestore(restore.setBackupId("backup"));
  }

  private void changeRestore(RestoreRequest.Builder restore) {
    broadcastChange(createRestore(restore));
  }

  private void finishRestore() {
    var finish = RestoreFinish.newBuilder().setHorizon(fetchTimestamp()).setRetentionSeconds(3_600);
    assertThat(broadcastRequest(createRestore(RestoreRequest.newBuilder().setFinish(finish))))
        .noneMatch(MaintenanceState::getRestoring);
  }

  /** Runs reversal, and then delivers a copy of each earlier request. */
  private void assertCopiesHaveNoEffectAfter(Runnable reversal) {
    List<Request> copies = List.copyOf(sentRequests);
    reversal.run();
    List<Object> expectedState = describeState();
    for (Request copy : copies) {
      if (copy.hasListFeeds() || copy.getMaintenance().hasDescribe()) {
        continue;
      }
      cluster.getNode(0).submitRequest(copy, _ -> {});
      cluster.runFor(SECOND);
      assertThat(describeState()).as("after %s", copy).isEqualTo(expectedState);
    }
  }

  private void assertCommandHasNoEffect(MembershipCommand.Builder command) {
    List<Object> expectedState = describeState();
    var outcome = new CompletableFuture<CommandOutcome>();
    cluster.getNode(0).changeMembership(command.build(), outcome::complete);

    assertThat(cluster.waitFor(outcome)).isInstanceOf(CommandOutcome.Refused.class);
    assertThat(describeState()).isEqualTo(expectedState);
  }
}
