package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BlockedDiskReportTest extends ScriptedTest {
  @Test
  @DetectsMutation(
      name = "operator-blocked-disk-report",
      rule = "A loop reports a disk that makes no progress, whatever its peers measure.")
  void reportsBlockedDisksAlthoughNoneIsSlowerThanItsPeers() {
    startCluster(3, 1);
    commitAdd(0);

    cluster.getNodes().forEach(node -> node.setDiskStalled(true));
    var _ = cluster.sendRequest(0, createAdd(0));
    cluster.runFor(SECOND.multipliedBy(4));
    assertThat(cluster.getReplicaStatuses(0)).noneMatch(ReplicaStatus::getDiskBlocked);
    cluster.runFor(SECOND.multipliedBy(3));
    assertThat(cluster.getReplicaStatuses(0)).hasSize(3).allMatch(ReplicaStatus::getDiskBlocked);

    cluster.getNodes().forEach(node -> node.setDiskStalled(false));
    cluster.runFor(SECOND);
    assertThat(cluster.getReplicaStatuses(0)).noneMatch(ReplicaStatus::getDiskBlocked);
  }

  @Test
  void reportsTheBlockedDisksOfIdleFollowersAlsoOnTheLeader() {
    startCluster(3, 1);
    cluster.runFor(SECOND.multipliedBy(20));

    List<SimulatedNode> followers = cluster.getNodes().subList(1, 3);
    followers.forEach(node -> node.setDiskStalled(true));
    cluster.runFor(SECOND.multipliedBy(4));
    assertThat(cluster.getReplicaStatuses(0)).noneMatch(ReplicaStatus::getDiskBlocked);
    assertThat(getLeaderStatus().getBlockedDiskIdsList()).isEmpty();
    cluster.runFor(SECOND.multipliedBy(3));
    assertThat(cluster.getReplicaStatuses(0)).filteredOn(ReplicaStatus::getDiskBlocked).hasSize(2);
    assertThat(getLeaderStatus().getBlockedDiskIdsList()).containsExactlyInAnyOrder(1, 2);

    followers.forEach(node -> node.setDiskStalled(false));
    cluster.runFor(SECOND.multipliedBy(2));
    assertThat(cluster.getReplicaStatuses(0)).noneMatch(ReplicaStatus::getDiskBlocked);
    assertThat(getLeaderStatus().getBlockedDiskIdsList()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "operator-blocked-load-metric",
      rule = "A leader does not list a follower whose loads alone are blocked.")
  void distinguishesABlockedLoadFromBlockedSyncs() throws ReflectiveOperationException {
    startCluster(3, 1);
    cluster.runFor(SECOND.multipliedBy(20));
    SimulatedNode follower = cluster.getNodes().get(2);

    registerStalledLoad(follower);
    cluster.runFor(SECOND.multipliedBy(8));
    assertThat(getLeaderStatus().getBlockedDiskIdsList()).isEmpty();
    assertThat(cluster.getReplicaStatuses(0))
        .filteredOn(ReplicaStatus::getDiskBlocked)
        .singleElement()
        .matches(ReplicaStatus::getOnlyLoadsBlocked);

    follower.setDiskStalled(true);
    cluster.runFor(SECOND.multipliedBy(8));
    assertThat(getLeaderStatus().getBlockedDiskIdsList()).containsExactly(2);
    assertThat(cluster.getReplicaStatuses(0)).noneMatch(ReplicaStatus::getOnlyLoadsBlocked);
    follower.setDiskStalled(false);
  }

  /** Adds a running load without progress to loop 0. A simulated task cannot block midway. */
  private static void registerStalledLoad(SimulatedNode node) throws ReflectiveOperationException {
    Object value = ((SimulatedProcess) readField(node, "process")).getLoopOf(0);
    for (String fieldName : List.of("disk", "store", "store", "runningLoads")) {
      value = readField(value, fieldName);
    }
    var constructor =
        Class.forName("io.cedarleaf.tx.storage.mvcc.LoadProgress").getDeclaredConstructor();
    constructor.setAccessible(true);
    Set.class.getMethod("add", Object.class).invoke(value, constructor.newInstance());
  }

  private static Object readField(Object owner, String fieldName)
      throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(fieldName);
    field.setAccessible(true);
    return field.get(owner);
  }

  private ReplicaStatus getLeaderStatus() {
    return cluster.getReplicaStatuses(0).stream()
        .filter(ReplicaStatus::getServing)
        .findFirst()
        .orElseThrow();
  }
}
