package io.cedarleaf.tx.server.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.runtime.LoopGroup;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a new JVM compile the code of a leader, by running synthetic requests and failovers on a
 * {@link WarmUpCluster}. The real node has priority: the warm-up starts once that has recovered,
 * and real load replaces it, as a leader or as a follower. See journal/warm-start.md.
 */
public final class WarmUp implements Closeable {
  /** The group of all threads of the private cluster, whose log lines would mislead an operator. */
  public static final ThreadGroup THREAD_GROUP = new ThreadGroup("warm-up");

  public static final Duration DEFAULT_DURATION = Duration.ofSeconds(15);

  private static final Logger logger = LoggerFactory.getLogger(WarmUp.class);
  private static final String DIRECTORY_NAME = "warm-up";

  /** With MAX_REQUEST_COUNT, the private cluster writes less than half of this. */
  private static final long MIN_FREE_DISK_BYTES = 4L << 30;

  private static final int MAX_REQUEST_COUNT = 150_000;
  private static final int MAX_REQUESTS_PER_STEP = 6;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The node is under load if this many consecutive polls find it busy. */
  private static final int LOADED_POLL_COUNT = 3;

  /** The founding and the elections of an idle cluster write far less to a loop's log. */
  private static final double LOADED_BYTES_PER_SECOND = 1 << 20;

  /** The compiler omits branches that have never run, so the failovers start early. */
  private static final Duration CONNECTED_DURATION = Duration.ofMillis(900);

  private static final Duration DISCONNECTED_DURATION = Duration.ofMillis(600);

  /** For about this long, real load keeps the compiler busy in a process without a warm-up. */
  private static final Duration COMPILATION_DURATION = Duration.ofSeconds(60);

  private final Path dataDirectory;
  private final LoopGroup realLoops;
  private final NodeMemoryBudget realBudget;
  private final LoopOptions loopOptions;
  private final Duration duration;
  private final int requestsPerStep =
      Math.min(Runtime.getRuntime().availableProcessors(), MAX_REQUESTS_PER_STEP);
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private volatile boolean stopRequested;
  private volatile long compiledNanos;
  private long startNanos;
  private long lastPollNanos = System.nanoTime();
  private int loadedPollCount;

  /** Starts the warm-up. A duration of zero only deletes the files of an interrupted one. */
  public WarmUp(
      Path dataDirectory,
      LoopGroup realLoops,
      NodeMemoryBudget realBudget,
      LoopOptions loopOptions,
      Duration duration) {
    this.dataDirectory = dataDirectory;
    this.realLoops = realLoops;
    this.realBudget = realBudget;
    this.loopOptions = loopOptions;
    this.duration = duration;
    realLoops.setWarm(duration.isZero());
    Thread.ofPlatform().daemon().name("warm-up").start(this::runWarmUp);
  }

  /** Returns whether the warm-up has run to its end, or real load has had time to replace it. */
  public boolean isCodeCompiled() {
    return completion.isDone() && System.nanoTime() - compiledNanos >= 0;
  }

  /** Ends the warm-up early, and waits until its files are deleted. */
  @Override
  public void close() {
    stopRequested = true;
    completion.join();
  }

  private void runWarmUp() {
    try {
      deleteDirectory();
      if (duration.isPositive() && waitForRecovery() && hasDiskSpace()) {
        startNanos = System.nanoTime();
        var task = new FutureTask<>(this::runCluster);
        Thread.ofPlatform().daemon().group(THREAD_GROUP).name("warm-up-load").start(task);
        long commitCount = task.get();
        logger.info(
            "The warm-up ran {} synthetic commits in {} ms",
            commitCount,
            NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      }
    } catch (IOException | ExecutionException | InterruptedException e) {
      logger.warn("The warm-up failed, so this node will be slow under its first load", e);
    } finally {
      compiledNanos = System.nanoTime() + (stopRequested ? COMPILATION_DURATION.toNanos() : 0);
      realLoops.setWarm(true);
      completion.complete(null);
    }
  }

  /** Returns false if the warm-up must be skipped. */
  private boolean waitForRecovery() throws InterruptedException {
    while (!isCancelled()) {
      if (!queryRealLoops(NodeLoop::isReady).contains(false) && loadedPollCount == 0) {
        return true;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return false;
  }

  private boolean hasDiskSpace() {
    long freeBytes = dataDirectory.toFile().getUsableSpace();
    if (freeBytes < MIN_FREE_DISK_BYTES) {
      logger.info("Skipping the warm-up, because only {} MiB of disk are free", freeBytes >> 20);
    }
    return freeBytes >= MIN_FREE_DISK_BYTES;
  }

  /** Returns the number of synthetic commits. */
  private long runCluster() throws IOException, InterruptedException {
    try (var cluster = new WarmUpCluster()) {
      cluster.startNodes(
          dataDirectory.resolve(DIRECTORY_NAME), realLoops.getThreads().size(), loopOptions);
      var load = new WarmUpLoad(cluster);
      for (int round = 0; sendRequests(load, CONNECTED_DURATION); round++) {
        cluster.disconnectNode(round % WarmUpCluster.NODE_COUNT);
        load.sendRequests(WarmUpLoad.MAX_PENDING_COUNT / 4);
        var _ = sendRequests(load, DISCONNECTED_DURATION);
        cluster.reconnectNode();
      }
      return load.getCommitCount();
    } finally {
      deleteDirectory();
    }
  }

  /** Returns false once the warm-up is over. */
  private boolean sendRequests(WarmUpLoad load, Duration period)
      throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + period.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      if (isCancelled()
          || load.getRequestCount() >= MAX_REQUEST_COUNT
          || System.nanoTime() - startNanos >= duration.toNanos()) {
        return false;
      }
      load.sendRequests(requestsPerStep);
      Thread.sleep(STEP_INTERVAL);
    }
    return true;
  }

  /** Real requests and replication warm the code too, and need the cores. */
  private boolean isCancelled() {
    if (System.nanoTime() - lastPollNanos >= POLL_INTERVAL.toNanos()) {
      lastPollNanos = System.nanoTime();
      boolean hasRequests = realBudget.getUsedBytes(NodeMemoryBudget.Use.REQUESTS) > 0;
      boolean isLoaded =
          queryRealLoops(
                  loop ->
                      loop.getWriteRate() > LOADED_BYTES_PER_SECOND
                          || (hasRequests && leadsAnyGroup(loop)))
              .contains(true);
      loadedPollCount = isLoaded ? loadedPollCount + 1 : 0;
      if (loadedPollCount >= LOADED_POLL_COUNT) {
        stopRequested = true;
      }
    }
    return stopRequested;
  }

  /** An elected leader counts before it serves, since requests wait for its replay. */
  private boolean leadsAnyGroup(NodeLoop loop) {
    return loop.getReplicaStatuses().stream()
        .anyMatch(status -> status.getLeaderId() == realLoops.getNodeId());
  }

  /** A loop that has stopped never answers, and counts as false. */
  private List<Boolean> queryRealLoops(Function<NodeLoop, Boolean> query) {
    return realLoops.queryLoops(query).completeOnTimeout(List.of(false), 2, SECONDS).join();
  }

  private void deleteDirectory() throws IOException {
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
