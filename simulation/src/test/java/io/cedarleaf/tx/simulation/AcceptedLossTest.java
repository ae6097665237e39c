package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 2 are wiped and accept the loss, while the damaged node 0 has all commits. */
class AcceptedLossTest extends ScriptedTest {
  private static final int COMMIT_COUNT = 100;

  @Test
  void keepsTheCommitsOfADamagedNodeThatRestartsDuringTheWait() throws IOException {
    acceptLossBesideDamagedReplica(SECOND);
    SimulatedNode holder = cluster.getNode(0);

    holder.kill();
    cluster.runFor(Duration.ofSeconds(10));
    holder.start();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(0)).isEmpty();
    holder.acceptDataLoss();

    cluster.waitUntilReady();
    assertThat(readCounter()).isEqualTo(COMMIT_COUNT);
  }

  /** By the second idleSeconds, node 0 has a checkpoint, and by the third has released its log. */
  @ParameterizedTest(name = "idleSeconds={0}")
  @ValueSource(ints = {1, 35, 170})
  void repairsADamagedReplicaWhoseCommitsWereDiscarded(int idleSeconds) throws IOException {
    acceptLossBesideDamagedReplica(Duration.ofSeconds(idleSeconds));
    SimulatedNode holder = cluster.getNode(0);
    holder.setPaused(true);
    cluster.runFor(SECOND);
    cluster.getNodes().subList(1, 3).forEach(node -> node.acceptDataLoss(holder.getId()));
    cluster.waitForLeader(0);
    cluster.runFor(Duration.ofSeconds(3));
    assertCommitted(executeOutsideHistory(createAdd(0)));

    holder.setPaused(false);

    assertReplicaRejoins(holder);
  }

  private void assertReplicaRejoins(SimulatedNode holder) {
    assertThat(cluster.runUntil(holder::isReady, Duration.ofSeconds(10))).as("isReady").isTrue();
    assertCommitted(executeOutsideHistory(createAdd(0)));
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReady();
    cluster.moveLeader(0, 0);
    assertThat(readCounter()).isEqualTo(2);
  }

  private void acceptLossBesideDamagedReplica(Duration idleTime) throws IOException {
    startCluster(3, 1);
    for (int index = 0; index < COMMIT_COUNT; index++) {
      assertCommitted(executeOutsideHistory(createAdd(0)));
    }
    cluster.runFor(idleTime);
    cluster.getNodes().forEach(SimulatedNode::kill);
    MemoryDirectory marks = cluster.getNode(0).getDisk().marks();
    marks.openFile("0.damaged");
    marks.sync();
    List<SimulatedNode> peers = cluster.getNodes().subList(1, 3);
    peers.forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
    peers.forEach(SimulatedNode::acceptDataLoss);
    cluster.runFor(Duration.ofSeconds(6));
  }

  private long readCounter() {
    return executeOutsideHistory(createRead(0)).getReadResult().getRecords(0).getCounter();
  }

  /** The history's check permits no lost commit. */
  private Response executeOutsideHistory(Request request) {
    var response = new CompletableFuture<Response>();
    cluster.getNode(1).submitRequest(request, response::complete);
    return cluster.waitFor(response);
  }
}
