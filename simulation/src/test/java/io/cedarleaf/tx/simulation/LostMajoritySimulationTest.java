package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two nodes with a majority of shard 0 are cut off under load, and declared lost. They then reach
 * the others again: first without Raft and the map, then without Raft, so that their leaders learn
 * of the new generation as late as possible. The history of all transactions after the recovery
 * must be strictly serializable. The one exception is the stated limit: a request to a lost node
 * that has its own oracle, and does not have the new map yet. Such a transaction may be discarded,
 * but only as a whole.
 */
class LostMajoritySimulationTest extends ScriptedTest {
  private static final int SHARD_COUNT = 4;

  private static final String ISOLATED_ITEM = "isolated";

  private SplittableRandom random;
  private List<Integer> lostIds;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("loss.seedCount", 12));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  @DetectsMutation(
      name = "loss-separate-versions",
      rule = "Loops with different loss versions exchange no transaction messages.")
  void laterTransactionsAreStrictlySerializable(int seed) {
    random = new SplittableRandom(seed);
    List<Integer> nodeIds = IntStream.range(0, 3 + 2 * (seed % 3)).boxed().toList();
    cluster = new SimulatedCluster(ClusterConfig.create(nodeIds.size(), SHARD_COUNT), seed);
    client = cluster.createClient();
    cluster.waitUntilReady();
    lostIds = cluster.getMap().getShards(0).getNodeIdsList().subList(0, 2);
    List<Integer> survivorIds = nodeIds.stream().filter(id -> !lostIds.contains(id)).toList();
    SimulatedNetwork network = cluster.getNetwork();

    runUnrecordedLoad(nodeIds);
    network.partition(lostIds, survivorIds);
    runUnrecordedLoad(nodeIds);
    cluster.runFor(Duration.ofSeconds(2));
    runUnrecordedLoad(nodeIds);
    recoverOn(survivorIds);

    MessageRule raftCut = dropBetweenSides(RaftMessage.class);
    MessageRule mapCut = dropBetweenSides(MembershipMessage.class);
    network.unblockAllLinks();
    network.setConditions(new SimulatedNetwork.Conditions(0.01, 0.02, 0.05, 0));
    List<CompletableFuture<Response>> responses = runRecordedLoad(nodeIds);
    mapCut.stop();
    SimulatedNode restarted = cluster.getNode(chooseId(survivorIds));
    if (random.nextBoolean()) {
      restarted.cutPower();
      restarted.start();
    }
    responses.addAll(runRecordedLoad(nodeIds));
    raftCut.stop();
    responses.addAll(runRecordedLoad(nodeIds));
    network.setConditions(SimulatedNetwork.Conditions.RELIABLE);
    cluster.waitUntilReady();

    assertThat(cluster.getMap().getLossTerms(0)).isPositive();
    assertThat(readIsolatedCounters())
        .as("counters that each transaction raises together")
        .hasSize(1);
    // The network has lost some requests and responses.
    assertThat(responses.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join))
        .anyMatch(Response::hasReadResult)
        .anyMatch(response -> response.getOutcome().getStatus() == TransactionStatus.COMMITTED);
  }

  private void recoverOn(List<Integer> survivorIds) {
    var request =
        RecoveryRequest.newBuilder()
            .setAcceptDataLoss(true)
            .addAllLostNodeIds(lostIds)
            .setMinTimestamp(
                listReplicas(survivorIds).stream()
                    .mapToLong(ReplicaStatus::getHighestTimestamp)
                    .max()
                    .orElseThrow());
    survivorIds.forEach(id -> cluster.getNode(id).startRecovery(request.build()));
    cluster.waitUntil(
        "the survivors serve every group",
        () ->
            listReplicas(survivorIds).stream().filter(ReplicaStatus::getServing).count()
                == SHARD_COUNT + 1);
  }

  private List<ReplicaStatus> listReplicas(List<Integer> nodeIds) {
    return nodeIds.stream()
        .flatMap(id -> cluster.getNode(id).getReplicaStatuses().stream())
        .toList();
  }

  private void runUnrecordedLoad(List<Integer> nodeIds) {
    for (int count = 0; count < 100; count++) {
      cluster.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
      cluster.getNode(chooseId(nodeIds)).submitRequest(createRandomRequest("before"), _ -> {});
    }
  }

  private List<CompletableFuture<Response>> runRecordedLoad(List<Integer> nodeIds) {
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int count = 1; count <= 120; count++) {
      SimulatedNode node = cluster.getNode(chooseId(nodeIds));
      if (usesLostOracle(node)) {
        Step[] steps =
            listIsolatedKeys().stream().map(key -> Steps.add(key, 1)).toArray(Step[]::new);
        node.submitRequest(createCommit(random.nextInt(SHARD_COUNT), steps), _ -> {});
      } else {
        responses.add(cluster.sendRequest(node.getId(), createRandomRequest("after")));
      }
      cluster.runFor(Duration.ofMillis(random.nextInt(count)));
    }
    return responses;
  }

  private MessageRule dropBetweenSides(Class<?> type) {
    return cluster
        .getNetwork()
        .dropMessages(
            Envelope.matching(type, _ -> true)
                .and(e -> lostIds.contains(e.sourceId()) != lostIds.contains(e.targetId())));
  }

  private boolean usesLostOracle(SimulatedNode node) {
    return lostIds.contains(node.getId())
        && Sharding.getLossTerm(node.getStoredMap(), SHARD_COUNT)
            < Sharding.getLossTerm(cluster.getMap(), SHARD_COUNT);
  }

  private List<Key> listIsolatedKeys() {
    return IntStream.range(0, SHARD_COUNT).mapToObj(shard -> getKey(shard, ISOLATED_ITEM)).toList();
  }

  /** The read is not recorded, since its writers are not. */
  private List<Long> readIsolatedCounters() {
    var read =
        Request.newBuilder().setRead(ReadRequest.newBuilder().addAllKeys(listIsolatedKeys()));
    var response = new CompletableFuture<Response>();
    cluster.getNode(lostIds.getFirst()).submitRequest(read.build(), response::complete);
    return cluster.waitFor(response).getReadResult().getRecordsList().stream()
        .map(KeyRecord::getCounter)
        .distinct()
        .toList();
  }

  private Request createRandomRequest(String item) {
    if (random.nextInt(3) == 0) {
      var read = ReadRequest.newBuilder();
      IntStream.range(0, SHARD_COUNT).forEach(shard -> read.addKeys(getKey(shard, item)));
      return Request.newBuilder().setRead(read).build();
    }
    int shard = random.nextInt(SHARD_COUNT);
    return createCommit(
        random.nextInt(SHARD_COUNT),
        Steps.add(getKey(shard, item), random.nextInt(1, 1_000)),
        Steps.add(getKey((shard + 1) % SHARD_COUNT, item), 1));
  }

  private int chooseId(List<Integer> nodeIds) {
    return nodeIds.get(random.nextInt(nodeIds.size()));
  }
}
