package io.cedarleaf.tx.workload;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Converts between System.nanoTime and Unix time, unaffected by later steps of the wall clock. */
record WallClock(long offsetNanos) {
  static WallClock createFromSystem() {
    return new WallClock(toUnixNanos(Instant.now()) - System.nanoTime());
  }

  long toUnixMillis(long nanoTime) {
    return (nanoTime + offsetNanos) / 1_000_000;
  }

  long toNanoTime(Instant time) {
    return toUnixNanos(time) - offsetNanos;
  }

  private static long toUnixNanos(Instant time) {
    return ChronoUnit.NANOS.between(Instant.EPOCH, time);
  }
}
