package io.cedarleaf.tx.transaction.timestamp;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampRouteTest {
  private static final List<Integer> ORACLE_IDS = List.of(0, 1, 2);
  private static final int ORACLE_TARGET = -1;

  @ParameterizedTest(name = "nodeCount={0} zoneCount={1}")
  @CsvSource({"73, 3", "120, 3", "1000, 1", "1000, 3", "1000, 1000", "2000, 5"})
  void boundsRequestRateOfOracleAndEveryRelay(int nodeCount, int zoneCount) {
    Map<Integer, Double> ratesByTarget = new HashMap<>();
    for (TimestampRoute route : createRoutes(createMap(nodeCount, zoneCount).build())) {
      assertThat(route.isPaced()).isTrue();
      int target = route.relayIds().isEmpty() ? ORACLE_TARGET : route.relayIds().getFirst();
      ratesByTarget.merge(target, 1e9 / route.intervalNanos(), Double::sum);
    }

    assertThat(ratesByTarget.values()).allMatch(rate -> rate < TimestampRoute.MAX_REQUEST_RATE + 1);
    assertThat(ratesByTarget).doesNotContainKeys(0, 1, 2);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {13, 27, 60, 72})
  void boundsRequestRateOfOracleWithoutRelays(int nodeCount) {
    List<TimestampRoute> routes = createRoutes(createMap(nodeCount, 3).build());

    assertThat(routes).allMatch(route -> route.isPaced() && route.relayIds().isEmpty());
    assertThat(routes.stream().mapToDouble(route -> 1e9 / route.intervalNanos()).sum())
        .isLessThan(TimestampRoute.MAX_DIRECT_REQUEST_RATE + 1);
    assertThat(routes.stream().mapToDouble(route -> 1e9 / route.busyIntervalNanos()).sum())
        .isLessThan(TimestampRoute.MAX_REQUEST_RATE + 1);
  }

  @Test
  void prefersRelaysOfOwnZoneThatAskOracle() {
    List<TimestampRoute> routes = createRoutes(createMap(90, 3).build());
    List<Integer> relayIds =
        IntStream.range(3, 90).filter(id -> routes.get(id).relayIds().isEmpty()).boxed().toList();

    assertThat(relayIds).hasSize(10);
    for (int nodeId = 3; nodeId < 90; nodeId++) {
      if (!relayIds.contains(nodeId)) {
        List<Integer> targetIds = routes.get(nodeId).relayIds();
        assertThat(targetIds).containsExactlyInAnyOrderElementsOf(relayIds);
        assertThat(List.of(targetIds.get(0) % 3, targetIds.get(1) % 3)).containsOnly(nodeId % 3);
      }
    }
  }

  @Test
  void spreadsRequestersOfFailedRelayOverItsZone() {
    List<TimestampRoute> routes = createRoutes(createMap(1_000, 3).build());
    int failedId = routes.get(3).relayIds().getFirst();

    assertThat(
            routes.stream()
                .map(TimestampRoute::relayIds)
                .filter(relayIds -> relayIds.indexOf(failedId) == 0)
                .map(relayIds -> relayIds.get(1))
                .distinct())
        .hasSizeGreaterThanOrEqualTo(9);
  }

  @Test
  void usesNoRelayInSmallCluster() {
    ClusterMap.Builder map = createMap(13, 3);
    map.getNodesBuilder(7).setState(MemberState.DECOMMISSIONED);

    assertThat(createRoutes(map.build()))
        .allMatch(route -> route.relayIds().isEmpty() && !route.isPaced());
  }

  @Test
  void givesRelaysToNodeThatIsNotInItsMap() {
    assertThat(TimestampRoute.createNodeRoute(createMap(60, 3).build(), 60, 12).relayIds())
        .hasSize(8);
  }

  private static List<TimestampRoute> createRoutes(ClusterMap map) {
    int maxDirectNodeCount = TransactionOptions.DEFAULT.maxDirectTimestampNodeCount();
    return IntStream.range(0, map.getNodesCount())
        .mapToObj(nodeId -> TimestampRoute.createNodeRoute(map, nodeId, maxDirectNodeCount))
        .toList();
  }

  private static ClusterMap.Builder createMap(int nodeCount, int zoneCount) {
    ClusterMap.Builder map =
        ClusterMap.newBuilder().setMetadata(GroupPlacement.newBuilder().addAllNodeIds(ORACLE_IDS));
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      map.addNodes(
          NodeDescriptor.newBuilder().setNodeId(nodeId).setZone("zone" + nodeId % zoneCount));
    }
    return map;
  }
}
