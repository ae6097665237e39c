package io.cedarleaf.tx.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LoadLimiterTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final LoadLimiter limiter = new LoadLimiter(ClientOptions.create(List.of("node:1")));

  @Test
  void lowersTheWindowOncePerRoundTrip() {
    limiter.recordOverload(1_000, /* sentNanos= */ 0, SECOND_NANOS);
    limiter.recordOverload(1_000, /* sentNanos= */ 0, 2 * SECOND_NANOS);
    assertThat(limiter.shouldShed(799, 2 * SECOND_NANOS)).isFalse();
    assertThat(limiter.shouldShed(800, 2 * SECOND_NANOS)).isTrue();

    limiter.recordOverload(800, /* sentNanos= */ 2 * SECOND_NANOS, 3 * SECOND_NANOS);
    assertThat(limiter.shouldShed(640, 3 * SECOND_NANOS)).isTrue();
  }

  @Test
  void keepsTheWindowOnlyWhileItIsReached() {
    limiter.recordOverload(1_000, 0, 0);
    for (int second = 1; second <= 10; second++) {
      assertThat(limiter.shouldShed(800, second * SECOND_NANOS)).isTrue();
    }

    assertThat(limiter.shouldShed(50_000, 12 * SECOND_NANOS)).isFalse();
  }
}
