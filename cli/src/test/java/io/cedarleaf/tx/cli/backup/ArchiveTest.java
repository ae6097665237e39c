package io.cedarleaf.tx.cli.backup;

import static io.cedarleaf.tx.cli.backup.BackupFixture.runCommand;
import static io.cedarleaf.tx.cli.backup.BackupFixture.runOn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.collect.Range;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.CommitTimes;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.DateCorrection;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StandbyStart;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.client.RequestInterceptor;
import io.cedarleaf.tx.testing.Conditions;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.maintenance.ChangeWindow;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads an archive that the test writes, whose full backup is at timestamp 100. */
class ArchiveTest {
  private static final Key COUNTER = Steps.key("p", "counter");
  private static final Key LOG = Steps.key("p", "log");

  @TempDir Path directory;
  private Path path;
  private Archive archive;

  @BeforeEach
  void createArchive() throws IOException {
    path = directory.resolve("archive");
    archive = Archive.openForWriting(new DirectoryTarget(path), "cluster");
  }

  @Test
  @DetectsMutation(
      name = "archive-overlap",
      rule = "A restore skips the changes that its full backup or an earlier file has.")
  void overlappingFilesCountEachChangeOnce() throws Exception {
    writeFullBackup(createCounter(95, 1));
    writeChanges(90, 120, createAdd(95), createAdd(110));
    writeChanges(105, 140, createAdd(110), createAdd(130), createAdd(135));

    assertThat(readRecords(130)).containsExactly(createCounter(130, 3));
    assertThat(readRecords(100)).containsExactly(createCounter(95, 1));
  }

  @Test
  @DetectsMutation(
      name = "archive-range-deletion",
      rule = "A restore drops the changes that precede a range deletion of their key.")
  void rangeDeletionRemovesOnlyEarlierWrites() throws Exception {
    writeFullBackup(createCounter(95, 1));
    FeedTransaction deletion =
        createAdd(120).toBuilder()
            .addChanges(0, ItemRange.ofPrefix("p", "c").createDeletion())
            .build();
    writeChanges(
        100,
        140,
        createAdd(110),
        deletion,
        createTransaction(130, ItemRange.ofPrefix("p", "").createDeletion()));

    assertThat(readRecords(125)).containsExactly(createCounter(120, 1));
    assertThat(readRecords(130)).isEmpty();
  }

  @Test
  void restoresAPageThatHasEachKeyTwice() throws Exception {
    writeFullBackup(createCounter(95, 1));
    FeedTransaction.Builder transaction = createAdd(120).toBuilder();
    for (int index = 0; index < 8_000; index++) {
      String prefix = index + "k".repeat(4_080);
      transaction.addChanges(ItemRange.ofPrefix("other/" + index, prefix).createDeletion());
    }
    assertThat(transaction.build().getSerializedSize()).isGreaterThan(Limits.MAX_MESSAGE_BYTES);
    writeChanges(100, 140, transaction.build());

    assertThat(readRecords(130)).containsExactly(createCounter(120, 2));
  }

  @Test
  void longLogPassesThroughInParts() throws Exception {
    List<LogEntry> entries = LongStream.range(91, 111).mapToObj(ArchiveTest::createEntry).toList();
    var log =
        KeyRecord.newBuilder()
            .setKey(LOG)
            .setKind(RecordKind.LOG)
            .setVersion(Versions.ofTimestamp(100));
    writeFullBackup(
        log.clone()
            .addAllEntries(entries.subList(5, 10))
            .setCursor(ByteString.copyFromUtf8("more"))
            .build(),
        log.clone().addAllEntries(entries.subList(0, 5)).build());
    List<FeedTransaction> changes = new ArrayList<>();
    for (LogEntry entry : entries.subList(10, 20)) {
      changes.add(
          createTransaction(
              entry.getCommitTimestamp(),
              Change.newBuilder()
                  .setOperation(Operation.APPEND)
                  .setKey(LOG)
                  .setValue(entry.getValue())));
    }
    EntryPosition through = EntryPositions.of(entries.get(2));
    changes.add(
        createTransaction(
            115, Change.newBuilder().setOperation(Operation.TRIM).setKey(LOG).setThrough(through)));
    writeChanges(100, 120, changes.toArray(FeedTransaction[]::new));

    assertThat(readRecords(120))
        .containsExactly(
            log.setVersion(Versions.ofTimestamp(115))
                .addAllEntries(entries.subList(3, 20))
                .setTrimmedThrough(through)
                .build());
  }

  @Test
  @DetectsMutation(
      name = "archive-coverage",
      rule = "A restore needs every change from its full backup to its time.")
  void missingFileIsRefusedByName() throws Exception {
    writeFullBackup();
    writeChanges(100, 110);
    writeChanges(10_000, 20_000, createAdd(15_000));
    String missingName = new ChangeFile(110, 10_000).formatName();

    runCommand("export", directory.resolve("out"), "--from", path)
        .assertFailure(missingName + " is missing");
    runCommand("backup", "--verify", path).assertFailure(missingName + " is missing");
    assertThat(runCommand("backup", "--status", path).exitCode()).isOne();
    assertThat(readRecords(110)).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "archive-newest-file",
      rule = "An archive that lacks its newest change file is refused.")
  void missingNewestFileIsRefusedByName() throws Exception {
    writeFullBackup();
    writeChanges(100, 10_000, createAdd(105));
    writeChanges(10_000, 20_000, createAdd(15_000));

    assertDeletionIsRefused(new ChangeFile(10_000, 20_000).formatName());
    assertThat(runCommand("backup", "--status", path).exitCode()).isOne();
    assertThat(readRecords(10_000)).containsExactly(createCounter(105, 1));
  }

  @Test
  @DetectsMutation(
      name = "archive-missing-manifest",
      rule = "An archive that lacks the manifest of a complete full backup is refused.")
  void missingManifestIsRefusedByName() throws Exception {
    writeFullBackup();
    writeChanges(100, 110, createAdd(105));

    assertDeletionIsRefused(formatManifestName(100));
    assertDeletionIsRefused(Archive.FILE_NAME);
  }

  @Test
  @DetectsMutation(
      name = "archive-file-hash",
      rule = "A restore refuses a change file that is truncated or misplaced.")
  void damagedFileIsRefusedByName() throws Exception {
    writeFullBackup();
    writeChanges(100, 110, createAdd(105));
    writeChanges(110, 120, createAdd(115));
    Path file = path.resolve(new ChangeFile(100, 110).formatName());
    byte[] original = Files.readAllBytes(file);
    List<byte[]> variants = new ArrayList<>();
    variants.add(Files.readAllBytes(path.resolve(new ChangeFile(110, 120).formatName())));
    for (int index = 0; index < original.length; index++) {
      variants.add(Arrays.copyOf(original, index));
      variants.add(original.clone());
      variants.getLast()[index] ^= 1;
    }

    for (byte[] damaged : variants) {
      Files.write(file, damaged);
      assertThatThrownBy(() -> new ChangeFile(100, 110).readTransactions(archive, _ -> {}))
          .hasMessageContaining(file + " is damaged");
    }
    runCommand("backup", "--verify", path).assertFailure(file + " is damaged");
    runCommand("export", directory.resolve("out"), "--from", path)
        .assertFailure(file + " is damaged");
    assertThat(directory).isDirectoryNotContaining(entry -> !entry.equals(path));
  }

  @Test
  @DetectsMutation(
      name = "archive-started-point",
      rule = "A rerun of a restore uses the full backup that it began with.")
  void rerunKeepsItsFullBackup() throws Exception {
    writeFullBackup();
    writeChanges(100, 140, createAdd(110));
    String id = RestorePoint.selectPoint(archive.target(), null).computeId();
    writeFullBackup(120, createCounter(110, 1));

    assertThat(RestorePoint.selectStartedPoint(archive, id).computeId()).isEqualTo(id);
  }

  @Test
  @DetectsMutation(name = "standby-overlap", rule = "A standby skips what an earlier file has.")
  @DetectsMutation(
      name = "standby-verification",
      rule = "A promotion reads its files before it decides on its timestamp.")
  void standbyReadsEachChangeOnceAndRefusesDamage() throws Exception {
    writeFullBackup(createCounter(95, 1));
    writeChanges(100, 105);
    LocalCluster cluster = BackupFixture.createCluster(directory.resolve("standby"), 1, 1);
    try {
      cluster.start(LocalCluster.START_TIMEOUT);
      runOn(cluster, "standby", "promote", path).assertFailure("is not a standby");
      try (var connection =
          new ClusterConnection(cluster.createClientOptions(), LocalCluster.START_TIMEOUT, 1)) {
        new Standby(connection, archive, new PrintWriter(Writer.nullWriter()))
            .loadShards(directory);
      }
      writeChanges(105, 120, createAdd(110));
      writeChanges(107, 140, createAdd(110), createAdd(130));
      writeChanges(140, 160, createAdd(150));
      Path file = path.resolve(new ChangeFile(140, 160).formatName());
      Files.writeString(file, "");
      runOn(cluster, "standby", "promote", path).assertFailure(file + " is damaged");
      Files.delete(file);
      runOn(cluster, "standby", "promote", path).assertFailure(file + " is missing");
      try (var connection =
          new ClusterConnection(cluster.createClientOptions(), LocalCluster.START_TIMEOUT, 1)) {
        assertThat(connection.describeShards()).noneMatch(MaintenanceState::getPromoting);
        assertThat(
                new Standby(connection, archive, new PrintWriter(Writer.nullWriter()))
                    .promoteCluster(140L))
            .isEqualTo(140);
      }

      assertThat(runOn(cluster, "get", "p", "counter").output()).contains("\"value\":\"3\"");
    } finally {
      cluster.kill();
    }
  }

  @Test
  @DetectsMutation(
      name = "standby-earlier-promotion",
      rule = "A promotion serves no commit above --at, whatever an interrupted one has chosen.")
  void promotionRefusesATimeBelowThatOfAnInterruptedOne() throws Exception {
    writeFullBackup();
    writeChanges(100, 105);
    LocalCluster cluster = BackupFixture.createCluster(directory.resolve("standby"), 1, 1);
    try {
      cluster.start(LocalCluster.START_TIMEOUT);
      try (var connection =
          new ClusterConnection(cluster.createClientOptions(), LocalCluster.START_TIMEOUT, 1)) {
        var errors = new PrintWriter(Writer.nullWriter());
        var standby = new Standby(connection, archive, errors);
        standby.loadShards(directory);
        writeChanges(105, 140, createAdd(110), createAdd(130));
        new Restorer(connection, connection.describeShards().getFirst().getBackupId(), errors)
            .sendToShard(0, RestoreRequest.newBuilder().setPromoteTimestamp(140));

        assertThatThrownBy(() -> standby.promoteCluster(120L))
            .hasMessageContaining("another promotion has already chosen");
        assertThat(connection.describeShards()).allMatch(MaintenanceState::getRestoring);
        assertThat(standby.promoteCluster(null)).isEqualTo(140);
      }
    } finally {
      cluster.kill();
    }
  }

  @Test
  void followerJoinsALoadThatBeganAtAnotherTime() throws Exception {
    runOnNewCluster(
        connection -> {
          Callable<?> secondFollower =
              () -> {
                writeChanges(105, 140, createAdd(110));
                createStandby(connection).loadShards(directory);
                return 0;
              };
          createStandby(connection, "Loading every commit", secondFollower).loadShards(directory);

          assertThat(ChangeWindow.findHighestTimestamp(connection.describeShards())).isEqualTo(140);
        });
  }

  @Test
  void standbyFollowsOnIfItPassesTheTimeOfAPromotionDuringTheVerification() throws Exception {
    runOnNewCluster(
        connection -> {
          passTimeDuringPromotion(connection, "Verifying");
          assertThat(connection.describeShards()).noneMatch(MaintenanceState::getPromoting);
        });
  }

  @Test
  @DetectsMutation(
      name = "standby-resume",
      rule = "A promotion that finds its time passed lets the stopped shards follow again.")
  void standbyFollowsOnIfItPassesTheTimeOfAPromotionJustBeforeTheStop() throws Exception {
    runOnNewCluster(
        connection -> {
          passTimeDuringPromotion(connection, "Stopping");
          assertThat(connection.describeShards()).noneMatch(MaintenanceState::getPromoting);
          assertThat(createStandby(connection).promoteCluster(null)).isEqualTo(140);
        });
  }

  @Test
  @DetectsMutation(
      name = "standby-fence-promoted",
      rule = "A fence refuses a standby whose promotion has chosen a timestamp.")
  void standbyWithAPromotionTimestampDoesNotCountAsFollowing() throws Exception {
    runOnNewCluster(
        connection -> {
          Standby standby = createStandby(connection);
          standby.loadShards(directory);
          String id = connection.describeShards().getFirst().getBackupId();
          var restorer = new Restorer(connection, id, new PrintWriter(Writer.nullWriter()));
          assertThat(standby.readTimestamp()).isEqualTo(105);
          restorer.sendToAllShards(RestoreRequest.newBuilder().setPromoteTimestamp(0));
          assertThatThrownBy(standby::readTimestamp).hasMessageContaining("has begun");

          restorer.sendToShard(0, RestoreRequest.newBuilder().setPromoteTimestamp(105));
          assertThatThrownBy(standby::readTimestamp).hasMessageContaining("has already chosen");
          standby.promoteCluster(null);
          assertThatThrownBy(standby::readTimestamp).hasMessageContaining("has already chosen");
        });
  }

  /** Release 0.8.0 begins a standby with this ID. */
  @Test
  void standbyWhoseIdNamesAReplacedFeedCanBePromoted() throws Exception {
    runOnNewCluster(
        connection -> {
          archive = archive.replaceFeed(105);
          try (RestorePoint point = RestorePoint.selectPoint(archive.target(), null)) {
            String id = "standby:" + archive.feedName() + ":" + point.computeId();
            new Restorer(connection, id, new PrintWriter(Writer.nullWriter()))
                .loadPoint(point, directory);
          }
          createStandby(connection).loadShards(directory);
          writeChanges(105, 140);

          assertThat(createStandby(connection).promoteCluster(null)).isEqualTo(140);
        });
  }

  /** An accepted data loss can return shard 1 to this state. */
  @Test
  @DetectsMutation(
      name = "standby-own-load",
      rule = "A shard without a position is loaded, whatever the others have.")
  void shardWithoutAPositionIsLoadedAgain() throws Exception {
    runOnNewCluster(
        connection -> {
          var errors = new PrintWriter(Writer.nullWriter());
          KeyRecord counter = createCounterOfShard(connection, 1);
          writeFullBackup(100, counter);
          try (RestorePoint point = RestorePoint.selectPoint(archive.target(), null)) {
            var restorer =
                new Restorer(
                    connection, "standby:" + archive.getName() + ":" + point.computeId(), errors);
            restorer.sendToAllShards(
                RestoreRequest.newBuilder().setBeginSnapshot(point.computeSnapshot()));
            restorer.sendToShard(
                0,
                RestoreRequest.newBuilder().setFollow(StandbyStart.newBuilder().setTimestamp(105)));
          }

          assertThatThrownBy(() -> createStandby(connection).promoteCluster(null))
              .hasMessageContaining("has not finished");
          createStandby(connection).loadShards(directory);
          assertThat(connection.describeShards()).allMatch(MaintenanceState::hasStandbyPosition);
          createStandby(connection).promoteCluster(null);
          assertThat(connection.client.read(List.of(counter.getKey())).get().getRecordsList())
              .containsExactly(counter);
        });
  }

  @Test
  @DetectsMutation(
      name = "restore-expected-loss-term",
      rule = "A restore finishes a shard only in the loss term in which it has loaded it.")
  void restoreDoesNotFinishAShardThatHasLostPages() throws Exception {
    runOnNewCluster(
        connection -> {
          try (RestorePoint point = RestorePoint.selectPoint(archive.target(), null)) {
            var restorer =
                new Restorer(connection, point.computeId(), new PrintWriter(Writer.nullWriter()));
            List<MaintenanceState> states = new ArrayList<>(restorer.loadPoint(point, directory));
            states.set(1, states.get(1).toBuilder().setLossTerm(1).build());

            assertThatThrownBy(
                    () ->
                        restorer.finishRestore(
                            RestoreFinish.newBuilder(), point.readExpiryDates(), states))
                .hasMessageContaining("run the command again");
            assertThat(connection.describeShards().get(1).getRestoring()).isTrue();
          }
        });
  }

  @Test
  @DetectsMutation(
      name = "standby-shutdown",
      rule = "A terminated follower leaves all shards at one timestamp.")
  void terminatedFollowerCompletesItsWindow() throws Exception {
    var hasSentBatch = new CountDownLatch(1);
    var release = new CompletableFuture<Void>();
    runOnNewCluster(
        (request, next) -> {
          MaintenanceRequest maintenance = request.getMaintenance();
          if (maintenance.getRestore().hasApply() && maintenance.getShard() == 1) {
            hasSentBatch.countDown();
            return release.thenCompose(_ -> next.apply(request));
          }
          return next.apply(request);
        },
        connection -> {
          Standby standby = createStandby(connection);
          standby.loadShards(directory);
          writeChanges(105, 140);
          ExecutorService executor = Executors.newSingleThreadExecutor();
          var shutdownHook = new Thread(standby::stopAfterWindow);
          try {
            var _ =
                executor.submit(
                    () -> {
                      standby.followArchive(directory);
                      return 0;
                    });
            assertThat(hasSentBatch.await(2, TimeUnit.MINUTES)).isTrue();
            shutdownHook.start();
            assertThat(shutdownHook.join(Duration.ofSeconds(1))).isFalse();
            release.complete(null);
            shutdownHook.join();

            assertThat(createStandby(connection).readTimestamp()).isEqualTo(140);
          } finally {
            release.complete(null);
            executor.shutdownNow();
          }
        });
  }

  @Test
  void standbyThatStoppedWithinAPrunedFileCanBePromoted() throws Exception {
    runOnNewCluster(
        connection -> {
          passTimeDuringPromotion(connection, "Verifying");
          writeChanges(140, 160);
          writeFullBackup(150);
          archive.deleteFiles(archive.listContent().listObsoleteFiles(150));

          KnownBug.expectFailure(
              "H311",
              "use 'cedartx restore'",
              () ->
                  assertThatCode(() -> createStandby(connection).promoteCluster(140L))
                      .doesNotThrowAnyException());
        });
  }

  private static KeyRecord createCounterOfShard(ClusterConnection connection, int shard) {
    String partition =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(Integer::toString)
            .filter(name -> connection.getShardMap().getShard(name) == shard)
            .findFirst()
            .orElseThrow();
    return createCounter(95, 1).toBuilder().setKey(Steps.key(partition, "")).build();
  }

  /** Applies a follower's batch when a promotion to an earlier time prints message. */
  private void passTimeDuringPromotion(ClusterConnection connection, String message)
      throws Exception {
    createStandby(connection).loadShards(directory);
    writeChanges(105, 140);
    var restorer =
        new Restorer(
            connection,
            connection.describeShards().getFirst().getBackupId(),
            new PrintWriter(Writer.nullWriter()));
    var batch =
        ChangeBatch.newBuilder()
            .setStart(FeedPosition.createBoundAbove(105))
            .setEnd(FeedPosition.createBoundAbove(140));
    Standby standby =
        createStandby(
            connection,
            message,
            () -> restorer.sendToShard(0, RestoreRequest.newBuilder().setApply(batch)));
    assertThatThrownBy(() -> standby.promoteCluster(120L))
        .hasMessageContaining("has applied commits");
  }

  private void runOnNewCluster(ThrowingConsumer<ClusterConnection> test) throws Exception {
    runOnNewCluster((request, next) -> next.apply(request), test);
  }

  private void runOnNewCluster(
      RequestInterceptor interceptor, ThrowingConsumer<ClusterConnection> test) throws Exception {
    writeFullBackup();
    writeChanges(100, 105);
    LocalCluster cluster = BackupFixture.createCluster(directory.resolve("standby"), 1, 2);
    try {
      cluster.start(LocalCluster.START_TIMEOUT);
      try (var connection =
          new ClusterConnection(
              cluster.createClientOptions().withInterceptor(interceptor),
              LocalCluster.START_TIMEOUT,
              1)) {
        test.accept(connection);
      }
    } finally {
      cluster.kill();
    }
  }

  @Test
  @DetectsMutation(
      name = "standby-dismissed-takeover",
      rule = "A continuous backup does not undo an unfence that has dismissed the promotion.")
  void backupDoesNotFenceForADismissedTakeover() throws Exception {
    var marks = new PromotionMarks(archive);
    marks.writeMark("standby", /* isRehearsal= */ false, 0);
    runOnNewCluster(
        (request, next) -> {
          if (request.getMaintenance().hasDescribe()) {
            synchronized (marks) {
              assertThatCode(marks::dismissTakeovers).doesNotThrowAnyException();
            }
          }
          return next.apply(request);
        },
        connection -> {
          var errors = new PrintWriter(Writer.nullWriter());
          new PromotionMonitor(connection, archive, Duration.ZERO, errors).fenceIfReplaced();

          assertThat(connection.describeShards()).allMatch(state -> state.getFenceEpoch() == 0);
        });
  }

  /** The replies lack loss_term while the test simulates cluster version 1. */
  @Test
  @DetectsMutation(
      name = "restore-needs-loss-term",
      rule = "No load begins on a cluster that could not notice a data loss during it.")
  void standbyAtVersion1WaitsForItsFinalization() throws Exception {
    var isVersion1 = new AtomicBoolean(true);
    var outcomes = new ConcurrentLinkedQueue<StoredOutcome>();
    runOnNewCluster(
        (request, next) -> {
          request.getMaintenance().getRestore().getApply().getTransactionsList().stream()
              .map(FeedTransaction::getOutcome)
              .forEach(outcomes::add);
          return next.apply(request)
              .thenApply(response -> isVersion1.get() ? removeLossTerm(response) : response);
        },
        connection -> {
          Standby standby = createStandby(connection);
          assertThatThrownBy(() -> standby.loadShards(directory))
              .isInstanceOf(ClusterConnection.OutageException.class)
              .hasMessageContaining("cluster upgrade finalize");
          isVersion1.set(false);
          standby.loadShards(directory);

          isVersion1.set(true);
          passTimeDuringPromotion(connection, "Stopping");
          assertThat(connection.describeShards()).allMatch(MaintenanceState::getPromoting);
          isVersion1.set(false);
          assertThatThrownBy(() -> standby.promoteCluster(120L)).hasMessageContaining("applied");
          assertThat(connection.describeShards()).noneMatch(MaintenanceState::getPromoting);

          isVersion1.set(true);
          var abort =
              StoredOutcome.newBuilder()
                  .setId(TransactionIds.createId(0, 1))
                  .setAbort(Outcome.newBuilder().setStatus(TransactionStatus.ABORTED));
          writeChanges(
              140,
              160,
              FeedTransaction.newBuilder()
                  .setId(abort.getId())
                  .setCommitTimestamp(150)
                  .setOutcome(abort.setAbortTimestamp(150).setAbortDelay(7))
                  .build());
          standby.promoteCluster(null);
          assertThat(outcomes).containsOnly(abort.setAbortTimestamp(157).clearAbortDelay().build());
        });
  }

  @Test
  void standbyAtVersion1FollowsOnIfItPassesTheTimeOfAPromotion() throws Exception {
    var isVersion1 = new AtomicBoolean();
    runOnNewCluster(
        (request, next) ->
            next.apply(request)
                .thenApply(response -> isVersion1.get() ? removeLossTerm(response) : response),
        connection -> {
          createStandby(connection).loadShards(directory);
          isVersion1.set(true);
          passTimeDuringPromotion(connection, "Stopping");
          List<MaintenanceState> states = connection.describeShards();

          KnownBug.expectFailure(
              "H155",
              "promoting: true",
              () -> assertThat(states).noneMatch(MaintenanceState::getPromoting));
        });
  }

  private static Response removeLossTerm(Response response) {
    return response.hasMaintenanceState()
        ? response.toBuilder()
            .setMaintenanceState(response.getMaintenanceState().toBuilder().clearLossTerm())
            .build()
        : response;
  }

  @Test
  @DetectsMutation(
      name = "archive-bounded-pages",
      rule = "A continuous backup reads no transaction ahead that exceeds the size of a page.")
  void largeTransactionIsReadOnlyOnceItIsAwaited() throws Exception {
    var unboundedReadCount = new AtomicInteger();
    runOnNewCluster(
        (request, next) -> {
          if (request.hasReadFeed() && request.getReadFeed().getMaxTimestamp() == 0) {
            unboundedReadCount.incrementAndGet();
          }
          return next.apply(request);
        },
        connection -> {
          var client = connection.client.asBlocking();
          var feed = CreateFeedRequest.newBuilder().setName("feed").build();
          long start = client.getFeeds().create(feed).getStartTimestamp();
          byte[] value = new byte[Limits.MAX_FEED_PAGE_BYTES + 1];
          new Random(1).nextBytes(value);
          var put = Steps.put(COUNTER, ByteString.copyFrom(value), Versions.ANY);
          var commit = CommitRequest.newBuilder().setId(client.generateId("p")).addSteps(put);
          long end =
              connection
                  .execute(Request.newBuilder().setCommit(commit).build())
                  .getOutcome()
                  .getCommitTimestamp();
          var reader = new FeedPartReader(connection, "feed", 1);
          String position =
              new FeedPosition(1, 0, FeedPosition.createBoundAbove(start), null)
                  .formatPosition(connection.map.getClusterId(), "feed");

          assertThat(end).isGreaterThan(start);
          FeedPage page = reader.requestPage(position, end).waitForPage();
          assertThat(page.getTransactionsCount()).isZero();
          for (int count = 0; count < 1_000 && page.getTransactionsCount() == 0; count++) {
            int previousCount = unboundedReadCount.get();
            FeedPartCursor.PendingPage pending = reader.requestPage(page.getPosition(), end);
            assertThat(unboundedReadCount).hasValue(previousCount);
            page = pending.waitForPage();
          }
          assertThat(page.getTransactionsCount()).isOne();
        });
  }

  @Test
  @DetectsMutation(
      name = "standby-mark-retry",
      rule = "A promotion repeats the write of its mark through an outage of the archive.")
  @DetectsMutation(
      name = "standby-listing-after-mark",
      rule = "A promotion includes every file that a fence may have awaited before the mark.")
  void promotionWaitsForItsMarkAndIncludesTheFilesBeforeIt() throws Exception {
    var attemptCount = new AtomicInteger();
    var target =
        new InterceptedTarget(
            archive.target(),
            (operation, _) -> {
              // Two attempts fail, each twice with the mark's content and once without.
              if (operation.isWrite() && attemptCount.incrementAndGet() <= 6) {
                writeChanges(105, 140);
                throw new IOException("an injected error");
              }
            });
    runOnNewCluster(
        connection -> {
          createStandby(connection).loadShards(directory);
          var errors = new PrintWriter(Writer.nullWriter());
          var standby = new Standby(connection, Archive.openArchive(target), errors);

          assertThatCode(() -> assertThat(standby.promoteCluster(null)).isEqualTo(140))
              .doesNotThrowAnyException();
          var marks = new PromotionMarks(archive);
          assertThat(marks.listTakeovers()).hasSize(1);
          String standbyId = connection.map.getClusterId();
          assertThat(marks.hasAllCommits(standbyId, 140)).isTrue();
          writeChanges(140, 160, createAdd(141));
          assertThat(marks.hasAllCommits(standbyId, 160)).isFalse();
        });
  }

  /** The archive is a ZIP file, because no file permission binds a test that runs as root. */
  @Test
  void promotionDoesNotWaitForAReadOnlyArchiveInAnyLanguage() throws Exception {
    runOnNewCluster(
        connection -> {
          createStandby(connection).loadShards(directory);
          Path zipFile = directory.resolve("archive.zip");
          try (FileSystem zip = FileSystems.newFileSystem(zipFile, Map.of("create", true))) {
            for (String name : archive.target().listFiles()) {
              Path copy = zip.getPath("/archive", name);
              Files.createDirectories(copy.resolveSibling("").toAbsolutePath());
              Files.copy(path.resolve(name), copy);
            }
          }
          var failure = new FileSystemException("mark", null, "Die Operation ist nicht erlaubt");
          var errors = new StringWriter();
          try (var zip = FileSystems.newFileSystem(zipFile, Map.of("accessMode", "readOnly"))) {
            var target =
                new InterceptedTarget(
                    new DirectoryTarget(zip.getPath("/archive")),
                    (operation, _) -> {
                      if (operation.isWrite()) {
                        assertThat(errors.toString()).doesNotContain("Cannot mark the archive yet");
                        throw failure;
                      }
                    });
            var standby =
                new Standby(connection, Archive.openArchive(target), new PrintWriter(errors));

            assertThat(standby.promoteCluster(null)).isEqualTo(105);
          }

          assertThat(errors.toString()).contains("nothing will fence the old primary");
          assertThat(archive.target().isWriteDenied(failure)).isFalse();
          assertThat(archive.target().resolveDirectory("absent").isWriteDenied(failure)).isFalse();
        });
  }

  @Test
  void fullDiskGetsAnEmptyMarkThatProvesNoTimestamp() throws Exception {
    writeFullBackup();
    writeChanges(100, 105);
    var fullDisk =
        new InterceptedTarget.Interceptor() {
          @Override
          public void prepareOperation(InterceptedTarget.Operation operation, String name) {}

          @Override
          public void checkContent(String content) throws IOException {
            if (!content.isEmpty()) {
              throw new IOException("No space left on device");
            }
          }
        };
    var marks =
        new PromotionMarks(Archive.openArchive(new InterceptedTarget(archive.target(), fullDisk)));

    marks.writeMark("standby", /* isRehearsal= */ false, 105);

    assertThat(marks.listTakeovers()).containsExactly("standby");
    assertThat(marks.hasAllCommits("standby", 105)).isFalse();
    marks.dismissTakeovers();
    assertThat(marks.listTakeovers()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "standby-limit-mark",
      rule = "The mark of an interrupted promotion proves nothing after one at an earlier time.")
  void markOfInterruptedPromotionProvesNothingAfterOneAtAnEarlierTime() throws Exception {
    runOnNewCluster(
        connection -> {
          createStandby(connection).loadShards(directory);
          writeChanges(105, 140);
          var marks = new PromotionMarks(archive);
          String standbyId = connection.map.getClusterId();
          marks.writeMark(standbyId, /* isRehearsal= */ false, 140);
          assertThat(marks.hasAllCommits(standbyId, 140)).isTrue();

          assertThat(createStandby(connection).promoteCluster(120L)).isEqualTo(120);

          assertThat(marks.hasAllCommits(standbyId, 140)).isFalse();
        });
  }

  @Test
  void markThatArrivesDuringAPromotionAtAnEarlierTimeProvesNothing() throws Exception {
    runOnNewCluster(
        connection -> {
          createStandby(connection).loadShards(directory);
          writeChanges(105, 140, createAdd(130));
          var marks = new PromotionMarks(archive);
          String standbyId = connection.map.getClusterId();
          var target =
              new InterceptedTarget(
                  archive.target(),
                  (operation, _) -> {
                    if (operation.isWrite()) {
                      marks.writeMark(standbyId, /* isRehearsal= */ false, 140);
                    }
                  });
          var errors = new PrintWriter(Writer.nullWriter());

          new Standby(connection, Archive.openArchive(target), errors).promoteCluster(120L);
          assertThat(marks.hasAllCommits(standbyId, 140)).isFalse();

          // The state after a promotion that could not write its limit.
          archive.deleteFiles(
              archive.target().listFiles().stream()
                  .filter(name -> name.endsWith(".limit"))
                  .toList());
          assertThat(marks.hasAllCommits(standbyId, 140)).isTrue();
          assertThat(marks.hasAllCommits(standbyId, 140, /* maxTimestamp= */ 120)).isFalse();
          createStandby(connection).promoteCluster(null);
          assertThat(marks.hasAllCommits(standbyId, 140)).isFalse();
        });
  }

  @Test
  void promotionAfterARehearsalSaysThatItFencesNothing() throws Exception {
    runOnNewCluster(
        connection -> {
          var errors = new StringWriter();
          var standby = new Standby(connection, archive, new PrintWriter(errors));
          standby.loadShards(directory);
          standby.promoteCluster(null, /* isRehearsal= */ true);
          assertThat(errors.toString()).doesNotContain("nothing will fence");

          standby.promoteCluster(null);

          assertThat(errors.toString()).contains("nothing will fence the old primary");
          assertThat(new PromotionMarks(archive).listTakeovers()).isEmpty();
        });
  }

  @Test
  void rerunOfAPromotionMarksTheArchiveAfterAnInterruptedRehearsal() throws Exception {
    runOnNewCluster(
        connection -> {
          createStandby(connection).loadShards(directory);
          var marks = new PromotionMarks(archive);
          String standbyId = connection.map.getClusterId();
          marks.writeMark(standbyId, /* isRehearsal= */ true, 105);
          createStandby(connection).promoteCluster(null);
          // The state after a promotion that could not write its mark.
          archive.deleteFiles(List.of("promotion-" + standbyId + ".takeover"));
          assertThat(marks.listTakeovers()).isEmpty();

          createStandby(connection).promoteCluster(null);

          assertThat(marks.listTakeovers()).containsExactly(standbyId);
        });
  }

  @Test
  void rerunOfAPromotionMarksTheArchiveAfterADismissal() throws Exception {
    runOnNewCluster(
        connection -> {
          createStandby(connection).loadShards(directory);
          var marks = new PromotionMarks(archive);
          String standbyId = connection.map.getClusterId();
          marks.writeMark(standbyId, /* isRehearsal= */ false, 105);
          marks.dismissTakeovers();
          createStandby(connection).promoteCluster(null);
          // The state after a promotion that could not write its mark.
          archive.deleteFiles(List.of("promotion-" + standbyId + ".takeover"));

          createStandby(connection).promoteCluster(null);
          assertThat(marks.listTakeovers()).containsExactly(standbyId);

          marks.dismissTakeovers();
          assertThat(marks.listTakeovers()).isEmpty();
          createStandby(connection).promoteCluster(null);
          assertThat(marks.listTakeovers()).containsExactly(standbyId);
        });
  }

  @Test
  void fenceDoesNotTrustAStandbyWhosePromotionHasNoMarkYet() throws Exception {
    runOnNewCluster(
        connection -> {
          createStandby(connection).loadShards(directory);
          assertThat(createStandby(connection).readTimestamp()).isEqualTo(105);
          var checkCount = new AtomicInteger();
          var target =
              new InterceptedTarget(
                  archive.target(),
                  (operation, _) -> {
                    if (operation.isWrite() && checkCount.getAndIncrement() == 0) {
                      assertThatThrownBy(createStandby(connection)::readTimestamp)
                          .hasMessageContaining("a promotion of the standby has begun");
                    }
                  });
          var errors = new PrintWriter(Writer.nullWriter());

          new Standby(connection, Archive.openArchive(target), errors).promoteCluster(105L);

          assertThat(checkCount).hasPositiveValue();
        });
  }

  @Test
  void oneFailedWriteLeavesNoEmptyMark() throws Exception {
    writeFullBackup();
    writeChanges(100, 105);
    var hasFailed = new AtomicBoolean();
    var target =
        new InterceptedTarget(
            archive.target(),
            (operation, _) -> {
              if (operation.isWrite() && !hasFailed.getAndSet(true)) {
                throw new IOException("an injected error");
              }
            });
    var marks = new PromotionMarks(Archive.openArchive(target));

    marks.writeMark("standby", /* isRehearsal= */ false, 105);

    assertThat(marks.hasAllCommits("standby", 105)).isTrue();
  }

  @Test
  void limitAtTheTimestampOfAMarkKeepsItsProof() throws Exception {
    writeFullBackup();
    writeChanges(100, 140, createAdd(110));
    var marks = new PromotionMarks(archive);
    marks.writeMark("standby", /* isRehearsal= */ false, 120);
    marks.writeLimitMark("standby", 120);
    marks.writeLimitMark("other", 105);

    assertThat(marks.hasAllCommits("standby", 140)).isTrue();
  }

  /** The primary's clocks step 8 h forward once the standby has a value with a TTL of 2 h. */
  @Test
  void copiesKeepTheDateOfExpiryOfLaggingTimestamps() throws Exception {
    long hour = Timestamps.toInterval(Duration.ofHours(1));
    runOnNewCluster(
        connection -> {
          long date = connection.fetchTimestamp();
          long version = date - 8 * hour;
          Change.Builder put =
              Change.newBuilder()
                  .setOperation(Operation.PUT)
                  .setKey(Steps.key("p", "session"))
                  .setExpiresAt(version + 2 * hour);
          writeChanges(105, version + 2, createTransaction(version, put));
          createStandby(connection).loadShards(directory);
          var state = MaintenanceState.newBuilder().setLifetimeTimestamp(version + 2);
          state
              .getClockHistoryBuilder()
              .addCorrectionsBuilder()
              .setTimestamp(version + 2)
              .setLeadInterval(-8 * hour);
          new ArchiveDates().recordHistory(archive.target(), state.build());
          createStandby(connection).promoteCluster(null);

          Path exported = directory.resolve("exported");
          runCommand("export", exported, "--from", path, "--json").parseJson();
          assertThat(exported).content().contains(Long.toString(date + 2 * hour));
          // A backup of the promoted cluster has the history too.
          Path backup = directory.resolve("backup");
          new FullBackupWriter(
                  connection, RateLimiter.create(1e9), false, new PrintWriter(Writer.nullWriter()))
              .writeBackup(_ -> new DirectoryTarget(backup));
          try (var point = RestorePoint.selectPoint(new DirectoryTarget(backup), null)) {
            assertThat(point.readExpiryDates().computeDate(version, put.getExpiresAt()))
                .isBetween(date + hour + hour * 9 / 10, date + 2 * hour + hour / 10);
          }
        });
  }

  @Test
  void backupKnowsTheLeadWithoutAnyWriteToTheArchive() throws Exception {
    var state = MaintenanceState.newBuilder().setLifetimeTimestamp(105);
    state.getClockHistoryBuilder().addCorrectionsBuilder().setTimestamp(102).setLeadInterval(50);
    var fullDisk =
        new InterceptedTarget(
            archive.target(),
            (_, _) -> {
              throw new IOException("No space left on device");
            });
    var running = new ArchiveDates();
    assertThatThrownBy(() -> running.recordHistory(fullDisk, state.build()))
        .isInstanceOf(IOException.class);
    assertThat(running.removeLead(Range.singleton(102L))).isEqualTo(Range.singleton(52L));

    running.recordHistory(archive.target(), state.build());
    var restarted = new ArchiveDates();
    restarted.loadCorrection(archive.target());
    assertThat(restarted.removeLead(Range.singleton(102L))).isEqualTo(Range.singleton(52L));

    archive.target().writeFile("dates/history", "damaged");
    assertThatCode(() -> new ArchiveDates().loadCorrection(archive.target()))
        .doesNotThrowAnyException();
  }

  /** The new feed starts above the archive's end, so the first write is that of a gap. */
  @Test
  void backupKnowsTheLeadWhileItCannotRecordAGap() throws Exception {
    runOnNewCluster(
        (request, next) -> next.apply(request).thenApply(ArchiveTest::addLead),
        connection -> {
          archive =
              Archive.openForWriting(
                  new DirectoryTarget(directory.resolve("own")), connection.map.getClusterId());
          writeFullBackup();
          writeChanges(100, 105);
          var fullStore =
              new InterceptedTarget(
                  archive.target(),
                  (operation, _) -> {
                    if (operation.isWrite()) {
                      throw new IOException("No space left on device");
                    }
                  });
          var errors = new PrintWriter(Writer.nullWriter());
          var intervals = new ConcurrentLinkedQueue<Range<Long>>();
          var backup =
              new ContinuousBackup(
                  connection,
                  Archive.openArchive(fullStore),
                  new ContinuousBackup.Schedule(
                      Duration.ofMillis(100), Duration.ofDays(1), Duration.ofDays(7)),
                  () -> new FullBackupWriter(connection, RateLimiter.create(1e9), false, errors),
                  intervals::add,
                  errors);
          try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            var result =
                executor.submit(
                    () -> {
                      backup.runUntilInterrupted();
                      return 0;
                    });
            try {
              Conditions.waitUntil(
                  "the reported end excludes the lead",
                  Duration.ofMinutes(1),
                  () -> intervals.stream().anyMatch(interval -> interval.upperEndpoint() == 55));
            } finally {
              result.cancel(true);
            }
          }
        });
  }

  private static Response addLead(Response response) {
    Response.Builder result = response.toBuilder();
    if (response.hasMaintenanceState()) {
      result
          .getMaintenanceStateBuilder()
          .getClockHistoryBuilder()
          .addCorrectionsBuilder()
          .setTimestamp(105)
          .setLeadInterval(50);
    }
    return result.build();
  }

  @Test
  void metricsOfBackupAndStandbyGetTheLeadOfTheTimestamps() throws Exception {
    runOnNewCluster(
        connection -> {
          var state = MaintenanceState.newBuilder().setLifetimeTimestamp(105);
          var correction =
              DateCorrection.newBuilder().setTimestamp(102).setLeadInterval(50).build();
          state.getClockHistoryBuilder().addCorrections(correction);
          var dates = new ArchiveDates();
          dates.recordHistory(archive.target(), state.build());
          assertThat(dates.removeLead(Range.closed(0L, 192L))).isEqualTo(Range.closed(0L, 152L));

          createStandby(connection).loadShards(directory);
          writeChanges(105, 140);
          ExecutorService executor = Executors.newSingleThreadExecutor();
          try {
            var _ =
                executor.submit(
                    () -> {
                      createStandby(connection).followArchive(directory);
                      return 0;
                    });
            Conditions.waitUntil(
                Duration.ofMinutes(2),
                () ->
                    connection.describeShards().stream()
                        .allMatch(shard -> shard.getPrimaryCorrection().equals(correction)));
          } finally {
            executor.shutdownNow();
          }
        });
  }

  private Standby createStandby(ClusterConnection connection) {
    return new Standby(connection, archive, new PrintWriter(Writer.nullWriter()));
  }

  /** The result runs action whenever it prints message. */
  private Standby createStandby(ClusterConnection connection, String message, Callable<?> action) {
    var errors =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void write(String text, int offset, int length) {
            if (text.contains(message)) {
              assertThatCode(action::call).doesNotThrowAnyException();
            }
          }
        };
    return new Standby(connection, archive, errors);
  }

  @Test
  @DetectsMutation(name = "archive-lease", rule = "A running full backup keeps its files.")
  void deletesOnlyAbandonedFullBackups() throws Exception {
    writeFullBackup();
    archive.getFullBackup(200).writeFile(PageFile.formatName(0), "running");
    archive.renewLease(200, 500);
    archive.getFullBackup(400).writeFile(PageFile.formatName(0), "new");
    List<String> expected = archive.target().listFiles();
    archive.getFullBackup(110).writeFile(PageFile.formatName(0), "killed");
    archive.getFullBackup(120).writeFile(PageFile.formatName(0), "killed");
    archive.renewLease(120, 130);

    archive.deleteAbandonedBackups(300);
    assertThat(archive.target().listFiles()).isEqualTo(expected);
  }

  @Test
  @DetectsMutation(
      name = "standby-late-file",
      rule = "A follower waits for a missing file, unless a gap or the pruning explains it.")
  void followerWaitsForALateFileAndStopsAtAGap() throws Exception {
    runOnNewCluster(
        connection -> {
          createStandby(connection).loadShards(directory);
          writeChanges(120, 140, createAdd(130));
          Callable<?> arrival =
              () -> {
                writeChanges(105, 120, createAdd(110));
                archive
                    .target()
                    .writeFile(new ChangeFile(140, 150).formatStem() + Archive.GAP_SUFFIX, "");
                writeChanges(150, 160);
                return 0;
              };
          Standby standby = createStandby(connection, "is missing", arrival);

          assertThatThrownBy(() -> standby.followArchive(directory))
              .hasMessageContaining("feed had expired");
          assertThat(ChangeWindow.findHighestTimestamp(connection.describeShards())).isEqualTo(140);
        });
  }

  @Test
  @DetectsMutation(
      name = "archive-directory-link",
      rule = "Pruning deletes no link to a directory.")
  void pruningKeepsLinkedDirectories() throws Exception {
    for (String name : List.of("full", "changes")) {
      Files.createSymbolicLink(path.resolve(name), Files.createDirectory(directory.resolve(name)));
    }
    writeFullBackup();
    writeChanges(100, 110, createAdd(105));
    writeChanges(110, 140);
    writeFullBackup(120, createCounter(105, 1));

    assertThatCode(() -> archive.deleteFiles(archive.listContent().listObsoleteFiles(130)))
        .doesNotThrowAnyException();
    assertThat(path.resolve("full")).isSymbolicLink();
    assertThat(path.resolve(Archive.formatFullName(100))).doesNotExist();
    assertThat(readRecords(140)).containsExactly(createCounter(105, 1));
  }

  @Test
  @DetectsMutation(
      name = "archive-view-page-files",
      rule = "A full backup that lacks a file counts neither for the metrics nor for pruning.")
  void viewForgetsWhatTheTargetHasLost() throws Exception {
    writeFullBackup();
    writeChanges(100, 110);
    writeChanges(110, 140);
    writeFullBackup(120);
    List<Range<Long>> intervals = new ArrayList<>();
    var view = new ArchiveView(intervals::add);
    view.refreshContent(archive);
    archive.getFullBackup(120).deleteFile(PageFile.formatName(0));
    view.refreshContent(archive);
    assertThat(view.findSnapshotUpTo(130)).isEqualTo(100);
    archive.target().deleteFile(new ChangeFile(100, 110).formatName());
    view.refreshContent(archive);
    view.addFile(new ChangeFile(140, 150));

    assertThat(view.findConnectedSnapshot(150)).isNull();
    assertThat(intervals)
        .containsExactly(
            Range.closed(100L, 140L),
            Range.closed(100L, 140L),
            Range.singleton(100L),
            Range.singleton(100L));
  }

  @Test
  void failedFullBackupIsRepeatedSoonWhileNothingNewIsRestorable() throws Exception {
    writeFullBackup();
    writeChanges(100, 110);
    var view = new ArchiveView(_ -> {});
    view.refreshContent(archive);
    var nowSeconds = new AtomicLong();
    List<Long> attemptSeconds = new ArrayList<>();
    var scheduler =
        new FullBackupScheduler(
            view,
            new ContinuousBackup.Schedule(Duration.ofSeconds(2), Duration.ZERO, Duration.ZERO),
            () -> {
              attemptSeconds.add(nowSeconds.get());
              throw new CommandException("the pin has expired");
            },
            new Ticker() {
              @Override
              public long read() {
                return TimeUnit.SECONDS.toNanos(nowSeconds.get());
              }
            },
            new PrintWriter(Writer.nullWriter()));

    for (; nowSeconds.get() <= 360; nowSeconds.incrementAndGet()) {
      // From second 300 on, the copy of the feed continues after a gap.
      long end = nowSeconds.get() < 300 ? 110 : 200;
      view.setPosition(new ArchiveView.Position(archive, end, end));
      scheduler.writeBackupIfDue();
    }

    assertThat(attemptSeconds).containsExactly(0L, 2L, 10L, 42L, 170L, 300L, 330L, 360L);
  }

  @Test
  void listingSkipsTheRecoveryDirectoryOfAMountedSubdirectory() throws Exception {
    for (String name : List.of("full", "changes")) {
      Files.createFile(
          Files.createDirectories(path.resolve(name).resolve("lost+found")).resolve("#12"));
    }

    assertThat(archive.target().listFiles()).containsExactly(Archive.FILE_NAME);
  }

  @Test
  void filesThatArePublishedDuringBothListingsLeaveNoGap() throws Exception {
    writeFullBackup();
    writeChanges(100, 110);
    var interceptor =
        new InterceptedTarget.Interceptor() {
          @Override
          public void prepareOperation(InterceptedTarget.Operation operation, String name) {}

          // Each listing has the second of two new files, and lacks the first.
          @Override
          public <T> T runOperation(
              InterceptedTarget.Operation operation, String name, InterceptedTarget.Call<T> call)
              throws IOException {
            if (operation != InterceptedTarget.Operation.LIST) {
              return call.runCall();
            }
            long end = archive.readNewestFile().end();
            writeChanges(end + 10, end + 20);
            T names = call.runCall();
            writeChanges(end, end + 10);
            return names;
          }
        };
    Archive running = Archive.openArchive(new InterceptedTarget(archive.target(), interceptor));

    ArchiveContent content = running.listContent();
    assertThat(content.findMissingFile()).isNull();
    assertThat(content.listRestorableIntervals()).containsExactly(Range.closed(100L, 130L));
    String missingName = new ChangeFile(110, 120).formatName();
    archive.target().deleteFile(missingName);
    assertThat(running.listContent().findMissingFile()).contains(missingName);
  }

  @Test
  void verificationContinuesThroughAPruning() throws Exception {
    writeFullBackup();
    writeChanges(100, 110);
    writeChanges(110, 140);
    writeFullBackup(120);
    var target =
        new InterceptedTarget(
            archive.target(),
            (operation, name) -> {
              if (name.endsWith(PageFile.formatName(0))) {
                archive.deleteFiles(archive.listContent().listObsoleteFiles(130));
              }
            });

    new ArchiveVerifier(Archive.openArchive(target), new PrintWriter(Writer.nullWriter()))
        .verifyFiles();
    assertThat(archive.listContent().getSnapshots()).containsExactly(120L);
  }

  @Test
  @DetectsMutation(
      name = "archive-exclusive-creation",
      rule = "Processes that create an archive together use one feed.")
  void concurrentCreationsAgreeOnTheFeed() throws Exception {
    var target = new DirectoryTarget(directory.resolve("new"));
    List<Archive> archives = new ArrayList<>();
    var pausedTarget =
        new InterceptedTarget(
            target,
            (operation, _) -> {
              if (operation.isWrite() && archives.isEmpty()) {
                archives.add(Archive.openForWriting(target, "cluster"));
              }
            });

    assertThat(Archive.openForWriting(pausedTarget, "cluster").feedName())
        .isEqualTo(archives.getFirst().feedName());
  }

  @Test
  @DetectsMutation(
      name = "archive-abandoned-manifest",
      rule = "A full backup that completes while it is being abandoned keeps its pages.")
  void keepsAFullBackupThatCompletesDuringTheCleanup() throws Exception {
    archive.getFullBackup(100).writeFile(PageFile.formatName(0), "running");
    var target =
        new InterceptedTarget(
            archive.target(),
            (_, name) -> {
              if (name.endsWith(".lease")) {
                writeFullBackup();
              }
            });

    Archive.openArchive(target).deleteAbandonedBackups(300);
    assertThat(archive.listContent().hasPageFiles(100, 1)).isTrue();
  }

  @Test
  @DetectsMutation(name = "archive-header-guard", rule = "No file is written to another archive.")
  @DetectsMutation(
      name = "archive-previous-file",
      rule = "A change file is written only next to its predecessor.")
  @DetectsMutation(
      name = "archive-guard-before-publication",
      rule = "The target is checked again before a file is published.")
  void publishesNothingOnceTheTargetIsReplaced() throws Exception {
    writeChanges(100, 110);
    String previousName = new ChangeFile(100, 110).formatName();
    var file = new ChangeFile(110, 120);
    try (var writer = new ChangeFile.Writer(archive.requireFile(previousName), file)) {
      writer.writeFrame(ChangeFile.encodePage(List.of(createAdd(115))));
      archive.target().deleteFile(previousName);
      assertThatThrownBy(writer::publishFile).hasMessageContaining(previousName + " is missing");
    }
    Files.move(path, directory.resolve("unmounted"));
    assertThatThrownBy(() -> writeChanges(110, 120)).hasMessageContaining(Archive.FILE_NAME);
    assertThat(path).doesNotExist();
    Archive other = Archive.openForWriting(archive.target(), "cluster");
    assertThatThrownBy(() -> writeChanges(110, 120)).hasMessageContaining(Archive.FILE_NAME);
    assertThat(other.listContent().getChangeFiles()).isEmpty();
  }

  @Test
  void olderFullBackupReplacesADamagedOne() throws Exception {
    writeFullBackup();
    writeChanges(100, 140, createAdd(110));
    writeFullBackup(120, createCounter(110, 1));
    Path damaged = path.resolve(Archive.formatFullName(120));
    Files.writeString(damaged.resolve(PageFile.formatName(0)), "");

    runCommand("export", directory.resolve("out"), "--from", path)
        .assertFailure("move " + damaged + " out of the archive");
    Files.move(damaged, directory.resolve("damaged"));
    assertThat(readRecords(140)).containsExactly(createCounter(110, 1));
  }

  @Test
  @DetectsMutation(
      name = "archive-pruning-order",
      rule = "Pruning deletes a full backup before the changes that follow it.")
  void keepsWhatTheOldestKeptTimeNeeds() {
    List<String> old =
        List.of(
            Archive.formatFullName(100) + Archive.COMPLETE_SUFFIX,
            formatManifestName(100),
            new ChangeFile(90, 150).formatName());
    List<String> kept =
        List.of(
            new ChangeFile(150, 250).formatName(),
            new ChangeFile(250, 350).formatName(),
            formatManifestName(200),
            formatManifestName(300));
    var content =
        new ArchiveContent(
            archive.target(), Stream.concat(old.stream(), kept.stream()).sorted().toList(), 350);

    assertThat(content.listObsoleteFiles(299)).isEqualTo(old);
    assertThat(content.listObsoleteFiles(199)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-09T14:04:00Z",
        "2027-01-09 14:04z",
        " 2027-01-09 14:04:00 UTC",
        "2027-01-09T15:04+01:00",
        "2027-01-09 09:04:00.000 -0500"
      })
  void parsesTimesAsPeopleTypeThem(String text) {
    long timestamp = new TimeConverter().convert(text).value();

    assertThat(CommitTimes.toInstant(timestamp)).isEqualTo("2027-01-09T14:04:00Z");
    assertThat(CommitTimes.toInstant(timestamp + 1)).isEqualTo("2027-01-09T14:04:00.000001Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"yesterday", "2027-01-09", "1799503440", "2027-02-30T00:00Z", "9999-01-01T00:00Z"})
  void refusesOtherTimes(String text) {
    assertThatThrownBy(() -> new TimeConverter().convert(text)).hasMessageContaining(text);
  }

  private void assertDeletionIsRefused(String name) throws IOException {
    Files.delete(path.resolve(name));
    String message = path.resolve(name) + " is missing";
    runCommand("backup", "--verify", path).assertFailure(message);
    runCommand("export", directory.resolve("out"), "--from", path).assertFailure(message);
  }

  private static String formatManifestName(long snapshot) {
    return Archive.FULL_DIRECTORY + ChangeFile.formatTimestamp(snapshot) + "/" + Manifest.FILE_NAME;
  }

  private List<KeyRecord> readRecords(long timestamp) throws Exception {
    return BackupFixture.readContent(path, timestamp, directory).getRecordsList();
  }

  private void writeFullBackup(KeyRecord... records) throws IOException {
    writeFullBackup(100, records);
  }

  private void writeFullBackup(long snapshot, KeyRecord... records) throws IOException {
    Target target = archive.getFullBackup(snapshot);
    try (var writer = new PageFile.Writer(target, 0)) {
      for (KeyRecord record : records) {
        writer.writePage(BackupPage.newBuilder().addRecords(record).build());
      }
      new Manifest(
              Manifest.FORMAT_VERSION,
              archive.clusterId(),
              "",
              Long.toString(snapshot),
              0,
              0,
              List.of(writer.finishFile()),
              null,
              null)
          .write(target);
    }
    archive.markComplete(snapshot);
  }

  private void writeChanges(long start, long end, FeedTransaction... transactions)
      throws IOException {
    try (var writer = new ChangeFile.Writer(archive, new ChangeFile(start, end))) {
      if (transactions.length > 0) {
        writer.writeFrame(ChangeFile.encodePage(List.of(transactions)));
      }
      writer.publishFile();
    }
    archive.writeNewestFile(new ChangeFile(start, end));
  }

  private static KeyRecord createCounter(long version, long total) {
    return KeyRecord.newBuilder()
        .setKey(COUNTER)
        .setKind(RecordKind.COUNTER)
        .setVersion(Versions.ofTimestamp(version))
        .setCounter(total)
        .build();
  }

  private static LogEntry createEntry(long timestamp) {
    return LogEntry.newBuilder()
        .setCommitTimestamp(timestamp)
        .setTransactionId(TransactionIds.createId(0, timestamp))
        .setValue(ByteString.copyFromUtf8(Long.toString(timestamp).repeat(40_000)))
        .build();
  }

  private static FeedTransaction createAdd(long timestamp) {
    return createTransaction(
        timestamp, Change.newBuilder().setOperation(Operation.ADD).setKey(COUNTER).setDelta(1));
  }

  private static FeedTransaction createTransaction(long timestamp, Change.Builder change) {
    return FeedTransaction.newBuilder()
        .setId(TransactionIds.createId(0, timestamp))
        .setCommitTimestamp(timestamp)
        .addChanges(change)
        .build();
  }
}
