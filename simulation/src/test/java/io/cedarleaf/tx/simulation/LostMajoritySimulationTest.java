package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.raft.RaftMessage;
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
 * the others again, at first with everything but Raft, so their leaders do not learn of the new
 * generation. The history of all transactions after the recovery must be strictly serializable.
 */
class LostMajoritySimulationTest extends ScriptedTest {
  private static final int SHARD_COUNT = 4;

  private SplittableRandom random;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("loss.seedCount", 12));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void laterTransactionsAreStrictlySerializable(int seed) {
    random = new SplittableRandom(seed);
    List<Integer> nodeIds = IntStream.range(0, 3 + 2 * (seed % 3)).boxed().toList();
    cluster = new SimulatedCluster(ClusterConfig.create(nodeIds.size(), SHARD_COUNT), seed);
    client = cluster.createClient();
    cluster.waitUntilReady();
    List<Integer> lostIds = cluster.getMap().getShards(0).getNodeIdsList().subList(0, 2);
    List<Integer> survivorIds = nodeIds.stream().filter(id -> !lostIds.contains(id)).toList();
    SimulatedNetwork network = cluster.getNetwork();

    runUnrecordedLoad(nodeIds);
    network.partition(lostIds, survivorIds);
    runUnrecordedLoad(nodeIds);
    cluster.runFor(Duration.ofSeconds(2));
    runUnrecordedLoad(nodeIds);
    recoverWithout(lostIds, survivorIds);

    MessageRule raftCut =
        network.dropMessages(
            Envelope.matching(RaftMessage.class, _ -> true)
                .and(e -> lostIds.contains(e.sourceId()) != lostIds.contains(e.targetId())));
    network.unblockAllLinks();
    network.setConditions(new SimulatedNetwork.Conditions(0.01, 0.02, 0.05, 0));
    // Lost nodes with their own oracle serve their clients until they hear from a survivor.
    boolean isOracleLost = cluster.getMap().getMetadata().getNodeIdsList().containsAll(lostIds);
    List<CompletableFuture<Response>> responses =
        runRecordedLoad(isOracleLost ? survivorIds : nodeIds);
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
    // The network has lost some requests and responses.
    assertThat(responses.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join))
        .anyMatch(Response::hasReadResult)
        .anyMatch(response -> response.getOutcome().getStatus() == TransactionStatus.COMMITTED);
  }

  private void recoverWithout(List<Integer> lostIds, List<Integer> survivorIds) {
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
      responses.add(cluster.sendRequest(chooseId(nodeIds), createRandomRequest("after")));
      cluster.runFor(Duration.ofMillis(random.nextInt(count)));
    }
    return responses;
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
