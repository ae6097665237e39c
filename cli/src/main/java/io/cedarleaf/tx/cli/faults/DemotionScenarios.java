package io.cedarleaf.tx.cli.faults;

import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.cli.operator.ClusterStatus;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;

/** Outages that outlast the demotion delay. */
final class DemotionScenarios {
  private static final int NODE_A = 0;
  private static final int NODE_B = 1;
  private static final int NODE_C = 2;

  /** Covers an election, the demotion delay and both of its entries. */
  private static final Duration DEMOTION_DURATION = Duration.ofSeconds(32);

  private final ScenarioRun run;
  private final LocalCluster cluster;

  DemotionScenarios(ScenarioRun run) {
    this.run = run;
    cluster = run.cluster;
  }

  /** Node A keeps the voters {A, B}, while B and the trusted node C commit without it. */
  void runTrustedDemotedNode() throws IOException, InterruptedException {
    run.commitAndReadCounters();
    cluster.getNode(NODE_C).kill();
    Thread.sleep(DEMOTION_DURATION);
    cluster.getNode(NODE_A).kill();
    run.startNodeWhileDown(NODE_C, NODE_A);
    String endpoint = cluster.getEndpoints().get(NODE_C);
    ScenarioRun.runCommand(
        new StringWriter(), "node", "trust-disk", "--yes", "--endpoints", endpoint);
    cluster.waitUntil(ClusterStatus::serving, LocalCluster.START_TIMEOUT);
    List<KeyRecord> expected = run.commitAndReadCounters();

    cluster.getNode(NODE_C).kill();
    cluster.getNode(NODE_B).killAndWipe();
    cluster.startNode(NODE_A);
    run.startNodeWhileDown(NODE_B, NODE_C);
    run.checkRefusesService("A outdated, B wiped, C down");
    cluster.startNode(NODE_C);
    run.injector.waitUntilHealthy();
    run.addFinding(
        run.readCounters().equals(expected), "after C returned, every commit is present");
  }
}
