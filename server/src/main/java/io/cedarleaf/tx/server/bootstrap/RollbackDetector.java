package io.cedarleaf.tx.server.bootstrap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.MoreExecutors;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.StrictFiles;
import io.cedarleaf.tx.storage.wal.LogEnd;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recognizes an old copy of a data directory, or of one loop's directory. A running node increments
 * a counter in each loop's directory, then in the data directory, and then in a witness file
 * outside it. Only a rollback leaves a file behind a later one: a crash leaves it ahead, and a move
 * leaves it equal or without a witness. A directory without a counter is behind every witness of
 * its node, and continues that witness's count.
 *
 * <p>A loop's counter also has the ID and the durable end of that loop's log; see {@link
 * LogIdentity}. A {@link LogEndWitness} has the ends that the log reaches between two increments.
 */
public final class RollbackDetector implements Closeable {
  /**
   * The copies and replacements of a data directory share its random directoryId. log is NONE
   * outside a loop's directory.
   */
  private record Counter(long directoryId, long value, LogIdentity.Position log) {
    Counter(long directoryId, long value) {
      this(directoryId, value, LogIdentity.Position.NONE);
    }

    /** Omits a logId of 0, as release 0.7.0 does. */
    byte[] encode() {
      return DataDirectory.appendChecksum(
          Bytes.concat(
              Longs.toByteArray(directoryId),
              Longs.toByteArray(value),
              Longs.toByteArray(log.end().sequence()),
              Longs.toByteArray(log.end().sizeBytes()),
              log.logId() == 0 ? new byte[0] : Longs.toByteArray(log.logId())));
    }

    /** A missing or damaged file is no evidence of a rollback. */
    static Optional<Counter> decode(byte[] bytes) {
      ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(bytes, 5 * Long.BYTES));
      long directoryId = fields.getLong();
      long value = fields.getLong();
      var end = new LogEnd(fields.getLong(), fields.getLong());
      // A counter without a logId may have overwritten the start of a longer file.
      return LongStream.of(fields.getLong(), 0)
          .mapToObj(logId -> new Counter(directoryId, value, new LogIdentity.Position(logId, end)))
          .filter(stored -> Bytes.indexOf(bytes, stored.encode()) == 0)
          .findFirst();
    }
  }

  private static final String COUNTER_FILE = "counter";
  private static final String WITNESS_PATH_FILE = COUNTER_FILE + ".path";
  private static final long INTERVAL_MILLIS = 250;
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("rollback-detector").daemon().factory();
  private static final Logger logger = LoggerFactory.getLogger(RollbackDetector.class);

  private final Path dataDirectory;
  private final LogDirectory marks;
  private final NodeMetadata metadata;
  private final Duration timeout;
  private final MachineRecord machine;

  /** The files inside the data directory, in the order of their writes. */
  private final List<Path> counterFiles = new ArrayList<>();

  /** By loop index. */
  private final List<LogIdentity> logs = new ArrayList<>();

  /** By loop index. */
  private final List<LogEndWitness> logEndWitnesses;

  private final Path witnessFile;

  /** Names the last witness file, so that a copy under another parent directory finds it. */
  private final Path witnessPathFile;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(THREADS);
  private final ExecutorService witnessExecutor = Executors.newSingleThreadExecutor(THREADS);
  private Future<?> witnessWrite = CompletableFuture.completedFuture(null);
  private Counter counter = new Counter(new SecureRandom().nextLong(), 0);
  private DormantGroups dormantGroups = DormantGroups.NONE;

  /** The arguments of recordParticipation. */
  private final Set<Integer> participatingGroups = ConcurrentHashMap.newKeySet();

  /** The participatingGroups at the start of the last increment. */
  private Set<Integer> recordedGroups = Set.of();

  private @Nullable Runnable incrementTask;
  private boolean hasSkippedIncrement;
  private boolean hasSyncedDirectories;
  private boolean hasStoredWitnessPath;

  /**
   * The intact witness at the location from which the directory has moved, until it is advanced.
   */
  private @Nullable Path earlierWitnessFile;

  private volatile boolean isFailing;

  public RollbackDetector(Path dataDirectory, LogDirectory marks, NodeMetadata metadata)
      throws IOException {
    this(dataDirectory, marks, metadata, DEFAULT_TIMEOUT, MachineRecord.INTERFACE_DIRECTORY);
  }

  /** timeout limits each wait for a witness file, whose volume may be stalled. */
  RollbackDetector(
      Path dataDirectory,
      LogDirectory marks,
      NodeMetadata metadata,
      Duration timeout,
      Path interfaceDirectory)
      throws IOException {
    this.dataDirectory = dataDirectory;
    this.marks = marks;
    this.metadata = metadata;
    this.timeout = timeout;
    machine = new MachineRecord(dataDirectory, interfaceDirectory);
    // mutation rollback-loop-counter: replace `metadata.getLoopCount()` with `0`
    for (int loopIndex = 0; loopIndex < metadata.getLoopCount(); loopIndex++) {
      Path file = dataDirectory.resolve(DataDirectory.LOOP_PREFIX + loopIndex, COUNTER_FILE);
      counterFiles.add(file);
      logs.add(
          new LogIdentity(
              file.resolveSibling(DataDirectory.LOG_DIRECTORY),
              readCounter(file).map(Counter::log).orElse(LogIdentity.Position.NONE)));
    }
    counterFiles.add(dataDirectory.resolve(COUNTER_FILE));
    for (Path file : counterFiles) {
      counter = readCounter(file).orElse(counter);
    }
    witnessFile =
        GrowthRecord.resolveExternalDirectory(dataDirectory)
            .resolve(
                "cedartx-%s-%d.counter"
                    .formatted(metadata.getClusterMap().getClusterId(), metadata.getNodeId()));
    witnessPathFile = dataDirectory.resolve(WITNESS_PATH_FILE);
    logEndWitnesses =
        IntStream.range(0, logs.size())
            .mapToObj(loopIndex -> new LogEndWitness(witnessFile, loopIndex, Ticker.systemTicker()))
            .toList();
  }

  /** The loop with loopIndex must use the result from before {@link #startCounting} on. */
  public LogEndWitness getLogEndWitness(int loopIndex) {
    return logEndWitnesses.get(loopIndex);
  }

  /**
   * Marks every replica if the directory or a loop's directory is an old copy, and a loop's
   * replicas if only its log is. Must precede their start.
   */
  public void markReplicasIfRolledBack() throws IOException, InterruptedException {
    byte[] witnessBytes = readWitnessBytes(witnessFile);
    Optional<Counter> witness = Counter.decode(witnessBytes);
    Set<Path> outdatedFiles = new TreeSet<>();
    // mutation rollback-empty-replacement: replace `isEmptyReplacement()` with `false`
    if (witness.isPresent() && counter.value() == 0) {
      // mutation rollback-replaced-directory: delete statement
      counter = witness.get();
      // mutation rollback-missing-counter: replace condition with `false`
      if (counterFiles.stream().noneMatch(StrictFiles::exists)) {
        outdatedFiles.addAll(counterFiles);
      }
    } else if (isEmptyReplacement()) {
      // Its first increment would create a witness ahead of a predecessor without a counter.
      outdatedFiles.addAll(counterFiles);
    }
    // mutation rollback-counter: replace statement with `long value = readEarlierWitness();`
    // mutation rollback-earlier-witness: replace statement with `long value =
    // getOwnValue(witness);`
    long value = Math.max(getOwnValue(witness), readEarlierWitness());
    long witnessValue = value;
    long lowestValue =
        outdatedFiles.isEmpty() && readCounter(counterFiles.getLast()).isPresent() ? value : 0;
    for (Path file : counterFiles.reversed()) {
      // A loop's directory with another directoryId is from a predecessor of the data directory.
      // mutation rollback-foreign-loop: replace `isOwn(stored)` with `true`
      // mutation rollback-missing-loop-counter: delete `predatesCounter(file) ? 0 :`
      long storedValue =
          readCounter(file)
              .map(stored -> isOwn(stored) ? stored.value() : 0)
              .orElse(predatesCounter(file) ? 0 : value);
      if (storedValue < value) {
        outdatedFiles.add(file);
      }
      value = Math.max(value, storedValue);
      lowestValue = Math.min(lowestValue, storedValue);
    }
    counter = new Counter(counter.directoryId(), value);
    // A crash leaves the witness one increment behind. An older one has missed increments.
    // mutation rollback-missing-witness: delete `witnessValue == 0 ||`
    // mutation rollback-stale-witness: delete `|| witnessValue < value - 1`
    // mutation rollback-changed-machine: delete `|| machine.hasMachineChanged()`
    if (witnessValue == 0 || witnessValue < value - 1 || machine.hasMachineChanged()) {
      markUnverifiedReplicas();
    }
    storeMachine();
    boolean hasNewestWitness = getOwnValue(witness) == value;
    boolean wasKilledInIncrement = outdatedFiles.isEmpty() && getOwnValue(witness) == value - 1;
    // mutation rollback-interrupted-dormancy: delete `|| wasKilledInIncrement`
    dormantGroups =
        witness
            .filter(_ -> hasNewestWitness || wasKilledInIncrement)
            .map(stored -> DormantGroups.decode(stored.encode(), witnessBytes))
            .orElse(DormantGroups.NONE);
    if (!outdatedFiles.isEmpty()) {
      logger.warn(
          "The data directory is an old copy or was wiped, so its replicas are lost: {} are behind counter={}",
          outdatedFiles,
          value);
      markOutdatedReplicas(lowestValue, hasNewestWitness);
    }
    // mutation rollback-deleted-counter: replace condition with `true`
    if (getOwnValue(witness) > 0) {
      byte[] logEndBytes = readWitnessBytes(LogEndWitness.resolveFile(witnessFile));
      advanceLogEnds(logEndBytes);
      // mutation rollback-kept-log-end: delete statement
      preserveReplacedLogEnds(logEndBytes);
    }
    // mutation rollback-earlier-log-ends: delete statement
    advanceLogEnds(readEarlierLogEnds());
    for (int loopIndex = 0; loopIndex < logs.size(); loopIndex++) {
      // mutation rollback-old-log: delete statement
      markReplicasIfLogIsOld(loopIndex);
      // mutation rollback-directory-log-id: replace condition with `false`
      if (!outdatedFiles.isEmpty()) {
        logs.get(loopIndex).discardId();
      }
    }
  }

  /** fileBytes are those of a LogEndWitness. */
  private void advanceLogEnds(byte[] fileBytes) throws IOException {
    for (int loopIndex = 0; loopIndex < logs.size(); loopIndex++) {
      LogIdentity log = logs.get(loopIndex);
      long value = readCounter(counterFiles.get(loopIndex)).map(Counter::value).orElse(0L);
      log.advanceEnd(
          LogEndWitness.decodeEnd(fileBytes, loopIndex, log.getPosition().logId(), value));
    }
  }

  /**
   * Keeps new logs from overwriting the slots of the directory that can still return as current.
   */
  private void preserveReplacedLogEnds(byte[] fileBytes) {
    long value = dormantGroups.groups().isEmpty() ? counter.value() : dormantGroups.baseValue();
    for (int loopIndex = 0; loopIndex < logs.size(); loopIndex++) {
      logs.get(loopIndex).setNewIdParity(LogEndWitness.selectIdParity(fileBytes, loopIndex, value));
    }
  }

  /** Ignores a failure, as readEarlierWitness does. */
  private byte[] readEarlierLogEnds() throws InterruptedException {
    Path file = earlierWitnessFile;
    try {
      return file == null ? new byte[0] : readWitnessBytes(LogEndWitness.resolveFile(file));
    } catch (IOException e) {
      logger.warn("Ignoring the log ends beside {}: {}", file, e.toString());
      return new byte[0];
    }
  }

  private void markUnverifiedReplicas() throws IOException {
    ClusterMap map = metadata.getClusterMap();
    // mutation rollback-relocated-mark: replace condition with `false`
    if (StrictFiles.exists(witnessPathFile)) {
      logger.warn(
          "The data directory has moved to another machine, or {} is missing or behind, so it may be"
              + " an old copy. If its groups elect no leader although it is current, run 'cedartx"
              + " cluster trust-disks'",
          witnessFile);
      ReplicaMarks.markReplicas(marks, map, metadata.getNodeId(), Kind.RELOCATED, _ -> true);
    }
    ReplicaMarks.markUnverifiedReplicas(marks, map, metadata.getNodeId());
  }

  /** A full disk must not stop the node. */
  private void storeMachine() {
    try {
      machine.storeAddresses();
    } catch (IOException e) {
      logger.warn("A move to another machine will not be recognized: {}", e.toString());
    }
  }

  /** Omits the groups for which no directory has been used since this one had lowestValue. */
  private void markOutdatedReplicas(long lowestValue, boolean hasNewestWitness) throws IOException {
    ClusterMap map = metadata.getClusterMap();
    int nodeId = metadata.getNodeId();
    var groups = new BitSet();
    // mutation rollback-dormant-group: replace `!dormantGroups.isCurrent(group, lowestValue)` with
    // `true`
    ReplicaMarks.streamGroups(map, nodeId)
        .filter(group -> !dormantGroups.isCurrent(group, lowestValue))
        .forEach(groups::set);
    // An earlier start from this directory may have taken part in a group without recovering.
    List<String> names = marks.listFiles();
    ReplicaMarks.markReplicas(
        marks,
        map,
        nodeId,
        Kind.DORMANT,
        group ->
            groups.get(group) && !names.contains(ReplicaMarks.formatName(group, Kind.OUTDATED)));
    ReplicaMarks.markOutdatedReplicas(marks, marks, map, nodeId, groups::get);
    dormantGroups =
        hasNewestWitness && counter.value() > 0
            ? new DormantGroups(counter.value(), groups)
            : DormantGroups.NONE;
  }

  /**
   * The marks are inside the log's directory, so they end if the current log returns. A log that
   * has replaced a deleted one is also outdated until the next increment. Its replicas are lost
   * already, so the other loops must stay unmarked.
   */
  private void markReplicasIfLogIsOld(int loopIndex) throws IOException {
    LogIdentity log = logs.get(loopIndex);
    if (log.isOutdated()) {
      logger.warn(
          "The log in {} is an old copy, so its replicas are lost: it has another ID or an earlier end than {}, which {} or {} has recorded",
          log.getPath(),
          log.getPosition(),
          counterFiles.get(loopIndex),
          LogEndWitness.resolveFile(witnessFile));
      // mutation rollback-old-log-scope: replace `group % logs.size() == loopIndex` with `true`
      ReplicaMarks.markOutdatedReplicas(
          marks,
          new DiskDirectory(log.getPath()),
          metadata.getClusterMap(),
          metadata.getNodeId(),
          group -> group % logs.size() == loopIndex);
      // mutation rollback-copied-log-id: delete statement
      log.discardId();
    }
  }

  /**
   * Adopts each log unless all its replicas in map are outdated, so that the current log can return
   * until one of them votes or knows a leader. Returns false if that holds for all logs.
   */
  private boolean adoptCurrentLogs(ClusterMap map, IntFunction<LogEnd> logEndsByLoop)
      throws IOException {
    Set<String> markNames = new HashSet<>(marks.listFiles());
    for (LogIdentity log : logs) {
      markNames.addAll(log.listFiles());
    }
    recordedGroups = Set.copyOf(participatingGroups);
    // mutation rollback-recorded-participation: delete statement
    recordedGroups.forEach(
        group -> markNames.remove(ReplicaMarks.formatName(group, Kind.OUTDATED)));
    int nodeId = metadata.getNodeId();
    // mutation rollback-participated-group: delete statement
    dormantGroups =
        dormantGroups.retainGroups(
            group ->
                markNames.contains(ReplicaMarks.formatName(group, Kind.DORMANT))
                    && markNames.contains(ReplicaMarks.formatName(group, Kind.OUTDATED)));
    for (int loopIndex : IntStream.range(0, logs.size()).toArray()) {
      IntPredicate isInLoop = group -> group % logs.size() == loopIndex;
      // mutation rollback-log-adoption: replace condition with `true`
      if (ReplicaMarks.hasCurrentReplica(markNames, map, nodeId, isInLoop)
          || ReplicaMarks.streamGroups(map, nodeId).noneMatch(isInLoop)) {
        logs.get(loopIndex).adoptLog(logEndsByLoop.apply(loopIndex));
      }
    }
    return ReplicaMarks.hasCurrentReplica(markNames, map, nodeId, _ -> true);
  }

  /** Returns whether no loop has started in the directory, and it is not its node's first. */
  private boolean isEmptyReplacement() throws IOException {
    return counterFiles.stream()
            .noneMatch(file -> StrictFiles.exists(file) || predatesCounter(file))
        && ReplicaMarks.hasUnconfirmedMap(marks);
  }

  /** Returns whether an operator has deleted counter.path, which declares a copy a rehearsal. */
  static boolean isRehearsalCopy(Path dataDirectory) {
    return StrictFiles.exists(dataDirectory.resolve(COUNTER_FILE))
        && !StrictFiles.exists(dataDirectory.resolve(WITNESS_PATH_FILE));
  }

  /** Returns whether {@link #startCounting} will make the source of a move an old copy. */
  public boolean isMoveTarget() {
    return earlierWitnessFile != null;
  }

  /** Returns whether file is missing from an existing loop directory, as in an earlier release. */
  private boolean predatesCounter(Path file) {
    Path directory = requireNonNull(file.getParent());
    return !directory.equals(dataDirectory)
        && Files.isDirectory(directory)
        && Files.notExists(file);
  }

  /**
   * Increments the counter now, periodically, and in {@link #close}. logEndsByLoop returns {@link
   * WriteAheadLog#getDurableEnd} for a loop index.
   */
  public void startCounting(Supplier<ClusterMap> storedMap, IntFunction<LogEnd> logEndsByLoop)
      throws InterruptedException {
    Runnable task = () -> incrementCounter(storedMap.get(), logEndsByLoop);
    incrementTask = task;
    try {
      executor.submit(task).get(timeout.toMillis(), MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      isFailing = true;
      reportFailure(e);
    }
    var _ = executor.scheduleWithFixedDelay(task, INTERVAL_MILLIS, INTERVAL_MILLIS, MILLISECONDS);
  }

  /**
   * Makes the directory or log that this one has replaced an old copy for group, whose lost replica
   * is about to vote or to answer a leader. The result completes after that increment, even a
   * failed one, or after maxDelay. Thread-safe. Requires {@link #startCounting}.
   */
  public CompletableFuture<?> recordParticipation(int group, Duration maxDelay) {
    participatingGroups.add(group);
    Runnable task =
        () -> {
          // The groups of a node find their leaders at about the same time, and share an increment.
          if (!recordedGroups.contains(group)) {
            requireNonNull(incrementTask).run();
          }
        };
    return CompletableFuture.runAsync(task, executor)
        .orTimeout(maxDelay.toMillis(), MILLISECONDS)
        .exceptionally(
            error -> {
              logger.warn(
                  "The lost replica of group={} continues before {} has recorded it: {}",
                  group,
                  witnessFile,
                  error.toString());
              return null;
            });
  }

  /** Throws if the last increment has failed, since an older copy would then match the witness. */
  public void checkCounting(String option) {
    if (isFailing) {
      throw new ConfigurationException(
          ("%s needs the outside counter %s, which cannot be written; give this user access to it,"
                  + " or set %s to another directory")
              .formatted(option, witnessFile, GrowthRecord.DIRECTORY_VARIABLE));
    }
  }

  @Override
  public void close() {
    if (incrementTask != null && !executor.isShutdown()) {
      executor.execute(incrementTask);
    }
    MoreExecutors.shutdownAndAwaitTermination(executor, timeout);
    // mutation rollback-stop-timeout: replace `shutdown` with `close`
    witnessExecutor.shutdown();
    logEndWitnesses.forEach(LogEndWitness::close);
  }

  /** A read-only parent directory or a full disk must not stop the node. */
  private void incrementCounter(ClusterMap map, IntFunction<LogEnd> logEndsByLoop) {
    try {
      // Until a replica of an old copy takes part in its group, the current directory stays
      // current.
      if (adoptCurrentLogs(map, logEndsByLoop)) {
        // mutation rollback-lowered-witness: delete `hasSkippedIncrement ? readHighestValue() :`
        long value = hasSkippedIncrement ? readHighestValue() : counter.value();
        hasSkippedIncrement = false;
        if (value > counter.value()) {
          // Another directory has run since this start.
          dormantGroups = DormantGroups.NONE;
        }
        counter = new Counter(counter.directoryId(), value + 1);
        for (int loopIndex = 0; loopIndex < logs.size(); loopIndex++) {
          LogIdentity log = logs.get(loopIndex);
          // mutation rollback-unadopted-log-end: replace condition with `true`
          if (log.isAdopted()) {
            getLogEndWitness(loopIndex).startIncrement(log.getPosition().logId(), counter.value());
          }
        }
        for (int index = 0; index < counterFiles.size(); index++) {
          Path file = counterFiles.get(index);
          LogIdentity.Position log =
              index < logs.size() ? logs.get(index).getPosition() : LogIdentity.Position.NONE;
          writeCounter(file, new Counter(counter.directoryId(), counter.value(), log).encode());
          if (!hasSyncedDirectories) {
            // A power cut must not keep a later file without this one.
            DataDirectory.syncPath(file.resolveSibling("."));
          }
        }
        hasSyncedDirectories = true;
        // mutation rollback-move-source: delete statement
        advanceEarlierWitness();
        writeWitness();
        if (!hasStoredWitnessPath) {
          Files.writeString(
              witnessPathFile, witnessFile.toString(), CREATE, WRITE, TRUNCATE_EXISTING, DSYNC);
          hasStoredWitnessPath = true;
        }
      } else {
        hasSkippedIncrement = true;
      }
      isFailing = false;
    } catch (IOException | ExecutionException | TimeoutException | InterruptedException e) {
      if (!isFailing) {
        isFailing = true;
        reportFailure(e);
      }
    }
  }

  /** The source of an old copy may have run, and advanced its witness, since the copy's start. */
  private long readHighestValue() throws InterruptedException {
    long value = Math.max(counter.value(), readEarlierWitness());
    try {
      return Math.max(value, getOwnValue(readWitness(witnessFile)));
    } catch (IOException e) {
      reportFailure(e);
      return value;
    }
  }

  /** A stalled write delays only one increment. The later ones omit the witness until it ends. */
  private void writeWitness() throws ExecutionException, TimeoutException, InterruptedException {
    if (!witnessWrite.isDone()) {
      throw new TimeoutException("the previous write has not ended");
    }
    byte[] bytes = dormantGroups.appendTo(counter.encode());
    witnessWrite =
        witnessExecutor.submit(
            () -> {
              writeCounter(witnessFile, bytes);
              logEndWitnesses.forEach(LogEndWitness::checkForReplacement);
              return null;
            });
    // mutation rollback-stalled-witness: replace `timeout.toMillis()` with `Long.MAX_VALUE`
    witnessWrite.get(timeout.toMillis(), MILLISECONDS);
  }

  private void reportFailure(Exception error) {
    logger.warn(
        "An old copy of the data directory will not be recognized by {}: {}",
        witnessFile,
        error.toString());
  }

  /** Overwrites one sector in place. */
  private static void writeCounter(Path file, byte[] bytes) throws IOException {
    Files.write(file, bytes, CREATE, WRITE, DSYNC);
  }

  /**
   * The failure of an earlier volume may be the reason for the move, and must not stop the start.
   */
  private long readEarlierWitness() throws InterruptedException {
    try {
      Path file = Path.of(new String(DataDirectory.readFileIfPresent(witnessPathFile), UTF_8));
      long value =
          file.isAbsolute() && !file.equals(witnessFile) ? getOwnValue(readWitness(file)) : 0;
      earlierWitnessFile = value > 0 ? file : null;
      return value;
    } catch (IOException | InvalidPathException e) {
      logger.warn("Ignoring the file that {} names: {}", witnessPathFile, e.toString());
      return 0;
    }
  }

  /** Makes the source of a move an old copy, once. Its volume may be read-only or stalled. */
  private void advanceEarlierWitness() {
    Path file = earlierWitnessFile;
    earlierWitnessFile = null;
    if (file != null) {
      byte[] bytes = counter.encode();
      try {
        callWithTimeout(() -> Files.write(file, bytes, WRITE, DSYNC));
      } catch (ExecutionException | TimeoutException | InterruptedException e) {
        logger.warn(
            "The source of the move will not be recognized as an old copy by {}: {}",
            file,
            e.toString());
      }
    }
  }

  private <T> T callWithTimeout(Callable<T> access)
      throws ExecutionException, TimeoutException, InterruptedException {
    var task = new FutureTask<>(access);
    THREADS.newThread(task).start();
    return task.get(timeout.toMillis(), MILLISECONDS);
  }

  /** Empty if file is missing or damaged. Throws if a later start may be able to read it. */
  private Optional<Counter> readWitness(Path file) throws IOException, InterruptedException {
    return Counter.decode(readWitnessBytes(file));
  }

  private byte[] readWitnessBytes(Path file) throws IOException, InterruptedException {
    try {
      return callWithTimeout(() -> Files.readAllBytes(file));
    } catch (ExecutionException | TimeoutException e) {
      // mutation rollback-unreadable-witness: replace `NoSuchFileException` with `IOException`
      if (e.getCause() instanceof NoSuchFileException) {
        return new byte[0];
      }
      throw new IOException(
          ("cannot read %s, which shows whether the data directory is an old copy (%s); give this"
                  + " user access to it, repair its volume, or set %s to another directory")
              .formatted(
                  file, e.getCause() == null ? e : e.getCause(), GrowthRecord.DIRECTORY_VARIABLE),
          e);
    }
  }

  /** The witness of a directory that was created elsewhere may be older or newer than this one. */
  private long getOwnValue(Optional<Counter> witness) {
    return witness.filter(this::isOwn).map(Counter::value).orElse(0L);
  }

  private boolean isOwn(Counter stored) {
    return stored.directoryId() == counter.directoryId();
  }

  private static Optional<Counter> readCounter(Path file) throws IOException {
    return Counter.decode(DataDirectory.readFileIfPresent(file));
  }
}
