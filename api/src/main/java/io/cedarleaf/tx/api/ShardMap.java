package io.cedarleaf.tx.api;

import static com.google.common.base.Preconditions.checkArgument;

import io.cedarleaf.tx.api.proto.ClusterMapOrBuilder;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Assigns slots to shards, and numbers the Raft groups of a cluster. Immutable. Every lookup of a
 * shard goes through this class. The assignment is part of the storage format.
 *
 * <p>A slot belongs to the shard {@code slot % shardCount}. While the shard count is being doubled,
 * that shard may be <i>pending</i>, and its parent in the lower half still serves the slot.
 */
public final class ShardMap {
  public static final int MAX_SHARD_COUNT = 16_384;

  private static final BitSet NO_SHARDS = new BitSet();

  private final int shardCount;

  /** Also the number of the metadata group. */
  private final int initialShardCount;

  private final BitSet pendingShards;

  /** How often the shard count has been doubled. */
  private final int doublingCount;

  private ShardMap(int shardCount, int initialShardCount, BitSet pendingShards) {
    this.shardCount = shardCount;
    this.initialShardCount = initialShardCount;
    this.pendingShards = pendingShards;
    doublingCount =
        Integer.numberOfLeadingZeros(initialShardCount) - Integer.numberOfLeadingZeros(shardCount);
  }

  /** Returns the assignment of a new cluster, whose metadata group follows its shards. */
  public static ShardMap createInitial(int shardCount) {
    return new ShardMap(shardCount, shardCount, NO_SHARDS);
  }

  public static ShardMap of(ClusterMapOrBuilder map) {
    BitSet pendingShards = map.hasSplit() ? new BitSet() : NO_SHARDS;
    map.getSplit().getPendingShardsList().forEach(pendingShards::set);
    return new ShardMap(map.getShardsCount(), getMetadataGroup(map), pendingShards);
  }

  static int getMetadataGroup(ClusterMapOrBuilder map) {
    return map.hasMetadataGroup() ? map.getMetadataGroup() : map.getShardsCount();
  }

  /** Returns the number of the group that holds the timestamp oracle and the cluster map. */
  public int getMetadataGroup() {
    return initialShardCount;
  }

  /** Includes the pending shards. */
  public int getShardCount() {
    return shardCount;
  }

  public int getInitialShardCount() {
    return initialShardCount;
  }

  /** Returns whether count is the present shard count or an earlier one. */
  public boolean hasHadShardCount(int count) {
    return count > 0 && count % initialShardCount == 0 && shardCount % count == 0;
  }

  /** Groups, which are the shards and the metadata group, are numbered from 0 without gaps. */
  public int getGroupCount() {
    return shardCount + 1;
  }

  /** Returns the numbers of all groups in ascending order. */
  public IntStream listGroups() {
    return IntStream.range(0, getGroupCount());
  }

  public boolean hasGroup(int group) {
    return group >= 0 && group < getGroupCount();
  }

  public boolean isShard(int group) {
    return hasGroup(group) && group != initialShardCount;
  }

  /** Also accepts a shard that only a later map has. */
  public int getGroup(int shard) {
    return shard < initialShardCount ? shard : shard + 1;
  }

  /** The inverse of {@link #getGroup}. */
  public int getShardOfGroup(int group) {
    return group <= initialShardCount ? group : group - 1;
  }

  public boolean isPending(int shard) {
    return pendingShards.get(shard);
  }

  /** Returns whether group is a pending shard or the parent of one. */
  public boolean isSplitting(int group) {
    return isShard(group) && isPending(getYoungerSibling(getShardOfGroup(group)));
  }

  /** Returns shard or its child, whichever the last doubling has added. */
  private int getYoungerSibling(int shard) {
    return shard < shardCount / 2 ? shard + shardCount / 2 : shard;
  }

  /** Returns how often the slots of shard have been halved since the cluster was created. */
  public int getSplitCount(int shard) {
    return isPending(shard + shardCount / 2) ? doublingCount - 1 : doublingCount;
  }

  /** Returns the split count with which shard begins. */
  public int getFirstSplitCount(int shard) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(shard / initialShardCount);
  }

  public SlotSet getSlots(int shard, int splitCount) {
    return new SlotSet(initialShardCount << splitCount, shard);
  }

  /** Returns whether this map lists the shards that have splitCount. */
  public boolean coversSplitCount(int splitCount) {
    return splitCount <= doublingCount;
  }

  /** Adds the fact that shard has reached splitCount. Returns this object if nothing changes. */
  public ShardMap withSplit(int shard, int splitCount) {
    if (splitCount < doublingCount || !isPending(getYoungerSibling(shard))) {
      return this;
    }
    var remainingShards = (BitSet) pendingShards.clone();
    remainingShards.clear(getYoungerSibling(shard));
    return new ShardMap(shardCount, initialShardCount, remainingShards);
  }

  /** Adds the splits that earlier, which is from an older cluster map, has learned of. */
  public ShardMap withSplitsOf(ShardMap earlier) {
    if (earlier.shardCount != shardCount) {
      return this;
    }
    var remainingShards = (BitSet) pendingShards.clone();
    remainingShards.and(earlier.pendingShards);
    return new ShardMap(shardCount, initialShardCount, remainingShards);
  }

  /** Returns the shard that serves slot, which is never a pending one. */
  public int getShardOfSlot(int slot) {
    int shard = slot % shardCount;
    return isPending(shard) ? shard - shardCount / 2 : shard;
  }

  /** Returns the shard that served slot while it had splitCount. */
  public int getShardOfSlot(int slot, int splitCount) {
    return slot % (initialShardCount << splitCount);
  }

  /** Returns the shards that serve a slot with this remainder, in ascending order. */
  public List<Integer> listShardsOfSlots(int modulus, int remainder) {
    var slots = new SlotSet(modulus, remainder);
    return IntStream.range(0, shardCount)
        .filter(shard -> !isPending(shard))
        .filter(shard -> getSlots(shard, getSplitCount(shard)).overlapsSlots(slots))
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

  /** Returns the first partition, of prefix and a decimal number, that shard has or will get. */
  public String findPartition(String prefix, int shard) {
    checkArgument(shard >= 0 && shard < shardCount, "shard=%s does not exist", shard);
    for (int suffix = 0; ; suffix++) {
      if (Sharding.getSlot(prefix + suffix) % shardCount == shard) {
        return prefix + suffix;
      }
    }
  }
}
