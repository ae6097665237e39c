package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.membership.Placement;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Cases in which intact replicas must serve without an operator. All options and the placement are
 * the production defaults.
 */
class MajorityAvailabilityTest {
  private static final Duration DEMOTION_TIME = Duration.ofSeconds(30);

  /** Exceeds the demotion timeout and the rebuild delay. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);

  private SimulatedCluster cluster;
  private CedartxClient client;

  /** All three nodes run. Node 1 reaches both others, but lacks the last entry of shard 0. */
  @Test
  void servesAfterAPowerCutWithOneCutLink() {
    startCluster(3, 1);
    cluster.moveLeader(0, 0);
    MessageRule appends =
        cluster
            .getNetwork()
            .dropMessages(Envelope.matching(RaftMessage.class, raft -> raft.getTargetId() == 1));
    commitAdd(0);
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    appends.stop();
    cluster.getNetwork().partition(List.of(0), List.of(2));
    cluster.getNodes().forEach(SimulatedNode::start);
    assertEveryGroupServes();
  }

  /** The dropped snapshot messages stand for a transfer that takes longer than the timeout. */
  @Test
  void servesWhileAWipedVoterIsRebuiltAfterAPowerCut() {
    startCluster(3, 1);
    commitAdd(0);
    cluster.runFor(Duration.ofSeconds(70));
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNode(2).wipeDisk();
    cluster.getNetwork().dropMessages(Envelope.matching(SnapshotMessage.class, _ -> true));
    cluster.getNodes().forEach(SimulatedNode::start);
    assertEveryGroupServes();
  }

  /** Only two of the five nodes that the map lists are alive. */
  @Test
  void rebuildsAMetadataGroupThatServesWithTwoVoters() {
    startCluster(12, 1);
    List<Integer> shardIds = Sharding.getReplicaNodes(cluster.getMap(), 0);
    List<Integer> deadIds =
        cluster.getMap().getMetadata().getNodeIdsList().stream()
            .filter(id -> !shardIds.contains(id))
            .limit(3)
            .toList();
    for (int nodeId : deadIds) {
      cluster.getNode(nodeId).destroy();
      cluster.runFor(DEMOTION_TIME);
    }
    cluster.runFor(RECOVERY_TIMEOUT);
    commitAdd(0);
    CommandOutcome outcome = new SimulatedOperator(cluster).decommissionNode(deadIds.getFirst());
    cluster.runFor(DEMOTION_TIME);
    assertThat(cluster.getMap().getMetadata().getNodeIdsList())
        .as("metadata nodes after decommission=%s", outcome)
        .doesNotContainAnyElementsOf(deadIds);
  }

  private void startCluster(int nodeCount, int shardCount) {
    ClusterMap map =
        Placement.createMap(
            "simulation",
            IntStream.range(0, nodeCount).mapToObj(ClusterConfig::describeNode).toList(),
            shardCount);
    cluster = new SimulatedCluster(ClusterConfig.create(nodeCount, shardCount), map, 1);
    client = cluster.createClient();
    cluster.waitUntilReady();
    cluster.runFor(Duration.ofSeconds(5));
    IntStream.range(0, shardCount).forEach(this::commitAdd);
  }

  private void commitAdd(int shard) {
    List<Step> steps = List.of(Steps.add(Steps.key(cluster.findPartition("p", shard), ""), 1));
    cluster.waitFor(client.commit(client.generateId(steps), steps));
  }

  private void assertEveryGroupServes() {
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getGroups().filter(group -> cluster.findLeader(group).isEmpty()))
        .as("groups without a serving leader; the oracle is %d", cluster.getConfig().shardCount())
        .isEmpty();
    commitAdd(0);
  }
}
