package io.cedarleaf.tx.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ContentArenaTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int BLOCK_BYTES = 128;

  private final ContentArena arena =
      new ContentArena(new MemoryBudget(() -> BUDGET_BYTES, /* poisonsMemory= */ true));

  @Test
  void staysWithinItsBudgetAndReusesEveryFreedBlock() {
    long[] addresses = allocateAllBlocks();
    assertThat(addresses.length * BLOCK_BYTES).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES);

    Arrays.stream(addresses).forEach(address -> arena.freeBlock(address, BLOCK_BYTES));

    assertThat(allocateAllBlocks()).isEqualTo(addresses);
  }

  @Test
  void poisonsAFreedBlock() {
    long address = arena.allocateBlock(BLOCK_BYTES);

    arena.freeBlock(address, BLOCK_BYTES);

    assertThat(arena.getChunk(address).getByte(ContentArena.getOffset(address) + BLOCK_BYTES - 1))
        .isNotZero();
  }

  private long[] allocateAllBlocks() {
    return LongStream.generate(() -> arena.allocateBlock(BLOCK_BYTES))
        .limit(BUDGET_BYTES)
        .takeWhile(address -> address != ContentArena.NO_ADDRESS)
        .sorted()
        .toArray();
  }
}
