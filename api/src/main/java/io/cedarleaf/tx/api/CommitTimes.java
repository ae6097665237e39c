package io.cedarleaf.tx.api;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Dates commit timestamps, versions and snapshots, which follow the wall clock of the oracle. */
public final class CommitTimes {
  public static final long UNITS_PER_MICROSECOND = 4096;

  /** The Unix time of timestamp 0, which is the start of 2025. */
  public static final long ORIGIN_EPOCH_MICROS = 1_735_689_600_000_000L;

  private CommitTimes() {}

  public static long toEpochMicros(long timestamp) {
    return timestamp / UNITS_PER_MICROSECOND + ORIGIN_EPOCH_MICROS;
  }

  public static Instant toInstant(long timestamp) {
    return Instant.EPOCH.plus(toEpochMicros(timestamp), ChronoUnit.MICROS);
  }

  /** Returns the seconds from snapshot to expiresAt, rounded up, or 0 if that has passed. */
  public static long computeRemainingSeconds(long expiresAt, long snapshot) {
    return LongMath.divide(
        Math.max(0, expiresAt - snapshot), UNITS_PER_MICROSECOND * 1_000_000, RoundingMode.CEILING);
  }
}
