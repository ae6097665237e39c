package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Chooses a witness in each of three zones if it can, and otherwise one. */
public final class WitnessPlacement {
  private static final int ZONE_COUNT = 3;

  private WitnessPlacement() {}

  /** Returns no node unless the system property cedartx.witnesses is true. */
  public static List<Integer> chooseWitnesses(ClusterMap map, int group) {
    if (!Boolean.getBoolean("cedartx.witnesses")) {
      return List.of();
    }
    List<Integer> replicaIds = Sharding.getReplicaNodes(map, group);
    Map<String, List<Integer>> idsByZone = new TreeMap<>();
    boolean hasZones = map.getNodesList().stream().map(NodeDescriptor::getZone).distinct().count() > 1;
    int count = 0;
    for (NodeDescriptor node : map.getNodesList()) {
      if (node.getState() == MemberState.ACTIVE && !replicaIds.contains(node.getNodeId())) {
        String zone = hasZones ? node.getZone() : String.valueOf(count++ % ZONE_COUNT);
        idsByZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(node.getNodeId());
      }
    }
    return idsByZone.values().stream()
        .limit(idsByZone.size() >= ZONE_COUNT ? ZONE_COUNT : 1)
        .map(nodeIds -> nodeIds.get(group % nodeIds.size()))
        .toList();
  }
}
