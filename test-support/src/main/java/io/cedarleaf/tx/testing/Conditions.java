package io.cedarleaf.tx.testing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Callable;

/** Waits for the work of other threads and processes. */
public final class Conditions {
  private Conditions() {}

  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(30);
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new AssertionError("The condition is still false after 30 s");
      }
      Thread.sleep(50);
    }
  }
}
