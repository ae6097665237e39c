package io.cedarleaf.tx.client;

import java.util.random.RandomGenerator;

/** Exponential backoff with jitter. */
final class Backoff {
  private static final long MAX_DELAY_NANOS = 400_000_000;

  private Backoff() {}

  /** Returns between half and all of initialNanos, doubled retryCount times up to the maximum. */
  static long drawDelayNanos(RandomGenerator random, long initialNanos, int retryCount) {
    long limitNanos = Math.min(MAX_DELAY_NANOS, initialNanos << Math.min(retryCount, 16));
    synchronized (random) {
      return random.nextLong(limitNanos / 2, limitNanos);
    }
  }
}
