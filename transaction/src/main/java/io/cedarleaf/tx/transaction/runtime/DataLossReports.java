package io.cedarleaf.tx.transaction.runtime;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The groups that have recently reported data loss as the reason why they have no leader. */
public final class DataLossReports {
  private static final long REPORT_LIFETIME_NANOS = Duration.ofSeconds(2).toNanos();

  private final Map<Integer, Long> reportNanosByGroup = new TreeMap<>();

  public void addReport(int group, long nowNanos) {
    reportNanosByGroup.put(group, nowNanos);
  }

  public boolean hasReport(int group, long nowNanos) {
    Long reportNanos = reportNanosByGroup.get(group);
    return reportNanos != null && nowNanos - reportNanos <= REPORT_LIFETIME_NANOS;
  }

  /** Returns a suffix for the message of a timeout, which is empty without such groups. */
  public String describeGroups(long nowNanos) {
    reportNanosByGroup.keySet().removeIf(group -> !hasReport(group, nowNanos));
    return reportNanosByGroup.isEmpty()
        ? ""
        : " (groups %s have no trustworthy replica after data loss or damage; run 'cedartx status')"
            .formatted(reportNanosByGroup.keySet());
  }
}
