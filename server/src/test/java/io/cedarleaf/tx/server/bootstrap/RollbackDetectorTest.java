package io.cedarleaf.tx.server.bootstrap;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.wal.LogEnd;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 has one loop, and the replicas of the groups 0 and 1. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollbackDetectorTest {
  private static final NodeMetadata METADATA = createMetadata();

  @TempDir private Path volume;
  @TempDir private Path interfaceDirectory;
  private Path original;
  private Path witnessFile;

  @BeforeEach
  void createOriginal() throws Exception {
    original = volume.resolve("data");
    Files.createDirectories(original.resolve("loop-0"));
    Files.writeString(original.resolve("loop-0/log"), "old");
    assertThat(startsAsOldCopy(original)).isFalse();
    witnessFile = Path.of(Files.readString(original.resolve("counter.path")));
  }

  @Test
  @DetectsMutation(
      name = "rollback-counter",
      rule = "A data directory that is behind its witness file is an old copy.")
  void recognizesAnOldCopyAndThenAcceptsTheOriginal() throws Exception {
    Path copy = copyDirectory(original, "copy");
    assertThat(startsAsOldCopy(original)).isFalse();
    assertThat(startsAsOldCopy(copy)).isTrue();
    assertThat(startsAsOldCopy(copy)).isTrue();
    assertThat(copy.resolve("marks/1.outdated")).exists();
    assertThat(copy.resolve("marks/map.unconfirmed")).exists();
    assertThat(startsAsOldCopy(original)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "rollback-partly-recovered",
      rule = "The counter of an old copy runs from the recovery of its first replica on.")
  void recognizesACopyThatWasTakenWhileAnotherReplicaWasOutdated() throws Exception {
    Path copy = copyDirectory(original, "copy");
    assertThat(startsAsOldCopy(original)).isFalse();
    assertThat(startsAsOldCopy(copy)).isTrue();
    try (var detector = createDetector(copy, Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      Files.delete(copy.resolve("marks/0.outdated"));
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
    }
    Path secondCopy = copyDirectory(copy, "second-copy");

    assertThat(startsAsOldCopy(copy)).isFalse();
    assertThat(startsAsOldCopy(secondCopy)).isTrue();
    assertThat(startsAsOldCopy(original)).isTrue();
  }

  @Test
  void countsDespiteTheMarkOfAReplicaThatHasMovedAway() throws Exception {
    Files.createFile(original.resolve("marks/7.outdated"));
    Path copy = copyDirectory(original, "copy");
    assertThat(startsAsOldCopy(original)).isFalse();
    assertThat(startsAsOldCopy(copy)).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "rollback-earlier-witness",
      rule = "A copy under another parent directory is compared with its earlier witness file.")
  void recognizesAnOldCopyUnderAnotherParent() throws Exception {
    Path copy = copyDirectory(original, "other-volume/data");
    assertThat(startsAsOldCopy(original)).isFalse();
    assertThat(startsAsOldCopy(copy)).isTrue();
  }

  @Test
  void acceptsTheOriginalAfterARehearsalUnderAnotherParent() throws Exception {
    Path copy = copyDirectory(original, "other-volume/data");
    Files.delete(copy.resolve("counter.path"));
    assertThat(startsAsOldCopy(copy)).isFalse();
    assertThat(startsAsOldCopy(original)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "rollback-move-source",
      rule = "The source of a move to another parent directory is an old copy.")
  void recognizesTheSourceOfAMoveToAnotherParent() throws Exception {
    Path target = copyDirectory(original, "other-volume/data");
    assertThat(startsAsOldCopy(target)).isFalse();
    assertThat(startsAsOldCopy(original)).isTrue();
    assertThat(startsAsOldCopy(target)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "rollback-missing-loop-counter",
      rule = "A loop's directory without a counter is behind the data directory.")
  void recognizesALoopDirectoryFromBeforeTheFirstCounter() throws Exception {
    Files.delete(original.resolve("loop-0/counter"));
    assertThat(startsAsOldCopy(original)).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "rollback-foreign-loop",
      rule = "A loop's directory from a data directory with another ID is an old copy.")
  void recognizesALoopDirectoryOfAPredecessorOnAnotherMachine() throws Exception {
    // The predecessor has the higher count.
    runNode(original, METADATA);
    Path replacement = createEmptyDirectory("other-volume/data");
    assertThat(startsAsOldCopy(replacement)).isFalse();
    copyDirectory(original.resolve("loop-0"), "other-volume/data/loop-0");
    assertThat(startsAsOldCopy(replacement)).isTrue();
  }

  @Test
  void verifiesADirectoryThatMatchesItsWitness() throws Exception {
    assertThat(startsUnverified(original)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "rollback-missing-witness",
      rule = "A directory without a witness file is unverified.")
  void doesNotVerifyANewDirectory() throws Exception {
    assertThat(original.resolve("marks/0.unverified")).exists();
    Files.delete(witnessFile);
    assertThat(startsUnverified(original)).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "rollback-stale-witness",
      rule = "A witness file that has missed increments verifies nothing.")
  void doesNotVerifyADirectoryThatIsFarAheadOfItsWitness() throws Exception {
    byte[] staleWitness = Files.readAllBytes(witnessFile);
    runNode(original, METADATA);
    Files.write(witnessFile, staleWitness);
    assertThat(startsUnverified(original)).isTrue();
  }

  @Test
  void reportsAWitnessThatCannotBeWritten() throws Exception {
    try (var detector = createDetector(original, Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      Files.delete(witnessFile);
      Files.createDirectory(witnessFile);
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
      assertThatThrownBy(() -> detector.checkCounting("--option"))
          .hasMessageContainingAll("--option", witnessFile.toString());
    }
  }

  /** Only the replicas of that loop are lost. */
  @Test
  void acceptsADirectoryWhoseLoopDirectoryIsMissing() throws Exception {
    Files.move(original.resolve("loop-0"), volume.resolve("removed"));
    assertThat(startsAsOldCopy(original)).isFalse();
  }

  /** A directory can be opened, but not read. */
  @Test
  void refusesToStartIfTheReadOfTheWitnessFails() throws Exception {
    Files.delete(witnessFile);
    Files.createDirectory(witnessFile);
    assertThatThrownBy(() -> startsAsOldCopy(original))
        .hasMessageContainingAll("cannot read " + witnessFile, "access");
  }

  @Test
  @DetectsMutation(
      name = "rollback-loop-counter",
      rule = "A loop's directory that is behind the data directory is an old copy.")
  void recognizesAnOldLoopDirectoryWithoutAWitness() throws Exception {
    Path copy = copyDirectory(original, "copy");
    assertThat(startsAsOldCopy(original)).isFalse();
    copyDirectory(copy.resolve("loop-0"), "data/loop-0");
    Files.delete(witnessFile);
    assertThat(startsAsOldCopy(original)).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "rollback-replaced-directory",
      rule = "A wiped data directory continues the count of its predecessor.")
  void recognizesADirectoryThatIsPutBackAfterAWipe() throws Exception {
    Path replacement = createEmptyDirectory("replacement");
    try (var detector = createDetector(replacement, Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      Files.deleteIfExists(replacement.resolve("marks/0.outdated"));
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
    }

    assertThat(startsAsOldCopy(original)).isTrue();
    assertThat(startsAsOldCopy(replacement)).isFalse();
  }

  /** The loop directories are created after the check. */
  @Test
  @DetectsMutation(
      name = "rollback-missing-counter",
      rule = "A data directory without a counter is behind its node's witness file.")
  void recognizesAWipedDirectory() throws Exception {
    assertThat(startsAsOldCopy(Files.createDirectory(volume.resolve("wiped")))).isTrue();
  }

  /** The node has started once while its volume was not mounted. */
  @Test
  void acceptsADirectoryWhoseReplacementHasRecoveredNoReplica() throws Exception {
    startsAsOldCopy(createEmptyDirectory("replacement"));
    assertThat(startsAsOldCopy(original)).isFalse();
  }

  /** The volume was not mounted at the first start after the upgrade, so no witness exists. */
  @Test
  @DetectsMutation(
      name = "rollback-empty-replacement",
      rule =
          "An empty replacement creates no witness file until one of its replicas has recovered.")
  void acceptsADirectoryWithoutACounterWhoseReplacementHasRecoveredNoReplica() throws Exception {
    Path replacement = volume.resolve("other-volume/replacement");
    ReplicaMarks.markUnconfirmedMap(new DiskDirectory(replacement.resolve("marks")));
    try (var detector = createDetector(replacement, Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      Files.createDirectory(replacement.resolve("loop-0"));
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
    }

    assertThat(startsAsOldCopy(createEmptyDirectory("other-volume/data"))).isFalse();
  }

  @Test
  void acceptsTheFirstDirectoryOfANode() throws Exception {
    Path directory = volume.resolve("other-volume/data");
    var marks = new DiskDirectory(directory.resolve("marks"));
    ReplicaMarks.markUnconfirmedMap(marks);
    ReplicaMarks.markNewReplicas(marks, METADATA.getClusterMap(), METADATA.getNodeId());
    assertThat(startsAsOldCopy(directory)).isFalse();
  }

  @Test
  void acceptsAnUpgradedDirectoryWithAnUnconfirmedMap() throws Exception {
    Path directory = createEmptyDirectory("other-volume/data");
    ReplicaMarks.markUnconfirmedMap(new DiskDirectory(directory.resolve("marks")));
    assertThat(startsAsOldCopy(directory)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "rollback-dormant-group",
      rule =
          "A directory stays current for the groups in which its replacement has not taken part.")
  void acceptsAReplicaWhoseReplacementHasNotRecovered() throws Exception {
    Path replacement = runReplacement("0.outdated", "0.dormant");
    assertThat(startsAsOldCopy(replacement)).isFalse();
    assertThat(replacement.resolve("marks/1.outdated")).exists();

    assertThat(startsAsOldCopy(original)).isTrue();
    runNode(original, METADATA);
    assertThat(original.resolve("marks/1.outdated")).doesNotExist();
  }

  @Test
  @DetectsMutation(
      name = "rollback-participated-group",
      rule =
          "A directory is old for each group in which its replacement has voted or known a leader.")
  void recognizesAReplicaWhoseReplacementHasKnownALeader() throws Exception {
    runReplacement("0.outdated", "0.dormant", "1.dormant");
    runNode(original, METADATA);
    assertThat(original.resolve("marks/1.outdated")).exists();
  }

  @Test
  void recognizesOnlyTheReplicaWhoseReplacementHasAnsweredALeader() throws Exception {
    Path replacement = createEmptyDirectory("replacement");
    try (var detector = createDetector(replacement, Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
      detector.recordParticipation(0, Duration.ofMinutes(1)).join();
    }
    runNode(replacement, METADATA);
    assertThat(replacement.resolve("marks/0.outdated")).exists();

    assertThat(startsAsOldCopy(original)).isTrue();
    assertThat(original.resolve("marks/1.outdated")).doesNotExist();
  }

  @Test
  void recognizesAReplacedDirectoryThatWasAheadOfTheWitness() throws Exception {
    byte[] staleBytes = Files.readAllBytes(witnessFile);
    for (int index = 0; index < 20; index++) {
      runNode(original, METADATA);
    }
    Files.write(witnessFile, staleBytes);
    try (var detector =
        createDetector(createEmptyDirectory("replacement"), Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
      detector.recordParticipation(0, Duration.ofMinutes(1)).join();
    }

    boolean isOldCopy = startsAsOldCopy(original);
    KnownBug.expectFailure(
        "L1110", "isOldCopy", () -> assertThat(isOldCopy).as("isOldCopy").isTrue());
  }

  @Test
  void acceptsAReplicaInWhoseGroupNeitherOfTwoReplacementsHasTakenPart() throws Exception {
    for (String name : List.of("first", "second")) {
      try (var detector = createDetector(createEmptyDirectory(name), Duration.ofMinutes(1))) {
        detector.markReplicasIfRolledBack();
        detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
        detector.recordParticipation(0, Duration.ofMinutes(1)).join();
      }
    }

    runNode(original, METADATA);

    boolean isOldCopy = Files.exists(original.resolve("marks/1.outdated"));
    KnownBug.expectFailure(
        "H1121", "isOldCopy", () -> assertThat(isOldCopy).as("isOldCopy").isFalse());
  }

  @Test
  @DetectsMutation(
      name = "rollback-dormant-checksum",
      rule = "A later counter cancels the dormant groups that followed an earlier one.")
  void recognizesEveryReplicaOnceTheLastDormancyHasEnded() throws Exception {
    try (var detector =
        createDetector(createEmptyDirectory("replacement"), Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
      detector.recordParticipation(0, Duration.ofMinutes(1)).join();
      detector.recordParticipation(1, Duration.ofMinutes(1)).join();
    }

    assertThat(startsAsOldCopy(original)).isTrue();
    assertThat(original.resolve("marks/1.outdated")).exists();
  }

  @Test
  @DetectsMutation(
      name = "rollback-interrupted-dormancy",
      rule = "A kill during an increment ends no dormancy.")
  void keepsADormantGroupAfterAKillBeforeTheWriteOfTheWitness() throws Exception {
    Path replacement = runReplacement("0.outdated", "0.dormant");
    byte[] witnessBytes = Files.readAllBytes(witnessFile);
    var fields = ByteBuffer.wrap(Arrays.copyOf(witnessBytes, 4 * Long.BYTES));
    DormantGroups dormantGroups =
        DormantGroups.decode(DataDirectory.appendChecksum(fields.array()), witnessBytes);
    fields.putLong(Long.BYTES, fields.getLong(Long.BYTES) - 1);
    Files.write(witnessFile, dormantGroups.appendTo(DataDirectory.appendChecksum(fields.array())));

    runNode(replacement, METADATA);

    assertThat(startsAsOldCopy(original)).isTrue();
    assertThat(original.resolve("marks/1.outdated")).doesNotExist();
  }

  @Test
  void writesTheWitnessBeforeAParticipationCompletes() throws Exception {
    byte[] firstBytes = Files.readAllBytes(witnessFile);
    try (var detector =
        createDetector(createEmptyDirectory("replacement"), Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
      assertThat(witnessFile).hasBinaryContent(firstBytes);

      detector.recordParticipation(0, Duration.ofMinutes(1)).join();

      assertThat(Files.readAllBytes(witnessFile)).isNotEqualTo(firstBytes);
    }
  }

  @Test
  @DetectsMutation(
      name = "rollback-dormant-base",
      rule = "A copy from before the replaced directory's last count is old for every group.")
  void recognizesAnOlderCopyBesideADormantReplacement() throws Exception {
    Path copy = copyDirectory(original, "copy");
    runNode(original, METADATA);
    runReplacement("0.outdated", "0.dormant");
    runNode(copy, METADATA);
    assertThat(copy.resolve("marks/1.outdated")).exists();
  }

  @Test
  void recognizesACopyOnceTheDormantGroupsOriginalHasRunAgain() throws Exception {
    Path copy = copyDirectory(original, "copy");
    runReplacement("0.outdated", "0.dormant");
    runNode(original, METADATA);
    runNode(copy, METADATA);
    assertThat(copy.resolve("marks/1.outdated")).exists();
  }

  /** Runs an empty directory, whose replicas end the marks with endedMarkNames. */
  private Path runReplacement(String... endedMarkNames) throws Exception {
    Path replacement = createEmptyDirectory("replacement");
    try (var detector = createDetector(replacement, Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      for (String name : endedMarkNames) {
        Files.delete(replacement.resolve("marks", name));
      }
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
    }
    return replacement;
  }

  @Test
  void recognizesACopyFromBeforeTheFirstCounter() throws Exception {
    Path upgraded = createEmptyDirectory("other-volume/data");
    Path copy = createEmptyDirectory("other-volume/copy");
    assertThat(startsAsOldCopy(upgraded)).isFalse();
    assertThat(startsAsOldCopy(copy)).isTrue();
    assertThat(startsAsOldCopy(upgraded)).isFalse();
  }

  /** Node 1 has no replica at the time of the copy, and so no counter. */
  @Test
  void distrustsTheMapOfACopyFromBeforeTheFirstReplica() throws Exception {
    NodeMetadata spare = METADATA.toBuilder().setNodeId(1).build();
    NodeMetadata.Builder target = spare.toBuilder();
    target.getClusterMapBuilder().getShardsBuilder(0).addNodeIds(1);
    Path directory = createEmptyDirectory("spare");
    runNode(directory, spare);
    Path copy = createEmptyDirectory("copy");
    copyDirectory(directory, "copy");
    runNode(directory, target.build());

    runNode(copy, spare);

    assertThat(copy.resolve("marks/map.unconfirmed")).exists();
    assertThat(directory.resolve("marks/map.unconfirmed")).doesNotExist();
  }

  @Test
  void acceptsANewClusterBesideTheWitnessOfAnother() throws Exception {
    NodeMetadata.Builder metadata = METADATA.toBuilder();
    metadata.getClusterMapBuilder().setClusterId("other");
    Path directory = createEmptyDirectory("other");
    runNode(directory, metadata.build());
    assertThat(directory.resolve("marks/0.outdated")).doesNotExist();
  }

  @Test
  void acceptsAReplacementThatMovesBesideTheWitnessOfItsPredecessor() throws Exception {
    assertThat(startsAsOldCopy(original)).isFalse();
    Path replacement = createEmptyDirectory("other-volume/data");
    assertThat(startsAsOldCopy(replacement)).isFalse();
    assertThat(startsAsOldCopy(copyDirectory(replacement, "moved"))).isFalse();
  }

  @Test
  void acceptsADirectoryWithoutAnIntactCounter() throws Exception {
    Files.delete(original.resolve("counter"));
    Files.writeString(original.resolve("loop-0/counter"), "damaged");
    assertThat(startsAsOldCopy(original)).isFalse();
  }

  @Test
  void acceptsADirectoryAfterACrashBetweenTheWrites() throws Exception {
    Path copy = copyDirectory(original, "copy");
    byte[] witness = Files.readAllBytes(witnessFile);
    assertThat(startsAsOldCopy(original)).isFalse();
    Files.copy(copy.resolve("counter"), original.resolve("counter"), REPLACE_EXISTING);
    Files.write(witnessFile, witness);
    assertThat(startsAsOldCopy(original)).isFalse();
  }

  @Test
  void acceptsAMovedDirectory() throws Exception {
    Path renamed = copyDirectory(original, "renamed");
    assertThat(startsAsOldCopy(renamed)).isFalse();
    Path moved = copyDirectory(renamed, "other-volume/data");
    assertThat(startsAsOldCopy(moved)).isFalse();
    assertThat(startsAsOldCopy(copyDirectory(moved, "moved-back"))).isFalse();
  }

  @Test
  void acceptsADirectoryWithADamagedCounter() throws Exception {
    byte[] bytes = Files.readAllBytes(original.resolve("counter"));
    bytes[2 * Long.BYTES - 1] = 0;
    Files.write(original.resolve("counter"), bytes);
    Files.write(original.resolve("counter.path"), bytes);
    assertThat(startsAsOldCopy(original)).isFalse();
  }

  /** A symbolic link to itself cannot be opened. */
  @Test
  @DetectsMutation(
      name = "rollback-unreadable-witness",
      rule = "A witness file that cannot be opened does not count as absent.")
  void refusesToStartUnlessAFailingWitnessIsAtAnEarlierLocation() throws Exception {
    Files.delete(witnessFile);
    Files.createSymbolicLink(witnessFile, witnessFile);
    assertThatThrownBy(() -> startsAsOldCopy(original))
        .hasMessageContaining("cannot read " + witnessFile);
    assertThat(startsAsOldCopy(copyDirectory(original, "other-volume/data"))).isFalse();
  }

  @Test
  void refusesToStartIfTheReadOfTheWitnessStalls() throws Exception {
    stallWitness();
    try (var detector = createDetector(original, Duration.ofMillis(100))) {
      assertThatThrownBy(detector::markReplicasIfRolledBack).hasMessageContaining("Timeout");
    }
  }

  @Test
  @DetectsMutation(
      name = "rollback-stop-timeout",
      rule = "A stalled witness file does not block the stop.")
  void startsAndStopsWhileTheWriteOfTheWitnessStalls() throws Exception {
    stallWitness();
    var writerThread = new CompletableFuture<Thread>();
    assertTimeoutPreemptively(
        Duration.ofSeconds(30),
        () -> {
          try (var detector = createDetector(original, Duration.ofMillis(100))) {
            detector.startCounting(
                () -> {
                  writerThread.complete(Thread.currentThread());
                  return METADATA.getClusterMap();
                },
                _ -> LogEnd.ZERO);
            writerThread.join();
          }
        });

    // The writer must end before the directory is deleted.
    try (var _ = FileChannel.open(witnessFile, READ, WRITE)) {
      writerThread.join().join();
    }
  }

  @Test
  @DetectsMutation(
      name = "rollback-stalled-witness",
      rule = "A stalled write of the witness file does not stop the other counters.")
  void countsInsideTheDirectoryWhileTheWriteOfTheWitnessStalls() throws Exception {
    stallWitness();
    var loopCounters = new LinkedBlockingQueue<byte[]>();
    Path counterFile = original.resolve("loop-0/counter");
    var writerThread = new CompletableFuture<Thread>();
    try (var detector = createDetector(original, Duration.ofMillis(100))) {
      detector.startCounting(
          () -> {
            writerThread.complete(Thread.currentThread());
            loopCounters.add(assertDoesNotThrow(() -> Files.readAllBytes(counterFile)));
            return METADATA.getClusterMap();
          },
          _ -> LogEnd.ZERO);
      loopCounters.take();
      byte[] counterAtStall = loopCounters.poll(20, SECONDS);
      assertThat(loopCounters.poll(20, SECONDS)).isNotNull().isNotEqualTo(counterAtStall);
    }

    try (var _ = FileChannel.open(witnessFile, READ, WRITE)) {
      writerThread.join().join();
    }
  }

  /** The source keeps running between the start of its old copy and that copy's recovery. */
  @ParameterizedTest
  @ValueSource(strings = {"other-volume/data", "sibling"})
  @DetectsMutation(
      name = "rollback-lowered-witness",
      rule = "A recovered copy continues from the current count of its witness files.")
  void recognizesASourceThatRanWhileItsOldCopyRecovered(String copyName) throws Exception {
    Path copy = copyDirectory(original, copyName);
    assertThat(startsAsOldCopy(original)).isFalse();
    try (var detector = createDetector(copy, Duration.ofMinutes(1))) {
      detector.markReplicasIfRolledBack();
      detector.startCounting(METADATA::getClusterMap, _ -> LogEnd.ZERO);
      for (int startCount = 0; startCount < 3; startCount++) {
        assertThat(startsAsOldCopy(original)).isFalse();
      }
      Files.delete(copy.resolve("marks/0.outdated"));
    }

    assertThat(startsAsOldCopy(original)).isTrue();
    assertThat(startsAsOldCopy(copy)).isFalse();
  }

  /** The files equal those of recognizesACopyFromBeforeTheFirstCounter, apart from their names. */
  @Test
  void acceptsTheOriginalAfterARehearsalOfTheUpgradeOnASibling() throws Exception {
    Path untouchedDirectory = createEmptyDirectory("other-volume/data");
    assertThat(startsAsOldCopy(createEmptyDirectory("other-volume/rehearsal"))).isFalse();
    boolean isOldCopy = startsAsOldCopy(untouchedDirectory);
    KnownBug.expectFailure(
        "H67", "isOldCopy", () -> assertThat(isOldCopy).as("isOldCopy").isFalse());
  }

  /** A moved disk has the same files, so neither counts as an old copy. */
  @Test
  @DetectsMutation(
      name = "rollback-relocated-mark",
      rule = "A directory that has left its outside counter is relocated, unlike a new one.")
  void marksACopyOnAnotherMachineAsRelocated() throws Exception {
    Path copy = copyDirectory(original, "copy");
    assertThat(startsAsOldCopy(original)).isFalse();
    assertThat(original.resolve("marks/0.relocated")).doesNotExist();
    Files.delete(witnessFile);
    assertThat(startsAsOldCopy(copy)).isFalse();
    assertThat(copy.resolve("marks/0.relocated")).exists();
  }

  @Test
  @DetectsMutation(
      name = "rollback-changed-machine",
      rule =
          "A matching outside counter verifies nothing on a machine with other hardware addresses.")
  void marksAWholeMachineOnOtherHardwareAsRelocated() throws Exception {
    writeInterface("eth0", "02:00:00:00:00:01", /* assignType= */ 0);
    assertThat(startsUnverified(original)).isFalse();
    writeInterface("eth1", "02:00:00:00:00:02", /* assignType= */ 0);
    assertThat(startsUnverified(original)).isFalse();
    writeInterface("eth0", "02:00:00:00:00:03", /* assignType= */ 1);
    writeInterface("eth1", "02:00:00:00:00:04", /* assignType= */ 1);
    assertThat(startsUnverified(original)).isFalse();

    writeInterface("eth0", "02:00:00:00:00:05", /* assignType= */ 0);
    assertThat(startsUnverified(original)).isTrue();
    assertThat(original.resolve("marks/0.relocated")).exists();
    assertThat(startsUnverified(original)).isFalse();
    Files.writeString(original.resolve("counter.machine"), "damaged\nfile\n");
    assertThat(startsUnverified(original)).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "rollback-relocated-version",
      rule = "A copy from before the finalization of an upgrade is relocated too.")
  void marksACopyOfClusterVersion1AsRelocated() throws Exception {
    NodeMetadata.Builder metadata = METADATA.toBuilder();
    metadata.getClusterMapBuilder().clearVersions();
    Files.delete(witnessFile);
    runNode(original, metadata.build());
    assertThat(original.resolve("marks/0.relocated")).exists();
  }

  private void writeInterface(String name, String address, int assignType) throws IOException {
    Files.createDirectories(interfaceDirectory.resolve(name, "device"));
    Files.writeString(interfaceDirectory.resolve(name, "address"), address + "\n");
    Files.writeString(interfaceDirectory.resolve(name, "addr_assign_type"), assignType + "\n");
  }

  /** An open of a named pipe blocks until its other end is opened. */
  private void stallWitness() throws Exception {
    Files.delete(witnessFile);
    assertThat(new ProcessBuilder("mkfifo", witnessFile.toString()).start().waitFor()).isZero();
  }

  private Path copyDirectory(Path source, String targetName) throws IOException {
    Path target = volume.resolve(targetName);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path targetFile = target.resolve(source.relativize(file));
        Files.createDirectories(targetFile.getParent());
        Files.copy(file, targetFile, REPLACE_EXISTING);
      }
    }
    return target;
  }

  private Path createEmptyDirectory(String name) throws IOException {
    Files.createDirectories(volume.resolve(name, "loop-0"));
    return volume.resolve(name);
  }

  private boolean startsAsOldCopy(Path directory) throws Exception {
    runNode(directory, METADATA);
    return Files.exists(directory.resolve("marks/0.outdated"));
  }

  private boolean startsUnverified(Path directory) throws Exception {
    Path mark = directory.resolve("marks/0.unverified");
    Files.deleteIfExists(mark);
    runNode(directory, METADATA);
    return Files.exists(mark);
  }

  private void runNode(Path directory, NodeMetadata metadata) throws Exception {
    var marks = new DiskDirectory(directory.resolve("marks"));
    try (var detector =
        new RollbackDetector(
            directory, marks, metadata, Duration.ofMinutes(1), interfaceDirectory)) {
      detector.markReplicasIfRolledBack();
      detector.startCounting(metadata::getClusterMap, _ -> LogEnd.ZERO);
    }
  }

  private RollbackDetector createDetector(Path directory, Duration timeout) throws IOException {
    var marks = new DiskDirectory(directory.resolve("marks"));
    return new RollbackDetector(directory, marks, METADATA, timeout, interfaceDirectory);
  }

  private static NodeMetadata createMetadata() {
    var metadata = NodeMetadata.newBuilder().setLoopCount(1);
    metadata.getClusterMapBuilder().addShardsBuilder().addNodeIds(0);
    metadata.getClusterMapBuilder().getMetadataBuilder().addNodeIds(0);
    metadata.getClusterMapBuilder().getVersionsBuilder().setActive(2);
    return metadata.build();
  }
}
