package io.cedarleaf.tx.transaction.timestamp;

import io.cedarleaf.tx.api.proto.BackwardStep;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.ClockJump;
import io.cedarleaf.tx.api.proto.DateCorrection;
import io.cedarleaf.tx.transaction.proto.ClockLag;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Maintains the {@link ClockHistory} for the oracle's leader, which replicates it with the ceiling.
 * All times have the unit of timestamps.
 */
final class ClockHistoryWriter {
  /** A correction of the clocks is attributed to a jump that is at most this old. */
  private static final long MAX_CORRECTED_AGE = Timestamps.toInterval(Duration.ofDays(1));

  /** A smaller error makes only as long an interval of dates uncertain, not its whole duration. */
  private static final long MIN_LASTING_ERROR = Timestamps.toInterval(Duration.ofMinutes(1));

  private static final long TOLERANCE = Timestamps.toInterval(Timestamps.MAX_ORACLE_LEAD);
  private static final int MAX_JUMP_COUNT = 32;
  private static final int MAX_CORRECTION_COUNT = 32;
  private static final int MAX_BACKWARD_STEP_COUNT = 8;

  private ClockHistory history;
  private ClockLag lag;

  ClockHistoryWriter(ClockHistory history, ClockLag lag) {
    this.history = history;
    this.lag = lag;
  }

  ClockHistory getHistory() {
    return history;
  }

  ClockLag getLag() {
    return lag;
  }

  /** Records a jump of a new leader, which is a downtime except for the lag of its predecessor. */
  void addDowntime(long start, long end) {
    // mutation lifetime-lag-before-downtime: replace `lag.getMaxInterval()` with `0`
    addJump(start, end, Math.max(0, end - start - lag.getMaxInterval()));
  }

  /** Records a jump that ends a lag. Lifetimes have begun during that, so it never counts. */
  void addLagRemoval(long start, long end) {
    addJump(start, end, /* unconfirmedInterval= */ 0);
  }

  /** Records a jump past the timestamps of a backup, or of a lost leader. */
  void addSkip(long start, long end) {
    if (end - start > TOLERANCE) {
      addJump(start, end, /* unconfirmedInterval= */ end - start);
    }
  }

  private void addJump(long start, long end, long unconfirmedInterval) {
    List<ClockJump> jumps = new ArrayList<>(history.getJumpsList());
    jumps.add(
        ClockJump.newBuilder()
            .setEndTimestamp(end)
            .setInterval(end - start)
            .setExcludedInterval(end - start)
            .setUnconfirmedInterval(unconfirmedInterval)
            .build());
    if (jumps.size() > MAX_JUMP_COUNT) {
      mergeOldestJump(jumps);
    }
    history = history.toBuilder().clearJumps().addAllJumps(jumps).build();
    // A negative lead has dated that part of the lag, and ends here.
    long lead = Math.min(0, TimestampDates.computeLead(history, start));
    long undatedInterval = end - start - unconfirmedInterval + lead;
    var correction = DateCorrection.newBuilder().setTimestamp(end);
    if (undatedInterval > TOLERANCE) {
      long lagStart =
          lag.getStartTimestamp() == 0 || undatedInterval < MIN_LASTING_ERROR
              ? start - lead
              : lag.getStartTimestamp();
      addCorrection(correction.setUncertainStartDate(lagStart).setUncertainEndDate(end));
    } else if (lead < 0) {
      addCorrection(correction);
    }
    lag = ClockLag.getDefaultInstance();
  }

  /** Prefers a jump that excludes nothing. Merging another one only prolongs lifetimes. */
  private static void mergeOldestJump(List<ClockJump> jumps) {
    for (int index = 0; index < jumps.size(); index++) {
      if (jumps.get(index).getExcludedInterval() == 0) {
        jumps.remove(index);
        return;
      }
    }
    ClockJump oldest = jumps.removeFirst();
    ClockJump next = jumps.getFirst();
    jumps.set(
        0,
        next.toBuilder()
            .setExcludedInterval(next.getExcludedInterval() + oldest.getExcludedInterval())
            .setUnconfirmedInterval(next.getUnconfirmedInterval() + oldest.getUnconfirmedInterval())
            .build());
  }

  /**
   * Makes the dates since a backward step uncertain, if the wall clocks have undone half of it or
   * more. Must precede a jump, after which clock no longer shows how far they moved.
   *
   * @param mayBeDowntime a downtime looks like a forward step, so it undoes only recent steps
   */
  void undoBackwardSteps(long clock, long earliestDate, boolean mayBeDowntime) {
    long lead = TimestampDates.computeLead(history, clock);
    long forwardInterval = earliestDate - (clock - lead);
    if (forwardInterval <= (mayBeDowntime ? MIN_LASTING_ERROR / 2 : TOLERANCE)) {
      return;
    }
    List<BackwardStep> steps = new ArrayList<>(history.getBackwardStepsList());
    long startDate = earliestDate;
    while (forwardInterval > TOLERANCE && !steps.isEmpty()) {
      if (mayBeDowntime
          && lead <= 0
          && clock - steps.getLast().getTimestamp() > MAX_CORRECTED_AGE) {
        break;
      }
      BackwardStep step = steps.removeLast();
      long undoneInterval =
          Math.min(step.getInterval(), step.getUndoneInterval() + forwardInterval);
      forwardInterval -= undoneInterval - step.getUndoneInterval();
      // mutation date-revoked-correction: replace condition with `false`
      if (step.getInterval() >= MIN_LASTING_ERROR && undoneInterval >= step.getInterval() / 2) {
        startDate = Math.min(startDate, step.getStartDate());
      }
      if (step.getInterval() - undoneInterval > TOLERANCE) {
        steps.add(step.toBuilder().setUndoneInterval(undoneInterval).build());
      }
    }
    setBackwardSteps(steps);
    if (startDate < earliestDate) {
      addCorrection(
          DateCorrection.newBuilder()
              .setTimestamp(clock)
              .setLeadInterval(Math.max(0, clock - earliestDate))
              .setUncertainStartDate(startDate)
              .setUncertainEndDate(earliestDate));
    }
  }

  /** Small steps in a row count as one, and so do the oldest ones. */
  private void addBackwardStep(long clock, long date, long interval) {
    List<BackwardStep> steps = new ArrayList<>(history.getBackwardStepsList());
    BackwardStep step =
        BackwardStep.newBuilder()
            .setTimestamp(clock)
            .setStartDate(date)
            .setInterval(interval)
            .build();
    if (!steps.isEmpty() && steps.getLast().getInterval() < MIN_LASTING_ERROR) {
      BackwardStep previous = steps.removeLast();
      if (clock - previous.getTimestamp() <= MAX_CORRECTED_AGE) {
        step = mergeSteps(previous, step);
      }
    }
    steps.add(step);
    if (steps.size() > MAX_BACKWARD_STEP_COUNT) {
      BackwardStep oldest = steps.removeFirst();
      steps.set(0, mergeSteps(oldest, steps.getFirst()));
    }
    setBackwardSteps(steps);
  }

  private static BackwardStep mergeSteps(BackwardStep earlier, BackwardStep later) {
    return later.toBuilder()
        .setStartDate(Math.min(earlier.getStartDate(), later.getStartDate()))
        .setInterval(earlier.getInterval() + later.getInterval())
        .setUndoneInterval(earlier.getUndoneInterval() + later.getUndoneInterval())
        .build();
  }

  private void setBackwardSteps(List<BackwardStep> steps) {
    history = history.toBuilder().clearBackwardSteps().addAllBackwardSteps(steps).build();
  }

  /** Compares the oracle's clock with the interval in which the wall clocks put the true date. */
  void compareClocks(long clock, long earliestDate, long latestDate) {
    // mutation lifetime-lag-of-forward-step: replace condition with `true`
    if (latestDate - clock <= TOLERANCE) {
      lag = ClockLag.getDefaultInstance();
    } else {
      long start = lag.getStartTimestamp() == 0 ? clock : lag.getStartTimestamp();
      lag =
          ClockLag.newBuilder().setStartTimestamp(start).setMaxInterval(latestDate - clock).build();
    }
    correctDate(clock, earliestDate, latestDate);
  }

  private void correctDate(long clock, long earliestDate, long latestDate) {
    long lead = TimestampDates.computeLead(history, clock);
    long assumedDate = clock - lead;
    // mutation date-negative-lead: replace `earliestDate` with `Math.min(clock, earliestDate)`
    long date = Math.clamp(assumedDate, earliestDate, latestDate);
    long error = assumedDate - date;
    if (Math.abs(error) <= TOLERANCE) {
      return;
    }
    var correction = DateCorrection.newBuilder().setTimestamp(clock).setLeadInterval(clock - date);
    if (error > 0) {
      // Without a jump that explains it, either the old or the new reading may be the wrong one.
      correction.setUncertainStartDate(date).setUncertainEndDate(assumedDate);
      // mutation date-undone-forward-step: replace condition with `false`
      if (lead < 0 && error >= MIN_LASTING_ERROR) {
        correction
            .setUncertainStartDate(Math.min(date, findDateBeforeLag(clock)))
            .setUncertainEndDate(Math.max(date, clock));
      } else {
        findWrongJumpDate(clock, error)
            .ifPresent(start -> correction.setUncertainStartDate(start).setUncertainEndDate(date));
      }
      addBackwardStep(clock, date, error);
    }
    addCorrection(correction);
  }

  /** Returns the date of timestamp, or that before the forward steps that it has not followed. */
  private long findDateBeforeLag(long timestamp) {
    long start = timestamp;
    for (DateCorrection correction : history.getCorrectionsList().reversed()) {
      if (correction.getTimestamp() <= start && TimestampDates.computeLead(history, start) < 0) {
        start = correction.getTimestamp() - 1;
      }
    }
    return Math.max(0, start - TimestampDates.computeLead(history, start));
  }

  /** Returns the date before the recent jumps that are long enough to explain error. */
  private OptionalLong findWrongJumpDate(long clock, long error) {
    long totalInterval = 0;
    for (ClockJump jump : history.getJumpsList().reversed()) {
      if (error < MIN_LASTING_ERROR || clock - jump.getEndTimestamp() > MAX_CORRECTED_AGE) {
        break;
      }
      totalInterval += jump.getInterval();
      if (totalInterval >= error - TOLERANCE) {
        return OptionalLong.of(findDateBeforeLag(jump.getEndTimestamp() - jump.getInterval()));
      }
    }
    return OptionalLong.empty();
  }

  private void addCorrection(DateCorrection.Builder correction) {
    if (history.getCorrectionsCount() > 0) {
      // An archive orders the corrections by their timestamps.
      long previousTimestamp = history.getCorrectionsList().getLast().getTimestamp();
      correction.setTimestamp(Math.max(correction.getTimestamp(), previousTimestamp + 1));
    }
    ClockHistory.Builder next = history.toBuilder().addCorrections(correction);
    if (next.getCorrectionsCount() > MAX_CORRECTION_COUNT) {
      next.removeCorrections(0);
    }
    history = next.build();
  }

  /** Lets each old enough jump count toward lifetimes, as far as the host clocks have passed it. */
  void confirmJumps(long clock, long earliestDate) {
    long clockWithoutLaterJumps = clock;
    long maxLead = clock - earliestDate;
    for (int index = history.getJumpsCount() - 1; index >= 0; index--) {
      ClockJump jump = history.getJumps(index);
      long unconfirmedInterval = jump.getUnconfirmedInterval();
      if (unconfirmedInterval > 0
          && clockWithoutLaterJumps - jump.getEndTimestamp() >= Lifetimes.CONFIRMATION_INTERVAL) {
        // mutation lifetime-refuted-jump: replace `maxLead <= TOLERANCE` with `true`
        long confirmedInterval =
            maxLead <= TOLERANCE ? unconfirmedInterval : Math.max(0, unconfirmedInterval - maxLead);
        ClockJump.Builder decided =
            jump.toBuilder()
                .clearUnconfirmedInterval()
                .setExcludedInterval(jump.getExcludedInterval() - confirmedInterval);
        history = history.toBuilder().setJumps(index, decided).build();
      } else {
        maxLead += unconfirmedInterval;
      }
      clockWithoutLaterJumps -= jump.getInterval();
    }
  }
}
