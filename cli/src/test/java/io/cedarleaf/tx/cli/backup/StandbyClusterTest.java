package io.cedarleaf.tx.cli.backup;

import static io.cedarleaf.tx.cli.backup.BackupFixture.createCluster;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runOn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.testing.Conditions;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A primary under a load of saves, its continuous backup and its standby, as real processes. */
class StandbyClusterTest {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
  private static final int WRITER_COUNT = 4;

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final Map<Request, Outcome> outcomesBySave = new ConcurrentHashMap<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> writers = new ArrayList<>();
  private volatile boolean isLoadStopped;
  private Path archive;
  private LocalCluster primary;
  private LocalCluster standby;
  private BackupProcess backup;
  private BackupProcess follower;

  @BeforeEach
  void startPrimaryAndStandby() throws Exception {
    archive = directory.resolve("archive");
    primary = startCluster("primary", 4);
    backup = addResource(new BackupProcess(primary, List.of(), archive));
    var client =
        addResource(
            CedartxClient.connect(
                primary.createClientOptions().withTimeout(Duration.ofSeconds(2))));
    for (int index = 0; index < WRITER_COUNT; index++) {
      String user = "user/" + index;
      writers.add(executor.submit(() -> writeSaves(client, user)));
    }
    standby = startCluster("standby", 3);
    Conditions.waitUntil(
        WAIT_TIMEOUT, () -> Archive.findArchive(new DirectoryTarget(archive)) != null);
    follower = startCommand("follow");
    waitUntilNewSaveIsApplied();
  }

  @AfterEach
  void killProcesses() throws Exception {
    isLoadStopped = true;
    executor.close();
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void promotionAfterTheLossOfThePrimaryHasWholeTransactions() throws Exception {
    runOn(primary, "standby", "follow", archive).assertFailure("names the primary");
    assertWriteIsRefused(standby, "standby promote");
    Conditions.waitUntil(WAIT_TIMEOUT, () -> runOn(standby, "status").exitCode() == 0);
    assertThat(runOn(standby, "status").output()).contains("Standby: ");
    BackupProcess secondFollower = startCommand("follow");
    standby.kill();
    follower.restart();
    standby.start(LocalCluster.START_TIMEOUT);
    long appliedTimestamp = waitUntilNewSaveIsApplied();
    runOn(standby, "standby", "promote", archive, "--at", appliedTimestamp - 1)
        .assertFailure("has applied commits");
    primary.kill();
    backup.close();
    stopLoad();

    BackupProcess promotion = startCommand("promote");
    try (var connection = connectToStandby()) {
      Conditions.waitUntil(
          WAIT_TIMEOUT, () -> connection.describeShards().getFirst().getPromoting());
    }
    promotion.close();
    long timestamp = promoteStandby();

    assertThat(timestamp)
        .isEqualTo(Archive.openArchive(new DirectoryTarget(archive)).listContent().getChangeEnd());
    Conditions.waitUntil(WAIT_TIMEOUT, () -> !follower.isRunning() && !secondFollower.isRunning());
    checkSaves(timestamp);
    assertThat(promoteStandby()).isEqualTo(timestamp);
  }

  @Test
  void switchoverLosesNothingAndLeavesThePrimaryFenced() throws Exception {
    runOn(standby, "standby", "fence", archive).assertFailure("--endpoints of the primary");
    runOn(primary, "standby", "fence", archive).parseJson();
    runOn(primary, "standby", "unfence").parseJson();
    waitUntilNewSaveIsApplied();
    follower.close();
    backup.close();
    assertFenceRefusesAGap();
    runOn(primary, "standby", "fence", archive, "--retry-timeout=3s")
        .assertFailure("lacks its last commits");
    backup.restart();
    runOn(primary, "standby", "fence", archive).parseJson();
    long timestamp = promoteStandby();
    primary.kill();
    primary.start(LocalCluster.START_TIMEOUT);
    stopLoad();

    assertWriteIsRefused(primary, "is fenced");
    assertThat(outcomesBySave.values())
        .allMatch(outcome -> outcome.getCommitTimestamp() <= timestamp);
    checkSaves(timestamp);
  }

  @Test
  @DetectsMutation(
      name = "standby-fence-gap",
      rule = "A fence needs evidence that the standby has passed each gap of the archive.")
  void fenceRefusesAGapUntilAStandbyHasPassedIt() throws Exception {
    Archive opened = Archive.openArchive(new DirectoryTarget(archive));
    backup.close();
    runOn(primary, "feed", "delete", opened.feedName()).parseJson();
    backup.restart();
    Conditions.waitUntil(
        WAIT_TIMEOUT,
        () -> {
          List<Range<Long>> intervals = opened.listContent().listRestorableIntervals();
          return intervals.size() == 2
              && opened.readNewestFile().end() > intervals.getLast().lowerEndpoint();
        });

    runOn(primary, "standby", "fence", archive).assertFailure("nothing was changed");
    runFenceWithStandby().assertFailure("The standby has not passed it");
    standby = startCluster("second-standby", 2);
    follower = startCommand("follow");
    waitUntilNewSaveIsApplied();
    runFenceWithStandby().parseJson();
    long timestamp = promoteStandby();
    stopLoad();
    checkSaves(timestamp);
  }

  private BackupFixture.Result runFenceWithStandby() {
    String endpoints = String.join(",", standby.getEndpoints());
    return runOn(primary, "standby", "fence", archive, "--standby-endpoints", endpoints);
  }

  @Test
  @DetectsMutation(
      name = "standby-unfence-mark",
      rule = "A primary stays fenced once the archive shows a promotion.")
  @DetectsMutation(name = "standby-promotion-mark", rule = "A promotion marks the archive.")
  void unfenceRefusesAfterAPromotion() throws Exception {
    runOn(primary, "feed", "create", "consumer").parseJson();
    runOn(primary, "standby", "fence", archive).parseJson();
    assertThat(runOn(primary, "feed", "read", "consumer").exitCode()).isZero();
    promoteStandby();
    runOn(primary, "standby", "fence", archive).parseJson();
    backup.close();

    runOn(primary, "standby", "unfence").assertFailure("has been promoted");
    Path movedArchive = Files.move(archive, directory.resolve("moved"));
    runOn(primary, "standby", "unfence").assertFailure("cannot check");
    runOn(primary, "standby", "unfence", movedArchive).assertFailure("has been promoted");
    assertWriteIsRefused(primary, "is fenced");

    runOn(primary, "standby", "unfence", movedArchive, "--force").parseJson();
    assertThat(listTakeovers(movedArchive)).isEmpty();
    waitUntilNewSave();
  }

  @Test
  void backupFencesAPrimaryThatReturnsAfterAPromotion() throws Exception {
    primary.kill();
    promoteStandby();
    primary.start(LocalCluster.START_TIMEOUT);

    try (var connection = new ClusterConnection(primary.createClientOptions(), WAIT_TIMEOUT, 1)) {
      Conditions.waitUntil(
          WAIT_TIMEOUT,
          () -> connection.describeShards().stream().allMatch(s -> s.getFenceEpoch() % 2 == 1));
    }
    assertWriteIsRefused(primary, "is fenced");
    runOn(primary, "standby", "unfence").assertFailure("has been promoted");
  }

  /** Like the previous test, but the backup was lost with the primary and has not returned. */
  @Test
  void primaryThatReturnsWithoutItsBackupConfirmsNoCommitAfterAPromotion() throws Exception {
    stopLoad();
    primary.kill();
    backup.close();
    promoteStandby();
    assertThat(listTakeovers(archive)).isNotEmpty();
    Conditions.waitUntil(WAIT_TIMEOUT, () -> runAdd(standby).exitCode() == 0);
    primary.start(LocalCluster.START_TIMEOUT);

    var result = new AtomicReference<BackupFixture.Result>();
    Conditions.waitUntil(
        "the old primary confirms a commit or reports its fence",
        WAIT_TIMEOUT,
        () -> {
          result.set(runAdd(primary));
          return result.get().exitCode() == 0 || result.get().output().contains("is fenced");
        });

    KnownBug.expectFailure(
        "W470", "COMMITTED", () -> assertThat(result.get().output()).contains("is fenced"));
  }

  private static BackupFixture.Result runAdd(LocalCluster cluster) {
    return runOn(cluster, "add", "counter", "--delta=1");
  }

  @Test
  @DetectsMutation(
      name = "standby-fence-rehearsal",
      rule = "After any promotion, a fence needs evidence that another standby follows.")
  void rehearsalLeavesThePrimaryServingAndIsNoSwitchover() throws Exception {
    runOn(standby, "standby", "promote", archive, "--rehearsal").parseJson();
    promoteStandby();

    assertThat(listTakeovers(archive)).isEmpty();
    runOn(primary, "standby", "fence", archive).assertFailure("gets no later commits");
    waitUntilNewSave();

    new PromotionMarks(Archive.openArchive(new DirectoryTarget(archive)))
        .writeMark("other", /* isRehearsal= */ false, findNewestCommitTimestamp() - 1);
    runOn(primary, "standby", "fence", archive).assertFailure("began earlier");
  }

  private static List<String> listTakeovers(Path location) throws Exception {
    return new PromotionMarks(Archive.openArchive(new DirectoryTarget(location))).listTakeovers();
  }

  private void waitUntilNewSave() throws Exception {
    long previousTimestamp = findNewestCommitTimestamp();
    Conditions.waitUntil(WAIT_TIMEOUT, () -> findNewestCommitTimestamp() > previousTimestamp);
  }

  /** The backup and the writers keep the cluster map from before the splits. */
  @Test
  void switchoverAfterTwoSplitsLosesNothing() throws Exception {
    runOn(standby, "cluster", "split", "--shards=6").assertFailure("standby");
    runOn(primary, "cluster", "split", "--shards=12").assertFailure("doubles the present 4 to 8");
    runOn(primary, "cluster", "split", "--shards=8").parseJson();
    runOn(primary, "cluster", "split", "--shards=16").parseJson();
    waitUntilNewSaveIsApplied();
    runOn(primary, "standby", "fence", archive).parseJson();
    long timestamp = promoteStandby();
    stopLoad();

    List<KeyRecord> records = readRecords(primary);
    assertThat(records).hasSize(2 * WRITER_COUNT + 1);
    assertThat(readRecords(standby)).containsExactlyInAnyOrderElementsOf(records);
    checkSaves(timestamp);
  }

  private void assertFenceRefusesAGap() throws Exception {
    ChangeFile newestFile = Archive.openArchive(new DirectoryTarget(archive)).readNewestFile();
    List<ChangeFile> files =
        Archive.openArchive(new DirectoryTarget(archive)).listContent().getChangeFiles();
    Path file = archive.resolve(files.get(files.indexOf(newestFile) - 1).formatName());
    Path movedFile = Files.move(file, directory.resolve("moved"));
    runOn(primary, "standby", "fence", archive).assertFailure(file + " is missing");
    try (var connection = new ClusterConnection(primary.createClientOptions(), WAIT_TIMEOUT, 1)) {
      assertThat(connection.describeShards()).allMatch(state -> state.getFenceEpoch() % 2 == 0);
    }
    Files.move(movedFile, file);
  }

  /** Expects the saves up to timestamp, whole. Then resends all, and expects each at most once. */
  private void checkSaves(long timestamp) throws Exception {
    long acknowledgedCount =
        outcomesBySave.values().stream()
            .filter(outcome -> isCommittedUpTo(outcome, timestamp))
            .count();
    long unknownCount =
        outcomesBySave.values().stream()
            .filter(outcome -> outcome.getStatus() == TransactionStatus.UNKNOWN)
            .count();
    assertThat(countWholeSaves()).isBetween(acknowledgedCount, acknowledgedCount + unknownCount);
    long committedCount = 0;
    try (var connection = connectToStandby()) {
      for (var save : outcomesBySave.entrySet()) {
        Outcome outcome = connection.execute(save.getKey()).getOutcome();
        if (isCommittedUpTo(save.getValue(), timestamp)) {
          assertThat(outcome.getCommitTimestamp()).isEqualTo(save.getValue().getCommitTimestamp());
        }
        committedCount += outcome.getStatus() == TransactionStatus.COMMITTED ? 1 : 0;
      }
    }
    assertThat(countWholeSaves()).isEqualTo(committedCount);
  }

  /** A request that times out has another message, but none may commit. */
  private static void assertWriteIsRefused(LocalCluster cluster, String expectedText)
      throws Exception {
    Conditions.waitUntil(
        WAIT_TIMEOUT,
        () -> {
          BackupFixture.Result result =
              runOn(cluster, "add", "counter", "--delta=1", "--timeout=1s");
          assertThat(result.exitCode()).isNotZero();
          return result.output().contains(expectedText);
        });
  }

  private static boolean isCommittedUpTo(Outcome outcome, long timestamp) {
    return outcome.getStatus() == TransactionStatus.COMMITTED
        && outcome.getCommitTimestamp() <= timestamp;
  }

  private List<KeyRecord> readRecords(LocalCluster cluster) throws Exception {
    Path copy = directory.resolve("copy-" + System.nanoTime());
    runOn(cluster, "backup", copy).parseJson();
    return BackupFixture.readContent(copy, null, directory).getRecordsList();
  }

  private long countWholeSaves() throws Exception {
    List<KeyRecord> records = readRecords(standby);
    long total = records.stream().mapToLong(KeyRecord::getCounter).sum();
    assertThat(records.stream().mapToLong(KeyRecord::getEntriesCount).sum()).isEqualTo(total);
    return total;
  }

  private void writeSaves(CedartxClient client, String user) {
    while (!isLoadStopped) {
      var save =
          CommitRequest.newBuilder()
              .setId(client.generateId(user))
              .addSteps(
                  Steps.put(
                      Steps.key(user, "note"),
                      ByteString.copyFromUtf8("text".repeat(100)),
                      Versions.ANY))
              .addSteps(Steps.add(Steps.key("counter", ""), 1))
              .addSteps(Steps.append(Steps.key("progress/" + user, ""), ByteString.EMPTY));
      Request request = Request.newBuilder().setCommit(save).build();
      outcomesBySave.put(request, client.execute(request).join().getOutcome());
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  private void stopLoad() throws Exception {
    isLoadStopped = true;
    for (Future<?> writer : writers) {
      writer.get();
    }
  }

  /** Returns the timestamp of that save. */
  private long waitUntilNewSaveIsApplied() throws Exception {
    waitUntilNewSave();
    long timestamp = findNewestCommitTimestamp();
    try (var connection = connectToStandby()) {
      Conditions.waitUntil(
          WAIT_TIMEOUT,
          () ->
              connection.describeShards().stream()
                  .map(MaintenanceState::getStandbyPosition)
                  .allMatch(position -> position.getCommitTimestamp() > timestamp));
    }
    return timestamp;
  }

  private long findNewestCommitTimestamp() {
    return outcomesBySave.values().stream().mapToLong(Outcome::getCommitTimestamp).max().orElse(0);
  }

  private long promoteStandby() {
    return runOn(standby, "standby", "promote", archive).parseJson().get("timestamp").asLong();
  }

  private ClusterConnection connectToStandby() throws InterruptedException {
    return new ClusterConnection(standby.createClientOptions(), WAIT_TIMEOUT, 1);
  }

  private BackupProcess startCommand(String name) throws Exception {
    return addResource(new BackupProcess(List.of("standby", name), standby, List.of(), archive));
  }

  private LocalCluster startCluster(String name, int shardCount) throws Exception {
    LocalCluster cluster = createCluster(directory.resolve(name), 1, shardCount);
    resources.add(cluster::kill);
    cluster.start(LocalCluster.START_TIMEOUT);
    return cluster;
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }
}
