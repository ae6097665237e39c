package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The test sets the marks, since the simulation has no outside counter. */
class DormantReplicaTest extends ScriptedTest {
  @Test
  @DetectsMutation(
      name = "rollback-dormant-mark",
      rule = "A replica is dormant only until it votes or knows a leader.")
  void staysDormantUntilItsGroupCanElectALeader() throws IOException {
    startCluster(3, 1);
    SimulatedNode node = cluster.getNode(1);
    cluster.getNode(2).kill();
    node.kill();
    NodeDisk image = node.copyDisk();
    ReplicaMarks.markOutdatedReplicas(image.marks(), image.map(), 1);
    ReplicaMarks.markReplicas(image.marks(), image.map(), 1, Kind.DORMANT, _ -> true);
    node.replaceDisk(image);
    cluster.runFor(SECOND.multipliedBy(2));
    node.start();
    cluster.runFor(SECOND.multipliedBy(10));
    assertThat(node.getDisk().marks().listFiles()).contains("0.dormant", "0.outdated");

    cluster.getNode(2).start();
    cluster.waitUntilReady();
    assertThat(node.getDisk().marks().listFiles()).doesNotContain("0.dormant");
  }

  @Test
  @DetectsMutation(
      name = "rollback-participation-wait",
      rule = "A lost replica answers no leader until its participation is recorded.")
  void staysLostWithoutDelayingCommitsUntilItsParticipationIsRecorded() {
    startCluster(3, 1);
    SimulatedNode node = cluster.getNode(2);
    node.kill();
    node.replaceDiskWithDetectedCopy(node.copyDisk());
    node.setParticipationRecordDelay(SECOND.multipliedBy(10));
    node.start();
    cluster.runFor(SECOND.multipliedBy(5));
    commitAdd(0);
    assertThat(node.getReplicaStatuses()).hasSize(2).allMatch(ReplicaStatus::getRecovering);

    cluster.waitUntilReady();
  }

  @Test
  void winsAnAllVoterElectionAlthoughTheRecordOfALostVoterTimesOut() {
    startCluster(3, 1);
    commitAdd(0);
    IntStream.range(0, 3).forEach(id -> cluster.getNode(id).kill());
    cluster.getNode(2).wipeDisk();
    cluster.getNode(2).setParticipationRecordDelay(SECOND);
    IntStream.range(0, 3).forEach(id -> cluster.getNode(id).start());
    cluster.waitUntilReady();
    commitAdd(0);
  }

  @Test
  void acceptsALossWithOneCommandAlthoughTheRecordsOfTwoVotersTimeOut() {
    startCluster(3, 1);
    commitAdd(0);
    List<SimulatedNode> lostNodes = List.of(cluster.getNode(1), cluster.getNode(2));
    lostNodes.forEach(SimulatedNode::kill);
    cluster.runFor(SECOND.multipliedBy(2));
    for (SimulatedNode node : lostNodes) {
      node.replaceDiskWithDetectedCopy(node.copyDisk());
      node.setParticipationRecordDelay(SECOND);
      node.start();
    }
    cluster.runFor(SECOND.multipliedBy(10));
    assertThat(lostNodes).noneMatch(SimulatedNode::isReady);

    cluster.getNode(0).acceptDataLoss();

    cluster.waitUntilReady();
    commitAdd(0);
  }
}
