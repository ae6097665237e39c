package io.cedarleaf.tx.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.api.proto.NodeStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.proto.CpuUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The periodic work of a generator: progress, the timeline, CPU time and the clients' lag. */
final class Monitor implements AutoCloseable {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);
  private static final long LAG_PROBE_INTERVAL_MILLIS = 10;
  private static final long NODE_SAMPLE_INTERVAL_MILLIS = 5_000;

  /** Each sample of a node opens a connection, so their rate is bounded. */
  private static final long MIN_SAMPLE_SPACING_MILLIS = 50;

  /** Connecting to more nodes at once would disturb the load, so none of them is sampled. */
  private static final int MAX_SAMPLED_NODE_COUNT = 200;

  /** The CPU time of a process at timeNanos; cpuNanos is negative if it did not report. */
  private record Sample(long timeNanos, long cpuNanos) {}

  private record Samples(Sample generator, List<CompletableFuture<Sample>> nodes) {}

  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("workload-monitor").factory());
  private final List<CedartxClient> clients;
  private final List<NodeDescriptor> nodes;
  private final boolean skipsNodes;
  private final Statistics statistics;
  private final TimelineRecorder timeline;
  private final @Nullable Path stopFile;
  private final Consumer<String> progress;
  private final CompletableFuture<Samples> startSamples;
  private long lastProgressNanos = System.nanoTime();
  private int nextNodeIndex;

  /** nodes are those whose CPU time this generator reports. */
  Monitor(
      List<CedartxClient> clients,
      List<NodeDescriptor> nodes,
      Statistics statistics,
      WorkloadOptions options,
      Consumer<String> progress) {
    this.clients = clients;
    skipsNodes = nodes.size() > MAX_SAMPLED_NODE_COUNT;
    this.nodes = skipsNodes ? List.of() : nodes;
    this.statistics = statistics;
    this.progress = progress;
    timeline = statistics.getTimeline();
    stopFile = options.stopFile;
    // The first call loads classes, which must not delay the first sample.
    var _ = sampleGenerator();
    var _ = nodes.stream().findFirst().map(this::sampleNode);
    startSamples = scheduleSamples(statistics.getStartNanos());
    long firstNanos = statistics.getStartNanos() - options.warmUp.toNanos() - System.nanoTime();
    var _ =
        timer.scheduleAtFixedRate(
            this::finishSecond, firstNanos + SECOND_NANOS, SECOND_NANOS, NANOSECONDS);
    if (options.timelineFile != null) {
      schedulePeriodically(this::probeClients, LAG_PROBE_INTERVAL_MILLIS);
    }
    if (options.timelineFile != null && !this.nodes.isEmpty()) {
      schedulePeriodically(
          this::sampleNextNode,
          Math.max(MIN_SAMPLE_SPACING_MILLIS, NODE_SAMPLE_INTERVAL_MILLIS / nodes.size()));
    }
  }

  /** Call when the load has ended. Blocks until the nodes have answered or timed out. */
  CpuUsage getCpuUsage() {
    Samples end = sampleCpu();
    Samples start = startSamples.getNow(end);
    timer.shutdown();
    CpuUsage.Builder usage =
        CpuUsage.newBuilder()
            .setGeneratorCores(computeCores(start.generator(), end.generator()).orElse(0));
    double serverCores = 0;
    for (int index = 0; index < nodes.size(); index++) {
      Sample first = start.nodes().get(index).join();
      Sample last = end.nodes().get(index).join();
      // A node that is down at both ends is taken to have been down in between.
      if (first.cpuNanos() >= 0 || last.cpuNanos() >= 0) {
        OptionalDouble cores = computeCores(first, last);
        if (cores.isEmpty()) {
          return usage.build();
        }
        serverCores += cores.getAsDouble();
      }
    }
    return skipsNodes ? usage.build() : usage.setServerCores(serverCores).build();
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

  private void schedulePeriodically(Runnable task, long intervalMillis) {
    var _ = timer.scheduleWithFixedDelay(task, intervalMillis, intervalMillis, MILLISECONDS);
  }

  private CompletableFuture<Samples> scheduleSamples(long timeNanos) {
    return CompletableFuture.supplyAsync(
        this::sampleCpu,
        task -> {
          var _ = timer.schedule(task, timeNanos - System.nanoTime(), NANOSECONDS);
        });
  }

  private void finishSecond() {
    progress.accept(describeProgress());
    var _ = sampleGenerator();
    if (stopFile != null && Files.exists(stopFile)) {
      statistics.endWindowEarly();
    }
    try {
      timeline.writeSeconds(System.nanoTime());
    } catch (IOException exception) {
      progress.accept("Cannot write the timeline: " + exception.getMessage());
    }
  }

  private void probeClients() {
    for (CedartxClient client : clients) {
      long startNanos = System.nanoTime();
      client
          .getScheduler()
          .schedule(
              0,
              () -> {
                long nowNanos = System.nanoTime();
                timeline.recordClientLag(nowNanos, nowNanos - startNanos);
              });
    }
  }

  private Samples sampleCpu() {
    return new Samples(sampleGenerator(), nodes.stream().map(this::sampleNode).toList());
  }

  private Sample sampleGenerator() {
    return recordSample(
        TimelineRecorder.GENERATOR_NODE_ID,
        ProcessHandle.current().info().totalCpuDuration().map(Duration::toNanos).orElse(-1L));
  }

  private void sampleNextNode() {
    var _ = sampleNode(nodes.get(nextNodeIndex++ % nodes.size()));
  }

  private CompletableFuture<Sample> sampleNode(NodeDescriptor node) {
    return clients
        .getFirst()
        .getNodeStatus(node.getClientAddress())
        .thenApply(NodeStatus::getCpuTimeNanos)
        .exceptionally(_ -> -1L)
        .thenApply(cpuNanos -> recordSample(node.getNodeId(), cpuNanos));
  }

  private Sample recordSample(int nodeId, long cpuNanos) {
    var sample = new Sample(System.nanoTime(), cpuNanos);
    if (cpuNanos >= 0) {
      timeline.recordCpuSample(sample.timeNanos(), nodeId, cpuNanos);
    }
    return sample;
  }

  private String describeProgress() {
    long nowNanos = System.nanoTime();
    long second = Math.round((double) (nowNanos - statistics.getStartNanos()) / SECOND_NANOS);
    String figures = statistics.describeProgress(nowNanos - lastProgressNanos);
    lastProgressNanos = nowNanos;
    return "%7s %s".formatted(second <= 0 ? "warm-up" : second + " s", figures);
  }
}
