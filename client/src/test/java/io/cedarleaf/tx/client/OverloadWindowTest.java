package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadWindowTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final OverloadWindow window = new OverloadWindow();

  @Test
  void lowersTheWindowOncePerRoundTrip() {
    window.recordOverload(1_000, /* sentNanos= */ 0, SECOND_NANOS);
    window.recordOverload(1_000, /* sentNanos= */ 0, 2 * SECOND_NANOS);
    assertThat(window.shouldShed(799, 2 * SECOND_NANOS)).isFalse();
    assertThat(window.shouldShed(800, 2 * SECOND_NANOS)).isTrue();

    window.recordOverload(800, /* sentNanos= */ 2 * SECOND_NANOS, 3 * SECOND_NANOS);
    assertThat(window.shouldShed(640, 3 * SECOND_NANOS)).isTrue();
  }

  @Test
  void keepsTheWindowOnlyWhileItIsReached() {
    window.recordOverload(1_000, 0, 0);
    for (int second = 1; second <= 10; second++) {
      assertThat(window.shouldShed(800, second * SECOND_NANOS)).isTrue();
    }

    assertThat(window.shouldShed(50_000, 12 * SECOND_NANOS)).isFalse();
  }
}
