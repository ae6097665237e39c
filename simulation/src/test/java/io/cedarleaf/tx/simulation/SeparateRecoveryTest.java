package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.raft.Generations;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that an accepted loss has listed return. No request is recorded in the history. */
class SeparateRecoveryTest extends ScriptedTest {
  private static final int SHARD_COUNT = 2;

  @Test
  @DetectsMutation(
      name = "loss-missed-version",
      rule = "A loop stops serving at the first message with a loss version that its map lacks.")
  void listedNodesStopServingBeforeTheyHaveTheNewMap() {
    startCluster(3, SHARD_COUNT);
    cluster.getNetwork().partition(List.of(0, 1), List.of(2));
    cluster.runFor(SECOND.multipliedBy(2));
    recoverOn(List.of(2), /* lostIds= */ List.of(0, 1));
    addOn(0, 1);

    Predicate<Envelope> crossesSides = e -> (e.sourceId() == 2) != (e.targetId() == 2);
    MessageRule cut =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(RaftMessage.class, _ -> true)
                    .or(Envelope.matching(MembershipMessage.class, _ -> true))
                    .and(crossesSides));
    MessageRule contacts =
        cluster
            .getNetwork()
            .copyMessages(
                Envelope.matching(TransactionMessage.class, m -> m.getLossVersion() > 0)
                    .and(crossesSides));
    cluster.getNetwork().unblockAllLinks();
    // A new process asks every replica of the oracle for its first timestamp.
    cluster.getNode(2).kill();
    cluster.getNode(2).start();
    cluster.waitUntil("a message crosses", () -> contacts.getMatchCount() > 0);
    cluster.runFor(Duration.ofMillis(20));

    assertThat(List.of(0, 1)).noneMatch(id -> submit(id, createRead(0)).hasReadResult());
    cut.stop();
    cluster.waitUntilReady();
  }

  /** A clock error of an hour reverses the order of the two recoveries. */
  @ParameterizedTest
  @CsvSource({"1, 0, 0", "1, 1, 0", "1, 1, 1", "3, 1, 1", "3, 0, 1"})
  @DetectsMutation(
      name = "loss-conflicting-history",
      rule = "Nodes with conflicting accepted losses merge nothing.")
  @DetectsMutation(
      name = "loss-conflicting-term",
      rule = "After a loss, a term with another loss counts only from a node without a conflict.")
  void conflictingRecoveriesKeepTheirCommitsUntilOneSideStops(
      int loopCount, int clockErrorHours, int keptId) {
    ClusterConfig base = ClusterConfig.create(3, SHARD_COUNT);
    startCluster(
        new ClusterConfig(
            List.of(loopCount, 1, loopCount),
            SHARD_COUNT,
            3,
            base.options(),
            base.networkLatency(),
            base.diskLatency(),
            0,
            base.moveSettings()));
    recoverSeparatelyAndReconnect(Duration.ofHours(clockErrorHours));
    for (int nodeId : List.of(0, 1)) {
      assertThat(submit(nodeId, createRead(0)).toString()).contains("each accepted a data loss");
    }

    SimulatedNode other = cluster.getNode(1 - keptId);
    other.kill();
    cluster.runFor(SECOND.multipliedBy(15));
    assertCounters(keptId, 10 + keptId);
    other.wipeDisk();
    other.start();
    cluster.getNode(2).start();
    cluster.waitUntilReady();
    assertCounters(other.getId(), 10 + keptId);
  }

  @Test
  void conflictingRecoveriesKeepTheirCommitsBeforeTheUpgradeIsFinalized() {
    startUnfinalizedCluster(ClusterConfig.create(3, SHARD_COUNT));
    recoverSeparatelyAndReconnect(/* clockError= */ Duration.ofHours(1));

    Response response = submit(1, createRead(0));

    cluster.getNode(1).kill();
    cluster.getNode(1).wipeDisk();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReady();
    // Node 1 may refuse service, but must not replace its total of 11 by that of node 0.
    KnownBug.expectFailure(
        "L856",
        "[10L]",
        () ->
            assertThat(response.getReadResult().getRecordsList())
                .extracting(KeyRecord::getCounter)
                .isSubsetOf(11L));
  }

  @Test
  void keepsTheCommitsOfListedNodesAfterARecoveryWithUnknownOutcome() {
    startCluster(3, SHARD_COUNT);
    SimulatedNode survivor = cluster.getNode(0);
    List<SimulatedNode> listedNodes = cluster.getNodes().subList(1, 3);
    listedNodes.forEach(SimulatedNode::kill);
    cluster.runFor(SECOND.multipliedBy(3));
    Map<Integer, GroupRecovery> results = survivor.acceptDataLoss(1, 2);
    BooleanSupplier hasWonElections =
        () ->
            survivor.getReplicaStatuses().stream()
                .allMatch(
                    status ->
                        Generations.getLossOrdinal(status.getTerm()) > 0
                            && status.getLeaderId() == 0);
    assertThat(cluster.runUntil(hasWonElections, SECOND.multipliedBy(5))).isTrue();
    survivor.setPaused(true);
    cluster.runFor(SECOND.multipliedBy(15));
    assertThat(results).as("the answer to the command").isEmpty();
    listedNodes.forEach(SimulatedNode::start);
    cluster.runFor(SECOND.multipliedBy(3));
    listedNodes.forEach(SimulatedNode::trustDisk);
    cluster.runFor(SECOND.multipliedBy(5));
    addOn(1, 5);

    survivor.setPaused(false);
    cluster.runFor(SECOND.multipliedBy(30));

    Response response = submit(1, createRead(0));
    KnownBug.expectFailure(
        "L307",
        "[0L]",
        () ->
            assertThat(response.getReadResult().getRecordsList())
                .extracting(KeyRecord::getCounter)
                .containsExactly(5L));
  }

  @Test
  void laterLossThatKnowsOfTheEarlierOneReplacesIt() {
    startCluster(3, SHARD_COUNT);
    cluster.getNetwork().partition(List.of(0), List.of(1, 2));
    cluster.runFor(SECOND.multipliedBy(2));
    recoverOn(List.of(0), List.of(1, 2));
    cluster.getNetwork().unblockAllLinks();
    cluster.runFor(SECOND.multipliedBy(10));
    cluster.waitUntilReady();

    cluster.getNetwork().partition(List.of(0, 1), List.of(2));
    cluster.runFor(SECOND.multipliedBy(2));
    recoverOn(List.of(2), List.of(0, 1));
    addOn(2, 5);
    cluster.getNetwork().unblockAllLinks();
    cluster.runFor(SECOND.multipliedBy(10));

    assertCounters(0, 5);
    assertThat(cluster.getEventCounts().getOrDefault("loss_conflict_found", 0L)).isZero();
  }

  /** Node 0, whose clock is clockError ahead, recovers and adds 10. Then node 1 does, with 11. */
  private void recoverSeparatelyAndReconnect(Duration clockError) {
    cluster.getNode(2).kill();
    cluster.getNetwork().partition(List.of(0), List.of(1));
    cluster.getNode(0).shiftClock(clockError);
    cluster.runFor(SECOND.multipliedBy(2));
    for (int nodeId : List.of(0, 1)) {
      recoverOn(List.of(nodeId), List.of(1 - nodeId, 2));
      addOn(nodeId, 10 + nodeId);
    }

    cluster.getNetwork().unblockAllLinks();
    cluster.runFor(SECOND.multipliedBy(30));
  }

  private void recoverOn(List<Integer> nodeIds, List<Integer> lostIds) {
    var request = RecoveryRequest.newBuilder().setAcceptDataLoss(true).addAllLostNodeIds(lostIds);
    nodeIds.forEach(id -> cluster.getNode(id).startRecovery(request.build()));
    cluster.waitUntil(
        "nodes " + nodeIds + " serve every group",
        () ->
            nodeIds.stream()
                    .flatMap(id -> cluster.getNode(id).getReplicaStatuses().stream())
                    .filter(ReplicaStatus::getServing)
                    .count()
                == SHARD_COUNT + 1);
  }

  private void addOn(int nodeId, long amount) {
    assertCommitted(
        submit(
            nodeId,
            createCommit(
                0,
                Steps.add(getKey(0, "counter"), amount),
                Steps.add(getKey(1, "counter"), amount))));
  }

  private void assertCounters(int nodeId, long expectedTotal) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      Response response = submit(nodeId, createRead(shard));
      assertThat(response.hasReadResult()).as("%s", response).isTrue();
      assertThat(response.getReadResult().getRecords(0).getCounter()).isEqualTo(expectedTotal);
    }
  }

  private Response submit(int nodeId, Request request) {
    var response = new CompletableFuture<Response>();
    cluster.getNode(nodeId).submitRequest(request, response::complete);
    return cluster.waitFor(response);
  }
}
