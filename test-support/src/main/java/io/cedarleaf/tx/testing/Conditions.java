package io.cedarleaf.tx.testing;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for the work of other threads and processes. */
public final class Conditions {
  private Conditions() {}

  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    waitUntil(Duration.ofSeconds(30), condition);
  }

  public static void waitUntil(Duration timeout, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new AssertionError(
            "The condition is still false after " + timeout.toSeconds() + " s");
      }
      Thread.sleep(50);
    }
  }
}
