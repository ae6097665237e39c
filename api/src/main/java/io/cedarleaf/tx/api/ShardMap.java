package io.cedarleaf.tx.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import io.cedarleaf.tx.api.proto.ClusterMapOrBuilder;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Assigns slots to shards, and numbers the Raft groups of a cluster. Immutable. Every lookup of a
 * shard goes through this class. The assignment is part of the storage format.
 */
public final class ShardMap {
  private final int shardCount;
  private final int metadataGroup;

  private ShardMap(int shardCount, int metadataGroup) {
    this.shardCount = shardCount;
    this.metadataGroup = metadataGroup;
  }

  /** Returns the assignment of a new cluster, whose metadata group follows its shards. */
  public static ShardMap createInitial(int shardCount) {
    return new ShardMap(shardCount, shardCount);
  }

  public static ShardMap of(ClusterMapOrBuilder map) {
    return map.hasMetadataGroup()
        ? new ShardMap(map.getShardsCount(), map.getMetadataGroup())
        : createInitial(map.getShardsCount());
  }

  public int getShardCount() {
    return shardCount;
  }

  /** Groups, which are the shards and the metadata group, are numbered from 0 without gaps. */
  public int getGroupCount() {
    return shardCount + 1;
  }

  /** Returns the numbers of all groups in ascending order. */
  public IntStream listGroups() {
    return IntStream.range(0, getGroupCount());
  }

  /** Returns the number of the group that holds the timestamp oracle and the cluster map. */
  public int getMetadataGroup() {
    return metadataGroup;
  }

  public boolean hasGroup(int group) {
    return group >= 0 && group < getGroupCount();
  }

  public boolean isShard(int group) {
    return hasGroup(group) && group != metadataGroup;
  }

  public int getShardOfSlot(int slot) {
    return slot % shardCount;
  }

  /** Returns the shards that have a slot with this remainder, in ascending order. */
  public List<Integer> listShardsOfSlots(int modulus, int remainder) {
    int divisor = IntMath.gcd(shardCount, modulus);
    return IntStream.range(0, shardCount)
        .filter(shard -> shard % divisor == remainder % divisor)
        .boxed()
        .toList();
  }

  /** partitionHash is a result of {@link Sharding#hashPartition}. */
  public int getShardOfHash(int partitionHash) {
    return getShardOfSlot(partitionHash & (Sharding.SLOT_COUNT - 1));
  }

  public int getShard(String partition) {
    return getShardOfSlot(Sharding.getSlot(partition));
  }

  public int getHomeShard(TransactionId id) {
    return getShardOfSlot(Sharding.getSlot(id));
  }

  public int getHomeShard(long idHigh, long idLow) {
    return getShardOfSlot(Sharding.getSlot(idHigh, idLow));
  }

  /** Returns the first partition, of prefix and a decimal number, that lies on shard. */
  public String findPartition(String prefix, int shard) {
    checkArgument(isShard(shard), "shard=%s does not exist", shard);
    for (int suffix = 0; ; suffix++) {
      if (getShard(prefix + suffix) == shard) {
        return prefix + suffix;
      }
    }
  }
}
