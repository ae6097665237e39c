package io.cedarleaf.tx.workload;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. docs/workloads.md defines the fields. A percentile is infinite if it falls
 * on a failed request.
 */
public record WorkloadReport(
    String profile,
    String runId,
    double durationSeconds,
    long committed,
    double committedPerSecond,
    double attemptsPerCommit,
    double commitP50Ms,
    double commitP99Ms,
    double commitP999Ms,
    double saveP50Ms,
    double saveP99Ms,
    double readsPerSecond,
    double readP50Ms,
    double readP99Ms,
    long failedSaves,
    long failedReads,
    Conflicts conflicts,
    long aborts,
    long refusals,
    long unknowns,
    long errors,
    long dropped,
    @Nullable String firstFailure,
    double longestGapMs,
    double longestShardGapMs,
    List<Double> shardGapsMs,
    @Nullable Double serverCpuUsPerSave,
    @Nullable Double serverCores,
    double generatorCores,
    @Nullable Long minCommitsPerClient,
    @Nullable Long maxCommitsPerClient,
    List<Second> series,
    long checkedRecords,
    long checkedReads,
    boolean countersChecked,
    long violationCount,
    List<String> violations,
    boolean verified) {

  /** Conflicts by the kind of key. */
  public record Conflicts(long note, long counter, long log) {}

  /** The saves that ended in one second of the measured window. */
  public record Second(long commits, long failed, double commitP99Ms) {}

  /** Returns a summary of several lines. */
  public String formatText() {
    var text = new StringBuilder();
    appendLine(text, "Run", "%s, profile %s, %.1f s measured", runId, profile, durationSeconds);
    appendLine(
        text,
        "Committed",
        "%,d (%,.0f/s), %.3f attempts per commit",
        committed,
        committedPerSecond,
        attemptsPerCommit);
    appendLine(
        text,
        "Commit",
        "p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms",
        commitP50Ms,
        commitP99Ms,
        commitP999Ms);
    appendLine(text, "Whole save", "p50 %.2f ms, p99 %.2f ms", saveP50Ms, saveP99Ms);
    if (readsPerSecond > 0 || failedReads > 0) {
      appendLine(
          text, "Reads", "%,.0f/s, p50 %.2f ms, p99 %.2f ms", readsPerSecond, readP50Ms, readP99Ms);
    }
    if (minCommitsPerClient != null && maxCommitsPerClient != null) {
      appendLine(
          text, "Per client", "%,d to %,d commits", minCommitsPerClient, maxCommitsPerClient);
    }
    appendLine(
        text,
        "Conflicts",
        "%,d on notes, %,d on counters, %,d on logs",
        conflicts.note(),
        conflicts.counter(),
        conflicts.log());
    appendLine(
        text,
        "Failed",
        "%,d saves, %,d reads (%,d aborted, %,d refused, %,d unknown, %,d errors, %,d not sent)",
        failedSaves,
        failedReads,
        aborts,
        refusals,
        unknowns,
        errors,
        dropped);
    if (firstFailure != null) {
      appendLine(text, "First failure", "%s", firstFailure);
    }
    appendLine(
        text,
        "Longest gap",
        "%.0f ms overall, %.0f ms on one home shard",
        longestGapMs,
        longestShardGapMs);
    if (serverCores != null && serverCpuUsPerSave != null) {
      appendLine(
          text, "Server CPU", "%.2f cores, %.0f us per save", serverCores, serverCpuUsPerSave);
    }
    appendLine(text, "Generator CPU", "%.2f cores", generatorCores);
    appendLine(
        text,
        "Verified",
        "%b: %,d records, %,d reads, %,d violations%s",
        verified,
        checkedRecords,
        checkedReads,
        violationCount,
        countersChecked ? "" : "; the counters need `cedartx workload merge`");
    violations.forEach(violation -> appendLine(text, "Violation", "%s", violation));
    return text.toString().stripTrailing();
  }

  @FormatMethod
  private static void appendLine(
      StringBuilder text, String label, @FormatString String format, Object... arguments) {
    text.append("%-15s%s\n".formatted(label, String.format(Locale.ROOT, format, arguments)));
  }
}
