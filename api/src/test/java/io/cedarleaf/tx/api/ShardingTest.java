package io.cedarleaf.tx.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class ShardingTest {
  private static final int SHARD_COUNT = 60;

  /** Stored data depends on this function. The expected value is CRC-32C's check value. */
  @Test
  void hashesPartitionsWithCrc32c() {
    assertThat(Sharding.hashPartition("123456789")).isEqualTo(0xE3069283);
    assertThat(Sharding.getShard("123456789", SHARD_COUNT)).isEqualTo(0x9283 % SHARD_COUNT);
  }

  @Test
  void spreadsSequentialPartitionsAndIdsOverAllShards() {
    assertBalanced(number -> Sharding.getShard("note/" + number, SHARD_COUNT));
    assertBalanced(
        number -> Sharding.getHomeShard(TransactionIds.createId(0, number), SHARD_COUNT));
    assertBalanced(
        number -> Sharding.getHomeShard(TransactionIds.createId(number, 0), SHARD_COUNT));
  }

  private static void assertBalanced(IntUnaryOperator shardFunction) {
    int[] counts = new int[SHARD_COUNT];
    for (int number = 0; number < 1000 * SHARD_COUNT; number++) {
      counts[shardFunction.applyAsInt(number)]++;
    }
    assertThat(Arrays.stream(counts)).allSatisfy(count -> assertThat(count).isBetween(850, 1150));
  }
}
