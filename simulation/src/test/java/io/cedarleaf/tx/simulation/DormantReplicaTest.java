package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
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
}
