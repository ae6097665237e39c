package io.cedarleaf.tx.workload.history.random;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.Scheduler;
import io.cedarleaf.tx.workload.Workload;
import io.cedarleaf.tx.workload.history.AsyncLoops;
import io.cedarleaf.tx.workload.history.History;
import io.cedarleaf.tx.workload.history.RecordedClients;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Runs {@link RandomWorkload} against a real cluster. */
public final class RandomRun {
  private static final int CLIENT_COUNT = 3;

  private static final long STOP_POLL_NANOS = 200_000_000;

  private static final Duration MAX_FEED_PAUSE = Duration.ofSeconds(1);

  private RandomRun() {}

  /**
   * Blocks until the load and the final phase have ended, and returns their history. It includes a
   * change feed, so the checker needs the history of every other load on the cluster too.
   */
  public static History recordHistory(
      ClientOptions clientOptions,
      RandomWorkload.Options options,
      Duration duration,
      Path historyFile)
      throws IOException {
    return recordHistory(
        clientOptions,
        options,
        duration,
        historyFile,
        /* onAllShards= */ false,
        /* readsFeed= */ true,
        () -> false);
  }

  /**
   * Like the other overload, but without a feed. Also ends the load once isStopped returns true.
   *
   * @param onAllShards adds keys on every shard, and many on that of the load's hot counter
   */
  public static History recordHistory(
      ClientOptions clientOptions,
      RandomWorkload.Options options,
      Duration duration,
      Path historyFile,
      boolean onAllShards,
      BooleanSupplier isStopped)
      throws IOException {
    return recordHistory(
        clientOptions,
        options,
        duration,
        historyFile,
        onAllShards,
        /* readsFeed= */ false,
        isStopped);
  }

  private static History recordHistory(
      ClientOptions clientOptions,
      RandomWorkload.Options options,
      Duration duration,
      Path historyFile,
      boolean onAllShards,
      boolean readsFeed,
      BooleanSupplier isStopped)
      throws IOException {
    History history = History.ofFile(historyFile);
    try (var clients = new RecordedClients(clientOptions, CLIENT_COUNT, historyFile)) {
      // The workload tolerates an unreachable cluster, so a wrong address has to fail here.
      ShardMap shardMap = ShardMap.of(clients.getClients().getFirst().asBlocking().getClusterMap());
      List<String> partitions = onAllShards ? findPartitions(options.runId(), shardMap) : List.of();
      var workload = new RandomWorkload(clients.getClients(), clients, options, partitions);
      pollForStop(clients, isStopped, workload);
      clients.schedule(duration.toNanos(), workload::stop);
      CompletableFuture<Void> load = workload.start();
      if (readsFeed) {
        load = readFeedDuring(load, clients, options.seed(), duration);
      }
      // After a failure, the checker still needs the outcomes to find a counterexample.
      load.handle((_, _) -> history).join();
      clients.completeHistory(history);
      load.join();
    }
    return history;
  }

  /** Creates a feed after a tenth of duration, so that its snapshot has records. */
  private static CompletableFuture<Void> readFeedDuring(
      CompletableFuture<Void> load, RecordedClients clients, long seed, Duration duration) {
    var feed =
        new FeedWorkload(
            clients.getClients().getFirst(),
            clients,
            "random",
            seed,
            MAX_FEED_PAUSE,
            Limits.MAX_FEED_PAGE_BYTES);
    return CompletableFuture.allOf(
        load,
        AsyncLoops.createDelay(clients, duration.toNanos() / 10).thenCompose(_ -> feed.start()),
        load.handle((_, _) -> feed).thenCompose(FeedWorkload::stop));
  }

  /** Returns one partition for each shard. That of the hot counter is a fifth of the list. */
  static List<String> findPartitions(String runId, ShardMap shardMap) {
    List<String> partitions = new ArrayList<>();
    for (int shard = 0; shard < shardMap.getShardCount(); shard++) {
      partitions.add(shardMap.findPartition(runId + "/s", shard));
    }
    String viralPartition = partitions.get(Workload.getViralShard(shardMap));
    partitions.addAll(Collections.nCopies(shardMap.getShardCount() / 4, viralPartition));
    return partitions;
  }

  private static void pollForStop(
      Scheduler scheduler, BooleanSupplier isStopped, RandomWorkload workload) {
    if (isStopped.getAsBoolean()) {
      workload.stop();
    } else {
      scheduler.schedule(STOP_POLL_NANOS, () -> pollForStop(scheduler, isStopped, workload));
    }
  }
}
