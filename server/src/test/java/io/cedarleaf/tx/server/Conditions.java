package io.cedarleaf.tx.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Callable;

/** Waits for the work of other threads. */
public final class Conditions {
  private Conditions() {}

  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(30);
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("nanoseconds after the timeout")
          .isNegative();
      Thread.sleep(50);
    }
  }
}
