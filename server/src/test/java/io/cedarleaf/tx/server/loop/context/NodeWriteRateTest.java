package io.cedarleaf.tx.server.loop.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

class NodeWriteRateTest {
  private final NodeWriteRate rate = new NodeWriteRate();

  @Test
  @DetectsMutation(
      name = "retention-sums-loops",
      rule = "A node's write rate is the sum of its loops' rates, however uneven they are.")
  void sumsTheLatestRateOfEachLoop() {
    assertThat(updateRate(3, 100)).isEqualTo(100);
    assertThat(updateRate(0, 0)).isEqualTo(100);
    assertThat(updateRate(7, 20)).isEqualTo(120);
    assertThat(updateRate(3, 50)).isEqualTo(70);
  }

  private double updateRate(int loopIndex, double bytesPerSecond) {
    return rate.updateRate(new LoopIdentity(0, loopIndex, 8, 1), bytesPerSecond);
  }
}
