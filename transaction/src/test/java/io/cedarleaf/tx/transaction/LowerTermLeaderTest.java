package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** After a start from old disks, a node may know a higher term than that of the shard's leader. */
class LowerTermLeaderTest extends Scenario {
  @Test
  void followsALeaderWithALowerTermWhileTheKnownOneIsSilent() {
    commit(PARTICIPANT, put(KEY, NEW, ANY));
    TestNode gateway = cluster.addStaleGateway();
    int silentNodeId = participant.getLeader().leaderId + 1;
    network.hold(TestNetwork.isTo(participant.replicas.get(1)));
    gateway.service.updateLeader(PARTICIPANT, silentNodeId, /* term= */ 1_000);

    assertThat(submit(gateway, createRead(0, KEY)).awaitRecord().getValue()).isEqualTo(NEW);
  }
}
