package io.cedarleaf.tx.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which timestamp the argument of --at selects. */
class RequestedTimeTest {
  private static final long HOUR = Timestamps.toInterval(Duration.ofHours(1));

  private final TimeConverter converter =
      new TimeConverter(ZoneId.of("Europe/Berlin"), "Europe/Berlin");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-09 15:04",
        "2027-01-09T14:04:00,000000123+00:00",
        "20270109T140400Z",
        "20270109T1504+0100",
        "2027-01-09 14:04:00 GMT",
        "2027-01-09 14:04:00 +0000 UTC",
        "2027-01-09T15:04:00 +01:00"
      })
  void acceptsCommonForms(String text) {
    assertThat(CommitTimes.toInstant(converter.convert(text).value()))
        .isEqualTo("2027-01-09T14:04:00Z");
  }

  @Test
  void refusesLocalTimeWithoutSingleMeaning() {
    assertThatThrownBy(() -> converter.convert("2027-10-31 02:30"))
        .hasMessageContainingAll("twice", "+02:00 for the first", "+01:00 for the second");
    assertThatThrownBy(() -> converter.convert("2027-03-28 02:30"))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(
            () -> new TimeConverter(ZoneId.of("GMT+2"), "GMT+2").convert("2027-01-09 15:04"))
        .hasMessageContaining("TZ=GMT+2");
  }

  @Test
  void appliesRecordedCorrectionToTimesOnly() throws IOException {
    // The clocks started 8 h ahead at 10:00, and were corrected at 11:00.
    long start = converter.convert("2027-01-09T10:00Z").value();
    var state = MaintenanceState.newBuilder();
    state
        .getClockHistoryBuilder()
        .addCorrectionsBuilder()
        .setTimestamp(start + 9 * HOUR)
        .setLeadInterval(8 * HOUR)
        .setUncertainStartDate(start)
        .setUncertainEndDate(start + HOUR);
    new ArchiveDates().recordHistory(new DirectoryTarget(directory), state.build());

    assertThat(findTimestamp("2027-01-09T09:00Z")).isEqualTo(start - HOUR);
    assertThatThrownBy(() -> findTimestamp("2027-01-09T10:30Z"))
        .hasMessageContaining("no reliable date");
    assertThat(findTimestamp("2027-01-09T21:00Z")).isEqualTo(start + 18 * HOUR);
    assertThat(findTimestamp("2027-01-19T10:00Z")).isEqualTo(start + 240 * HOUR);
    assertThat(findTimestamp(Long.toString(start + 2 * HOUR))).isEqualTo(start + 2 * HOUR);
  }

  @Test
  void appliesRecordedForwardStep() throws IOException {
    // The clocks stepped from 10:00 to 18:00.
    long start = converter.convert("2027-01-09T10:00Z").value();
    var state = MaintenanceState.newBuilder();
    state
        .getClockHistoryBuilder()
        .addCorrectionsBuilder()
        .setTimestamp(start)
        .setLeadInterval(-8 * HOUR);
    new ArchiveDates().recordHistory(new DirectoryTarget(directory), state.build());

    assertThat(findTimestamp("2027-01-09T09:00Z")).isEqualTo(start - HOUR);
    assertThatThrownBy(() -> findTimestamp("2027-01-09T17:00Z"))
        .hasMessageContaining("no reliable date");
    assertThat(findTimestamp("2027-01-09T19:00Z")).isEqualTo(start + HOUR + HOUR / 100);
  }

  @Test
  void jumpDoesNotAgeFullBackups() throws IOException {
    var state = MaintenanceState.newBuilder().setLifetimeTimestamp(1_000 * HOUR);
    state
        .getClockHistoryBuilder()
        .addJumpsBuilder()
        .setEndTimestamp(999 * HOUR)
        .setExcludedInterval(900 * HOUR);
    var dates = new ArchiveDates();
    dates.recordHistory(new DirectoryTarget(directory), state.build());

    assertThat(dates.findMaxTimestamp(5_000 * HOUR, Duration.ofHours(24))).isEqualTo(76 * HOUR);
  }

  private Long findTimestamp(String text) throws IOException {
    return RequestedTime.findTimestamp(converter.convert(text), new DirectoryTarget(directory));
  }
}
