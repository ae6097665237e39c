package io.cedarleaf.tx.workload;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.proto.CpuUsage;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** Prints progress once a second and samples CPU time at both ends of the measured window. */
final class Monitor implements AutoCloseable {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  /** The CPU time of a process at timeNanos; cpuNanos is negative if it did not report. */
  private record Sample(long timeNanos, long cpuNanos) {}

  private record Samples(Sample generator, List<CompletableFuture<Sample>> nodes) {}

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("workload-monitor").factory());
  private final CedartxClient client;
  private final List<NodeDescriptor> nodes;
  private final Statistics statistics;
  private final CompletableFuture<Samples> startSamples;
  private final CompletableFuture<Samples> endSamples;
  private long lastProgressNanos = System.nanoTime();

  Monitor(
      CedartxClient client,
      List<NodeDescriptor> nodes,
      Statistics statistics,
      Consumer<String> progress) {
    this.client = client;
    this.nodes = nodes;
    this.statistics = statistics;
    // The first call loads classes, which must not delay the first sample.
    var _ = sampleCpu();
    startSamples = scheduleSamples(statistics.getStartNanos());
    endSamples = scheduleSamples(statistics.getEndNanos());
    var _ = timer.scheduleAtFixedRate(() -> progress.accept(describeProgress()), 1, 1, SECONDS);
  }

  /** Blocks until the measured window has ended and the nodes have answered or timed out. */
  CpuUsage getCpuUsage() {
    Samples start = startSamples.join();
    Samples end = endSamples.join();
    timer.shutdown();
    CpuUsage.Builder usage =
        CpuUsage.newBuilder()
            .setGeneratorCores(computeCores(start.generator(), end.generator()).orElse(0));
    double serverCores = 0;
    for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
      Sample first = start.nodes().get(nodeId).join();
      Sample last = end.nodes().get(nodeId).join();
      // A node that is down at both ends is taken to have been down in between.
      if (first.cpuNanos() >= 0 || last.cpuNanos() >= 0) {
        OptionalDouble cores = computeCores(first, last);
        if (cores.isEmpty()) {
          return usage.build();
        }
        serverCores += cores.getAsDouble();
      }
    }
    return serverCores > 0 ? usage.setServerCores(serverCores).build() : usage.build();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private static OptionalDouble computeCores(Sample start, Sample end) {
    return start.cpuNanos() < 0 || end.cpuNanos() < start.cpuNanos()
        ? OptionalDouble.empty()
        : OptionalDouble.of(
            (double) (end.cpuNanos() - start.cpuNanos())
                / Math.max(1, end.timeNanos() - start.timeNanos()));
  }

  private CompletableFuture<Samples> scheduleSamples(long timeNanos) {
    return CompletableFuture.supplyAsync(
        this::sampleCpu,
        task -> {
          var _ = timer.schedule(task, timeNanos - System.nanoTime(), NANOSECONDS);
        });
  }

  private Samples sampleCpu() {
    long cpuNanos =
        ProcessHandle.current().info().totalCpuDuration().map(Duration::toNanos).orElse(-1L);
    return new Samples(
        new Sample(System.nanoTime(), cpuNanos), nodes.stream().map(this::sampleNode).toList());
  }

  private CompletableFuture<Sample> sampleNode(NodeDescriptor node) {
    return client
        .getNodeStatus(node.getClientAddress())
        .thenApply(NodeStatus::getCpuTimeNanos)
        .exceptionally(_ -> -1L)
        .thenApply(cpuNanos -> new Sample(System.nanoTime(), cpuNanos));
  }

  private String describeProgress() {
    long nowNanos = System.nanoTime();
    long second = Math.round((double) (nowNanos - statistics.getStartNanos()) / SECOND_NANOS);
    String figures = statistics.describeProgress(nowNanos - lastProgressNanos);
    lastProgressNanos = nowNanos;
    return "%7s %s".formatted(second <= 0 ? "warm-up" : second + " s", figures);
  }
}
