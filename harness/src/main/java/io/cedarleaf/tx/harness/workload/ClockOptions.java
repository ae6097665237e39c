package io.cedarleaf.tx.harness.workload;

import io.cedarleaf.tx.cli.common.DurationConverter;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The mixin for commands that compare times from several machines. */
final class ClockOptions {
  @Option(
      names = "--clock-tolerance",
      paramLabel = "<duration>",
      defaultValue = "100ms",
      converter = DurationConverter.class,
      description = "The largest difference between the clocks of two files.")
  Duration tolerance;
}
