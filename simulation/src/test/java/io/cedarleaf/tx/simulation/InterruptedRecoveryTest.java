package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.history.FinalPhase;
import io.cedarleaf.tx.workload.history.random.RandomWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A random cluster loses a majority of one group under load, in some runs during moves. An operator
 * accepts the loss while the other nodes restart, and the lost nodes then return. The commits from
 * before that load and all later transactions must form one strictly serializable history, and all
 * replicas must be equal.
 */
class InterruptedRecoveryTest {
  /** What happens to the lost nodes between their failure and their return. */
  enum LossKind {
    CUT_OFF,
    STOPPED,
    OLD_COPY,
    WIPED,
    DESTROYED
  }

  private SplittableRandom random;
  private SimulatedCluster cluster;
  private CedartxClient client;
  private List<SimulatedNode> lostNodes;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("recovery.firstSeed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("recovery.seedCount", 10));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEarlierCommitsAndTakesTheLostNodesBack(int seed) {
    random = new SplittableRandom(seed);
    LossKind kind = LossKind.values()[seed % LossKind.values().length];
    ClusterConfig config = ClusterConfig.createRandom(random);
    while (config.replicaCount() < 3) {
      config = ClusterConfig.createRandom(random);
    }
    boolean hasMoves = kind == LossKind.DESTROYED || seed % 2 == 1;
    if (hasMoves) {
      config = config.withMoves(3, config.withRandomMoves(random).moveSettings());
    }
    cluster = new SimulatedCluster(config, random.nextLong());
    client = cluster.createClient();
    try {
      runHistory(kind);
    } catch (SimulationFailure failure) {
      throw new AssertionError("kind=%s: %s".formatted(kind, cluster.describeRun()), failure);
    }
  }

  private void runHistory(LossKind kind) {
    cluster.waitUntilReady();
    runRecordedLoad("before", () -> {});
    completeHistory();
    List<NodeDisk> oldDisks = cluster.getMembers().stream().map(SimulatedNode::copyDisk).toList();

    loseMajority(kind);
    recoverUnderFaults(kind);

    runRecordedLoad("after", () -> endOutage(kind, oldDisks));
    if (cluster.getConfig().hasMoves()) {
      new SimulatedOperator(cluster).waitUntilSettled();
    }
    completeHistory();
    new ReplicaChecker(cluster).checkScrubberFindings();
  }

  /** The group's other replicas lag, so they lack commits. */
  private void loseMajority(LossKind kind) {
    int group = random.nextInt(cluster.getConfig().getShardMap().getGroupCount());
    var replicaNodes = new ArrayList<>(cluster.getReplicaNodes(group));
    Collections.shuffle(replicaNodes, random);
    lostNodes = replicaNodes.subList(0, replicaNodes.size() / 2 + 1);
    if (cluster.getConfig().hasMoves()) {
      new SimulatedOperator(cluster).joinSpareNodes();
    }
    runUnrecordedLoad();
    List<SimulatedNode> laggingNodes = replicaNodes.subList(lostNodes.size(), replicaNodes.size());
    laggingNodes.forEach(SimulatedNode::cutPower);
    runUnrecordedLoad();
    cluster.logEvent("nodes %s are lost".formatted(listIds(lostNodes)));
    cluster.getNetwork().partition(listIds(lostNodes), listOtherHostIds(0));
    laggingNodes.forEach(SimulatedNode::start);
    switch (kind) {
      case CUT_OFF -> {}
      case STOPPED, OLD_COPY -> lostNodes.forEach(SimulatedNode::cutPower);
      case DESTROYED -> lostNodes.forEach(SimulatedNode::destroy);
      case WIPED -> {
        lostNodes.forEach(SimulatedNode::kill);
        lostNodes.forEach(SimulatedNode::wipeDisk);
        lostNodes.forEach(SimulatedNode::start);
        cluster.getNetwork().unblockAllLinks();
      }
    }
    runUnrecordedLoad();
    cluster.runFor(Duration.ofSeconds(3));
  }

  /** A coordinator sends its first plan 1.6 s after the request. */
  private void recoverUnderFaults(LossKind kind) {
    List<SimulatedNode> nodes =
        cluster.getMembers().stream()
            .filter(node -> kind == LossKind.WIPED || !lostNodes.contains(node))
            .toList();
    for (int count = random.nextInt(4); count > 0; count--) {
      acceptLoss(nodes);
      cluster.runFor(Duration.ofMillis(1_600 + random.nextInt(random.nextInt(20, 600))));
      List<SimulatedNode> restarted = nodes.stream().filter(_ -> random.nextBoolean()).toList();
      restarted.forEach(SimulatedNode::cutPower);
      restarted.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofMillis(random.nextInt(500, 5_000)));
    }
    long groupCount = cluster.getGroups().count();
    cluster.waitUntil(
        "the remaining nodes serve every group",
        () -> {
          acceptLoss(nodes);
          cluster.runFor(Duration.ofSeconds(9));
          return listReplicas(nodes).stream().filter(ReplicaStatus::getServing).count()
              == groupCount;
        });
  }

  private void acceptLoss(List<SimulatedNode> nodes) {
    RecoveryRequest request =
        RecoveryRequest.newBuilder()
            .setAcceptDataLoss(true)
            .addAllLostNodeIds(listIds(lostNodes))
            .setMinTimestamp(
                listReplicas(nodes).stream()
                    .mapToLong(ReplicaStatus::getHighestTimestamp)
                    .max()
                    .orElse(0))
            .build();
    cluster.logEvent("the loss is accepted");
    nodes.forEach(node -> node.startRecovery(request));
  }

  /** No client reaches a lost node before it has reached the others, as the manual requires. */
  private void endOutage(LossKind kind, List<NodeDisk> oldDisks) {
    SimulatedNetwork network = cluster.getNetwork();
    network.unblockAllLinks();
    network.partition(listIds(lostNodes), listOtherHostIds(cluster.getNodes().size()));
    for (SimulatedNode node : lostNodes) {
      switch (kind) {
        case CUT_OFF, WIPED -> {}
        case STOPPED -> node.start();
        case OLD_COPY -> {
          node.replaceDisk(oldDisks.get(node.getId()));
          node.start();
        }
        case DESTROYED -> new SimulatedOperator(cluster).decommissionNode(node.getId());
      }
    }
    if (kind != LossKind.DESTROYED && kind != LossKind.WIPED) {
      cluster.runFor(Duration.ofMillis(random.nextInt(1_000)));
      lostNodes.getFirst().cutPower();
      lostNodes.getFirst().start();
    }
    cluster.waitUntilReady();
    network.unblockAllLinks();
  }

  private void runRecordedLoad(String keyPrefix, Runnable action) {
    var options =
        new RandomWorkload.Options(
            keyPrefix, random.nextLong(), 4, 3, Duration.ofMillis(200), Duration.ofSeconds(2));
    var workload = new RandomWorkload(List.of(client), cluster.getEvents()::schedule, options);
    CompletableFuture<Void> sessions = workload.start();
    cluster.runFor(Duration.ofSeconds(1));
    action.run();
    cluster.runFor(Duration.ofSeconds(1));
    workload.stop();
    cluster.waitFor(sessions);
  }

  private void runUnrecordedLoad() {
    int shardCount = cluster.getConfig().shardCount();
    int maxGapMillis = random.nextInt(2, 60);
    for (int count = random.nextInt(150); count > 0; count--) {
      var request = Request.newBuilder();
      for (int index = 0; index < 2; index++) {
        String partition = cluster.findPartition("risk" + index, random.nextInt(shardCount));
        Step put =
            Steps.put(
                Steps.key(partition, "item" + count % 7),
                ByteString.copyFromUtf8("%d,".formatted(count).repeat(random.nextInt(1, 400))),
                Versions.ANY);
        request
            .getCommitBuilder()
            .setId(client.generateId(partition))
            .addSteps(put)
            .addSteps(Steps.add(Steps.key(partition, "counter"), 1));
      }
      List<SimulatedNode> nodes = cluster.getMembers();
      nodes.get(random.nextInt(nodes.size())).submitRequest(request.build(), _ -> {});
      cluster.runFor(Duration.ofMillis(random.nextInt(maxGapMillis)));
    }
  }

  private void completeHistory() {
    cluster.waitFor(
        FinalPhase.completeHistory(
            cluster.getHistory(), client, cluster.getEvents()::schedule, /* concurrency= */ 2));
    assertThat(cluster.checkHistory().isValidAndComplete()).isTrue();
    cluster.waitUntil(
        "every validated intent is settled",
        () ->
            listReplicas(cluster.getMembers()).stream()
                .allMatch(status -> status.getValidatedIntentCount() == 0));
    new ReplicaChecker(cluster).compareReplicas();
  }

  private List<Integer> listOtherHostIds(int firstHostId) {
    return IntStream.range(firstHostId, cluster.getHostCount())
        .boxed()
        .filter(id -> !listIds(lostNodes).contains(id))
        .toList();
  }

  private static List<Integer> listIds(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getId).toList();
  }

  private static List<ReplicaStatus> listReplicas(List<SimulatedNode> nodes) {
    return nodes.stream().flatMap(node -> node.getReplicaStatuses().stream()).toList();
  }
}
