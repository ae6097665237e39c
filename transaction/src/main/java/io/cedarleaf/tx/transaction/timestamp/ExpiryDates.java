package io.cedarleaf.tx.transaction.timestamp;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.ClockJump;
import io.cedarleaf.tx.api.proto.DateCorrection;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The dates at which a cluster's values expire. expires_at is that date only while the cluster's
 * timestamps have never differed from its clocks, so every copy of a value goes through this class.
 */
public final class ExpiryDates {
  private static final long TOLERANCE = Timestamps.toInterval(Timestamps.MAX_ORACLE_LEAD);

  private final ClockHistory history;
  private final long nowTimestamp;

  /** The excluded interval of each jump that stays excluded, by the jump's end. */
  private final NavigableMap<Long, Long> exclusions = new TreeMap<>();

  /** The cluster has reached timestamp, and every timestamp in history. */
  public ExpiryDates(ClockHistory history, long timestamp) {
    this.history = history;
    long newest = timestamp;
    if (history.getJumpsCount() > 0) {
      newest = Math.max(newest, history.getJumpsList().getLast().getEndTimestamp());
    }
    if (history.getCorrectionsCount() > 0) {
      newest = Math.max(newest, history.getCorrectionsList().getLast().getTimestamp());
    }
    nowTimestamp = newest;
    long lead = Math.max(0, getLead());
    for (ClockJump jump : history.getJumpsList().reversed()) {
      // The oracle confirms a jump as far as the clocks have passed it.
      long confirmedInterval = Math.max(0, jump.getUnconfirmedInterval() - lead);
      addExclusion(
          exclusions, jump.getEndTimestamp(), jump.getExcludedInterval() - confirmedInterval);
    }
  }

  /** state is the reply to a describe request. */
  public static ExpiryDates fromState(MaintenanceState state) {
    return new ExpiryDates(
        Lifetimes.addJumps(state.getInheritedJumpsList(), state.getClockHistory()),
        state.getLifetimeTimestamp());
  }

  public ClockHistory getHistory() {
    return history;
  }

  /** Returns whether any value's date of expiry can differ from its expires_at. */
  public boolean shiftsDates() {
    return !exclusions.isEmpty() || getLead() != 0;
  }

  /** Returns the date of expiry of the value that was committed at version. */
  public long computeDate(long version, long expiresAt) {
    long excludedInterval = 0;
    for (long interval : exclusions.tailMap(version, /* inclusive= */ false).values()) {
      excludedInterval += interval;
    }
    // mutation expiry-date-lead: delete `- limitLead(getLead())`
    return expiresAt + Math.max(0, excludedInterval) - limitLead(getLead());
  }

  /**
   * Makes the destination expire this cluster's values when this cluster would have.
   *
   * @param finish has its horizon
   */
  public void addToFinish(RestoreFinish.Builder finish, ExpiryDates destination) {
    long horizon = finish.getHorizon();
    long date = destination.nowTimestamp - destination.getLead();
    long wholeLead = TimestampDates.findTimestamp(history, date) - date;
    // A snapshot in the future of the destination's clocks also shows a lead.
    long lead = Math.max(limitLead(wholeLead), Math.min(wholeLead, nowTimestamp - date));
    NavigableMap<Long, Long> inherited = new TreeMap<>();
    new ExpiryDates(history, date + lead)
        .exclusions.forEach(
            (end, interval) -> addExclusion(inherited, Math.min(end, horizon), interval));
    // The destination's own jumps already exclude its lead from the lifetimes that precede them.
    long remainingLead = Math.max(0, destination.getLead());
    // mutation expiry-inherited-lead: delete `- lead`
    addExclusion(inherited, horizon, remainingLead - lead);
    for (Map.Entry<Long, Long> jump : destination.exclusions.descendingMap().entrySet()) {
      long interval = Math.clamp(jump.getValue(), 0, remainingLead);
      addExclusion(inherited, Math.min(jump.getKey(), horizon), -interval);
      remainingLead -= interval;
    }
    finish.addAllInheritedJumps(createJumps(inherited));
    // No value expires before the timestamps reach its expires_at.
    // mutation expiry-inherited-skip: replace condition with `false`
    if (date + lead - horizon > TOLERANCE) {
      finish.setMinTimestamp(date + lead);
    }
  }

  private long getLead() {
    return TimestampDates.computeLead(history, nowTimestamp);
  }

  /** Returns lead, which is that of the last correction, without its unexplained part. */
  private long limitLead(long lead) {
    // mutation expiry-unexplained-lead: replace statement with `return lead;`
    return lead <= 0 ? lead : Math.max(0, lead - findUnexplainedLead());
  }

  /**
   * A backward step of the clocks is their correction only if it is the first after a jump that
   * they caused. Otherwise they may be wrong now, and following them could end lifetimes early.
   */
  private long findUnexplainedLead() {
    long unexplainedLead = 0;
    long previousTimestamp = 0;
    for (DateCorrection correction : history.getCorrectionsList()) {
      long timestamp = correction.getTimestamp();
      long explainedLead =
          Math.max(0, TimestampDates.computeLead(history, timestamp - 1) - unexplainedLead);
      for (ClockJump jump : history.getJumpsList()) {
        // A jump that ends a lag has a correction without a lead at its end, which consumes it.
        // mutation expiry-consumed-jump: delete `previousTimestamp < jump.getEndTimestamp() &&`
        if (previousTimestamp < jump.getEndTimestamp()
            && jump.getEndTimestamp() <= timestamp
            && jump.getExcludedInterval() > 0) {
          explainedLead += jump.getInterval();
        }
      }
      unexplainedLead = Math.max(0, correction.getLeadInterval() - explainedLead);
      previousTimestamp = timestamp;
    }
    return unexplainedLead;
  }

  private static void addExclusion(Map<Long, Long> intervalsByEnd, long end, long interval) {
    intervalsByEnd.merge(end, interval, Long::sum);
    intervalsByEnd.remove(end, 0L);
  }

  /** Merges the oldest of too many exclusions, in a way that only prolongs lifetimes. */
  private static List<ClockJump> createJumps(NavigableMap<Long, Long> intervalsByEnd) {
    while (intervalsByEnd.size() > Limits.MAX_INHERITED_JUMP_COUNT) {
      long interval = intervalsByEnd.pollFirstEntry().getValue();
      addExclusion(intervalsByEnd, intervalsByEnd.firstKey(), Math.max(0, interval));
    }
    List<ClockJump> jumps = new ArrayList<>();
    intervalsByEnd.forEach(
        (end, interval) ->
            jumps.add(
                ClockJump.newBuilder().setEndTimestamp(end).setExcludedInterval(interval).build()));
    return jumps;
  }
}
