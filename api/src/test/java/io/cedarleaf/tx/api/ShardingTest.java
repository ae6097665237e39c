package io.cedarleaf.tx.api;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardingTest {
  private static final int SHARD_COUNT = 60;
  private static final ShardMap SHARD_MAP = ShardMap.createInitial(SHARD_COUNT);

  /** Stored data depends on this function. The expected value is CRC-32C's check value. */
  @Test
  void hashesPartitionsWithCrc32c() {
    assertThat(Sharding.hashPartition("123456789")).isEqualTo(0xE3069283);
    assertThat(SHARD_MAP.getShard("123456789")).isEqualTo(0x9283 % SHARD_COUNT);
  }

  @Test
  void spreadsSequentialPartitionsAndIdsOverAllShards() {
    assertBalanced(number -> SHARD_MAP.getShard("note/" + number));
    assertBalanced(number -> SHARD_MAP.getHomeShard(TransactionIds.createId(0, number)));
    assertBalanced(number -> SHARD_MAP.getHomeShard(TransactionIds.createId(number, 0)));
  }

  @Test
  void metadataGroupIsStoredNumberOrShardCount() {
    var map = ClusterMap.newBuilder().addAllShards(nCopies(3, GroupPlacement.getDefaultInstance()));
    assertThat(ShardMap.of(map).getMetadataGroup()).isEqualTo(3);
    assertThat(ShardMap.of(map.setMetadataGroup(0)).getMetadataGroup()).isZero();
  }

  @Test
  void onlyExistingDataGroupsAreShards() {
    ShardMap shardMap = ShardMap.createInitial(3);
    assertThat(shardMap.listGroups()).containsExactly(0, 1, 2, 3);
    assertThat(IntStream.range(-1, 6).filter(shardMap::isShard)).containsExactly(0, 1, 2);
  }

  private static void assertBalanced(IntUnaryOperator shardFunction) {
    int[] counts = new int[SHARD_COUNT];
    for (int number = 0; number < 1000 * SHARD_COUNT; number++) {
      counts[shardFunction.applyAsInt(number)]++;
    }
    assertThat(Arrays.stream(counts)).allSatisfy(count -> assertThat(count).isBetween(850, 1150));
  }
}
