package io.cedarleaf.tx.cli.backup;

import io.cedarleaf.tx.api.CommitTimes;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a time to the highest timestamp at or before it. A timestamp stays as it is. */
final class TimeConverter implements ITypeConverter<Long> {
  /** Unix times in seconds and milliseconds are shorter. */
  private static final Pattern TIMESTAMP_PATTERN = Pattern.compile("\\d{17,19}");

  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .parseLenient()
          .optionalStart()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  @Override
  public Long convert(String argument) {
    String text = argument.strip();
    try {
      if (TIMESTAMP_PATTERN.matcher(text).matches()) {
        return Long.parseLong(text);
      }
      TemporalAccessor time =
          FORMAT.parseBest(
              text.replaceFirst("(?i) *UTC$", "Z").replaceFirst(" ", "T").replace(" ", ""),
              ZonedDateTime::from,
              LocalDateTime::from);
      Instant instant =
          time instanceof LocalDateTime local
              ? local.atZone(ZoneId.systemDefault()).toInstant()
              : Instant.from(time);
      long micros = ChronoUnit.MICROS.between(CommitTimes.toInstant(0), instant);
      return Math.multiplyExact(micros + 1, CommitTimes.UNITS_PER_MICROSECOND) - 1;
    } catch (DateTimeParseException | ArithmeticException | NumberFormatException _) {
      throw new TypeConversionException(
          "'%s' is neither a time such as 2027-01-09T14:04:00Z nor a commit timestamp"
              .formatted(argument));
    }
  }
}
