package io.cedarleaf.tx.cli.backup;

import static io.cedarleaf.tx.cli.backup.BackupFixture.createCluster;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runCommand;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runOn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.io.Resources;
import com.google.common.util.concurrent.RateLimiter;
import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.cli.operator.Ports;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.RequestInterceptor;
import io.cedarleaf.tx.testing.Conditions;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.workload.history.Call;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.FinalPhase;
import io.cedarleaf.tx.workload.history.HistoryChecker;
import io.cedarleaf.tx.workload.history.HistoryRecorder;
import io.cedarleaf.tx.workload.history.random.RandomWorkload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills a node and the continuous backup under the random workload, and compares 20 random times of
 * the archive with the history. The system property backup.restoreCount says how many of them are
 * also restored into a cluster, and backup.killCount lengthens the run.
 */
class ContinuousBackupTest {
  private static final int TIME_COUNT = 20;
  private static final int RESTORE_COUNT = Integer.getInteger("backup.restoreCount", 1);
  private static final int KILL_COUNT = Integer.getInteger("backup.killCount", 2);
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private final List<LocalCluster> clusters = new ArrayList<>();
  private final HistoryRecorder history = HistoryRecorder.createInMemory(System::nanoTime);
  private final Random random = new Random(1);

  @AfterEach
  void killClusters() throws Exception {
    for (LocalCluster cluster : clusters) {
      cluster.kill();
    }
  }

  @Test
  void everyTimeEqualsTheHistory() throws Exception {
    LocalCluster source = startCluster("source", 3, 6);
    runLoadUnderFaults(source);
    source.kill();
    runCommand("backup", "--verify", "--json", getArchivePath()).parseJson();
    List<Range<Long>> intervals = listContent().listRestorableIntervals();

    assertThat(listContent().getSnapshots()).hasSizeGreaterThan(1);

    Map<TransactionId, Call> commitCalls = new HashMap<>();
    Set<Key> keys = new LinkedHashSet<>();
    history.forEachCall(call -> collectCall(call, commitCalls, keys));
    long lastCommit =
        commitCalls.values().stream()
            .mapToLong(ContinuousBackupTest::getCommitTimestamp)
            .max()
            .orElseThrow();
    assertThat(intervals.getFirst().contains(lastCommit)).as("%s", intervals).isTrue();
    for (int index = 0; index < TIME_COUNT; index++) {
      long timestamp = random.nextLong(intervals.getFirst().lowerEndpoint(), lastCommit);
      BackupPage content = BackupFixture.readContent(getArchivePath(), timestamp, directory);
      recordRead(content, keys, timestamp);
      assertThat(
              content.getOutcomesList().stream()
                  .filter(
                      outcome -> !outcome.hasAbort() && !TransactionIds.isExpiryId(outcome.getId()))
                  .map(StoredOutcome::getId)
                  .collect(Collectors.toSet()))
          .isEqualTo(
              Maps.filterValues(commitCalls, call -> getCommitTimestamp(call) <= timestamp)
                  .keySet());
      if (index < RESTORE_COUNT) {
        checkRestore(startCluster("target-" + index, 1, 5), timestamp, content, commitCalls);
      }
    }
    CheckResult result = HistoryChecker.checkHistory(history);
    assertThat(result.isValidAndComplete()).as(result.formatReport()).isTrue();
  }

  @Test
  void recordsAGapAndDeletesOldTimes() throws Exception {
    LocalCluster cluster = startCluster("source", 1, 2);
    int metricsPort = Ports.findFreeRange(1);
    try (var backup =
        new BackupProcess(
            cluster, List.of(), getArchivePath(), "--metrics-address=127.0.0.1:" + metricsPort)) {
      waitUntilRestorable(0);
      long firstTimestamp = addOne(cluster);
      waitUntilRestorable(firstTimestamp);
      URI metrics = URI.create("http://127.0.0.1:" + metricsPort + "/metrics");
      Conditions.waitUntil(
          WAIT_TIMEOUT,
          () ->
              Resources.toString(metrics.toURL(), UTF_8)
                  .contains(
                      "end_seconds "
                          + CommitTimes.toInstant(listContent().getEnd()).getEpochSecond()));
      backup.close();

      runOn(cluster, "feed", "delete", requireNonNull(Archive.findArchive(getTarget())).feedName())
          .parseJson();
      long missedTimestamp = addOne(cluster);
      backup.restart();
      waitUntilRestorable(missedTimestamp);
      assertThat(
              runCommand("backup", "--verify", "--json", getArchivePath())
                  .parseJson()
                  .get("restorable_intervals"))
          .hasSize(2);
      runOn(cluster, "restore", getArchivePath(), "--at", missedTimestamp)
          .assertFailure("feed had expired");
      assertThat(exportCounter("--at", CommitTimes.toInstant(firstTimestamp)))
          .contains("\"value\":\"1\"");
      assertThat(exportCounter()).contains("\"value\":\"2\"");
    }

    long lastTimestamp = addOne(cluster);
    try (var _ =
        new BackupProcess(
            cluster, List.of(), getArchivePath(), "--keep=1s", "--full-interval=1s")) {
      Conditions.waitUntil(
          WAIT_TIMEOUT, () -> listContent().getSnapshots().first() > lastTimestamp);
    }
    assertThat(exportCounter()).contains("\"value\":\"3\"");
    runOn(startCluster("other", 1, 1), "backup", "--continuous", getArchivePath())
        .assertFailure("use a new target");
  }

  @Test
  void recordsAGapWhenAllDisksReturnToOldCopies() throws Exception {
    LocalCluster cluster = startCluster("source", 1, 2);
    try (var backup = new BackupProcess(cluster, List.of(), getArchivePath())) {
      waitUntilRestorable(0);
      waitUntilRestorable(addOne(cluster));
      cluster.kill();
      runShell("cp -a source copy");
      cluster.start(LocalCluster.START_TIMEOUT);
      long lostTimestamp = addOne(cluster);
      waitUntilRestorable(lostTimestamp);

      // The first return finds the backup running, and the second one stopped.
      for (int intervalCount = 2; intervalCount <= 3; intervalCount++) {
        cluster.kill();
        runShell("rm -r source && cp -a copy source");
        cluster.start(LocalCluster.START_TIMEOUT);
        long previousEnd = listContent().getEnd();
        // The timestamps of the discarded history can be slightly ahead of the clock.
        Conditions.waitUntil(
            WAIT_TIMEOUT, () -> Instant.now().isAfter(CommitTimes.toInstant(previousEnd)));
        addOne(cluster);
        long timestamp = addOne(cluster);
        if (intervalCount == 3) {
          backup.restart();
        }
        waitUntilRestorable(timestamp);
        backup.close();

        assertThat(exportCounter()).contains("\"value\":\"3\"");
        assertThat(listContent().listRestorableIntervals()).hasSize(intervalCount);
      }
      assertThat(exportCounter("--at", lostTimestamp)).contains("\"value\":\"2\"");
      runCommand("backup", "--verify", "--json", getArchivePath()).parseJson();
    }
  }

  /** The copy's position is refused as it is once the original has released it for a minute. */
  @Test
  @DetectsMutation(
      name = "archive-shared-feed",
      rule = "A backup whose position another archive has released leaves that feed alone.")
  void copyOfAnArchiveGetsAFeedOfItsOwn() throws Exception {
    LocalCluster cluster = startCluster("source", 1, 2);
    try (var _ = new BackupProcess(cluster, List.of(), getArchivePath())) {
      waitUntilRestorable(0);
    }
    runShell("cp -a archive copy");
    Archive copy = Archive.openArchive(new DirectoryTarget(directory.resolve("copy")));
    RequestInterceptor release =
        (request, next) ->
            request.getReadFeed().getName().equals(copy.feedName())
                ? CompletableFuture.completedFuture(
                    Response.newBuilder()
                        .setRefusal(Refusal.newBuilder().setCode(RefusalCode.FEED_EXPIRED))
                        .build())
                : next.apply(request);
    try (var _ = new BackupProcess(cluster, List.of(), getArchivePath());
        var _ = startBackup(cluster, release, copy, Duration.ofDays(1), Duration.ofDays(1))) {
      Conditions.waitUntil(
          WAIT_TIMEOUT, () -> copy.listContent().listRestorableIntervals().size() == 2);
      waitUntilRestorable(addOne(cluster));
    }

    assertThat(listContent().listRestorableIntervals()).hasSize(1);
    assertThat(copy.reopenArchive().feedName()).isNotEqualTo(copy.feedName());
    assertThat(copy.reopenArchive().getName()).isEqualTo(copy.getName());
  }

  @Test
  void prunesBetweenFullBackups() throws Exception {
    LocalCluster cluster = startCluster("source", 1, 2);
    try (var _ = new BackupProcess(cluster, List.of(), getArchivePath(), "--full-interval=1s")) {
      Conditions.waitUntil(WAIT_TIMEOUT, () -> listContent().getSnapshots().size() > 1);
    }
    long snapshot = listContent().getSnapshots().last();
    try (var _ =
        startBackup(
            cluster,
            (request, next) -> next.apply(request),
            Archive.openArchive(getTarget()),
            Duration.ofDays(1),
            Duration.ofSeconds(1))) {
      Conditions.waitUntil(WAIT_TIMEOUT, () -> listContent().getSnapshots().size() == 1);
    }
    assertThat(listContent().getSnapshots()).containsExactly(snapshot);
  }

  /** No read is sent before one of each part is in flight. */
  @Test
  void readsAllShardsOfAPrimeCountAtOnceAndThenOnlyIntervals() throws Exception {
    int shardCount = 11;
    LocalCluster cluster = startCluster("source", 1, shardCount);
    Set<Integer> parts = ConcurrentHashMap.newKeySet();
    var allPartsInFlight = new CompletableFuture<Void>();
    var intervalReadCount = new AtomicInteger();
    RequestInterceptor barrier =
        (request, next) -> {
          if (!request.hasReadFeed()) {
            return next.apply(request);
          }
          parts.add(FeedPosition.decodePosition(request.getReadFeed().getPosition()).part());
          if (parts.size() == shardCount) {
            allPartsInFlight.complete(null);
          }
          if (request.getReadFeed().getMaxTimestamp() != 0) {
            intervalReadCount.incrementAndGet();
          }
          return allPartsInFlight.thenCompose(_ -> next.apply(request));
        };
    Archive archive;
    try (var connection = new ClusterConnection(cluster.createClientOptions(), WAIT_TIMEOUT, 1)) {
      archive = Archive.openForWriting(getTarget(), connection.map.getClusterId());
    }

    try (var _ = startBackup(cluster, barrier, archive, Duration.ofDays(1), Duration.ofDays(1))) {
      Conditions.waitUntil(WAIT_TIMEOUT, () -> intervalReadCount.get() >= 10 * shardCount);
      waitUntilRestorable(addOne(cluster));
    }

    assertThat(exportCounter()).contains("\"value\":\"1\"");
  }

  /** Runs a continuous backup in this process. */
  private static AutoCloseable startBackup(
      LocalCluster cluster,
      RequestInterceptor interceptor,
      Archive archive,
      Duration fullInterval,
      Duration keptPeriod)
      throws InterruptedException {
    var connection =
        new ClusterConnection(
            cluster.createClientOptions().withInterceptor(interceptor), WAIT_TIMEOUT, 1);
    var errors = new PrintWriter(Writer.nullWriter());
    var backup =
        new ContinuousBackup(
            connection,
            archive,
            new ContinuousBackup.Schedule(Duration.ofMillis(100), fullInterval, keptPeriod),
            () -> new FullBackupWriter(connection, RateLimiter.create(1e12), false, errors),
            _ -> {},
            errors);
    ExecutorService executor = Executors.newSingleThreadExecutor();
    Future<?> result =
        executor.submit(
            () -> {
              backup.runUntilInterrupted();
              return 0;
            });
    return () -> {
      boolean wasRunning = result.cancel(true);
      executor.close();
      connection.close();
      assertThat(wasRunning).isTrue();
    };
  }

  private void runShell(String script) throws Exception {
    var builder = new ProcessBuilder("sh", "-c", script).directory(directory.toFile());
    assertThat(builder.inheritIO().start().waitFor()).isZero();
  }

  private void runLoadUnderFaults(LocalCluster cluster) throws Exception {
    try (var client =
            CedartxClient.connect(cluster.createClientOptions().withInterceptor(history));
        var backup =
            new BackupProcess(cluster, List.of(), getArchivePath(), "--full-interval=5s")) {
      var options =
          new RandomWorkload.Options("run", 1, 4, 3, Duration.ofMillis(20), Duration.ofMillis(500));
      var workload = new RandomWorkload(List.of(client), client.getScheduler(), options);
      CompletableFuture<Void> load = workload.start();
      for (int count = 0; count < KILL_COUNT; count++) {
        waitUntilRestorable(listContent().getEnd() + 1);
        cluster.getNode(count % 3).kill();
        Thread.sleep(random.nextInt(2_000));
        backup.restart();
        cluster.startNode(count % 3);
      }
      Conditions.waitUntil(WAIT_TIMEOUT, () -> listContent().getSnapshots().size() > 1);
      workload.stop();
      load.get();
      FinalPhase.completeHistory(history, client, client.getScheduler()).get();
      waitUntilRestorable(client.read(List.of(Steps.key("end", ""))).get().getSnapshot());
    }
  }

  /** Restores timestamp, resends every commit up to it, and expects content in a new backup. */
  private void checkRestore(
      LocalCluster target, long timestamp, BackupPage content, Map<TransactionId, Call> commitCalls)
      throws Exception {
    runOn(
            target,
            "restore",
            getArchivePath(),
            "--at",
            timestamp,
            "--temporary-directory",
            directory)
        .parseJson();
    try (var client = CedartxClient.connect(target.createClientOptions()).asBlocking()) {
      for (Call call : commitCalls.values()) {
        // The history has only a hash of each large value, so such a resend gets ID_REUSED.
        if (getCommitTimestamp(call) <= timestamp && call.request().hasCommit()) {
          // The workload gives some requests a timeout of a few milliseconds.
          Response response =
              client.execute(call.request().toBuilder().clearTimeoutMillis().build());
          if (response.getRefusal().getCode() != RefusalCode.ID_REUSED) {
            assertThat(response.getOutcome().getCommitTimestamp())
                .as("%s", response)
                .isEqualTo(getCommitTimestamp(call));
          }
        }
      }
    }
    Path copy = directory.resolve("copy-" + timestamp);
    runOn(target, "backup", copy).parseJson();
    target.kill();
    BackupPage restored = BackupFixture.readContent(copy, null, directory);
    assertThat(listPermanentRecords(restored)).isEqualTo(listPermanentRecords(content));
    assertThat(
            restored.getOutcomesList().stream()
                .map(StoredOutcome::getId)
                .collect(Collectors.toSet()))
        .containsAll(content.getOutcomesList().stream().map(StoredOutcome::getId).toList());
  }

  /** The restored cluster deletes the values whose TTL has passed. */
  private static Set<KeyRecord> listPermanentRecords(BackupPage content) {
    return content.getRecordsList().stream()
        .filter(record -> record.getExpiresAt() == 0)
        .collect(Collectors.toSet());
  }

  /** Adds content to the history, as one read of every key. */
  private void recordRead(BackupPage content, Set<Key> keys, long timestamp) {
    var result =
        ReadResult.newBuilder().setSnapshot(timestamp).addAllRecords(content.getRecordsList());
    Set<Key> absentKeys = new LinkedHashSet<>(keys);
    content.getRecordsList().forEach(record -> absentKeys.remove(record.getKey()));
    absentKeys.forEach(
        key ->
            result.addRecordsBuilder().setKey(key).setVersion(Versions.ofAbsentSince(timestamp)));
    var read = ReadRequest.newBuilder().setSnapshot(timestamp).setEntryLimit(Integer.MAX_VALUE);
    result.getRecordsList().forEach(record -> read.addKeys(record.getKey()));
    history
        .recordRequest(Request.newBuilder().setRead(read).build())
        .accept(Response.newBuilder().setReadResult(result).build());
  }

  private static void collectCall(Call call, Map<TransactionId, Call> commitCalls, Set<Key> keys) {
    Request request = call.request();
    Stream.concat(
            request.getCommit().getStepsList().stream(),
            Steps.listSteps(request.getStage()).stream())
        .filter(Step::hasKey)
        .forEach(step -> keys.add(step.getKey()));
    if (getCommitTimestamp(call) != 0 && (request.hasCommit() || request.hasGetStatus())) {
      commitCalls.putIfAbsent(
          request.hasCommit() ? request.getCommit().getId() : request.getGetStatus(), call);
    }
  }

  private static long getCommitTimestamp(Call call) {
    return call.response().getOutcome().getCommitTimestamp();
  }

  /** Waits until the newest restorable time is at least timestamp. */
  private void waitUntilRestorable(long timestamp) throws Exception {
    Conditions.waitUntil(
        WAIT_TIMEOUT,
        () ->
            listContent().listRestorableIntervals().stream()
                .anyMatch(interval -> interval.upperEndpoint() >= timestamp));
  }

  private String exportCounter(Object... options) throws IOException {
    Path file = directory.resolve("export-" + random.nextLong());
    var arguments =
        new ArrayList<Object>(
            List.of("export", file, "--json", "--from", getArchivePath(), "--prefix=count"));
    arguments.addAll(List.of(options));
    runCommand(arguments.toArray()).parseJson();
    return Files.readString(file);
  }

  private static long addOne(LocalCluster cluster) {
    return runOn(cluster, "add", "counter", "--delta=1")
        .parseJson()
        .get("commit_timestamp")
        .asLong();
  }

  private Path getArchivePath() {
    return directory.resolve("archive");
  }

  private Target getTarget() {
    return new DirectoryTarget(getArchivePath());
  }

  private ArchiveContent listContent() throws IOException {
    return new ArchiveContent(getTarget(), getTarget().listFiles(), 0);
  }

  private LocalCluster startCluster(String name, int nodeCount, int shardCount) throws Exception {
    clusters.add(createCluster(directory.resolve(name), nodeCount, shardCount));
    clusters.getLast().start(LocalCluster.START_TIMEOUT);
    return clusters.getLast();
  }
}
