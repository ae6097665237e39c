package io.cedarleaf.tx.server.health;

/**
 * Decides whether the leadership of a group may move between two healthy loops. No move that one
 * method permits is undone by the other. All values are fractions from 0 to 1.
 *
 * @param utilization the CPU utilization of the loop that leads the group
 * @param callShare the group's share of the calls that this loop serves
 */
public record PlacementRule(double utilization, double callShare) {
  /** The rest of a loop's time goes to its followers, and stays when a leader moves. */
  private static final double LEADER_SHARE = 2.0 / 3;

  private static final double LIGHT_UTILIZATION = 0.5;
  private static final double MARGIN = 0.1;
  private static final double MIN_USEFUL_COST = 0.005;
  private static final double HOT_COST = 0.05;

  /** A group with a larger share would only overload the next loop. */
  private static final double MAX_CALL_SHARE = 0.5;

  /** Returns the utilization that moves with the group's leadership. */
  public double getCost() {
    return LEADER_SHARE * utilization * callShare;
  }

  /** Returns whether this loop is busy, and the target would still be clearly less busy. */
  public boolean relievesLoop(double targetUtilization) {
    return utilization > LIGHT_UTILIZATION + MARGIN
        && getCost() >= MIN_USEFUL_COST
        && callShare <= MAX_CALL_SHARE
        && targetUtilization + getCost() + MARGIN < utilization;
  }

  /** Returns whether the group is not hot, and its preferred leader has room for it. */
  public boolean permitsReturn(double preferredUtilization) {
    return getCost() < HOT_COST
        && preferredUtilization + getCost() <= Math.max(LIGHT_UTILIZATION, utilization - getCost());
  }
}
