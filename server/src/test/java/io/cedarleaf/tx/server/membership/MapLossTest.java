package io.cedarleaf.tx.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.server.proto.MapChange;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The cluster map after a recovery that may have lost commits. */
class MapLossTest {
  private static final int SHARD = 0;
  private static final int METADATA_GROUP = 1;
  private static final long LOSS_TERM = 1L << 40;

  private final ClusterMap map = createMap();

  @Test
  @DetectsMutation(
      name = "loss-map-skip",
      rule = "A recovered map skips the versions of lost nodes.")
  @DetectsMutation(name = "loss-whole-map", rule = "A map from before a loss is replaced whole.")
  void replacesTheMapsThatLostNodesHaveMade() {
    ClusterMap.Builder lostMap = map.toBuilder().setVersion(50);
    lostMap.getNodesBuilder(0).setState(MemberState.DECOMMISSIONING).setChangedVersion(49);
    lostMap.addNodesBuilder().setNodeId(1).setChangedVersion(50);

    ClusterMap recovered = planMap(map, LOSS_TERM, createLossReport(METADATA_GROUP));

    assertThat(recovered.getLossTermsList()).containsExactly(0L, LOSS_TERM);
    assertThat(MapChanges.applyChange(lostMap.build(), MapChanges.createChange(recovered, 50)))
        .isEqualTo(recovered);
    assertThat(MapChanges.applyChange(recovered, MapChanges.createChange(lostMap.build(), 0)))
        .isEqualTo(recovered);
  }

  @Test
  @DetectsMutation(
      name = "loss-map-order",
      rule = "The maps of disjoint recoveries have the order of their loss terms.")
  void replacesTheMapOfAnEarlierDisjointRecovery() {
    long laterTerm = LOSS_TERM + (1L << 30);
    ClusterMap earlier = planMap(map, LOSS_TERM, createLossReport(METADATA_GROUP));
    MembershipMessage.Builder report = createLossReport(METADATA_GROUP).toBuilder();
    report.getLossReportBuilder().setLossTerm(laterTerm);

    ClusterMap later = planMap(map, laterTerm, report.build());

    assertThat(
            MapChanges.applyChange(earlier, MapChanges.createChange(later, earlier.getVersion())))
        .isEqualTo(later);
  }

  @Test
  void reusesNoVersionBeforeItsOwnLossIsRecorded() {
    assertThat(planMap(map, LOSS_TERM, createLossReport(SHARD))).isEqualTo(map);
  }

  @Test
  void ignoresTheMoveResultOfALostLeader() {
    ClusterMap recovered = planMap(map, /* lossTerm= */ 0, createLossReport(SHARD));
    assertThat(recovered.getLossVersion()).isEqualTo(2);
    assertThat(recovered.getShards(SHARD).getCommittedTerm()).isEqualTo(LOSS_TERM);
    var result = MembershipMessage.newBuilder();
    result.getMoveResultBuilder().setEpoch(1).getCommittedPositionBuilder().setTerm(5);

    assertThat(planMap(recovered, /* lossTerm= */ 0, result.build())).isEqualTo(recovered);
  }

  private static ClusterMap planMap(ClusterMap base, long lossTerm, MembershipMessage message) {
    var controller =
        new MapController(
            new MapAgent(new IdleEnvironment(), base), lossTerm, () -> {}, Runnable::run);
    controller.receive(0, message);
    for (int tickCount = 0; tickCount < 10; tickCount++) {
      controller.tick();
    }
    MapChange change = controller.takeChange(base);
    return change == null ? base : MapChanges.applyChange(base, change);
  }

  private static MembershipMessage createLossReport(int group) {
    var message = MembershipMessage.newBuilder();
    message
        .getLossReportBuilder()
        .setGroup(group)
        .setLossTerm(LOSS_TERM)
        .getCommittedPositionBuilder()
        .setIndex(7)
        .setTerm(LOSS_TERM);
    return message.build();
  }

  private static ClusterMap createMap() {
    ClusterMap.Builder map = ClusterMap.newBuilder().setVersion(1);
    map.addNodesBuilder();
    map.addShardsBuilder().addNodeIds(0).getMoveBuilder().setEpoch(1).addTargetNodeIds(0);
    map.getMetadataBuilder().addNodeIds(0);
    return map.build();
  }

  private static final class IdleEnvironment implements MembershipEnvironment {
    @Override
    public int getNodeId() {
      return 0;
    }

    @Override
    public RandomGenerator getRandom() {
      return new Random(1);
    }

    @Override
    public void sendMessage(int nodeId, MembershipMessage message) {}

    @Override
    public void storeMap(ClusterMap map) {}
  }
}
