package io.cedarleaf.tx.harness.faults;

import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;

/** Outages and cut links that outlast the demotion delay. */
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

  /** Each of nodes A and C leads some groups, and node B reaches both. */
  void runCutLink() throws IOException, InterruptedException {
    run.commitAndReadCounters();
    run.proxies.blockLinks(
        FaultInjector.selectLinksOf(NODE_A).and(FaultInjector.selectLinksOf(NODE_C)));
    Thread.sleep(DEMOTION_DURATION);
    long demotionCount =
        run.fetchEventCount(NODE_A, "voter_demoted") + run.fetchEventCount(NODE_C, "voter_demoted");
    run.addFinding(demotionCount == 0, "%d voters were demoted behind the cut link", demotionCount);
    run.addFinding(
        cluster.fetchStatus().problems().stream()
            .anyMatch(problem -> problem.startsWith("Cut links between nodes: 0 and 2.")),
        "status names the cut link");
    long committedCount =
        run.executeOnShards(shard -> createAddToAllShards(run.createAdd(shard))).stream()
            .filter(ScenarioRun::isCommitted)
            .count();
    run.addFinding(
        committedCount == ScenarioRun.SHARD_COUNT,
        "%d of %d transactions on all shards committed across the cut link",
        committedCount,
        ScenarioRun.SHARD_COUNT);
    List<KeyRecord> expected = run.readCounters();

    cluster.getNode(NODE_A).kill();
    cluster.waitUntil(ClusterStatus::serving, LocalCluster.START_TIMEOUT);
    run.addFinding(run.readCounters().equals(expected), "without A, every commit is readable");
    run.commitAndReadCounters();
  }

  private Request.Builder createAddToAllShards(Request.Builder request) {
    request.getCommitBuilder().clearSteps();
    for (int shard = 0; shard < ScenarioRun.SHARD_COUNT; shard++) {
      request.getCommitBuilder().addAllSteps(run.createAdd(shard).getCommit().getStepsList());
    }
    return request;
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
