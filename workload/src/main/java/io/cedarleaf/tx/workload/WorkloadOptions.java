package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The parameters of one run. Set either a rate or a concurrency. */
public final class WorkloadOptions {
  /** Open-loop saves, and reads, beyond this many in flight are not sent and count as failed. */
  static final int MAX_IN_FLIGHT_COUNT = 100_000;

  static final Duration DEFAULT_VERIFICATION_TIMEOUT = Duration.ofMinutes(3);

  private static final int REQUESTS_PER_SECOND_PER_THREAD = 75_000;
  private static final int CLOSED_LOOP_CLIENTS_PER_THREAD = 2_048;
  private static final int MAX_THREAD_COUNT = 64;
  private static final int MAX_RATE = 1_000_000;
  private static final int MAX_COUNTER_SET_COUNT = 1_000;
  private static final Duration MAX_DURATION = Duration.ofHours(24);

  final Profile profile;

  /** Saves per second, each for one duration. A closed loop has the single rate 0. */
  List<Integer> rates = List.of(0);

  /** The limit on the adds per second to one hot counter, or 0 for none. */
  int viralRate;

  /** 0 selects the profile's sizes. */
  int noteBytes;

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
  @Nullable Path timelineFile;
  @Nullable Path stopFile;

  public WorkloadOptions(Profile profile) {
    this.profile = profile;
    userCount = profile.getDefaultUserCount();
    preload = profile.isPreloadedByDefault();
    readRate = profile == Profile.HOT_COUNTER ? 1_000 : 0;
  }

  /** Selects open-loop load of this many saves per second. */
  public WorkloadOptions setRate(int rate) {
    return setRates(List.of(rate));
  }

  /** Selects open-loop load at each of rates in turn. The warm-up runs at the first. */
  public WorkloadOptions setRates(List<Integer> rates) {
    checkRange("rate count", rates.size(), 1, 100);
    this.rates = rates.stream().map(rate -> checkRange("rate", rate, 1, MAX_RATE)).toList();
    return this;
  }

  /**
   * Holds the hot counter at viralRate adds per second from all generators together. Further saves
   * go to further sets of counters, each with its own hot counter and its own Zipf distribution.
   */
  public WorkloadOptions setViralRate(int viralRate) {
    this.viralRate = checkRange("viral rate", viralRate, 1, MAX_RATE);
    return this;
  }

  /** Gives every note this size, instead of the profile's sizes. */
  public WorkloadOptions setNoteBytes(int noteBytes) {
    this.noteBytes = checkRange("note size in bytes", noteBytes, 8, 256 << 10);
    return this;
  }

  /** Writes each second's figures to timelineFile during the run, for {@link MergedTimeline}. */
  public WorkloadOptions setTimelineFile(Path timelineFile) {
    this.timelineFile = timelineFile;
    return this;
  }

  /** Ends the load within two seconds once stopFile exists. Verification follows as usual. */
  public WorkloadOptions setStopFile(Path stopFile) {
    this.stopFile = stopFile;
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

  /** Sets how long each rate is measured, after the warm-up. */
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

  /** Delays the warm-up until startTime. Otherwise it begins once all generators are ready. */
  public WorkloadOptions setStartTime(Instant startTime) {
    this.startTime = startTime;
    return this;
  }

  /** Throws IllegalArgumentException if the options do not fit together. */
  public void validateOptions() {
    int rate = getMaxRate();
    checkArgument(
        (rate > 0) != (concurrency > 0),
        "rate is %s and concurrency is %s; set exactly one of rate and concurrency",
        rate,
        concurrency);
    checkArgument(
        rates.size() == 1 || timelineFile != null,
        "rates are %s; several rates need a timeline file",
        rates);
    checkRange("duration of all rates", getMeasuredDuration(), Duration.ZERO, MAX_DURATION);
    checkArgument(
        viralRate == 0 || (rate > 0 && profile.getHotFraction() > 0),
        "viral rate is %s, rate is %s and profile is %s; a viral rate needs a rate, and profile cedarleaf, viral or hot-counter",
        viralRate,
        rate,
        profile);
    checkRange(
        "hot counter count for the viral rate", getCounterSetCount(), 1, MAX_COUNTER_SET_COUNT);
    checkArgument(stopFile == null || !Files.exists(stopFile), "stop file %s exists", stopFile);
    checkArgument(
        generatorCount == 1 || (runIdSet && resultFile != null),
        "a run with several generators needs a run ID and a result file");
    if (profile == Profile.CONTENDED) {
      checkArgument(
          rates.size() == 1 && readRate == 0 && generatorCount == 1 && threadCount <= 1 && !preload,
          "profile contended takes a concurrency or one rate, and no read rate, preload,"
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

  Duration getMeasuredDuration() {
    return duration.multipliedBy(rates.size());
  }

  /** Returns how many counter sets the saves fill at rate. The last may be filled in part. */
  double getCounterSetDemand(int rate) {
    return viralRate == 0
        ? 1
        : Math.max(1, profile.getHotFraction() * rate * generatorCount / viralRate);
  }

  int getCounterSetCount() {
    return (int) Math.ceil(getCounterSetDemand(getMaxRate()));
  }

  private int getMaxRate() {
    return Collections.max(rates);
  }

  int getThreadCount() {
    if (threadCount > 0) {
      return threadCount;
    }
    // More clients than needed would send smaller batches, which cost the servers more.
    int requestRate = getMaxRate() * (1 + profile.getReadsPerSave()) + readRate;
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
