package io.cedarleaf.tx.simulation;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Compares the stored state of all replicas of each group. */
final class ReplicaChecker {
  private static final Duration DIGEST_TIMEOUT = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;

  ReplicaChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Runs until the replicas of each group have applied one index, and fails if they differ. */
  void compareReplicas() {
    cluster
        .getGroups()
        .forEach(
            group ->
                cluster.waitUntil(
                    "the replicas of group " + group + " have converged",
                    () -> isConverged(group) && compareDigests(group)));
  }

  /** The scrubber repairs a replica that differs, which hides it from compareReplicas. */
  void checkScrubberFindings() {
    if (cluster.getEventCounts().getOrDefault("replica_mismatch_found", 0L) > 0) {
      throw new SimulationFailure("a comparison found replicas with different data");
    }
  }

  private boolean isConverged(int group) {
    List<ReplicaStatus> statuses = cluster.getReplicaStatuses(group);
    return statuses.size() == cluster.getReplicaNodes(group).size()
        && cluster.getReplicaNodes(group).stream().allMatch(SimulatedNode::isReady)
        && statuses.stream()
                .flatMap(status -> Stream.of(status.getAppliedIndex(), status.getLastIndex()))
                .distinct()
                .count()
            == 1;
  }

  /** Returns false if a digest is missing, as when its read finds a damaged row. */
  private boolean compareDigests(int group) {
    List<SimulatedNode> nodes = cluster.getReplicaNodes(group);
    Map<Integer, ByteString> digestsByNodeId = new TreeMap<>();
    for (SimulatedNode node : nodes) {
      node.computeDigest(group, digest -> digestsByNodeId.put(node.getId(), digest));
    }
    if (!cluster.runUntil(() -> digestsByNodeId.size() == nodes.size(), DIGEST_TIMEOUT)) {
      return false;
    }
    if (Set.copyOf(digestsByNodeId.values()).size() > 1) {
      throw new SimulationFailure(
          "the replicas of group=%d differ: digests=%s"
              .formatted(group, Maps.transformValues(digestsByNodeId, ByteString::hashCode)));
    }
    cluster.countEvent("final_digests_compared");
    return true;
  }
}
