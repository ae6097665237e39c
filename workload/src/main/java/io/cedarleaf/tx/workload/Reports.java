package io.cedarleaf.tx.workload;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.workload.Statistics.Event;
import io.cedarleaf.tx.workload.proto.CpuUsage;
import io.cedarleaf.tx.workload.proto.GeneratorResult;
import io.cedarleaf.tx.workload.proto.Measurements;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Computes a report from the results of the generators of one run. */
final class Reports {
  private final List<GeneratorResult> results;
  private final List<Measurements> measurements;

  Reports(List<GeneratorResult> results) {
    this.results = results;
    measurements = Lists.transform(results, GeneratorResult::getMeasurements);
  }

  WorkloadReport createReport() {
    GeneratorResult first = results.getFirst();
    // A stop file can end the generators' windows at different seconds.
    Measurements shortest =
        Collections.min(measurements, Comparator.comparingLong(Measurements::getDurationNanos));
    double seconds = shortest.getDurationNanos() / 1e9;
    Latencies commits = mergeLatencies(Measurements::getCommitLatency);
    Latencies saves = mergeLatencies(Measurements::getSaveLatency);
    Latencies reads = mergeLatencies(Measurements::getReadLatency);
    List<WorkloadReport.Second> series =
        IntStream.range(0, shortest.getSecondLatenciesCount()).mapToObj(this::mergeSecond).toList();
    long committed = series.stream().mapToLong(WorkloadReport.Second::commits).sum();
    List<Double> shardGaps =
        IntStream.range(0, first.getMeasurements().getLongestShardGapNanosCount())
            .mapToObj(shard -> mergeGapMillis(part -> part.getLongestShardGapNanos(shard)))
            .toList();
    OptionalDouble serverCores = sumServerCores();
    LongSummaryStatistics clientCommits =
        first.getClientCommitCountsList().stream().mapToLong(Long::longValue).summaryStatistics();
    long violationCount = sumResults(GeneratorResult::getViolationCount);
    return new WorkloadReport(
        first.getProfile(),
        first.getRunId(),
        seconds,
        committed,
        committed / seconds,
        (double) countEvents(Event.ATTEMPT) / Math.max(1, commits.getSuccessCount()),
        commits.getPercentileMillis(50),
        commits.getPercentileMillis(99),
        commits.getPercentileMillis(99.9),
        saves.getPercentileMillis(50),
        saves.getPercentileMillis(99),
        reads.getSuccessCount() / seconds,
        reads.getPercentileMillis(50),
        reads.getPercentileMillis(99),
        saves.getFailureCount(),
        reads.getFailureCount(),
        new WorkloadReport.Conflicts(
            countEvents(Event.NOTE_CONFLICT),
            countEvents(Event.COUNTER_CONFLICT),
            countEvents(Event.LOG_CONFLICT)),
        countEvents(Event.ABORT),
        countEvents(Event.REFUSAL),
        countEvents(Event.UNKNOWN),
        countEvents(Event.ERROR),
        countEvents(Event.DROP),
        measurements.stream()
            .map(Measurements::getFirstFailure)
            .filter(message -> !message.isEmpty())
            .findFirst()
            .orElse(null),
        mergeGapMillis(Measurements::getLongestGapNanos),
        shardGaps.stream().reduce(0.0, Math::max),
        shardGaps,
        serverCores.isPresent() && committed > 0
            ? serverCores.getAsDouble() * seconds * 1e6 / committed
            : null,
        serverCores.isPresent() ? serverCores.getAsDouble() : null,
        results.stream().mapToDouble(result -> result.getCpuUsage().getGeneratorCores()).sum(),
        clientCommits.getCount() > 0 ? clientCommits.getMin() : null,
        clientCommits.getCount() > 0 ? clientCommits.getMax() : null,
        series,
        sumResults(GeneratorResult::getCheckedRecordCount),
        sumResults(GeneratorResult::getCheckedReadCount),
        results.size() == first.getGeneratorCount(),
        violationCount,
        results.stream()
            .flatMap(result -> result.getViolationExamplesList().stream())
            .limit(Violations.MAX_EXAMPLE_COUNT)
            .toList(),
        violationCount == 0);
  }

  /** Each generator reports its share of the nodes, so the sum needs all of them. */
  private OptionalDouble sumServerCores() {
    DoubleSummaryStatistics shares =
        results.stream()
            .map(GeneratorResult::getCpuUsage)
            .filter(CpuUsage::hasServerCores)
            .mapToDouble(CpuUsage::getServerCores)
            .summaryStatistics();
    return shares.getCount() >= results.getFirst().getGeneratorCount() && shares.getSum() > 0
        ? OptionalDouble.of(shares.getSum())
        : OptionalDouble.empty();
  }

  private Latencies mergeLatencies(Function<Measurements, ByteString> getHistogram) {
    return new Latencies().addHistograms(measurements.stream().map(getHistogram).toList());
  }

  private WorkloadReport.Second mergeSecond(int second) {
    Latencies latencies = mergeLatencies(part -> part.getSecondLatencies(second));
    return new WorkloadReport.Second(
        latencies.getSuccessCount(),
        latencies.getFailureCount(),
        latencies.getPercentileMillis(99));
  }

  /** A gap in all commits is a gap for every generator, so the minimum is an upper bound on it. */
  private double mergeGapMillis(ToLongFunction<Measurements> getGapNanos) {
    return Math.round(measurements.stream().mapToLong(getGapNanos).min().orElseThrow() / 1e3) / 1e3;
  }

  private long countEvents(Event event) {
    return sumResults(result -> result.getMeasurements().getEventCountsOrDefault(event.name(), 0));
  }

  private long sumResults(ToLongFunction<GeneratorResult> getValue) {
    return results.stream().mapToLong(getValue).sum();
  }
}
