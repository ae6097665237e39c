package io.cedarleaf.tx.server.bootstrap;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A node with a real log and a RollbackDetector. Its data directory is copied after the last
 * increment of its counter, and it then acknowledges one more frame.
 */
@Timeout(60)
class CopyBeforePowerCutTest {
  /** Runs all tasks on the test's thread, and stores the log's end before each acknowledgment. */
  private static final class TestLoop implements StorageEnvironment {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final LogEndWitness witness;
    private final WriteAheadLog log;

    TestLoop(Path directory, LogEndWitness witness) throws IOException {
      this.witness = witness;
      log =
          WriteAheadLog.open(
              new DiskDirectory(directory.resolve("loop-0/log")),
              new WriteAheadLog.Options(64 << 10),
              this);
    }

    void writeFrame(long term) {
      var isAcknowledged = new AtomicBoolean();
      log.saveHardState(0, HardState.newBuilder().setTerm(term).build());
      log.sync(() -> isAcknowledged.set(true));
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      assertThat(isAcknowledged).isTrue();
    }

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
      witness.storeEnd(log.getDurableEnd(), () -> tasks.add(task));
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

  @TempDir private Path volume;
  private Path dataDirectory;
  private Path copyDirectory;
  private Path logEndsFile;
  private byte[] logEndsAtCopy;

  @BeforeEach
  void runNodeUntilKill() throws Exception {
    dataDirectory = volume.resolve("data");
    copyDirectory = volume.resolve("copy");
    try (var detector = createDetector(dataDirectory)) {
      var loop = new TestLoop(dataDirectory, detector.getLogEndWitness(0));
      try (WriteAheadLog log = loop.log) {
        // An unchecked exception ends the increments after the first, before they write anything.
        var isKilled = new AtomicBoolean();
        detector.startCounting(
            () -> {
              checkState(!isKilled.getAndSet(true), "the node was killed");
              return createMetadata().getClusterMap();
            },
            _ -> log.getDurableEnd());
        loop.writeFrame(/* term= */ 1);
        copyDataDirectory();
        logEndsFile =
            LogEndWitness.resolveFile(
                Path.of(Files.readString(dataDirectory.resolve("counter.path"))));
        logEndsAtCopy = Files.readAllBytes(logEndsFile);
        loop.writeFrame(/* term= */ 2);
      }
    }
  }

  @Test
  void recognizesTheCopyAfterAKill() throws Exception {
    assertThat(isOutdatedAtStart(copyDirectory)).isTrue();
  }

  @Test
  void acceptsTheCurrentDirectoryAfterAPowerCut() throws Exception {
    discardUnsyncedWrites();

    assertThat(isOutdatedAtStart(dataDirectory)).isFalse();
  }

  @Test
  void recognizesTheCopyAfterAPowerCut() throws Exception {
    discardUnsyncedWrites();

    boolean isOutdated = isOutdatedAtStart(copyDirectory);

    KnownBug.expectFailure(
        "L24", "isOutdated", () -> assertThat(isOutdated).as("isOutdated").isTrue());
  }

  /** Emulates a power cut. A fix that syncs logEndsFile must also change this method. */
  private void discardUnsyncedWrites() throws IOException {
    Files.write(logEndsFile, logEndsAtCopy);
  }

  private void copyDataDirectory() throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copyDirectory.resolve(dataDirectory.relativize(path)));
      }
    }
  }

  /** The mark is in the log's directory if only the log is old, and otherwise in marks. */
  private static boolean isOutdatedAtStart(Path directory) throws Exception {
    createDetector(directory).close();
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.anyMatch(path -> path.endsWith("0.outdated"));
    }
  }

  /** Returns a detector that has checked directory. */
  private static RollbackDetector createDetector(Path directory) throws Exception {
    var marks = new DiskDirectory(directory.resolve("marks"));
    var detector = new RollbackDetector(directory, marks, createMetadata());
    detector.markReplicasIfRolledBack();
    return detector;
  }

  private static NodeMetadata createMetadata() {
    var metadata = NodeMetadata.newBuilder().setLoopCount(1);
    metadata.getClusterMapBuilder().addShardsBuilder().addNodeIds(0);
    metadata.getClusterMapBuilder().getMetadataBuilder().addNodeIds(0);
    return metadata.build();
  }
}
