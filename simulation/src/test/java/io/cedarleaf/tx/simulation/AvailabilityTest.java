package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that lack a majority, a current disk or a working disk. */
class AvailabilityTest extends ScriptedTest {
  private static final int NODE_A = 0;
  private static final int NODE_B = 1;
  private static final int NODE_C = 2;
  private static final int TIMEOUT_MILLIS = 3_000;

  /** The client checks deadlines on a timer with this period. */
  private static final Duration CLIENT_TICK = Duration.ofMillis(25);

  /** Shard 0 is on nodes 0 to 2, shard 2 on 2 to 4, and the oracle on 3, 4 and 0. */
  @Test
  void shardWithoutMajorityAcknowledgesNothing() {
    startCluster(5, 3);
    commitAdd(0);
    cluster.getNetwork().partition(List.of(0), List.of(1, 2, 3, 4));
    cluster.getNetwork().partition(List.of(1), List.of(2, 3, 4));
    List<Request> commits = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      commits.add(createAdd(0));
      assertUnavailable(commits.getLast());
      assertUnavailable(createRead(0));
      commitAdd(2);
    }
    Request acrossShards =
        createCommit(2, Steps.add(getKey(2, "counter"), 1), Steps.add(getKey(0, "counter"), 1));
    assertUnavailable(acrossShards);
    cluster.getNetwork().unblockAllLinks();

    List<TransactionStatus> statuses = commits.stream().map(this::getFinalStatus).toList();
    assertThat(statuses).doesNotContain(TransactionStatus.UNKNOWN);
    assertThat(getFinalStatus(acrossShards)).isEqualTo(TransactionStatus.ABORTED);
    assertThat(readRecord(0, "counter").getCounter())
        .isEqualTo(1 + Collections.frequency(statuses, TransactionStatus.COMMITTED));
    assertThat(readRecord(2, "counter").getCounter()).isEqualTo(3);
  }

  /** The old leader still answers the client's probes, so only a slow resend gets past it. */
  @Test
  void clientLearnsTheSuccessorOfAnIsolatedLeader() {
    startCluster(3, 3);
    cluster.getNetwork().partition(List.of(NODE_A), List.of(NODE_B, NODE_C));
    cluster.runFor(SECOND.multipliedBy(2));
    cluster.moveLeader(0, NODE_B);
    commitAdd(0);

    long startNanos = getNowNanos();
    commitAdd(0);
    assertThat(Duration.ofNanos(getNowNanos() - startNanos)).isLessThan(Duration.ofMillis(100));
  }

  /** Node A leads both the shard and the oracle, and wakes cut off from its peers. */
  @Test
  void wokenLeaderServesNothingStale() {
    startCluster(3, 3);
    commitAdd(0);
    Version oldVersion = readRecord(0, "counter").getVersion();
    cluster.getNode(NODE_A).setPaused(true);
    cluster.getNetwork().partition(List.of(NODE_A), List.of(NODE_B, NODE_C));
    commitAdd(0);
    Request.Builder readAtSnapshot = createRead(0).toBuilder();
    readAtSnapshot
        .getReadBuilder()
        .setSnapshot(execute(createRead(0)).getReadResult().getSnapshot());
    List<CompletableFuture<Response>> responses =
        Stream.of(
                createRead(0),
                readAtSnapshot.build(),
                createCommit(0, Steps.check(getKey(0, "counter"), oldVersion)))
            .map(request -> cluster.sendRequest(NODE_A, request))
            .toList();
    cluster.runFor(Duration.ofMillis(10));
    cluster.getNode(NODE_A).setPaused(false);
    cluster.runFor(SECOND);
    assertThat(responses).noneMatch(CompletableFuture::isDone);
    cluster.getNetwork().unblockAllLinks();

    assertThat(responses.subList(0, 2))
        .allMatch(read -> cluster.waitFor(read).getReadResult().getRecords(0).getCounter() == 2);
    assertThat(cluster.waitFor(responses.getLast()).getOutcome().getReason())
        .isEqualTo(AbortReason.ABORT_REASON_CONFLICT);
  }

  @ParameterizedTest(name = "wiped={0}")
  @ValueSource(booleans = {false, true})
  void staleMajorityWaitsForTheCurrentDisk(boolean wiped) {
    startCluster(3, 1);
    commitAdd(0);
    NodeDisk oldDisk = cluster.getNode(NODE_B).copyDisk();
    cluster.getNetwork().partition(List.of(NODE_C), List.of(NODE_A, NODE_B));
    IntStream.range(0, 10).forEach(_ -> commitAdd(0));
    cluster.getNode(NODE_A).kill();
    cluster.getNode(NODE_B).kill();
    if (wiped) {
      cluster.getNode(NODE_B).wipeDisk();
    } else {
      cluster.getNode(NODE_B).replaceDisk(oldDisk);
    }
    cluster.getNetwork().unblockAllLinks();
    cluster.getNode(NODE_B).start();
    assertRefusesService();
    cluster.getNode(NODE_A).start();
    cluster.waitUntilReady();

    cluster.disableLeaderBalancing();
    for (int nodeId : List.of(NODE_A, NODE_B, NODE_C)) {
      cluster.moveLeader(0, nodeId);
      assertThat(readRecord(0, "counter").getCounter()).isEqualTo(11);
    }
  }

  @ParameterizedTest(name = "wipedCount={0} keepsMarks={1}")
  @CsvSource({"2,false", "2,true", "3,false", "3,true"})
  @DetectsMutation(
      name = "founding-empty-replica",
      rule = "An empty replica is lost, unless the cluster is being founded.")
  @DetectsMutation(name = "founding-mark-removal", rule = "A replica may start empty only once.")
  void emptyReplicasElectNobody(int wipedCount, boolean keepsMarks) {
    startCluster(3, 1);
    cluster.getNode(NODE_C).kill();
    commitAdd(0);
    cluster.getNodes().forEach(SimulatedNode::kill);
    List<NodeDisk> disks = cluster.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    for (SimulatedNode node : cluster.getNodes().subList(0, wipedCount)) {
      node.wipeDisk();
      if (keepsMarks) {
        NodeDisk empty = node.copyDisk();
        NodeDisk old = disks.get(node.getId());
        node.replaceDisk(new NodeDisk(empty.logs(), empty.stores(), old.marks(), old.map()));
      }
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    assertRefusesService();

    for (int nodeId : List.of(NODE_A, NODE_B)) {
      cluster.getNode(nodeId).kill();
      cluster.getNode(nodeId).replaceDisk(disks.get(nodeId));
      cluster.getNode(nodeId).start();
    }
    cluster.waitUntilReady();
    assertThat(readRecord(0, "counter").getCounter()).isEqualTo(1);
  }

  @Test
  void foundingCompletesAfterPowerCuts() {
    for (long micros = 10; micros < 1_000_000; micros += micros / 3) {
      cluster = new SimulatedCluster(ClusterConfig.create(3, 1), /* seed= */ micros);
      client = cluster.createClient();
      for (int cutCount = 0; cutCount < 2; cutCount++) {
        cluster.runFor(Duration.ofNanos(1_000 * micros));
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        cluster.getNodes().forEach(SimulatedNode::start);
      }
      cluster.waitUntilReady();
      commitAdd(0);
    }
  }

  @Test
  void trustDiskEndsTheStallAfterLossAndRestart() {
    startCluster(3, 1);
    commitAdd(0);
    cluster.getNode(NODE_A).kill();
    cluster.getNode(NODE_B).cutPower();
    cluster.getNode(NODE_B).start();
    assertRefusesService();
    cluster.getNode(NODE_B).trustDisk();

    commitAdd(0);
    assertThat(readRecord(0, "counter").getCounter()).isEqualTo(2);
  }

  /** Node A leads shard 0 and the oracle. */
  @Test
  void leaderWithStalledDiskHandsOver() {
    startCluster(3, 3);
    cluster.getNode(NODE_A).setDiskStalled(true);
    long endNanos = getNowNanos() + SECOND.multipliedBy(20).toNanos();
    for (int index = 0; getNowNanos() < endNanos; index++) {
      long startNanos = getNowNanos();
      commitAdd(index % 3);
      assertThat(Duration.ofNanos(getNowNanos() - startNanos)).isLessThan(Duration.ofMillis(1_500));
    }

    assertThat(cluster.waitForLeader(0)).isNotEqualTo(NODE_A);
    assertThat(cluster.waitForLeader(3)).isNotEqualTo(NODE_A);
  }

  private void assertRefusesService() {
    cluster.runFor(SECOND.multipliedBy(30));
    assertThat(cluster.findLeader(0)).isEmpty();
    assertUnavailable(createRead(0));
    assertUnavailable(createCommit(0, Steps.add(getKey(0, "probe"), 1)));
  }

  private void assertUnavailable(Request request) {
    CompletableFuture<Response> future =
        client.execute(request.toBuilder().setTimeoutMillis(TIMEOUT_MILLIS).build());
    cluster.runUntil(future::isDone, CLIENT_TICK.plusMillis(TIMEOUT_MILLIS));
    assertThat(future)
        .isCompletedWithValueMatching(
            response ->
                response.hasOutcome()
                    ? response.getOutcome().getStatus() == TransactionStatus.UNKNOWN
                        || response.getOutcome().getReason() == AbortReason.ABORT_REASON_UNAVAILABLE
                    : response.getRefusal().getCode() == RefusalCode.UNAVAILABLE);
  }

  private TransactionStatus getFinalStatus(Request commit) {
    return cluster.waitFor(client.getStatus(commit.getCommit().getId())).getStatus();
  }
}
