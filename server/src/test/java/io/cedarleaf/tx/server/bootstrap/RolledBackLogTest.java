package io.cedarleaf.tx.server.bootstrap;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A RollbackDetector with real logs. Loop 0 has group 0, and loop 1 has group 1. */
@Timeout(60)
class RolledBackLogTest {
  /** Runs all tasks on the test's thread. */
  private record QueueEnvironment(Queue<Runnable> tasks, Consumer<Runnable> acknowledger)
      implements StorageEnvironment {
    @Override
    public long getNowNanos() {
      return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void executeAfterLogWrite(Runnable task) {
      acknowledger.accept(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      tasks.add(task);
    }

    @Override
    public void executeInBackground(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void reportFatalError(Throwable error) {
      throw new AssertionError(error);
    }
  }

  private final Queue<Runnable> tasks = new ArrayDeque<>();

  @TempDir private Path volume;
  private Path dataDirectory;
  private Path logDirectory;
  private DiskDirectory marks;
  private long term;
  private NodeMetadata nodeMetadata = createMetadata();

  @BeforeEach
  void createDataDirectory() throws Exception {
    useDirectory(volume.resolve("data"));
    runNode();
    // The replicas of a new directory are unverified until their first admission.
    marks.deleteFile("0.unverified");
    marks.deleteFile("1.unverified");
  }

  @Test
  @DetectsMutation(
      name = "rollback-old-log",
      rule = "A log that ends before the position in its loop's counter is an old copy.")
  void recognizesALogThatIsOlderThanItsCounter() throws Exception {
    Path copy = copyLog();
    runNode();
    assertThat(listMarks()).isEmpty();

    restoreLog(copy);
    runNode();

    assertThat(listMarks()).containsExactlyInAnyOrder("1.outdated", "map.unconfirmed");
  }

  /** A copy of a running node has read the log, and the counters only after the node's stop. */
  @Test
  void recognizesALogThatLacksOnlyItsLastFrame() throws Exception {
    Path copy;
    try (var detector = createDetector();
        var firstLog = openLog(0);
        var secondLog = openLog(1)) {
      startCounting(detector, firstLog, secondLog);
      copy = copyLog();
      writeFrame(secondLog);
    }

    restoreLog(copy);
    runNode();

    assertThat(listMarks()).contains("1.outdated");
  }

  @Test
  @DetectsMutation(
      name = "rollback-log-end-write",
      rule = "A copy that lacks a frame from after the last increment is an old copy.")
  void recognizesADirectoryFromJustBeforeAKill() throws Exception {
    useDirectory(runNodeUntilKill());
    runNode();
    assertThat(listMarks()).containsExactlyInAnyOrder("1.outdated", "map.unconfirmed");
  }

  @Test
  @DetectsMutation(
      name = "rollback-earlier-log-ends",
      rule = "A copy under another parent directory is compared with its source's log ends.")
  void recognizesADirectoryFromJustBeforeAKillUnderAnotherParent() throws Exception {
    Path parent = Files.createDirectory(volume.resolve("other-volume"));
    useDirectory(Files.move(runNodeUntilKill(), parent.resolve("data")));
    runNode();
    assertThat(listMarks()).contains("1.outdated");
  }

  @Test
  @DetectsMutation(
      name = "rollback-kept-log-end",
      rule = "A replacement keeps the log ends of the directory that its dormant groups accept.")
  void recognizesADirectoryFromJustBeforeAKillAfterAReplacement() throws Exception {
    Path copy = runNodeUntilKill();
    runReplacementUntilKill();

    useDirectory(copy);
    runNode();

    assertThat(listMarks()).contains("1.outdated");
  }

  @Test
  void acceptsTheKilledDirectoryForTheDormantGroupsOfItsReplacement() throws Exception {
    Path original = dataDirectory;
    runNodeUntilKill();
    runReplacementUntilKill();

    useDirectory(original);
    runNode();

    assertThat(listMarks()).contains("3.outdated").doesNotContain("0.outdated", "1.outdated");
  }

  /** The previous test is the control, without the interrupted start. */
  @Test
  void acceptsTheDormantGroupsAfterAnInterruptedStart() throws Exception {
    Path original = dataDirectory;
    runNodeUntilKill();
    runReplacementUntilKill();
    useDirectory(original);
    createDetector().close();

    runNode();

    boolean isOldCopy = listMarks().contains("1.outdated");
    KnownBug.expectFailure(
        "H1120", "isOldCopy", () -> assertThat(isOldCopy).as("isOldCopy").isFalse());
  }

  @Test
  void recognizesADirectoryFromJustBeforeAKillAfterTwoLogsOfAReplacement() throws Exception {
    Path copy = runNodeUntilKill();
    runReplacementUntilKill();
    runNodeUntilKill();
    removeLog();
    runNodeUntilKill();

    useDirectory(copy);
    runNode();

    assertThat(listMarks()).contains("1.outdated");
  }

  /** The original is dormant in group 3, for which the replacement can return. */
  @Test
  void recognizesAReplacementFromJustBeforeAKillAfterTheOriginalHasReturned() throws Exception {
    Path original = dataDirectory;
    runNodeUntilKill();
    Path copy = runReplacementUntilKill();
    useDirectory(original);
    runNodeUntilKill();

    useDirectory(copy);
    runNode();

    assertThat(listMarks()).contains("3.outdated");
  }

  /** The other loop increments the counter while the first copy runs. */
  @Test
  void recognizesEachLogFromJustBeforeAKillAndThenAcceptsTheCurrentLog() throws Exception {
    Path oldLog = runNodeUntilKill().resolve("loop-1/log");
    Path currentLog = copyLog();
    for (int startCount = 0; startCount < 3; startCount++) {
      restoreLog(copyDirectory(oldLog));
      runNode();
      assertThat(listMarks()).contains("1.outdated");
    }

    restoreLog(currentLog);
    runNode();

    assertThat(listMarks()).doesNotContain("1.outdated");
  }

  @Test
  @DetectsMutation(
      name = "rollback-unadopted-log-end",
      rule = "An outdated log stores no end under the ID of the current log.")
  void acceptsTheCurrentLogAfterAnOldLogHasOutgrownItUntilAKill() throws Exception {
    Path oldLog = copyLog();
    runNode();
    Path currentLog = copyLog();
    restoreLog(oldLog);
    runNode();
    runNodeUntilKill();

    restoreLog(currentLog);
    runNode();

    assertThat(listMarks()).doesNotContain("1.outdated");
  }

  /** A power cut leaves the file of the log ends at any earlier state. */
  @ParameterizedTest
  @ValueSource(strings = {"current", "earlier", "missing", "empty", "truncated", "damaged"})
  void acceptsTheCurrentDirectoryAfterAKillOrAPowerCut(String fileState) throws Exception {
    runNodeUntilKill();
    Path file = LogEndWitness.resolveFile(readWitnessPath());
    byte[] earlierBytes = Files.readAllBytes(file);
    runNodeUntilKill();
    byte[] bytes = Files.readAllBytes(file);
    switch (fileState) {
      case "earlier" -> Files.write(file, earlierBytes);
      case "missing" -> Files.delete(file);
      case "empty" -> Files.write(file, new byte[0]);
      case "truncated" -> Files.write(file, Arrays.copyOf(bytes, bytes.length - 10));
      case "damaged" -> {
        bytes[bytes.length - 8]++;
        Files.write(file, bytes);
      }
      default -> assertThat(bytes).isNotEqualTo(earlierBytes);
    }

    runNode();

    assertThat(listMarks()).isEmpty();
  }

  /** The later runs store no log end, like those of release 0.8.0. */
  @Test
  @DetectsMutation(
      name = "rollback-log-end-increment",
      rule = "A log end from another increment says nothing about a log.")
  void acceptsALogThatHasRestartedItsSequenceSinceItsEndWasStored() throws Exception {
    growAndCopyLog();
    runNodeUntilKill();
    for (String name : new DiskDirectory(logDirectory).listFiles()) {
      if (!name.endsWith(".id")) {
        Files.delete(logDirectory.resolve(name));
      }
    }
    runNode();
    runNode();
    assertThat(listMarks()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "rollback-deleted-counter",
      rule = "The deletion of an outside counter also cancels the log ends beside it.")
  void acceptsACopyFromJustBeforeAKillOnceTheOutsideCounterIsDeleted() throws Exception {
    useDirectory(runNodeUntilKill());
    Files.delete(readWitnessPath());
    runNode();
    runNode();
    assertThat(listMarks()).doesNotContain("1.outdated");
  }

  /** The replica's mark outlasts its first acknowledgments, so the mark is still in the log. */
  @Test
  @DetectsMutation(
      name = "rollback-recorded-participation",
      rule = "A log is an old copy once a replica of its replacement may answer a leader.")
  void recognizesALogWhoseReplacementHasRecoveredJustBeforeAKill() throws Exception {
    Path oldLog = copyLog();
    runNode();
    Path replacedLog = copyLog();
    restoreLog(oldLog);
    runNodeUntilParticipation(1);

    restoreLog(replacedLog);
    runNode();

    assertThat(listMarks()).contains("1.outdated");
  }

  @Test
  void keepsAnOldLogOutdatedAfterItsAdoptionUntilItsReplicaHasRecovered() throws Exception {
    Path oldLog = copyLog();
    runNode();
    restoreLog(oldLog);
    runNodeUntilParticipation(1);
    runNode();
    assertThat(listMarks()).contains("1.outdated").doesNotContain("0.outdated");

    runNodeAndRecover(logDirectory);
    runNode();

    assertThat(listMarks()).doesNotContain("0.outdated", "1.outdated");
  }

  @Test
  void acceptsAnOldLogOnceItsReplicaHasRecovered() throws Exception {
    Path copy = copyLog();
    runNode();
    restoreLog(copy);
    runNodeAndRecover(logDirectory);
    runNode();
    assertThat(listMarks()).doesNotContain("1.outdated");
  }

  /** The loop itself marks the replicas of a deleted log as lost. */
  @Test
  void acceptsADirectoryWhoseLogWasDeleted() throws Exception {
    runNode();
    removeLog();
    runNode();
    runNode();
    assertThat(listMarks()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "rollback-old-log-scope",
      rule = "An old log makes only the replicas of its own loop lost.")
  void acceptsTheOtherLoopIfTheStartAfterADeletedLogEndsBeforeItsIncrement() throws Exception {
    removeLog();
    createDetector().close();
    openLog(1).close();

    runNode();

    assertThat(listMarks()).doesNotContain("0.outdated");
  }

  /** A node refuses to start without the log of a group's only replica. */
  @Test
  void recognizesAnOldLogThatIsRestoredAfterARefusedStart() throws Exception {
    Path copy = copyLog();
    runNode();
    removeLog();
    createDetector().close();

    Files.move(copy, logDirectory);
    runNode();

    assertThat(listMarks()).contains("1.outdated");
  }

  @Test
  void acceptsTheLogsOfAReleaseWithoutCounters() throws Exception {
    Files.delete(Path.of(Files.readString(dataDirectory.resolve("counter.path"))));
    for (String name : List.of("counter.path", "counter", "loop-0/counter", "loop-1/counter")) {
      Files.delete(dataDirectory.resolve(name));
    }
    runNode();
    runNode();
    assertThat(listMarks()).containsExactlyInAnyOrder("0.unverified", "1.unverified");
  }

  /** The segment sequence of the replacement starts at 1 again. */
  @Test
  @DetectsMutation(
      name = "rollback-log-id",
      rule = "A log with another ID than its loop's counter is outdated.")
  void recognizesALogThatIsPutBackAfterAShorterReplacement() throws Exception {
    runNode();
    Path removedLog = removeLog();
    runNode();

    restoreLog(removedLog);
    runNode();

    assertThat(listMarks()).contains("1.outdated");
  }

  @Test
  void acceptsTheCurrentLogAfterAStartWithAnOldLog() throws Exception {
    Path oldLog = copyLog();
    runNode();
    Path currentLog = copyLog();
    restoreLog(oldLog);
    createDetector().close();
    assertThat(listMarks()).contains("1.outdated");

    restoreLog(currentLog);
    runNode();

    assertThat(listMarks()).doesNotContain("1.outdated");
  }

  /** The other loop increments the counter meanwhile. */
  @Test
  @DetectsMutation(
      name = "rollback-log-adoption",
      rule = "A counter adopts an old log only once one of its replicas has participated.")
  void keepsAnOldLogOutdatedAlthoughItOutgrowsTheCurrentLog() throws Exception {
    Path oldLog = copyLog();
    runNode();
    Path currentLog = copyLog();
    restoreLog(oldLog);
    for (int startCount = 0; startCount < 4; startCount++) {
      runNode();
      assertThat(listMarks()).contains("1.outdated");
    }

    restoreLog(currentLog);
    runNode();

    assertThat(listMarks()).doesNotContain("1.outdated");
  }

  @Test
  @DetectsMutation(name = "rollback-copied-log-id", rule = "An old copy of a log gets a new ID.")
  void recognizesTheSourceOfAnOldLogWhoseReplicaHasRecovered() throws Exception {
    Path oldLog = copyLog();
    Path sourceLog = growAndCopyLog();
    restoreLog(oldLog);
    runNodeAndRecover(logDirectory);

    assertOutdatedAfterARun(sourceLog);
  }

  @Test
  @DetectsMutation(
      name = "rollback-directory-log-id",
      rule = "The logs of an old data directory get new IDs.")
  void recognizesTheSourceLogOfAnOldLoopDirectoryWhoseReplicaHasRecovered() throws Exception {
    Path counterFile = logDirectory.resolveSibling("counter");
    Path oldLog = copyLog();
    byte[] oldCounter = Files.readAllBytes(counterFile);
    Path sourceLog = growAndCopyLog();
    restoreLog(oldLog);
    Files.write(counterFile, oldCounter);
    runNodeAndRecover(dataDirectory.resolve("marks"));

    assertOutdatedAfterARun(sourceLog);
  }

  @Test
  @DetectsMutation(
      name = "upgrade-damaged-log",
      rule = "An only replica is not upgraded while its log of an earlier format is damaged.")
  void refusesToUpgradeADamagedLogOnlyWithoutPeers() throws Exception {
    for (String name : new DiskDirectory(logDirectory).listFiles()) {
      if (name.endsWith(".id")) {
        Files.delete(logDirectory.resolve(name));
      } else if (name.endsWith(".wal")) {
        labelAsFormat4(logDirectory.resolve(name));
      }
    }
    NodeMetadata.Builder replicated = createMetadata().toBuilder();
    replicated.getClusterMapBuilder().getMetadataBuilder().addNodeIds(1);

    UpgradeCheck.checkLogs(dataDirectory, replicated.build());
    assertThatThrownBy(() -> UpgradeCheck.checkLogs(dataDirectory, createMetadata()))
        .hasMessageContainingAll("has a damaged frame", "Run the earlier release");
  }

  /** In that format, each frame of segment fails its payload checksum. */
  private static void labelAsFormat4(Path segment) throws IOException {
    int checkedBytes = 36;
    var bytes = ByteBuffer.wrap(Files.readAllBytes(segment)).putInt(Long.BYTES, 4);
    var checksum = new CRC32C();
    checksum.update(bytes.slice(0, checkedBytes));
    Files.write(segment, bytes.putInt(checkedBytes, (int) checksum.getValue()).array());
  }

  /**
   * Runs the node for one increment, after which loop 1 acknowledges a frame. Returns a copy of the
   * data directory from between the two.
   */
  private Path runNodeUntilKill() throws Exception {
    var detector = createDetector();
    LogEndWitness witness = detector.getLogEndWitness(1);
    var log = new AtomicReference<WriteAheadLog>();
    Consumer<Runnable> acknowledger =
        task -> witness.storeEnd(requireNonNull(log.get()).getDurableEnd(), () -> tasks.add(task));
    try (var firstLog = openLog(0);
        var secondLog = openLog(1, acknowledger)) {
      log.set(secondLog);
      // An unchecked exception fails an increment before its first write, and ends the periodic
      // ones.
      var isKilled = new AtomicBoolean();
      detector.startCounting(
          () -> {
            checkState(!isKilled.getAndSet(true), "the node was killed");
            return nodeMetadata.getClusterMap();
          },
          loopIndex -> (loopIndex == 0 ? firstLog : secondLog).getDurableEnd());
      Path copy = copyDirectory(dataDirectory);
      writeFrame(secondLog);
      return copy;
    } finally {
      detector.close();
    }
  }

  /**
   * Adds groups 2 and 3, and runs an empty directory in which only group 3, of loop 1, recovers.
   * Returns the result of runNodeUntilKill.
   */
  private Path runReplacementUntilKill() throws Exception {
    NodeMetadata.Builder builder = nodeMetadata.toBuilder();
    builder.getClusterMapBuilder().getVersionsBuilder().setActive(2);
    builder.getClusterMapBuilder().addShardsBuilder().addNodeIds(0);
    builder.getClusterMapBuilder().addShardsBuilder().addNodeIds(0);
    nodeMetadata = builder.build();
    useDirectory(volume.resolve("replacement"));
    runNodeUntilParticipation(3);
    marks.deleteFile("3.outdated");
    marks.deleteFile("3.dormant");
    return runNodeUntilKill();
  }

  /** Runs the node, whose replica of group answers a leader, but keeps its mark. */
  private void runNodeUntilParticipation(int group) throws Exception {
    try (var detector = createDetector();
        var firstLog = openLog(0);
        var secondLog = openLog(1)) {
      startCounting(detector, firstLog, secondLog);
      detector.recordParticipation(group, Duration.ofMinutes(1)).join();
    }
  }

  private void useDirectory(Path directory) throws IOException {
    dataDirectory = directory;
    logDirectory = dataDirectory.resolve("loop-1/log");
    marks = new DiskDirectory(dataDirectory.resolve("marks"));
  }

  private Path readWitnessPath() throws IOException {
    return Path.of(Files.readString(dataDirectory.resolve("counter.path")));
  }

  private Path growAndCopyLog() throws Exception {
    for (int startCount = 0; startCount < 5; startCount++) {
      runNode();
    }
    return copyLog();
  }

  private void assertOutdatedAfterARun(Path sourceLog) throws Exception {
    runNode();
    assertThat(listMarks()).doesNotContain("1.outdated");
    restoreLog(sourceLog);
    runNode();
    assertThat(listMarks()).contains("1.outdated");
  }

  /** Runs the node, whose replica of group 1 recovers and removes its mark in markDirectory. */
  private void runNodeAndRecover(Path markDirectory) throws Exception {
    try (var detector = createDetector();
        var firstLog = openLog(0);
        var secondLog = openLog(1)) {
      startCounting(detector, firstLog, secondLog);
      Files.delete(markDirectory.resolve("1.outdated"));
    }
  }

  private List<String> listMarks() throws IOException {
    var names = new ArrayList<>(new DiskDirectory(logDirectory).listFiles());
    names.removeIf(name -> !name.endsWith(".outdated"));
    names.addAll(marks.listFiles());
    return names;
  }

  private void runNode() throws Exception {
    try (var detector = createDetector();
        var firstLog = openLog(0);
        var secondLog = openLog(1)) {
      startCounting(detector, firstLog, secondLog);
      writeFrame(secondLog);
    }
  }

  /** Returns a detector that has checked dataDirectory. */
  private RollbackDetector createDetector() throws Exception {
    var detector = new RollbackDetector(dataDirectory, marks, nodeMetadata);
    detector.markReplicasIfRolledBack();
    return detector;
  }

  private void startCounting(RollbackDetector detector, WriteAheadLog... logs)
      throws InterruptedException {
    detector.startCounting(
        nodeMetadata::getClusterMap, loopIndex -> logs[loopIndex].getDurableEnd());
  }

  private WriteAheadLog openLog(int loopIndex) throws IOException {
    return openLog(loopIndex, tasks::add);
  }

  private WriteAheadLog openLog(int loopIndex, Consumer<Runnable> acknowledger) throws IOException {
    return WriteAheadLog.open(
        new DiskDirectory(dataDirectory.resolve("loop-" + loopIndex, "log")),
        new WriteAheadLog.Options(64 << 10),
        new QueueEnvironment(tasks, acknowledger));
  }

  private void writeFrame(WriteAheadLog log) {
    log.saveHardState(1, HardState.newBuilder().setTerm(++term).build());
    log.sync(() -> {});
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private Path copyLog() throws IOException {
    return copyDirectory(logDirectory);
  }

  private Path copyDirectory(Path source) throws IOException {
    Path copy = Files.createTempDirectory(volume, "copy");
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, copy.resolve(source.relativize(path)));
      }
    }
    return copy;
  }

  private Path removeLog() throws IOException {
    return Files.move(logDirectory, Files.createTempDirectory(volume, "removed").resolve("log"));
  }

  private void restoreLog(Path copy) throws IOException {
    removeLog();
    Files.move(copy, logDirectory);
  }

  private static NodeMetadata createMetadata() {
    var metadata = NodeMetadata.newBuilder().setLoopCount(2);
    metadata.getClusterMapBuilder().addShardsBuilder().addNodeIds(0);
    metadata.getClusterMapBuilder().getMetadataBuilder().addNodeIds(0);
    return metadata.build();
  }
}
