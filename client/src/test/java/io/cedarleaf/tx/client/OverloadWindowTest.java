package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

class OverloadWindowTest {
  private final OverloadWindow window = new OverloadWindow();

  @Test
  void shedsNothingWhileAFifthOfTheCallsIsRefused() {
    for (int round = 0; round < 1_000; round++) {
      recordResponses(1, 4, 1_000);
    }

    assertThat(window.shouldShed(100_000, 0)).isFalse();
  }

  @Test
  void fallsByOneForEachRefusalAndRisesByOneForThreeServedCalls() {
    recordResponses(216, 0, 1_000);
    assertThat(window.shouldShed(799, 0)).isFalse();
    assertThat(window.shouldShed(800, 0)).isTrue();

    recordResponses(0, 301, 800);
    assertThat(window.shouldShed(900, 0)).isFalse();
    assertThat(window.shouldShed(901, 0)).isTrue();
  }

  @Test
  void endsOnceItIsUnused() {
    recordResponses(16, 0, 1_000);
    recordResponses(0, 1, 100);

    assertThat(window.shouldShed(100_000, 0)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "client-overload-window-expiry",
      rule = "A client sheds nothing once its node has refused nothing for a second.")
  void endsOneSecondAfterTheLastRefusal() {
    recordResponses(16, 0, 1_000);

    assertThat(window.shouldShed(1_000, /* nowNanos= */ 1_000_000_000)).isTrue();
    assertThat(window.shouldShed(1_000, /* nowNanos= */ 1_000_000_001)).isFalse();
  }

  private void recordResponses(int refusedCount, int servedCount, int activeCount) {
    for (int count = 0; count < refusedCount; count++) {
      window.recordOverload(activeCount, /* nowNanos= */ 0);
    }
    for (int count = 0; count < servedCount; count++) {
      window.recordServed(activeCount);
    }
  }
}
