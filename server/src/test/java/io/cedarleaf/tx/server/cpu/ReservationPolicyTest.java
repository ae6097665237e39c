package io.cedarleaf.tx.server.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReservationPolicyTest {
  /** The node uses a fifth of the cores, and a tunnel two fifths. */
  private static final CoreTimes BESIDE_TUNNEL = new CoreTimes(1_000, 200, 400, 0, 0);

  private final ReservationPolicy policy = new ReservationPolicy(/* hasDedicatedCores= */ false);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "beside a tunnel, 200, 400, true, true",
    "beside another member, 200, 400, false, false",
    "busy and alone, 800, 150, false, true",
    "almost idle, 50, 900, true, false",
    "another process leaves little idle time, 200, 30, true, false",
  })
  void reservesCoresFromTheSecondPermittingSample(
      String description,
      long processNanos,
      long idleNanos,
      boolean hasOwnMachine,
      boolean expected) {
    var times = new CoreTimes(1_000, processNanos, idleNanos, 0, 0);

    assertThat(policy.recordSample(times, hasOwnMachine, 0)).isFalse();
    assertThat(policy.recordSample(times, hasOwnMachine, 0)).as(description).isEqualTo(expected);
  }

  @Test
  void needsThreeCoresWithoutALoopBesideOtherProcesses() {
    assertThat(ReservationPolicy.leavesCoresForOthers(/* loopCount= */ 1, /* coreCount= */ 4))
        .isTrue();
    assertThat(ReservationPolicy.leavesCoresForOthers(/* loopCount= */ 2, /* coreCount= */ 4))
        .isFalse();
  }

  @Test
  void releasesAContendedCoreAndRetriesAfterADoublingBackoff() {
    recordSample(/* loopWaitShare= */ 0);
    assertThat(recordSample(/* loopWaitShare= */ 0.3)).isTrue();

    for (int backoffSampleCount : new int[] {4, 8, 16, 32, 64, 120, 120}) {
      assertBackoff(backoffSampleCount);
    }
    for (int count = 0; count < 2 * ReservationPolicy.MAX_BACKOFF_SAMPLE_COUNT; count++) {
      assertThat(recordSample(/* loopWaitShare= */ 0.3)).isTrue();
    }
    assertBackoff(ReservationPolicy.MIN_BACKOFF_SAMPLE_COUNT);
  }

  @Test
  void reservesCoresSoonAfterOneBurst() {
    recordSample(/* loopWaitShare= */ 0.5);
    for (int count = 0; count < 10; count++) {
      recordSample(/* loopWaitShare= */ 0.2);
    }

    assertThat(recordSample(/* loopWaitShare= */ 0.2)).isTrue();
  }

  private void assertBackoff(int sampleCount) {
    assertThat(recordSample(/* loopWaitShare= */ 0.5)).isFalse();
    for (int count = 0; count < sampleCount; count++) {
      assertThat(recordSample(/* loopWaitShare= */ 0)).isFalse();
    }
    assertThat(recordSample(/* loopWaitShare= */ 0)).isTrue();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "separate machines, 6, 10.0.0.0:7401, machine-0, true",
    "a small cluster, 5, 10.0.0.0:7401, machine-0, false",
    "the machine ID of a peer, 6, 10.0.0.0:7401, machine-1, false",
    "the host of a peer, 6, 10.0.0.1:7411, machine-0, false",
    "a loopback address, 6, 127.0.0.2:7401, machine-0, false",
  })
  void findsOtherMembersOnItsMachine(
      String description, int nodeCount, String address, String machineId, boolean expected) {
    ClusterMap.Builder map = createMap(nodeCount);
    map.getNodesBuilder(0).setPeerAddress(address).setMachineId(machineId);

    assertThat(ReservationPolicy.hasOwnMachine(map.build(), 0)).as(description).isEqualTo(expected);
  }

  @Test
  void ignoresADecommissionedNodeOnItsMachine() {
    ClusterMap.Builder map = createMap(7);
    map.getNodesBuilder(6).setMachineId("machine-0").setState(MemberState.DECOMMISSIONED);

    assertThat(ReservationPolicy.hasOwnMachine(map.build(), 0)).isTrue();
  }

  private boolean recordSample(double loopWaitShare) {
    return policy.recordSample(BESIDE_TUNNEL, /* hasOwnMachine= */ true, loopWaitShare);
  }

  private static ClusterMap.Builder createMap(int nodeCount) {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      map.addNodesBuilder()
          .setNodeId(nodeId)
          .setPeerAddress("10.0.0.%d:7401".formatted(nodeId))
          .setMachineId("machine-" + nodeId);
    }
    return map;
  }
}
