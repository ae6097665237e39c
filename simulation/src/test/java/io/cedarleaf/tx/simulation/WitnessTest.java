package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.server.loop.replica.WitnessPlacement;
import io.cedarleaf.tx.server.membership.Placement;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Power cuts after which nodes are missing. It sets a system property, so run it alone. */
class WitnessTest extends ScriptedTest {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final int SHARD_COUNT = 6;

  private boolean isWriting;

  @BeforeAll
  static void enableWitnesses() {
    System.setProperty("cedartx.witnesses", "true");
  }

  /** Omits the nodes whose ID has remainder. With the modulus 3, they are a zone. */
  @ParameterizedTest
  @CsvSource({"4, 4", "6, 6", "6, 3", "9, 3"})
  void servesWithoutEachMachineOrZoneInTurn(int nodeCount, int modulus) {
    startCluster(nodeCount, SHARD_COUNT);
    for (int remainder = 0; remainder < modulus; remainder++) {
      int missingRemainder = remainder;
      isWriting = true;
      scheduleWrite(0);
      cluster.runFor(SECOND.multipliedBy(2));
      cutPowerAndStart(nodeId -> nodeId % modulus != missingRemainder);
      isWriting = false;
      long startNanos = getNowNanos();
      IntStream.range(0, SHARD_COUNT).forEach(this::waitForService);
      assertThat(getNowNanos() - startNanos).isLessThan(RECOVERY_TIMEOUT.toNanos());
      System.out.printf(
          "RESULT nodes=%d recovery=%d ms%n", nodeCount, (getNowNanos() - startNanos) / 1_000_000);
      startAllNodes();
    }
  }

  /** No counter exposes the copy, as after the rollback of a whole machine. */
  @ParameterizedTest
  @CsvSource({"4, 1", "6, 1", "4, 3", "6, 3"})
  void losesNoCommitBesideARolledBackMachine(int nodeCount, int rolledBackId) {
    startCluster(nodeCount, 1);
    cluster.runFor(SECOND.multipliedBy(2));
    NodeDisk image = cluster.getNode(rolledBackId).copyDisk();
    cluster.getNode(2).cutPower();
    commitAdd(0);
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNode(rolledBackId).replaceDisk(image);
    cutPowerAndStart(nodeId -> nodeId != 0);
    // Node 1 is the only running replica that has held the commit.
    assertThat(cluster.runUntil(() -> cluster.findLeader(0).isPresent(), RECOVERY_TIMEOUT))
        .isEqualTo(rolledBackId != 1);
    startAllNodes();
    assertThat(readRecord(0, "counter").getCounter()).isEqualTo(1);
  }

  @Test
  void stopsMoreShardsAfterTwoFailuresOnlyWithOneWitness() {
    startCluster(3, 1);
    for (int nodeCount : List.of(4, 5, 6, 9, 60)) {
      var map =
          Placement.createMap(
              "test",
              IntStream.range(0, nodeCount).mapToObj(ClusterConfig::describeNode).toList(),
              60);
      int caseCount = 0;
      int plainCount = 0;
      int witnessCount = 0;
      for (int first = 0; first < nodeCount; first++) {
        for (int second = 0; second < first; second++) {
          List<Integer> downIds = List.of(first, second);
          for (int shard = 0; shard < 60; shard++) {
            List<Integer> witnessIds = WitnessPlacement.chooseWitnesses(map, shard);
            long replicasDown =
                map.getShards(shard).getNodeIdsList().stream().filter(downIds::contains).count();
            long witnessesDown = witnessIds.stream().filter(downIds::contains).count();
            caseCount++;
            plainCount += replicasDown > 1 ? 1 : 0;
            witnessCount +=
                replicasDown > 1 || (replicasDown == 1 && 2 * witnessesDown > witnessIds.size())
                    ? 1
                    : 0;
          }
        }
      }
      System.out.printf(
          "RESULT nodes=%d stopped=%.1f%% withWitnesses=%.1f%%%n",
          nodeCount, 100.0 * plainCount / caseCount, 100.0 * witnessCount / caseCount);
      assertThat(witnessCount > plainCount).isEqualTo(nodeCount < 6);
    }
  }

  private void waitForService(int shard) {
    cluster.waitForLeader(SHARD_COUNT);
    cluster.waitForLeader(shard);
    commitAdd(shard);
  }

  private void cutPowerAndStart(IntPredicate isStarted) {
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::cutPower);
    nodes.stream().filter(node -> isStarted.test(node.getId())).forEach(SimulatedNode::start);
  }

  private void startAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReady();
  }

  private void scheduleWrite(int index) {
    if (isWriting) {
      var _ = client.execute(createAdd(index % SHARD_COUNT));
      cluster.getEvents().schedule(25_000_000, () -> scheduleWrite(index + 1));
    }
  }
}
