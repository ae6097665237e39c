package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The parameters of one run. Set either a rate or a concurrency. */
public final class WorkloadOptions {
  /** Open-loop saves, and reads, beyond this many in flight are not sent and count as failed. */
  static final int MAX_IN_FLIGHT_COUNT = 100_000;

  static final Duration DEFAULT_VERIFICATION_TIMEOUT = Duration.ofSeconds(60);

  private static final int REQUESTS_PER_SECOND_PER_THREAD = 75_000;
  private static final int CLOSED_LOOP_CLIENTS_PER_THREAD = 2_048;
  private static final int MAX_THREAD_COUNT = 64;
  private static final int MAX_RATE = 1_000_000;
  private static final Duration MAX_DURATION = Duration.ofHours(24);

  final Profile profile;
  int rate;
  int concurrency;
  int readRate;
  int userCount;
  boolean preload;
  boolean homeOnCounter;
  long seed = 1;
  Duration duration = Duration.ofSeconds(30);
  Duration warmUp = Duration.ofSeconds(5);
  Duration maxStall = Duration.ofSeconds(10);

  /** How long verification waits for the outcomes, and then for each record. */
  Duration verificationTimeout = DEFAULT_VERIFICATION_TIMEOUT;

  String runId = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong(), 12);
  private boolean runIdSet;
  private int threadCount;
  int generatorIndex;
  int generatorCount = 1;
  @Nullable Instant startTime;
  @Nullable Path historyFile;
  @Nullable Path resultFile;

  public WorkloadOptions(Profile profile) {
    this.profile = profile;
    userCount = profile.getDefaultUserCount();
    preload = profile.isPreloadedByDefault();
    readRate = profile == Profile.HOT_COUNTER ? 1_000 : 0;
  }

  /** Selects open-loop load of this many saves per second. */
  public WorkloadOptions setRate(int rate) {
    this.rate = checkRange("rate", rate, 1, MAX_RATE);
    return this;
  }

  /** Selects closed-loop load from this many clients. */
  public WorkloadOptions setConcurrency(int concurrency) {
    this.concurrency = checkRange("concurrency", concurrency, 1, MAX_IN_FLIGHT_COUNT);
    return this;
  }

  /** Sets the snapshot reads of the hot counter per second, besides the reads of each save. */
  public WorkloadOptions setReadRate(int readRate) {
    this.readRate = checkRange("read rate", readRate, 0, MAX_RATE);
    return this;
  }

  /** Sets the active users of all generators together. */
  public WorkloadOptions setUserCount(int userCount) {
    this.userCount = checkRange("user count", userCount, 1, DataSet.ACCOUNT_COUNT);
    return this;
  }

  /**
   * Sets the threads that send requests, each with its own client. The default follows the load.
   */
  public WorkloadOptions setThreadCount(int threadCount) {
    this.threadCount = checkRange("thread count", threadCount, 1, MAX_THREAD_COUNT);
    return this;
  }

  public WorkloadOptions setPreload(boolean preload) {
    this.preload = preload;
    return this;
  }

  /**
   * Puts each save's status record on its counter's shard instead of its note's. The counter then
   * holds no intents, so its readers depend on no other shard. Off by default, because a hot
   * counter's shard then coordinates all saves that add to it. See journal/home-shard.md.
   */
  public WorkloadOptions setHomeOnCounter(boolean homeOnCounter) {
    this.homeOnCounter = homeOnCounter;
    return this;
  }

  public WorkloadOptions setSeed(long seed) {
    this.seed = seed;
    return this;
  }

  /** Sets the length of the measured window, which follows the warm-up. */
  public WorkloadOptions setDuration(Duration duration) {
    this.duration = checkRange("duration", duration, Duration.ofMillis(1), MAX_DURATION);
    return this;
  }

  public WorkloadOptions setWarmUp(Duration warmUp) {
    this.warmUp = checkRange("warm-up", warmUp, Duration.ZERO, MAX_DURATION);
    return this;
  }

  /** Records every request and its reply in historyFile. */
  public WorkloadOptions setHistoryFile(Path historyFile) {
    this.historyFile = historyFile;
    return this;
  }

  /** Writes this generator's result to resultFile, for {@link Workload#mergeResults}. */
  public WorkloadOptions setResultFile(Path resultFile) {
    this.resultFile = resultFile;
    return this;
  }

  /** Sets the item of every key. No earlier run on the cluster may have used it. */
  public WorkloadOptions setRunId(String runId) {
    checkArgument(
        runId.matches("[\\w.-]{1,64}"),
        "run ID is \"%s\"; expected 1 to 64 letters, digits, '_', '.' or '-'",
        runId);
    this.runId = runId;
    runIdSet = true;
    return this;
  }

  /** Makes this one of generatorCount generators, which need the same run ID and user count. */
  public WorkloadOptions setGenerator(int generatorIndex, int generatorCount) {
    this.generatorCount = checkRange("generator count", generatorCount, 1, 1_000);
    this.generatorIndex = checkRange("generator index", generatorIndex, 0, generatorCount - 1);
    return this;
  }

  /** Delays the warm-up until startTime, so that generators measure the same window. */
  public WorkloadOptions setStartTime(Instant startTime) {
    this.startTime = startTime;
    return this;
  }

  /** Throws IllegalArgumentException if the options do not fit together. */
  public void validateOptions() {
    checkArgument((rate > 0) != (concurrency > 0), "set exactly one of rate and concurrency");
    checkArgument(
        generatorCount == 1 || (runIdSet && resultFile != null),
        "a run with several generators needs a run ID and a result file");
    if (profile == Profile.CONTENDED) {
      checkArgument(
          rate == 0 && readRate == 0 && generatorCount == 1 && threadCount <= 1 && !preload,
          "profile contended takes a concurrency, and no rate, read rate, preload,"
              + " thread count or generator count");
      checkArgument(!homeOnCounter, "profile contended has no counter to put the home on");
    } else {
      checkArgument(
          userCount / generatorCount >= Math.max(1, concurrency),
          "user count is %s; expected at least %s, one for each client of each generator",
          userCount,
          (long) Math.max(1, concurrency) * generatorCount);
    }
  }

  int getThreadCount() {
    if (threadCount > 0) {
      return threadCount;
    }
    // More clients than needed would send smaller batches, which cost the servers more.
    int requestRate = rate * (1 + profile.getReadsPerSave()) + readRate;
    return Math.clamp(
        Math.max(
            Math.ceilDiv(requestRate, REQUESTS_PER_SECOND_PER_THREAD),
            Math.ceilDiv(concurrency, CLOSED_LOOP_CLIENTS_PER_THREAD)),
        1,
        MAX_THREAD_COUNT);
  }

  private static <T extends Comparable<T>> T checkRange(String name, T value, T min, T max) {
    checkArgument(
        value.compareTo(min) >= 0 && value.compareTo(max) <= 0,
        "%s is %s; expected %s to %s",
        name,
        value,
        min,
        max);
    return value;
  }
}
