package io.cedarleaf.tx.transaction.runtime;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;

/**
 * The timestamp format. A tick is microseconds since 2025 times {@link #TICK_SPACING}, and a commit
 * timestamp is a tick plus an offset below that spacing.
 */
public final class Timestamps {
  public static final long TICK_SPACING = 4096;

  private static final long ORIGIN_EPOCH_MICROS = 1_735_689_600_000_000L;

  /** Leaves half of the range to a cluster whose first leader had a clock far in the future. */
  private static final long MAX_WALL_MICROS = Long.MAX_VALUE / TICK_SPACING / 2;

  private Timestamps() {}

  /** Returns the microseconds of the tick that corresponds to a wall clock reading. */
  public static long toTickMicros(long epochMicros) {
    return Math.clamp(epochMicros - ORIGIN_EPOCH_MICROS, 1, MAX_WALL_MICROS);
  }

  public static long toEpochMicros(long tick) {
    return tick / TICK_SPACING + ORIGIN_EPOCH_MICROS;
  }

  /** Returns the difference between two timestamps that are duration apart. */
  public static long toInterval(Duration duration) {
    return MICROSECONDS.convert(duration) * TICK_SPACING;
  }
}
