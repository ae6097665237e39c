package io.cedarleaf.tx.server.health;

/**
 * Estimates the share of a core that a loop can get. Unlike a load, it does not follow the loop's
 * leaders. See docs/leader-placement.md.
 */
public final class CpuShare {
  /** A loop whose timer is overdue for more of the time never sleeps, so it uses all it gets. */
  public static final double SATURATED_LAG_SHARE = 0.5;

  /** The node's other threads leave a saturated loop about this much, on any machine. */
  private static final double FULL_UTILIZATION = 0.65;

  /** The weight of a lower sample, so that the estimate falls within about 2 s. */
  private static final double FALL_FACTOR = 0.125;

  /**
   * The same for steal time while requests accumulate. Unlike a wait for a core, no flush causes
   * it.
   */
  private static final double SATURATED_FALL_FACTOR = 0.5;

  /**
   * The weight of a higher one: about 16 s, since a loop without leaders only seems unsaturated.
   */
  private static final double RISE_FACTOR = 1.0 / 64;

  private double share = 1;

  /** Returns a value from 0 to 1. */
  public double getShare() {
    return share;
  }

  /**
   * Must be called every {@link SlownessDetector#INTERVAL_NANOS}. Without isLeading, a lag comes
   * from a replay or a catch-up, and only stealShare counts.
   */
  public void addSample(double utilization, double lagShare, double stealShare, boolean isLeading) {
    boolean isSaturated = isLeading && lagShare > SATURATED_LAG_SHARE;
    double sample = Math.min(1 - stealShare, isSaturated ? utilization / FULL_UTILIZATION : 1);
    share += (sample < share ? FALL_FACTOR : RISE_FACTOR) * (sample - share);
    if (isSaturated) {
      share -= SATURATED_FALL_FACTOR * Math.max(0, share - (1 - stealShare));
    }
  }
}
