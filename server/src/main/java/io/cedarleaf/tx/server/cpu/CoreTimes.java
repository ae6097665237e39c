package io.cedarleaf.tx.server.cpu;

import com.google.common.base.Splitter;
import java.util.BitSet;
import java.util.List;

/**
 * How a set of cores has spent its time, in nanoseconds.
 *
 * @param totalNanos the elapsed time multiplied by the core count
 * @param processNanos the CPU time of this process
 * @param unavailableNanos the time in interrupts, and that which a hypervisor has withheld
 */
record CoreTimes(long totalNanos, long processNanos, long idleNanos, long unavailableNanos) {
  /** The unit of /proc/stat: USER_HZ is 100 on every supported architecture. */
  private static final long CLOCK_TICK_NANOS = 10_000_000;

  /** statLines are the lines of /proc/stat; see proc_stat(5). */
  static CoreTimes parseTimes(
      List<String> statLines, BitSet cores, long nowNanos, long processNanos) {
    long idleTicks = 0;
    long unavailableTicks = 0;
    for (String line : statLines) {
      if (line.startsWith("cpu") && Character.isDigit(line.charAt(3))) {
        // The core, user, nice, system, idle, iowait, irq, softirq and steal.
        List<Long> fields =
            Splitter.on(' ').splitToStream(line.substring(3)).map(Long::valueOf).toList();
        if (cores.get(fields.getFirst().intValue())) {
          idleTicks += fields.get(4) + fields.get(5);
          unavailableTicks += fields.get(6) + fields.get(7) + fields.get(8);
        }
      }
    }
    return new CoreTimes(
        nowNanos * cores.cardinality(),
        processNanos,
        idleTicks * CLOCK_TICK_NANOS,
        unavailableTicks * CLOCK_TICK_NANOS);
  }

  CoreTimes subtractTimes(CoreTimes earlier) {
    return new CoreTimes(
        totalNanos - earlier.totalNanos,
        processNanos - earlier.processNanos,
        idleNanos - earlier.idleNanos,
        unavailableNanos - earlier.unavailableNanos);
  }

  double getUtilization() {
    return 1 - (double) idleNanos / totalNanos;
  }

  /**
   * Returns whether this process is busy, and has the cores almost to itself. Otherwise a pinned
   * loop could wait behind another process, and a thread of the idle class could starve.
   */
  boolean permitsPinning() {
    long otherProcessNanos = totalNanos - processNanos - idleNanos - unavailableNanos;
    return processNanos > totalNanos / 4
        && otherProcessNanos < totalNanos / 8
        && idleNanos > totalNanos / 100;
  }
}
