package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.DateCorrection;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.transaction.timestamp.Lifetimes;
import io.cedarleaf.tx.transaction.timestamp.TimestampDates;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Dates the timestamps of an {@link Archive}. Each {@link DateCorrection} of the cluster is an
 * empty file, whose name has the fields.
 */
final class ArchiveDates {
  private static final String DIRECTORY = "dates/";
  private static final Pattern NAME_PATTERN =
      Pattern.compile("([0-8]\\d{18})-([0-8]\\d{18}|-[0-8]?\\d{18})-([0-8]\\d{18})-([0-8]\\d{18})");

  /** The cluster's latest history. Read by the pruner's thread. */
  private volatile Lifetimes lifetimes = new Lifetimes(ClockHistory.getDefaultInstance(), 0);

  /** Returns the highest timestamp up to date. Throws if wrong clocks have left that unknown. */
  static long findTimestamp(Target target, long date) throws IOException {
    ClockHistory.Builder history = ClockHistory.newBuilder();
    for (String name : target.resolveDirectory(DIRECTORY).listFiles()) {
      Matcher fields = NAME_PATTERN.matcher(name);
      if (fields.matches()) {
        history
            .addCorrectionsBuilder()
            .setTimestamp(Long.parseLong(fields.group(1)))
            .setLeadInterval(Long.parseLong(fields.group(2)))
            .setUncertainStartDate(Long.parseLong(fields.group(3)))
            .setUncertainEndDate(Long.parseLong(fields.group(4)));
      }
    }
    DateCorrection correction = TimestampDates.findUncertainty(history.build(), date).orElse(null);
    if (correction != null) {
      throw new CommandException(
          "--at is %s, but the cluster's clocks were wrong, so the commits between %s and %s have no reliable date; pass a time outside that interval, or a commit timestamp"
              .formatted(
                  ArchiveContent.formatTime(date),
                  ArchiveContent.formatTime(correction.getUncertainStartDate()),
                  ArchiveContent.formatTime(correction.getUncertainEndDate())));
    }
    return TimestampDates.findTimestamp(history.build(), date);
  }

  /** Adds the new corrections in state, the reply to a describe request, to target. */
  void recordHistory(Target target, MaintenanceState state) throws IOException {
    List<DateCorrection> recorded = lifetimes.history().getCorrectionsList();
    for (DateCorrection correction : state.getClockHistory().getCorrectionsList()) {
      if (!recorded.contains(correction)) {
        target.writeFile(DIRECTORY + formatName(correction), "");
      }
    }
    // A node of release 0.8.0 sends no history.
    lifetimes =
        new Lifetimes(
            state.getClockHistory(),
            state.hasClockHistory() ? state.getLifetimeTimestamp() : state.getOracleTimestamp());
  }

  /** Returns a timestamp up to which all timestamps precede endTimestamp by at least age. */
  long findMaxTimestamp(long endTimestamp, Duration age) {
    Lifetimes latest = lifetimes;
    return new Lifetimes(latest.history(), Math.min(endTimestamp, latest.nowTimestamp()))
        .findMaxTimestamp(age);
  }

  private static String formatName(DateCorrection correction) {
    return String.join(
        "-",
        ChangeFile.formatTimestamp(correction.getTimestamp()),
        ChangeFile.formatTimestamp(correction.getLeadInterval()),
        ChangeFile.formatTimestamp(correction.getUncertainStartDate()),
        ChangeFile.formatTimestamp(correction.getUncertainEndDate()));
  }
}
