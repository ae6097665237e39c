package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.server.loop.context.Release;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/** Shard 0 is on the nodes 0 to 2, and the metadata group on the nodes 1 to 3. */
class UpgradeTest extends ScriptedTest {
  private static final int SHARD = 0;
  private static final int OLD_VERSION = TestRelease.VERSION - 1;

  /** Each of the two groups raises its version once when it is founded, and once in the upgrade. */
  private static final int VERSION_PROPOSAL_COUNT = 4;

  /** It learns the map only from membership messages. */
  private static final int SHARD_NODE_ID = 0;

  private static final Duration SETTLING_DURATION = Duration.ofSeconds(10);

  /** The simulator checks the rules that a node of the wrong version would break. */
  @RegisterExtension
  static final TestExecutionExceptionHandler FAILURE_CONVERTER =
      (_, error) -> {
        throw error instanceof SimulationFailure ? new AssertionError(error) : error;
      };

  private SimulatedOperator operator;
  private CompletableFuture<Void> load = CompletableFuture.completedFuture(null);
  private boolean isLoadRunning;

  @Test
  @DetectsMutation(
      name = "upgrade-message-gate",
      rule = "A node sends the messages of the active version.")
  @DetectsMutation(
      name = "upgrade-file-gate",
      rule = "Files keep their formats until the next version is prepared.")
  @DetectsMutation(
      name = "upgrade-term-version",
      rule = "A leader raises its group's version before it serves.")
  void failsNoCommitDuringUpgradeRollbackAndFinalization() {
    startFourNodes();
    startLoad();

    replaceAllReleases(TestRelease::new);
    replaceAllReleases(Release::new);
    finalizeUpgrade();
    stopLoad();

    assertThat(getEventCount("release_refused")).isZero();
    assertThat(getEventCount("unknown_record_dropped")).isZero();
    assertThat(getEventCount("group_version_proposed")).isEqualTo(VERSION_PROPOSAL_COUNT);
    new ReplicaChecker(cluster).compareReplicas();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-prepare-support",
      rule = "A version is prepared only if every member supports it.")
  void refusesFinalizationWhileReleasesAreMixed() {
    startFourNodes();
    List.of(1, 2, 3).forEach(nodeId -> replaceRelease(nodeId, TestRelease::new));
    commitAdd(SHARD);

    assertFinalizationRefused();
    new ReplicaChecker(cluster).compareReplicas();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-prepare-live",
      rule = "The last heartbeat of a node that is down proves no support.")
  void refusesFinalizationWhileANodeIsDown() {
    startFourNodes();
    replaceAllReleases(TestRelease::new);
    cluster.getNode(SHARD_NODE_ID).kill();
    cluster.runFor(SETTLING_DURATION);

    assertFinalizationRefused();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-activate-acknowledged",
      rule = "A version becomes active once every member has converted its files.")
  @DetectsMutation(
      name = "upgrade-learned-map",
      rule = "A node stops instead of storing a map whose version it does not support.")
  void waitsForANodeThatWasRolledBackDuringThePreparation() {
    startFourNodes();
    replaceAllReleases(TestRelease::new);
    SimulatedNode node = cluster.getNode(SHARD_NODE_ID);
    node.kill();
    assertThat(operator.finalizeUpgrade()).isInstanceOf(CommandOutcome.Applied.class);

    node.installRelease(Release::new);
    node.start();
    cluster.runFor(SETTLING_DURATION);

    assertThat(node.isRunning()).isFalse();
    assertThat(Upgrades.getPreparedVersion(node.getStoredMap())).isEqualTo(OLD_VERSION);
    assertThat(Upgrades.getActiveVersion(cluster.getMap())).isEqualTo(OLD_VERSION);
    commitAdd(SHARD);
    replaceRelease(SHARD_NODE_ID, TestRelease::new);
    waitForCompletion();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-complete-released",
      rule = "A version is complete once no member holds data of the previous one.")
  @DetectsMutation(
      name = "upgrade-oldest-entry",
      rule = "The entries before a group's version entry count as data of the previous version.")
  void completesOnlyAfterTheOldEntriesAreReleased() {
    startFourNodes();
    MessageRule retention = retainAllEntries();
    activateVersion();

    assertThat(Upgrades.getCompletedVersion(cluster.getMap())).isEqualTo(OLD_VERSION);
    retention.stop();
    waitForCompletion();
    replaceAllReleases(() -> new TestRelease(/* minVersion= */ TestRelease.VERSION));
    commitAdd(SHARD);
    assertThat(getEventCount("release_refused")).isZero();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-entry-gate",
      rule = "A replica applies no entry of a version to which its files are not converted.")
  @DetectsMutation(
      name = "upgrade-apply-version",
      rule = "The format of an entry depends on its group's version, and not on the map.")
  void oldCopyAppliesEntriesOfTheNewVersionOnlyWithItsMap() {
    startFourNodes();
    retainAllEntries();
    NodeDisk oldCopy = commitAndCopyDisk();
    activateVersion();

    MessageRule mapDelay = startWithoutMap(oldCopy, TestRelease::new);

    ReplicaStatus replica = getShardReplica();
    assertThat(replica.getAppliedIndex()).isLessThan(replica.getCommitIndex());
    assertThat(replica.getDamage()).isEmpty();
    mapDelay.stop();
    new ReplicaChecker(cluster).compareReplicas();
    // This start replays the entries of the old version under the new map.
    cluster.getNode(SHARD_NODE_ID).kill();
    cluster.getNode(SHARD_NODE_ID).replaceDisk(oldCopy.withMap(cluster.getMap()));
    cluster.getNode(SHARD_NODE_ID).start();
    new ReplicaChecker(cluster).compareReplicas();
    assertThat(getEventCount("snapshot_installed")).isZero();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-snapshot-gate",
      rule = "A replica installs no snapshot of a version to which its files are not converted.")
  @DetectsMutation(
      name = "upgrade-unknown-record",
      rule = "A node drops the records of a later version.")
  void oldCopyWithTheOldReleaseAcceptsNothingOfTheNewVersion() {
    startFourNodes();
    NodeDisk oldCopy = commitAndCopyDisk();
    finalizeUpgrade();

    MessageRule mapDelay = startWithoutMap(oldCopy, Release::new);
    var _ = cluster.sendRequest(SHARD_NODE_ID, createRead(SHARD));
    cluster.runFor(SETTLING_DURATION);

    assertThat(getEventCount("snapshot_installed")).isZero();
    assertThat(getEventCount("unknown_record_dropped")).isPositive();
    assertThat(getEventCount("release_refused")).isZero();
    mapDelay.stop();
    cluster.waitUntil("the node stops", () -> !cluster.getNode(SHARD_NODE_ID).isRunning());
    replaceRelease(SHARD_NODE_ID, TestRelease::new);
    new ReplicaChecker(cluster).compareReplicas();
    assertThat(getEventCount("snapshot_installed")).isOne();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-dropped-format",
      rule = "A release applies no entry of a version that it has dropped.")
  void stopsAtAnEntryOfADroppedVersion() {
    // Version 1 is never raised to, so no early flush puts a checkpoint before the entries.
    startUnfinalizedCluster(ClusterConfig.create(4, 1));
    operator = new SimulatedOperator(cluster);
    retainAllEntries();
    NodeDisk oldCopy = commitAndCopyDisk();
    assertThat(operator.finalizeUpgrade()).isInstanceOf(CommandOutcome.Applied.class);
    cluster.runFor(SETTLING_DURATION);
    var completedMap = cluster.getMap().toBuilder();
    completedMap.getVersionsBuilder().setCompleted(OLD_VERSION);

    MessageRule mapDelay =
        startWithoutMap(oldCopy.withMap(completedMap.build()), () -> new TestRelease(OLD_VERSION));

    assertThat(cluster.getNode(SHARD_NODE_ID).isRunning()).isFalse();
    assertThat(cluster.describeRun()).contains("group 0 has data of cluster version 1");
    mapDelay.stop();
  }

  @Test
  void stopsAtACheckpointOfADroppedVersion() {
    startFourNodes();
    retainAllEntries();
    NodeDisk oldCopy = commitAndCopyDisk();
    activateVersion();
    var completedMap = cluster.getMap().toBuilder();
    completedMap.getVersionsBuilder().setCompleted(TestRelease.VERSION);

    MessageRule mapDelay =
        startWithoutMap(
            oldCopy.withMap(completedMap.build()), () -> new TestRelease(TestRelease.VERSION));

    assertThat(cluster.getNode(SHARD_NODE_ID).isRunning()).isFalse();
    assertThat(cluster.describeRun())
        .contains("group 0 has data of cluster version " + OLD_VERSION);
    mapDelay.stop();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-membership-keeps-version",
      rule = "Every later membership of a group repeats its version.")
  @DetectsMutation(
      name = "upgrade-resume-conversion",
      rule = "A start converts the files to the prepared version.")
  void keepsTheVersionThroughMovesAndRestarts() {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(600_000)
            .setMaxMoveCount(1)
            .setBytesPerSecond(32 << 20)
            .build();
    startCluster(ClusterConfig.create(4, 1).withMoves(/* spareCount= */ 1, settings));
    operator = new SimulatedOperator(cluster);
    finalizeUpgrade();
    assertThat(operator.runCommand(operator.createJoin(4)))
        .isInstanceOf(CommandOutcome.Refused.class);
    cluster.getNode(4).installRelease(TestRelease::new);

    startLoad();
    operator.joinSpareNodes();
    operator.decommissionNode(SHARD_NODE_ID);
    operator.waitUntilSettled();
    replaceAllReleases(TestRelease::new);
    stopLoad();

    assertThat(getEventCount("group_version_proposed")).isEqualTo(VERSION_PROPOSAL_COUNT);
    new ReplicaChecker(cluster).compareReplicas();
  }

  @Test
  @DetectsMutation(
      name = "upgrade-first-checkpoint",
      rule = "A new cluster stores no checkpoint of a version before its first.")
  void startsALaterReleaseOnANodeThatStoppedDuringTheFounding() {
    cluster = new SimulatedCluster(ClusterConfig.create(3, 1), 1);
    Predicate<SimulatedNode> hasAppliedOneEntry =
        node ->
            node.getReplicaStatuses().stream()
                .anyMatch(status -> status.getGroup() == SHARD && status.getAppliedIndex() == 1);
    cluster.runUntil(
        () -> cluster.getNodes().stream().anyMatch(hasAppliedOneEntry), SETTLING_DURATION);
    SimulatedNode node =
        cluster.getNodes().stream().filter(hasAppliedOneEntry).findAny().orElseThrow();
    MessageRule outage = cluster.getNetwork().dropMessages(_ -> true);
    cluster.runFor(Duration.ofSeconds(35));
    assertThat(node).matches(hasAppliedOneEntry);

    node.kill();
    node.installRelease(() -> new TestRelease(/* minVersion= */ OLD_VERSION));
    node.start();
    outage.stop();

    cluster.waitUntilReady();
    assertThat(node.isRunning()).isTrue();
  }

  private void startFourNodes() {
    startCluster(4, 1);
    operator = new SimulatedOperator(cluster);
  }

  private void startLoad() {
    isLoadRunning = true;
    load = new CompletableFuture<>();
    commitNext(load);
  }

  private void commitNext(CompletableFuture<Void> result) {
    if (!isLoadRunning) {
      result.complete(null);
      return;
    }
    var _ =
        client
            .execute(createAdd(SHARD))
            .thenAccept(ScriptedTest::assertCommitted)
            .thenRun(
                () -> cluster.getEvents().schedule(Duration.ofMillis(5), () -> commitNext(result)))
            .exceptionally(
                error -> {
                  result.completeExceptionally(error);
                  return null;
                });
  }

  private void stopLoad() {
    cluster.runFor(SECOND);
    isLoadRunning = false;
    cluster.waitFor(load);
  }

  private void replaceRelease(int nodeId, Supplier<Release> release) {
    SimulatedNode node = cluster.getNode(nodeId);
    node.stopGracefully();
    cluster.waitUntil("node " + nodeId + " has stopped", () -> !node.isRunning());
    node.installRelease(release);
    node.start();
    cluster.waitUntilReady();
    cluster.runFor(SECOND);
  }

  private void replaceAllReleases(Supplier<Release> release) {
    cluster.getMembers().forEach(node -> replaceRelease(node.getId(), release));
    // A new leader of the metadata group first collects heartbeats.
    cluster.runFor(SECOND.multipliedBy(2));
  }

  private void finalizeUpgrade() {
    replaceAllReleases(TestRelease::new);
    assertThat(operator.finalizeUpgrade()).isInstanceOf(CommandOutcome.Applied.class);
    waitForCompletion();
  }

  private void waitForCompletion() {
    cluster.waitUntil(
        "every member has stored the completed version",
        () ->
            cluster.getMembers().stream()
                .allMatch(
                    node ->
                        Upgrades.getCompletedVersion(node.getStoredMap()) == TestRelease.VERSION));
  }

  /** Without replica reports, every log keeps its entries. Returns the rule that drops them. */
  private MessageRule retainAllEntries() {
    return cluster.disableLeaderBalancing();
  }

  private void activateVersion() {
    replaceAllReleases(TestRelease::new);
    commitAdd(SHARD);
    assertThat(operator.finalizeUpgrade()).isInstanceOf(CommandOutcome.Applied.class);
    cluster.runFor(SETTLING_DURATION);
    assertThat(Upgrades.getActiveVersion(cluster.getMap())).isEqualTo(TestRelease.VERSION);
    commitAdd(SHARD);
  }

  private NodeDisk commitAndCopyDisk() {
    commitAdd(SHARD);
    cluster.runFor(SECOND);
    return cluster.getNode(SHARD_NODE_ID).copyDisk();
  }

  /** Starts the shard's node from disk. Returns the rule that keeps newer maps from it. */
  private MessageRule startWithoutMap(NodeDisk disk, Supplier<Release> release) {
    MessageRule rule =
        cluster
            .getNetwork()
            .dropMessages(
                envelope ->
                    envelope.targetId() == SHARD_NODE_ID
                        && envelope.message() instanceof MembershipMessage);
    SimulatedNode node = cluster.getNode(SHARD_NODE_ID);
    node.kill();
    cluster.runFor(SECOND);
    node.replaceDisk(disk);
    node.installRelease(release);
    node.start();
    cluster.runFor(SETTLING_DURATION);
    return rule;
  }

  private void assertFinalizationRefused() {
    assertThat(operator.finalizeUpgrade())
        .asString()
        .contains("nodes [0] are down or do not support cluster version " + TestRelease.VERSION);
    assertThat(Upgrades.getPreparedVersion(cluster.getMap())).isEqualTo(OLD_VERSION);
  }

  private ReplicaStatus getShardReplica() {
    return cluster.getNode(SHARD_NODE_ID).getReplicaStatuses().getFirst();
  }

  private long getEventCount(String name) {
    return cluster.getEventCounts().getOrDefault(name, 0L);
  }
}
