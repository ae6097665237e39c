package io.cedarleaf.tx.simulation;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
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
    checkBlobs();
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

  /**
   * Fails if a replica has recovered although it lacks a blob. Reads copies of the disks, since a
   * node would repair what it finds. Only a corrupted file may stay unnoticed.
   */
  private void checkBlobs() {
    for (int group : cluster.getGroups().toArray()) {
      for (SimulatedNode node : cluster.getReplicaNodes(group)) {
        MemoryStore store = node.getDisk().getStore(group);
        if (!store.hasCorruptedBlobFile() && !node.hasDamage(group)) {
          try {
            readValues(store.copy(), group);
          } catch (DamageException damage) {
            throw new SimulationFailure(
                "node %d has not repaired group=%d: %s"
                    .formatted(node.getId(), group, damage.getMessage()));
          }
        }
      }
    }
  }

  @SuppressWarnings("NullAway") // Reads start no background task.
  private static void readValues(MemoryStore rows, int group) {
    try (var store = new BlobStore(rows, new BackgroundTasks(null));
        View snapshot = store.openSnapshot(Ints.toByteArray(group + 1))) {
      Cursor cursor = snapshot.getCursor(Table.DATA);
      for (byte[] key = cursor.seek(Ints.toByteArray(group)); key != null; key = cursor.next()) {
        cursor.getValue();
      }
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
