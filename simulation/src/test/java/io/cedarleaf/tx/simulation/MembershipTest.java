package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Joins, rebuilds, decommissions and drains of whole nodes. No test trusts a disk. */
class MembershipTest {
  private static final int SHARD_COUNT = 2;
  private static final int VALUE_BYTES = 16 << 10;
  private static final int BYTES_PER_SECOND = 1 << 20;
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final List<Key> writtenKeys = new ArrayList<>();
  private SimulatedCluster cluster;
  private SimulatedOperator operator;
  private CedartxClient client;

  @AfterEach
  void checkData() {
    CedartxClient reader = cluster.createClient();
    for (Key key : writtenKeys) {
      assertThat(cluster.waitFor(reader.read(List.of(key))).getRecords(0).getValue().size())
          .isEqualTo(VALUE_BYTES);
    }
    cluster.checkHistory();
  }

  @Test
  void survivesTheDestructionOfAllFoundersInTurn() {
    startCluster(3, 3);
    operator.joinSpareNodes();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      writeValues(4);
      cluster.getNode(nodeId).destroy();
      operator.waitUntilSettled();
    }
    // This client was configured with the founders' addresses alone.
    writeValues(4);
  }

  /** Simulated time has no CPU contention, so only the protocol's own pauses can lower the rate. */
  @Test
  void keepsThroughputWhileAQuarterMoreNodesJoin() {
    startCluster(8, 2, 24);
    operator.waitUntilSettled();
    int rate = 400;
    int[] commitCounts = new int[20];
    long startNanos = cluster.getEvents().getNowNanos() + SECOND.toNanos();
    for (int index = 0; index < rate * (commitCounts.length + 1); index++) {
      List<Step> steps =
          List.of(
              Steps.add(Steps.key("a" + index, ""), 1), Steps.add(Steps.key("b" + index, ""), 1));
      Runnable countCommit =
          () -> {
            long second =
                Math.floorDiv(cluster.getEvents().getNowNanos() - startNanos, SECOND.toNanos());
            if (second >= 0 && second < commitCounts.length) {
              commitCounts[(int) second]++;
            }
          };
      cluster
          .getEvents()
          .schedule(
              index * SECOND.toNanos() / rate,
              () -> {
                var _ = client.commit(client.generateId(steps), steps).thenRun(countCommit);
              });
    }
    operator.joinSpareNodes();
    operator.waitUntilSettled();
    assertThat(cluster.getEvents().getNowNanos() - startNanos)
        .isLessThan(SECOND.toNanos() * commitCounts.length);
    cluster.runFor(SECOND.multipliedBy(commitCounts.length));

    assertThat(listGroups(9)).as("a quarter of the 25 replicas in its zone").hasSizeBetween(6, 7);
    assertThat(IntStream.of(commitCounts).min().orElseThrow())
        .isGreaterThanOrEqualTo(rate * 95 / 100);
  }

  @Test
  void survivesRestartsWhileANodeIsDown() {
    startCluster(3, 0);
    cluster.getNode(0).kill();
    cluster.runFor(SECOND.multipliedBy(30));
    for (int nodeId = 1; nodeId < 3; nodeId++) {
      cluster.getNode(nodeId).cutPower();
      cluster.getNode(nodeId).start();
      writeValues(4);
    }

    cluster.getNode(0).start();
    cluster.waitUntilReady();
    cluster.getNode(1).kill();
    writeValues(4);
  }

  @Test
  @DetectsMutation(
      name = "membership-added-mark",
      rule = "A replica that a move adds is marked as new before the map is stored.")
  void remembersAcrossAPowerCutThatAnAddedReplicaIsNew() {
    SimulatedNode node = stopNodeOnceAMoveAddsIt();
    node.start();
    assertThat(waitForFirstReplica(node).getLost()).isFalse();
    operator.waitUntilSettled();
    assertThat(node.getDisk().marks().listFiles()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "membership-added-wiped",
      rule = "An empty replica that a move has added is lost unless it is marked as new.")
  void countsAnAddedReplicaOnAWipedDiskAsLost() {
    SimulatedNode node = stopNodeOnceAMoveAddsIt();
    ClusterMap map = node.getStoredMap();
    node.wipeDisk();
    node.storeMap(map);
    node.start();
    assertThat(waitForFirstReplica(node).getLost()).isTrue();
  }

  /** Node 0 deletes its replica, so an election that needs it as a learner would never end. */
  @Test
  @DetectsMutation(
      name = "membership-removes-learner",
      rule = "A move ends only when the voter that it removed is no learner any more.")
  void recoversAWipedVoterAfterAMoveBetweenPairsOfNodes() {
    ClusterConfig config = ClusterConfig.create(3, SHARD_COUNT);
    ClusterMap.Builder map = config.createMap().toBuilder();
    map.getShardsBuilder(0)
        .clearNodeIds()
        .addAllNodeIds(List.of(0, 1))
        .getMoveBuilder()
        .setEpoch(1)
        .addAllTargetNodeIds(List.of(1, 2))
        .addAddedNodeIds(2);
    cluster = new SimulatedCluster(config, map.build(), 1);
    client = cluster.createClient();
    new SimulatedOperator(cluster).waitUntilSettled();
    writeValues(2);

    cluster.getNode(1).kill();
    cluster.getNode(1).wipeDisk();
    cluster.getNode(1).start();
    assertThat(cluster.runUntil(cluster.getNode(1)::isReady, SECOND.multipliedBy(10))).isTrue();
  }

  @Test
  void rebuildsAndDecommissionsADemotedNode() {
    startCluster(3, 1);
    cluster.getNode(0).destroy();
    cluster.runFor(SECOND.multipliedBy(30));
    SimulatedNode survivor = cluster.getNode(1);
    assertThat(survivor.getReplicaStatuses())
        .allMatch(replica -> replica.getDemotedIdsList().equals(List.of(0)));

    operator.joinSpareNodes();
    operator.waitUntilSettled();
    decommissionNode(0);
    assertThat(survivor.getReplicaStatuses())
        .allMatch(replica -> replica.getVoterIdsCount() == 3 && replica.getDemotedIdsCount() == 0);
    survivor.kill();
    writeValues(4);
  }

  @Test
  void waitsForTheRebuildDelay() {
    startCluster(4, 0);
    changeSettings(MoveSettings.newBuilder().setRebuildDelayMillis(20_000));
    cluster.getNode(0).kill();
    cluster.runFor(SECOND.multipliedBy(18));
    assertThat(listGroups(0)).isNotEmpty();
    cluster.runFor(SECOND.multipliedBy(8));
    assertThat(listGroups(0)).isEmpty();
  }

  @Test
  void catchesUpANodeThatKnowsNoCurrentMember() {
    startCluster(4, 3);
    cluster.getNode(3).kill();
    operator.joinSpareNodes();
    IntStream.range(0, 3).forEach(this::decommissionNode);

    cluster.getNode(3).start();
    operator.waitUntilSettled();
    assertThat(listGroups(3)).isNotEmpty();
    cluster.waitUntilReady();
  }

  @Test
  void stopsADecommissionedNodeThatReturnsWithAnOldDisk() {
    startCluster(4, 0);
    SimulatedNode node = cluster.getNode(0);
    NodeDisk oldDisk = node.copyDisk();
    decommissionNode(0);
    cluster.waitUntil("node 0 has stopped", () -> !node.isRunning());

    node.replaceDisk(oldDisk);
    node.start();
    assertThat(node.isRunning()).isTrue();
    cluster.waitUntil("node 0 has stopped again", () -> !node.isRunning());
    node.start();
    assertThat(node.isRunning()).isFalse();
  }

  /** Node 0 has the first membership, and its two peers are new learners with empty logs. */
  @Test
  @DetectsMutation(
      name = "membership-committed-position",
      rule = "A replica learns the map's committed position before any other input.")
  void formsNoSecondGroupFromReplicasThatAreAddedAgain() {
    startCluster(3, 3);
    cluster.getNode(0).kill();
    operator.joinSpareNodes();
    evictNode(0);
    evictNode(1);
    evictNode(2);
    changeSettings(MoveSettings.newBuilder().setMaxMoveCount(0));
    for (SimulatedNode node : cluster.getNodes().subList(1, 3)) {
      node.start();
      cluster.runFor(SECOND.multipliedBy(5));
      assertThat(node.getReplicaStatuses()).isEmpty();
    }
    writeValues(2);

    MessageRule partition =
        cluster.getNetwork().dropMessages(MembershipTest::crossesBetweenFoundersAndOthers);
    operator.decommissionNode(4);
    operator.decommissionNode(5);
    changeSettings(MoveSettings.newBuilder().setMaxMoveCount(16));
    cluster.waitUntil(
        "shard 0 adds nodes 1 and 2", () -> listGroups(1).contains(0) && listGroups(2).contains(0));
    cluster.runFor(SECOND);
    assertThat(cluster.getNode(1).getReplicaStatuses().getFirst().getTerm())
        .as("term of a new learner that has only the map")
        .isPositive()
        .isEqualTo(cluster.getMap().getShards(0).getCommittedTerm());
    MessageRule staleMap =
        cluster
            .getNetwork()
            .dropMessages(e -> e.targetId() == 0 && e.message() instanceof MembershipMessage);
    cluster.getNode(0).start();
    for (int checkCount = 0; checkCount < 200; checkCount++) {
      cluster.runFor(Duration.ofMillis(50));
      assertThat(cluster.getNode(0).getReplicaStatuses())
          .isNotEmpty()
          .allMatch(r -> r.getLeaderId() < 0);
    }
    partition.stop();
    staleMap.stop();
    operator.waitUntilSettled();
  }

  @Test
  void finishesAMoveAcrossPowerCuts() {
    startCluster(3, 1);
    operator.joinSpareNodes();
    operator.decommissionNode(0);
    for (int round = 1; cluster.getNode(0).isMember(); round++) {
      assertThat(round).isLessThan(100);
      cluster.runFor(Duration.ofMillis(round * 37L));
      cluster.getMembers().forEach(SimulatedNode::cutPower);
      cluster.getMembers().forEach(SimulatedNode::start);
    }
    operator.waitUntilSettled();
  }

  @Test
  void limitsTheRateOfAMoveAndFreesTheOldReplica() {
    startCluster(3, 1);
    writeValues(10 * BYTES_PER_SECOND / VALUE_BYTES);
    // The log is truncated after a flush, so that the new replica needs a snapshot.
    cluster.runFor(SECOND.multipliedBy(35));
    cluster.getNode(0).kill();
    long startNanos = cluster.getEvents().getNowNanos();
    operator.joinSpareNodes();
    evictNode(0);
    // At most two nodes send the 10 MiB.
    assertThat(Duration.ofNanos(cluster.getEvents().getNowNanos() - startNanos))
        .isBetween(SECOND.multipliedBy(5), SECOND.multipliedBy(16));

    changeSettings(MoveSettings.newBuilder().setMaxMoveCount(0));
    assertThat(hasRows(0)).isTrue();
    cluster.getNode(0).start();
    cluster.runFor(SECOND.multipliedBy(5));
    assertThat(hasRows(0)).isFalse();
  }

  @Test
  void drainsANodeUntilItRestarts() {
    startCluster(3, 0);
    SimulatedNode node = cluster.getNode(0);
    node.setDraining(true);
    cluster.runFor(SECOND.multipliedBy(10));
    assertThat(node.getReplicaStatuses()).hasSize(3).noneMatch(ReplicaStatus::getServing);

    node.kill();
    node.start();
    cluster.runFor(SECOND.multipliedBy(10));
    assertThat(node.getReplicaStatuses()).anyMatch(ReplicaStatus::getServing);
  }

  @Test
  void omitsTheMapForAClientThatHasIt() {
    startCluster(3, 0);
    var request = Request.newBuilder();
    assertThat(
            cluster
                .waitFor(
                    cluster.sendRequest(
                        0,
                        request.setGetClusterMap(ClusterMapRequest.getDefaultInstance()).build()))
                .getClusterMap())
        .isEqualTo(cluster.getMap());
    request.getGetClusterMapBuilder().setKnownVersion(cluster.getMap().getVersion());
    ClusterMap answer = cluster.waitFor(cluster.sendRequest(0, request.build())).getClusterMap();
    assertThat(answer.getClusterId()).isEqualTo(cluster.getMap().getClusterId());
    assertThat(answer.getNodesList()).isEmpty();
  }

  @Test
  void sendsTwoMessagesPerNodeAndHeartbeatWhenIdle() {
    startCluster(24, 0);
    operator.waitUntilSettled();
    MessageRule rule =
        cluster.getNetwork().copyMessages(Envelope.matching(MembershipMessage.class, _ -> true));
    cluster.runFor(SECOND.multipliedBy(5));
    assertThat(rule.getHeldMessages()).hasSizeBetween(23 * 18, 23 * 22);
  }

  private void startCluster(int founderCount, int spareCount) {
    startCluster(founderCount, spareCount, SHARD_COUNT);
  }

  private void startCluster(int founderCount, int spareCount, int shardCount) {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(2_000)
            .setMaxMoveCount(16)
            .setBytesPerSecond(BYTES_PER_SECOND)
            .build();
    cluster =
        new SimulatedCluster(
            ClusterConfig.create(founderCount, shardCount).withMoves(spareCount, settings), 1);
    operator = new SimulatedOperator(cluster);
    client = cluster.createClient();
    cluster.waitUntilReady();
    writeValues(2);
  }

  /** Cuts the power after the map is stored, and before the replica is created. */
  private SimulatedNode stopNodeOnceAMoveAddsIt() {
    startCluster(3, 1);
    cluster.getNode(0).destroy();
    operator.joinSpareNodes();
    SimulatedNode node = cluster.getNode(3);
    assertThat(
            cluster.runUntil(
                () -> !SimulatedOperator.listGroups(node.getStoredMap(), node.getId()).isEmpty(),
                SECOND.multipliedBy(30)))
        .isTrue();
    node.cutPower();
    return node;
  }

  private ReplicaStatus waitForFirstReplica(SimulatedNode node) {
    cluster.runUntil(() -> !node.getReplicaStatuses().isEmpty(), SECOND);
    return node.getReplicaStatuses().getFirst();
  }

  private void writeValues(int count) {
    for (int index = 0; index < count; index++) {
      Key key =
          Steps.key(cluster.findPartition("p", index % SHARD_COUNT), "item" + writtenKeys.size());
      List<Step> steps =
          List.of(Steps.put(key, ByteString.copyFrom(new byte[VALUE_BYTES]), Versions.ANY));
      cluster.waitFor(client.commit(client.generateId(steps), steps));
      writtenKeys.add(key);
    }
  }

  private void changeSettings(MoveSettings.Builder settings) {
    assertThat(operator.runCommand(MembershipCommand.newBuilder().setMoveSettings(settings)))
        .isInstanceOf(CommandOutcome.Applied.class);
  }

  /** Repeats the command, which is refused until the metadata leader has heard from a new node. */
  private void decommissionNode(int nodeId) {
    cluster.waitUntil(
        "the decommission is accepted",
        () -> operator.decommissionNode(nodeId) instanceof CommandOutcome.Applied);
    cluster.waitUntil("node " + nodeId + " has left", () -> !cluster.getNode(nodeId).isMember());
  }

  /** Keeps nodeId down until its replicas are rebuilt elsewhere. */
  private void evictNode(int nodeId) {
    cluster.getNode(nodeId).kill();
    cluster.waitUntil("node " + nodeId + " has no replica", () -> listGroups(nodeId).isEmpty());
  }

  private List<Integer> listGroups(int nodeId) {
    return SimulatedOperator.listGroups(cluster.getMap(), nodeId);
  }

  private boolean hasRows(int nodeId) {
    try (KeyValueStore.View view =
        cluster.getNode(nodeId).copyDisk().stores().getFirst().openSnapshot(new byte[] {1})) {
      return Stream.of(Table.values())
          .anyMatch(table -> view.getCursor(table).seek(new byte[0]) != null);
    }
  }

  private static boolean crossesBetweenFoundersAndOthers(Envelope envelope) {
    return (envelope.message() instanceof RaftMessage
            || envelope.message() instanceof SnapshotMessage)
        && (envelope.sourceId() < 3) != (envelope.targetId() < 3);
  }
}
