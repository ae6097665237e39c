package io.cedarleaf.tx.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.server.proto.MapChange;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the agents of 1,000 nodes and one controller, with messages that take no time. */
class MapAgentTest {
  private static final int MEMBER_COUNT = 1_000;
  private static final int TICKS_PER_SECOND = 100;

  /**
   * Per tick, an announcement and two answers to heartbeats; in the first second, also the bursts.
   */
  private static final int MAX_LEADER_MESSAGES_PER_SECOND = 500;

  private final List<MapAgent> agents = new ArrayList<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final BitSet stoppedIds = new BitSet();
  private MapAgent leader;
  private MapController controller;
  private int leaderId;
  private int leaderMessageCount;

  @BeforeEach
  void startCluster() {
    List<NodeDescriptor> nodes =
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(
                id ->
                    NodeDescriptor.newBuilder()
                        .setNodeId(id)
                        .setMachineId("machine" + id)
                        .setZone("zone" + id % 3)
                        .build())
            .toList();
    ClusterMap.Builder map = Placement.createMap("test", nodes, MEMBER_COUNT).toBuilder();
    map.getMoveSettingsBuilder().setRebuildDelayMillis(1_000);
    nodes.forEach(node -> agents.add(new MapAgent(new Network(node.getNodeId()), map.build())));
    electLeader(map.getMetadata().getNodeIds(0));
  }

  @Test
  void reachesAllNodesAtABoundedRateAndTakesNoneForDead() {
    runSeconds(11);
    assertThat(agents).allMatch(MapAgent::hasCurrentMap);
    runSeconds(50);
    assertThat(leader.getMap().getVersion()).isEqualTo(1);
  }

  @Test
  void startsRebuildsAfterTheLossOfTheLeaderAndTellsTheirNodesFirst() {
    runSeconds(11);
    IntStream.range(0, 50).forEach(index -> stoppedIds.set((leaderId + 3 * index) % 999));
    stoppedIds.set(leaderId);
    electLeader(leader.getMap().getMetadata().getNodeIds(1));
    for (int second = 0; second < 60 && leader.getMap().getVersion() == 1; second++) {
      runSeconds(1);
    }
    ClusterMap map = leader.getMap();
    List<Integer> targetIds =
        map.getShardsList().stream()
            .flatMap(shard -> shard.getMove().getTargetNodeIdsList().stream())
            .toList();
    assertThat(targetIds)
        .isNotEmpty()
        .allMatch(id -> agents.get(id).getMap().getVersion() == map.getVersion());

    runSeconds(11);
    assertThat(IntStream.range(0, MEMBER_COUNT).filter(id -> !stoppedIds.get(id)))
        .allMatch(id -> agents.get(id).getMap().getVersion() >= map.getVersion());
  }

  private void electLeader(int nodeId) {
    leaderId = nodeId;
    leader = agents.get(nodeId);
    controller =
        new MapController(
            leader, /* lossTerm= */ 0, /* proposalRequester= */ () -> {}, Runnable::run);
    leader.setController(controller);
    controller.start();
  }

  private void runSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      for (int tick = 0; tick < TICKS_PER_SECOND; tick++) {
        runTick();
      }
      assertThat(leaderMessageCount).isLessThan(MAX_LEADER_MESSAGES_PER_SECOND);
      leaderMessageCount = 0;
    }
  }

  private void runTick() {
    for (int nodeId = 0; nodeId < MEMBER_COUNT; nodeId++) {
      if (!stoppedIds.get(nodeId)) {
        agents.get(nodeId).tick();
      }
    }
    MapChange change = controller.takeChange(leader.getMap());
    if (change != null) {
      leader.learnMap(MapChanges.applyChange(leader.getMap(), change));
      controller.reportApplied(change);
    }
    while (!deliveries.isEmpty()) {
      deliveries.remove().run();
    }
  }

  private final class Network implements MembershipEnvironment {
    private final int nodeId;
    private final Random random;

    Network(int nodeId) {
      this.nodeId = nodeId;
      random = new Random(nodeId);
    }

    @Override
    public int getNodeId() {
      return nodeId;
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public void sendMessage(int targetId, MembershipMessage message) {
      leaderMessageCount += nodeId == leaderId ? 1 : 0;
      if (!stoppedIds.get(targetId)) {
        deliveries.add(() -> agents.get(targetId).receive(nodeId, message));
      }
    }

    @Override
    public void storeMap(ClusterMap map) {
      deliveries.add(() -> agents.get(nodeId).reportMapStored(map));
    }
  }
}
