package io.cedarleaf.tx.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Measures the CPU utilization of one thread, which alone may call it. */
final class CpuMeter {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private long lastPollNanos = System.nanoTime();
  private long lastThreadNanos;
  private long lastProcessNanos = system.getProcessCpuTime();

  private double processUtilization;

  /** Returns the thread's share of a core since the last call. */
  double pollUtilization() {
    long nowNanos = System.nanoTime();
    long threadNanos = threads.getCurrentThreadCpuTime();
    long processNanos = system.getProcessCpuTime();
    double elapsedNanos = Math.max(1, nowNanos - lastPollNanos);
    double utilization = (threadNanos - lastThreadNanos) / elapsedNanos;
    processUtilization = (processNanos - lastProcessNanos) / elapsedNanos / coreCount;
    lastPollNanos = nowNanos;
    lastThreadNanos = threadNanos;
    lastProcessNanos = processNanos;
    return Math.min(1, utilization);
  }

  /** Returns the process's share of its cores or its CPU quota, as of the last pollUtilization. */
  double getProcessUtilization() {
    return processUtilization;
  }
}
