package io.cedarleaf.tx.raft.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ScratchBufferTest {
  @Test
  void shrinksToItsBoundAndGrowsAgain() {
    var buffer = new ScratchBuffer(1_000);
    buffer.putLong(1 << 20, 1);

    buffer.trimCapacity();
    assertThat(buffer.byteArray()).hasSize(1_000);

    buffer.putLong(1_000, 2);
    assertThat(buffer.getLong(1_000)).isEqualTo(2);
  }
}
