package io.cedarleaf.tx.harness.faults;

import com.google.common.base.Stopwatch;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus;
import io.cedarleaf.tx.server.diagnosis.ClusterStatus.GroupSummary;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Takes the majority from some shards, and then pauses a leader and reads from it. */
final class NoMajorityScenario {
  private static final int TIMEOUT_MILLIS = 3_000;

  /** The client checks deadlines every 25 ms. */
  private static final int MAX_LATENESS_MILLIS = 100;

  private static final int ROUND_COUNT = 3;

  private final ScenarioRun run;

  NoMajorityScenario(ScenarioRun run) {
    this.run = run;
  }

  void runScenario() throws IOException, ExecutionException, InterruptedException {
    run.executeOnShards(run::createAdd);
    isolateTwoNodes();
    readFromPausedLeader();
  }

  private void isolateTwoNodes() throws IOException, InterruptedException {
    ClusterStatus status = run.cluster.fetchStatus();
    // Two nodes that share a shard, and without which the oracle keeps a majority.
    List<Integer> oracleIds = status.metadata().nodeIds();
    List<Integer> isolatedIds =
        status.shards().stream()
            .map(shard -> shard.nodeIds().subList(0, 2))
            .filter(
                pair -> 2 * pair.stream().filter(oracleIds::contains).count() < oracleIds.size())
            .findFirst()
            .orElseThrow();
    run.proxies.blockLinks(
        (source, target) -> isolatedIds.contains(source) || isolatedIds.contains(target));
    List<Response> minorityResponses = new ArrayList<>();
    List<Response> majorityResponses = new ArrayList<>();
    long longestMillis = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      var stopwatch = Stopwatch.createStarted();
      List<Response> responses =
          run.executeOnShards(shard -> run.createAdd(shard).setTimeoutMillis(TIMEOUT_MILLIS));
      longestMillis = Math.max(longestMillis, stopwatch.elapsed().toMillis());
      for (GroupSummary shard : status.shards()) {
        (shard.nodeIds().containsAll(isolatedIds) ? minorityResponses : majorityResponses)
            .add(responses.get(shard.group()));
      }
    }
    long refusedCount =
        minorityResponses.stream().filter(ScenarioRun::isUnavailableOrUnknown).count();
    run.addFinding(
        refusedCount == minorityResponses.size()
            && longestMillis <= TIMEOUT_MILLIS + MAX_LATENESS_MILLIS,
        "without a majority, %d of %d commits got UNAVAILABLE or UNKNOWN, in at most %d ms"
            + " (timeout %d)",
        refusedCount,
        minorityResponses.size(),
        longestMillis,
        TIMEOUT_MILLIS);
    long committedCount = majorityResponses.stream().filter(ScenarioRun::isCommitted).count();
    run.addFinding(
        committedCount > 0 && committedCount == majorityResponses.size(),
        "on the other shards, %d of %d commits succeeded%s",
        committedCount,
        majorityResponses.size(),
        majorityResponses.stream()
            .filter(response -> !ScenarioRun.isCommitted(response))
            .map(response -> "; one got " + response)
            .findFirst()
            .orElse(""));
    run.proxies.healPartition();
    run.injector.waitUntilHealthy();
  }

  /** The reads wait in the paused node's socket, so it gets them before any news from a peer. */
  private void readFromPausedLeader() throws IOException, ExecutionException, InterruptedException {
    int nodeId = Objects.requireNonNull(run.cluster.fetchStatus().metadata().leaderId());
    ManagedChannel channel =
        Grpc.newChannelBuilder(
                run.cluster.getEndpoints().get(nodeId), InsecureChannelCredentials.create())
            .build();
    try {
      var stub = CedartxGrpc.newFutureStub(channel);
      long oldSnapshot =
          stub.execute(ScenarioRun.createRead(0).build()).get().getReadResult().getSnapshot();
      run.injector.sendSignal("STOP", nodeId);
      run.proxies.blockLinks(FaultInjector.selectLinksOf(nodeId));
      List<Response> commits = run.executeOnShards(run::createAdd);
      List<Response> expected = run.executeOnShards(ScenarioRun::createRead);
      List<Future<Response>> reads = new ArrayList<>();
      for (int shard = 0; shard < ScenarioRun.SHARD_COUNT; shard++) {
        reads.add(stub.execute(ScenarioRun.createRead(shard).build()));
      }
      run.injector.sendSignal("CONT", nodeId);
      Thread.sleep(Duration.ofSeconds(1));
      run.proxies.healPartition();
      int currentCount = 0;
      int refusedCount = 0;
      for (int shard = 0; shard < ScenarioRun.SHARD_COUNT; shard++) {
        Response response = reads.get(shard).get();
        ReadResult result = response.getReadResult();
        if (ScenarioRun.isUnavailableOrUnknown(response)) {
          refusedCount++;
        } else if (result.getSnapshot() > oldSnapshot
            && result
                .getRecordsList()
                .equals(expected.get(shard).getReadResult().getRecordsList())) {
          currentCount++;
        }
      }
      run.addFinding(
          commits.stream().allMatch(ScenarioRun::isCommitted)
              && currentCount + refusedCount == reads.size(),
          "of %d reads at a woken leader, %d were current and %d refused",
          reads.size(),
          currentCount,
          refusedCount);
    } finally {
      channel.shutdownNow();
    }
  }
}
