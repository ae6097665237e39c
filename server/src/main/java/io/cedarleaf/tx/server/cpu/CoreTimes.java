package io.cedarleaf.tx.server.cpu;

import com.google.common.base.Splitter;
import java.util.BitSet;
import java.util.List;

/**
 * How a set of cores has spent its time, in nanoseconds.
 *
 * @param totalNanos the elapsed time multiplied by the core count
 * @param processNanos the CPU time of this process
 * @param interruptNanos the time in interrupt handlers
 * @param stealNanos the time for which a core had work, but the hypervisor did not run it
 */
record CoreTimes(
    long totalNanos, long processNanos, long idleNanos, long interruptNanos, long stealNanos) {
  /** The unit of /proc/stat: USER_HZ is 100 on every supported architecture. */
  private static final long CLOCK_TICK_NANOS = 10_000_000;

  /** The wake-ups of an idle machine have a high share of steal time, but delay little work. */
  private static final int MIN_REQUESTED_CORE_COUNT = 2;

  /** statLines are the lines of /proc/stat; see proc_stat(5). */
  static CoreTimes parseTimes(
      List<String> statLines, BitSet cores, long nowNanos, long processNanos) {
    long idleTicks = 0;
    long interruptTicks = 0;
    long stealTicks = 0;
    for (String line : statLines) {
      if (line.startsWith("cpu") && Character.isDigit(line.charAt(3))) {
        // The core, user, nice, system, idle, iowait, irq, softirq and steal.
        List<Long> fields =
            Splitter.on(' ').splitToStream(line.substring(3)).map(Long::valueOf).toList();
        if (cores.get(fields.getFirst().intValue())) {
          idleTicks += fields.get(4) + fields.get(5);
          interruptTicks += fields.get(6) + fields.get(7);
          stealTicks += fields.get(8);
        }
      }
    }
    return new CoreTimes(
        nowNanos * cores.cardinality(),
        processNanos,
        idleTicks * CLOCK_TICK_NANOS,
        interruptTicks * CLOCK_TICK_NANOS,
        stealTicks * CLOCK_TICK_NANOS);
  }

  CoreTimes subtractTimes(CoreTimes earlier) {
    return new CoreTimes(
        totalNanos - earlier.totalNanos,
        processNanos - earlier.processNanos,
        idleNanos - earlier.idleNanos,
        interruptNanos - earlier.interruptNanos,
        stealNanos - earlier.stealNanos);
  }

  /** The times must be those of coreCount cores. */
  CoreUsage computeUsage(int coreCount) {
    long minRequestedNanos = totalNanos / coreCount * Math.min(coreCount, MIN_REQUESTED_CORE_COUNT);
    double requestedNanos = Math.max(minRequestedNanos, totalNanos - idleNanos);
    return new CoreUsage(
        1 - (double) idleNanos / totalNanos, Math.clamp(stealNanos / requestedNanos, 0, 1));
  }

  /**
   * Returns whether this process is busy, and has the cores almost to itself. Otherwise a pinned
   * loop could wait behind another process, and a thread of the idle class could starve. With
   * hasDedicatedCores, only the idle time that such a thread needs is required.
   */
  boolean permitsPinning(boolean hasDedicatedCores) {
    long otherProcessNanos = totalNanos - processNanos - idleNanos - interruptNanos - stealNanos;
    boolean isBusyAndAlone = processNanos > totalNanos / 4 && otherProcessNanos < totalNanos / 8;
    return (hasDedicatedCores || isBusyAndAlone) && idleNanos > totalNanos / 100;
  }

  /** Returns whether this process is loaded, and others leave time for the idle class. */
  boolean permitsPinningBesideOthers() {
    return processNanos > totalNanos / 10 && idleNanos > totalNanos / 16;
  }
}
