package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadWindowTest {
  private final OverloadWindow window = new OverloadWindow();

  @Test
  void shedsNothingWhileAFifthOfTheCallsIsRefused() {
    for (int round = 0; round < 1_000; round++) {
      recordResponses(1, 4, 1_000);
    }

    assertThat(window.shouldShed(100_000)).isFalse();
  }

  @Test
  void fallsByOneForEachRefusalAndRisesByOneForThreeServedCalls() {
    recordResponses(216, 0, 1_000);
    assertThat(window.shouldShed(799)).isFalse();
    assertThat(window.shouldShed(800)).isTrue();

    recordResponses(0, 301, 800);
    assertThat(window.shouldShed(900)).isFalse();
    assertThat(window.shouldShed(901)).isTrue();
  }

  @Test
  void endsOnceItIsUnused() {
    recordResponses(16, 0, 1_000);
    recordResponses(0, 1, 100);

    assertThat(window.shouldShed(100_000)).isFalse();
  }

  private void recordResponses(int refusedCount, int servedCount, int activeCount) {
    for (int count = 0; count < refusedCount; count++) {
      window.recordOverload(activeCount);
    }
    for (int count = 0; count < servedCount; count++) {
      window.recordServed(activeCount);
    }
  }
}
