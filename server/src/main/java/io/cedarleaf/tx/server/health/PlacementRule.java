package io.cedarleaf.tx.server.health;

/**
 * Decides from two loads whether the leadership of a group may move between their loops. No move
 * that one method permits is undone by another. See docs/leader-placement.md.
 *
 * @param load of the loop that leads the group: the share of the time for which it runs or its core
 *     is withheld, plus that for which its timer is overdue, so from 0 to 2
 * @param cost the load that moves with the group's leadership
 */
public record PlacementRule(double load, double cost) {
  private static final double LIGHT_LOAD = 0.5;
  private static final double MARGIN = 0.1;

  /** Batches shrink when a loop has time, so a utilization near 1 alone is no saturation. */
  private static final double SATURATED_LOAD = 1.2;

  /** The ticks are then over twice as far apart, from which on credits stop growing much. */
  private static final double CONGESTED_LOAD = 1.55;

  /** The timer is then about 25 ms late, which is the least delay of a slow disk or network. */
  private static final double MAX_EVACUATION_LOAD = 1.8;

  /** Without starvation, a loop's delay may follow its leaders. */
  private static final double DELAY_MARGIN_FACTOR = 1.5;

  private static final double MIN_TIMELY_SHARE = 0.01;

  /** A loop with under this part of another's {@link CpuShare} is starved beside that one. */
  private static final double STARVED_SHARE_RATIO = 0.75;

  /** Below this part of another's share, a loop gets none of its leaders back. */
  private static final double RECOVERED_SHARE_RATIO = 0.85;

  private static final double TICK_MILLIS = 10;
  private static final double MIN_USEFUL_COST = 0.005;
  private static final double HOT_COST = 0.05;

  public static boolean isLight(double load) {
    return load <= LIGHT_LOAD;
  }

  /** shareRatio is a loop's {@link CpuShare} divided by that of a peer. */
  public static boolean isStarved(double shareRatio) {
    return shareRatio < STARVED_SHARE_RATIO;
  }

  /** Returns whether that peer is starved beside the loop, or nearly so. */
  public static boolean isPeerStarved(double shareRatio) {
    return shareRatio * RECOVERED_SHARE_RATIO > 1;
  }

  /**
   * Returns whether a drain that waits for a slow start may already move the group. A target that
   * isCold needs leaders to warm up. Any other would end up with far more than its share.
   */
  public boolean permitsEarlyDrain(double targetLoad, boolean isCold) {
    return targetLoad + cost < (isCold ? SATURATED_LOAD - 2 * MARGIN : LIGHT_LOAD);
  }

  /** Returns whether a target beside which this loop is starved would delay the group less. */
  public boolean relievesStarvedLoop(double targetLoad) {
    return cost >= MIN_USEFUL_COST
        && projectStretch(targetLoad) < Math.max(1, computeStretch(load));
  }

  /** Returns whether this loop is overloaded, and the target would delay the group far less. */
  public boolean relievesOverloadedLoop(double targetLoad) {
    return isOverloaded()
        && cost >= MIN_USEFUL_COST
        && DELAY_MARGIN_FACTOR * Math.max(1, projectStretch(targetLoad)) < computeStretch(load);
  }

  private double projectStretch(double targetLoad) {
    double stretch = computeStretch(targetLoad);
    return stretch + cost * Math.max(1, stretch);
  }

  /**
   * Returns load up to 1, and above that the factor by which the loop's ticks are further apart.
   * Unlike a load, which never exceeds 2, this keeps rising with the delay.
   */
  private static double computeStretch(double load) {
    return load <= 1 ? load : 1 / Math.max(MIN_TIMELY_SHARE, 2 - load);
  }

  public static boolean isSaturated(double load) {
    return load > SATURATED_LOAD;
  }

  /** Returns whether requests accumulate, so that the loop would soon refuse some. */
  public static boolean isCongested(double load) {
    return load > CONGESTED_LOAD;
  }

  /** Returns whether the timer is so late that any loop with room is a better leader. */
  public boolean isOverloaded() {
    return load > SATURATED_LOAD + MARGIN;
  }

  /** Returns whether this loop is busy, and the target would still be clearly less busy. */
  public boolean relievesLoop(double targetLoad) {
    return load > LIGHT_LOAD + MARGIN
        && cost >= MIN_USEFUL_COST
        && targetLoad + cost < Math.min(load - MARGIN, SATURATED_LOAD);
  }

  /**
   * Returns whether the group is not hot, and its preferred leader is idle or clearly less busy.
   */
  public boolean permitsReturn(double preferredLoad) {
    return cost < HOT_COST
        && preferredLoad + cost
            <= Math.clamp(load - cost - MARGIN, LIGHT_LOAD, SATURATED_LOAD - MARGIN);
  }

  /**
   * Returns whether the target has room for the group of a slow loop. If isNeededForQuorum, commits
   * wait for the slow loop under any leader, which justifies no busy target. Otherwise a persistent
   * delay is worse than a saturated target whose timer is less late. persistentDelayMillis is 0
   * after a mere stall.
   */
  public boolean permitsEvacuation(
      double targetLoad, boolean isNeededForQuorum, long persistentDelayMillis) {
    double equalDelayLoad = 1 + persistentDelayMillis / (persistentDelayMillis + TICK_MILLIS);
    double maxLoad =
        persistentDelayMillis == 0 ? SATURATED_LOAD : Math.max(MAX_EVACUATION_LOAD, equalDelayLoad);
    return targetLoad + cost < (isNeededForQuorum ? LIGHT_LOAD : maxLoad);
  }

  /**
   * Returns whether the target has more CPU time for the group than a loop whose CPU is slow. That
   * helps even a quorum that needs the slow loop, since a follower uses little CPU time.
   */
  public boolean relievesSlowCpu(double targetLoad) {
    return targetLoad + cost < Math.clamp(load, SATURATED_LOAD, MAX_EVACUATION_LOAD);
  }
}
