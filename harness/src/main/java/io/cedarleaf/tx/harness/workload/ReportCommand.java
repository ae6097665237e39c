package io.cedarleaf.tx.harness.workload;

import static picocli.CommandLine.Help.Visibility.NEVER;

import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.workload.MergedTimeline;
import io.cedarleaf.tx.workload.TimelineReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reports on the timelines of a run. Needs no cluster. */
@Command(
    name = "report",
    description = "Merge the timelines of a run, and report on each rate, time window and fault.")
final class ReportCommand implements Callable<Integer> {
  private static final String TIME = "(\\d{1,12}(?:\\.\\d+)?)";
  private static final Pattern FAULT_PATTERN = Pattern.compile("([^=]+)=" + TIME);
  private static final Pattern WINDOW_PATTERN = Pattern.compile("([^=]+)=" + TIME + "-" + TIME);

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "The generators' --timeline files.")
  private List<Path> files;

  @Option(
      names = "--fault",
      paramLabel = "NAME=TIME",
      showDefaultValue = NEVER,
      description = "A fault and its Unix time in seconds, such as kill=1900000000.25. Repeatable.")
  private List<String> faults = List.of();

  @Option(
      names = "--window",
      paramLabel = "NAME=START-END",
      showDefaultValue = NEVER,
      description = "A range of Unix times to summarize. Repeatable. Default: one for each rate.")
  private List<String> windows = List.of();

  @Option(names = "--seconds", description = "Also list every second.")
  private boolean listsSeconds;

  @Option(
      names = "--p99-limit",
      paramLabel = "<duration>",
      defaultValue = "25ms",
      converter = DurationConverter.class,
      description = "The commit p99 within which a second counts as recovered.")
  private Duration p99Limit;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    MergedTimeline timeline = MergedTimeline.readFiles(files);
    List<TimelineReport.Window> summaries =
        new ArrayList<>(windows.isEmpty() ? timeline.summarizeRates() : List.of());
    for (String window : windows) {
      Matcher match = matchArgument(WINDOW_PATTERN, window, "NAME=START-END");
      summaries.add(
          timeline.summarizeWindow(
              match.group(1),
              (long) Math.ceil(Double.parseDouble(match.group(2))),
              (long) Double.parseDouble(match.group(3))));
    }
    if (listsSeconds) {
      summaries.addAll(timeline.summarizeSeconds());
    }
    TimelineReport report =
        timeline.createReport(
            summaries, faults.stream().map(ReportCommand::parseFault).toList(), p99Limit);
    output.printResult(report, report.formatText());
    return ExitCode.OK;
  }

  private static MergedTimeline.Fault parseFault(String text) {
    Matcher match = matchArgument(FAULT_PATTERN, text, "NAME=TIME");
    return new MergedTimeline.Fault(
        match.group(1), Instant.ofEpochMilli(Math.round(Double.parseDouble(match.group(2)) * 1e3)));
  }

  private static Matcher matchArgument(Pattern pattern, String text, String form) {
    Matcher match = pattern.matcher(text);
    if (!match.matches()) {
      throw new CommandException(
          "\"%s\" is not of the form %s, with Unix times in seconds".formatted(text, form));
    }
    return match;
  }
}
