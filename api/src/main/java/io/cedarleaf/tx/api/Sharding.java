package io.cedarleaf.tx.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Maps partitions and transaction IDs to slots, which is part of the storage format, and groups to
 * nodes. {@link ShardMap} maps slots to shards.
 */
public final class Sharding {
  public static final int SLOT_COUNT = 1 << 16;

  public static final int NO_SLOT = -1;

  private Sharding() {}

  /** Returns the CRC-32C of the partition's UTF-8 bytes. */
  public static int hashPartition(String partition) {
    byte[] bytes = partition.getBytes(UTF_8);
    return hashPartition(bytes, 0, bytes.length);
  }

  /** Returns the hash of the partition whose UTF-8 encoding is a range of bytes. */
  public static int hashPartition(byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  public static int getSlot(String partition) {
    return hashPartition(partition) & (SLOT_COUNT - 1);
  }

  /**
   * Returns the last 16 bits plus a hash of the other 112. Any family of IDs therefore spreads over
   * all slots, and a client can still choose the slot by setting the last 16 bits.
   */
  public static int getSlot(TransactionId id) {
    return getSlot(id.getHigh(), id.getLow());
  }

  public static int getSlot(long idHigh, long idLow) {
    var checksum = new CRC32C();
    updateChecksum(checksum, idHigh);
    updateChecksum(checksum, idLow >>> 16);
    return (int) (checksum.getValue() + idLow) & (SLOT_COUNT - 1);
  }

  /** Adds the big-endian bytes of value. Unlike an array, this allocates nothing. */
  private static void updateChecksum(CRC32C checksum, long value) {
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      checksum.update((int) (value >>> shift));
    }
  }

  /** Returns the placement of a shard or the metadata group. */
  public static GroupPlacement getPlacement(ClusterMap map, int group) {
    int metadataGroup = ShardMap.getMetadataGroup(map);
    return group == metadataGroup
        ? map.getMetadata()
        : map.getShards(group < metadataGroup ? group : group - 1);
  }

  /** Returns the nodes that hold group, preferred leader first, and those that a move has added. */
  public static List<Integer> getReplicaNodes(ClusterMap map, int group) {
    GroupPlacement placement = getPlacement(map, group);
    if (!placement.hasMove()) {
      return placement.getNodeIdsList();
    }
    List<Integer> nodeIds = new ArrayList<>(placement.getNodeIdsList());
    nodeIds.addAll(placement.getMove().getAddedNodeIdsList());
    return nodeIds;
  }

  /** Returns the nodes that hold group once its running move, if any, has ended. */
  public static List<Integer> getTargetNodes(ClusterMap map, int group) {
    GroupPlacement placement = getPlacement(map, group);
    return placement.hasMove()
        ? placement.getMove().getTargetNodeIdsList()
        : placement.getNodeIdsList();
  }

  /** Returns whether nodeId holds a replica of group that no move is adding or removing. */
  public static boolean isRetainedByMove(ClusterMap map, int group, int nodeId) {
    return getPlacement(map, group).getNodeIdsList().contains(nodeId)
        && getTargetNodes(map, group).contains(nodeId);
  }

  /** Returns the first term after the last accepted data loss of group, or 0. */
  public static long getLossTerm(ClusterMap map, int group) {
    return group < map.getLossTermsCount() ? map.getLossTerms(group) : 0;
  }
}
