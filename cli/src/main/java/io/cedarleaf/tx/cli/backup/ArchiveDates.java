package io.cedarleaf.tx.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cedarleaf.tx.api.proto.ClockHistory;
import io.cedarleaf.tx.api.proto.DateCorrection;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.transaction.timestamp.ExpiryDates;
import io.cedarleaf.tx.transaction.timestamp.Lifetimes;
import io.cedarleaf.tx.transaction.timestamp.TimestampDates;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Dates the timestamps of an {@link Archive}. Each {@link DateCorrection} of the cluster is an
 * empty file, whose name has the fields. One more file has the latest history, for {@link
 * ExpiryDates}.
 */
final class ArchiveDates {
  private static final String DIRECTORY = "dates/";
  private static final String HISTORY_NAME = DIRECTORY + "history";
  private static final int MAX_HISTORY_BYTES = 64 << 10;
  private static final Pattern NAME_PATTERN =
      Pattern.compile("([0-8]\\d{18})-([0-8]\\d{18}|-[0-8]?\\d{18})-([0-8]\\d{18})-([0-8]\\d{18})");

  /** The cluster's latest history. Read by the pruner's thread. */
  private volatile Lifetimes lifetimes = new Lifetimes(ClockHistory.getDefaultInstance(), 0);

  /** For the metrics. Unlike lifetimes, it depends on no write to the archive. */
  private volatile DateCorrection latestCorrection = DateCorrection.getDefaultInstance();

  private ClockHistory writtenHistory = ClockHistory.getDefaultInstance();

  /** Returns null if the cluster has had no history. */
  static @Nullable ClockHistory readHistory(Target target) throws IOException {
    byte[] content = target.readFile(HISTORY_NAME, MAX_HISTORY_BYTES);
    if (content == null) {
      return null;
    }
    ClockHistory history = decodeHistory(new String(content, UTF_8));
    if (history == null) {
      throw new CommandException(
          target.formatPath(HISTORY_NAME)
              + " is damaged; a restart of the backup writes it again. If you delete it instead, values can expire early or late by the errors of the cluster's clocks");
    }
    return history;
  }

  /** Returns a CRC-32C and the message in Base64. */
  static String encodeHistory(ClockHistory history) {
    byte[] bytes = history.toByteArray();
    return Hashing.crc32c().hashBytes(bytes) + " " + Base64.getEncoder().encodeToString(bytes);
  }

  /** Returns null unless text is a result of encodeHistory. */
  static @Nullable ClockHistory decodeHistory(String text) {
    try {
      byte[] bytes = Base64.getDecoder().decode(text.substring(text.indexOf(' ') + 1));
      return text.startsWith(Hashing.crc32c().hashBytes(bytes) + " ")
          ? ClockHistory.parseFrom(bytes)
          : null;
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      return null;
    }
  }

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

  /** Adds what is new in state, the reply to a describe request, to target. */
  void recordHistory(Target target, MaintenanceState state) throws IOException {
    setLatestCorrection(state.getClockHistory());
    List<DateCorrection> recorded = lifetimes.history().getCorrectionsList();
    for (DateCorrection correction : state.getClockHistory().getCorrectionsList()) {
      if (!recorded.contains(correction)) {
        target.writeFile(DIRECTORY + formatName(correction), "");
      }
    }
    ClockHistory history = ExpiryDates.fromState(state).getHistory();
    // Without a lifetime_timestamp, the leader has not received the history yet.
    if (state.getLifetimeTimestamp() != 0 && !history.equals(writtenHistory)) {
      target.writeFile(HISTORY_NAME, encodeHistory(history));
      writtenHistory = history;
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

  /** Takes the latest correction from target, unless one is known. */
  void loadCorrection(Target target) {
    if (!latestCorrection.equals(DateCorrection.getDefaultInstance())) {
      return;
    }
    try {
      ClockHistory history = readHistory(target);
      if (history != null) {
        setLatestCorrection(history);
      }
    } catch (IOException | CommandException _) {
      // The backup must continue, because recordHistory replaces a damaged file.
    }
  }

  void setLatestCorrection(ClockHistory history) {
    if (history.getCorrectionsCount() > 0) {
      latestCorrection = history.getCorrectionsList().getLast();
    }
  }

  /** Returns timestamps without their lead over the cluster's clocks. */
  Range<Long> removeLead(Range<Long> timestamps) {
    DateCorrection correction = latestCorrection;
    return Range.closed(
        TimestampDates.removeLead(correction, timestamps.lowerEndpoint()),
        TimestampDates.removeLead(correction, timestamps.upperEndpoint()));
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
