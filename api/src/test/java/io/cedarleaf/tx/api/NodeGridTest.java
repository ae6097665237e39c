package io.cedarleaf.tx.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NodeGridTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 27, 60, 101})
  void connectsEveryPairInTwoHopsAndInBothDirections(int nodeCount) {
    var grid = new NodeGrid(createMap(nodeCount).build());
    for (int firstId = 0; firstId < nodeCount; firstId++) {
      for (int secondId = 0; secondId < nodeCount; secondId++) {
        int hopId = grid.findCommonNeighbor(firstId, secondId, false);
        assertThat(grid.findCommonNeighbor(secondId, firstId, false)).isEqualTo(hopId);
        hopId =
            hopId == NodeGrid.NO_NODE ? grid.findCommonNeighbor(firstId, secondId, true) : hopId;
        hopId = hopId == NodeGrid.NO_NODE ? firstId : hopId;
        assertThat(areNeighbors(grid, firstId, hopId) && areNeighbors(grid, hopId, secondId))
            .isTrue();
      }
    }
  }

  @Test
  void spreadsPairsEvenlyOverNodes() {
    var grid = new NodeGrid(createMap(100).build());
    int[] pairCounts = new int[100];
    for (int firstId = 0; firstId < 100; firstId++) {
      for (int secondId = 0; secondId < firstId; secondId++) {
        int hopId = grid.findCommonNeighbor(firstId, secondId, false);
        if (hopId != NodeGrid.NO_NODE) {
          pairCounts[hopId]++;
        }
      }
    }

    // The mean is 40.5.
    assertThat(Arrays.stream(pairCounts).max().orElseThrow()).isLessThanOrEqualTo(50);
  }

  @Test
  void omitsDecommissionedAndUnknownNodes() {
    ClusterMap.Builder map = createMap(10);
    map.getNodesBuilder(4).setState(MemberState.DECOMMISSIONED);
    var grid = new NodeGrid(map.build());

    assertThat(grid.getColumnCount()).isEqualTo(3);
    assertThat(grid.findCommonNeighbor(0, 4, false)).isEqualTo(NodeGrid.NO_NODE);
    assertThat(grid.findCommonNeighbor(0, 10, false)).isEqualTo(NodeGrid.NO_NODE);
  }

  private static boolean areNeighbors(NodeGrid grid, int firstId, int secondId) {
    return grid.getRow(firstId) == grid.getRow(secondId)
        || grid.getColumn(firstId) == grid.getColumn(secondId);
  }

  private static ClusterMap.Builder createMap(int nodeCount) {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      map.addNodesBuilder().setNodeId(nodeId).setZone("zone" + nodeId % 3);
    }
    return map;
  }
}
