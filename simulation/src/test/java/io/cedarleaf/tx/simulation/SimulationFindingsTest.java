package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.CedartxClient;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scripted forms of the failures that random seeds found. See journal/simulation.md. */
class SimulationFindingsTest {
  private final SimulatedCluster cluster = new SimulatedCluster(ClusterConfig.create(3, 2), 1);
  private final CedartxClient client = cluster.createClient();
  private final Key key = Steps.key(cluster.findPartition("p", 0), "");

  @BeforeEach
  void waitUntilReady() {
    cluster.waitUntilReady();
    cluster.disableLeaderBalancing();
  }

  @AfterEach
  void checkHistory() {
    cluster.checkHistory();
  }

  /** The new leader loads the counter with the deletion as its base. */
  @Test
  void readsDeletedCounterAsAbsentBeforeItsNextAdd() {
    commitSteps(Steps.add(key, 1));
    long deletionTimestamp = commitSteps(Steps.delete(key, Versions.ANY));
    commitSteps(Steps.add(key, 2));
    cluster.moveLeader(0, 1);
    commitSteps(Steps.add(key, 3));

    var read = ReadRequest.newBuilder().addKeys(key).setSnapshot(deletionTimestamp).build();
    assertThat(cluster.waitFor(client.read(read)).getRecords(0).getKind())
        .isEqualTo(RecordKind.ABSENT);
  }

  private long commitSteps(Step... steps) {
    return cluster
        .waitFor(client.commit(client.generateId(List.of(steps)), List.of(steps)))
        .getCommitTimestamp();
  }
}
