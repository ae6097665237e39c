package io.cedarleaf.tx.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterVersions;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.ShardSplit;
import io.cedarleaf.tx.api.proto.VersionRange;
import io.cedarleaf.tx.api.proto.VersionStatus;
import io.cedarleaf.tx.server.proto.CommandRequest;
import io.cedarleaf.tx.server.proto.MembershipMessage;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class UpgradeRulesTest {
  private static final VersionRange OLD_RELEASE = Upgrades.createRange(1, 1);
  private static final VersionRange NEW_RELEASE = Upgrades.createRange(1, 2);

  private final UpgradePlanner planner = new UpgradePlanner(_ -> true);

  @Test
  @DetectsMutation(
      name = "upgrade-no-rollback",
      rule = "No release runs with a prepared version that it does not support.")
  void refusesTheOldReleaseFromThePreparationOn() {
    Upgrades.checkCompatibility(OLD_RELEASE, createMap(0, 0, 0));
    Upgrades.checkCompatibility(NEW_RELEASE, createMap(2, 0, 0));

    assertThatThrownBy(() -> Upgrades.checkCompatibility(OLD_RELEASE, createMap(2, 0, 0)))
        .hasMessageContaining("finalized at cluster version 2");
  }

  @Test
  @DetectsMutation(
      name = "upgrade-no-skipped-version",
      rule = "No release runs before its lowest version is complete.")
  void refusesAReleaseThatSkipsAVersion() {
    VersionRange laterRelease = Upgrades.createRange(2, 3);
    Upgrades.checkCompatibility(laterRelease, createMap(2, 2, 2));

    assertThatThrownBy(() -> Upgrades.checkCompatibility(laterRelease, createMap(2, 2, 0)))
        .hasMessageContaining("cluster upgrade finalize");
  }

  @Test
  @DetectsMutation(
      name = "upgrade-join-version",
      rule = "A join is checked against the prepared version in log order.")
  void checksAJoinAgainstThePreparationBeforeIt() {
    var editor = new MapEditor(createMap(0, 0, 0));
    planner.addStatus(0, VersionStatus.newBuilder().setSupported(NEW_RELEASE).build());
    assertThat(applyCommand(editor, MembershipCommand.newBuilder().setFinalizeVersion(2))).isNull();

    assertThat(
            applyCommand(
                editor, MembershipCommand.newBuilder().setJoin(describeNode(1, OLD_RELEASE))))
        .contains("supports at most 1");
    assertThat(
            applyCommand(
                editor, MembershipCommand.newBuilder().setJoin(describeNode(1, NEW_RELEASE))))
        .isNull();
    assertThat(editor.getMap().getNodes(1).hasSupportedVersions()).isFalse();
  }

  @Test
  void acceptsOnlyTheNextVersionOrARepeatedCommand() {
    var editor = new MapEditor(createMap(2, 2, 0));
    planner.addStatus(
        0, VersionStatus.newBuilder().setSupported(Upgrades.createRange(2, 4)).build());

    assertThat(planner.prepareVersion(editor, 2)).isNull();
    assertThat(planner.prepareVersion(editor, 3)).contains("not complete");
    assertThat(planner.prepareVersion(editor, 4)).contains("the next cluster version is 3");
    assertThat(planner.prepareVersion(editor, -1)).contains("finalize_version is -1");
    assertThat(editor.getMap()).isEqualTo(createMap(2, 2, 0));
  }

  @Test
  @DetectsMutation(name = "upgrade-no-split", rule = "No split starts during a finalization.")
  @DetectsMutation(name = "upgrade-after-split", rule = "No finalization starts during a split.")
  void excludesASplitAndAFinalizationFromEachOther() {
    planner.addStatus(0, VersionStatus.newBuilder().setSupported(NEW_RELEASE).build());
    ClusterMap splittingMap =
        createMap(0, 0, 0).toBuilder()
            .setSplit(ShardSplit.newBuilder().addPendingShards(1))
            .build();

    assertThat(planner.prepareVersion(new MapEditor(splittingMap), 2)).contains("split");
    assertThat(
            applyCommand(
                new MapEditor(createMap(2, 2, 0)),
                MembershipCommand.newBuilder().setSplitShardCount(2)))
        .contains("not complete");
  }

  @Test
  void foundsAClusterAtTheHighestCommonVersion() {
    assertThat(foundCluster(NEW_RELEASE, OLD_RELEASE).hasVersions()).isFalse();
    ClusterMap map = foundCluster(NEW_RELEASE, NEW_RELEASE);
    assertThat(map.getVersions()).isEqualTo(createMap(2, 2, 2).getVersions());
    assertThat(map.getNodesList()).noneMatch(NodeDescriptor::hasSupportedVersions);
  }

  @Test
  @DetectsMutation(
      name = "upgrade-versions-only-rise",
      rule = "A node adopts no map with lower versions than its own.")
  @DetectsMutation(
      name = "upgrade-loss-restores-versions",
      rule = "After a data loss, the map regains the versions that any node has stored.")
  void restoresTheVersionsThatADataLossHasLowered() {
    ClusterMap storedMap = createMap(2, 2, 0);
    var agent = new MapAgent(new UpgradedEnvironment(), storedMap);
    ClusterMap mapAfterLoss = createMap(0, 0, 0).toBuilder().setVersion(1_000_000).build();

    agent.learnMap(mapAfterLoss);
    assertThat(agent.getMap()).isEqualTo(storedMap);

    var editor = new MapEditor(mapAfterLoss);
    planner.addStatus(0, VersionStatus.newBuilder().setStored(storedMap.getVersions()).build());
    planner.advanceVersions(editor);
    agent.learnMap(
        MapChanges.applyChange(mapAfterLoss, MapChanges.createChange(editor.getMap(), 1_000_000)));
    assertThat(agent.getMap().getVersion()).isEqualTo(1_000_001);
    assertThat(agent.getMap().getVersions()).isEqualTo(storedMap.getVersions());
  }

  private String applyCommand(MapEditor editor, MembershipCommand.Builder command) {
    return new MembershipCommands(
            editor, new NodeHealth(new BitSet(), new BitSet()), new SpaceTracker(), planner)
        .applyCommand(CommandRequest.newBuilder().setCommand(command).build());
  }

  private static ClusterMap foundCluster(VersionRange first, VersionRange second) {
    return Upgrades.initializeVersions(
        Placement.createMap("test", List.of(describeNode(0, first), describeNode(1, second)), 1));
  }

  private static ClusterMap createMap(int prepared, int active, int completed) {
    return Placement.createMap("test", List.of(describeNode(0, NEW_RELEASE)), 1).toBuilder()
        .setVersions(
            ClusterVersions.newBuilder()
                .setPrepared(prepared)
                .setActive(active)
                .setCompleted(completed))
        .build();
  }

  private static NodeDescriptor describeNode(int nodeId, VersionRange supported) {
    return NodeDescriptor.newBuilder()
        .setNodeId(nodeId)
        .setClientAddress("node" + nodeId + ":1")
        .setPeerAddress("node" + nodeId + ":2")
        .setMachineId("machine" + nodeId)
        .setZone("zone")
        .setSupportedVersions(supported)
        .build();
  }

  private static final class UpgradedEnvironment implements MembershipEnvironment {
    @Override
    public int getNodeId() {
      return 0;
    }

    @Override
    public RandomGenerator getRandom() {
      return new SplittableRandom(1);
    }

    @Override
    public VersionRange getSupportedVersions() {
      return NEW_RELEASE;
    }

    @Override
    public void sendMessage(int nodeId, MembershipMessage message) {}

    @Override
    public void storeMap(ClusterMap map) {}
  }
}
