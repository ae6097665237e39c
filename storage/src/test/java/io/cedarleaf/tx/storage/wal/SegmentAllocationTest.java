package io.cedarleaf.tx.storage.wal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.DirectFile;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.file.SpaceReleaser;
import io.cedarleaf.tx.storage.mvcc.LogEntries;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of a log on the real file system. */
class SegmentAllocationTest {
  private static final int SEGMENT_BYTES = 256 << 10;
  private static final int ENTRY_BYTES = 33_000;
  private static final int ENTRIES_PER_SEGMENT = Math.ceilDiv(SEGMENT_BYTES, ENTRY_BYTES);

  @TempDir Path path;
  private TestEnvironment environment;
  private WriteAheadLog log;
  private long lastIndex;

  @BeforeEach
  void openLog() throws IOException {
    environment = new TestEnvironment(new Random(1));
    var options = new WriteAheadLog.Options(SEGMENT_BYTES);
    log = WriteAheadLog.open(new DiskDirectory(path), options, environment);
    log.saveHardState(0, HardState.newBuilder().setTerm(1).build());
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void startsASegmentInAFileThatAlreadyHasItsNameAndSize() {
    appendEntries(ENTRIES_PER_SEGMENT);
    List<File> files = listFiles(".wal");
    assertThat(files).hasSize(2).last().returns((long) SEGMENT_BYTES, File::length);
    List<File> marks = listFiles(".newest");

    appendEntry();
    // The callback runs before the tasks that follow the sync.
    environment.<Boolean>awaitResult(
        callback ->
            log.sync(
                () -> {
                  assertThat(listFiles(".wal")).isEqualTo(files);
                  assertThat(listFiles(".newest")).isEqualTo(marks);
                  callback.accept(true);
                }));

    assertThat(log.findDataPosition(0, lastIndex, 1) >>> Integer.SIZE).isEqualTo(2);
  }

  @Test
  void recoversBesideAFileThatWasNeverStarted() throws IOException {
    appendEntries(ENTRIES_PER_SEGMENT + 1);
    assertThat(listFiles(".wal")).hasSize(3);
    log.close();
    openLog();

    assertThat(log.getRecoveryProblem()).isEmpty();
    assertThat(log.recoverGroup(0, SnapshotMetadata.getDefaultInstance()).entries())
        .hasSize(ENTRIES_PER_SEGMENT + 1);
  }

  @Test
  @DetectsMutation(
      name = "repair-log-started-segment",
      rule = "Only a file above the mark may lack its header without damage.")
  void reportsAStartedSegmentWhoseHeaderIsErased() throws IOException {
    appendEntries(ENTRIES_PER_SEGMENT + 1);
    log.close();
    try (var file = new DiskDirectory(path).openFile(listFiles(".wal").get(1).getName())) {
      file.write(0, ByteBuffer.allocate(512));
    }
    openLog();

    assertThat(log.hasLostData(0, SnapshotMetadata.getDefaultInstance())).isTrue();
  }

  @Test
  void boundsItsSparesAndFreesAllUnusedSpaceWhenIdle() {
    appendEntries(10 * ENTRIES_PER_SEGMENT + 1);
    log.maintainFiles(/* maxSpareBytes= */ 6L * SEGMENT_BYTES);
    environment.runUntilIdle();
    log.releaseEntries(0, lastIndex);
    environment.runUntilIdle();
    assertThat(listFiles(".spare")).hasSize(6);

    for (int second = 0; second < 50; second++) {
      log.maintainFiles(6L * SEGMENT_BYTES);
      environment.runUntilIdle();
    }

    long endFileBytes = 2 * DirectFile.BLOCK_BYTES;
    assertThat(listFiles("").stream().mapToLong(File::length).sum())
        .isLessThan(10_000 + endFileBytes);
  }

  /** The other owner then still copies the blobs through the open descriptor. */
  @Test
  @DetectsMutation(
      name = "storage-shared-segment-content",
      rule = "Only the last owner of a segment frees its content.")
  void keepsTheContentOfASharedSegmentWhoseLinkWasDeleted(@TempDir Path storePath)
      throws IOException {
    byte[] data = new byte[2 * SpaceReleaser.STEP_BYTES];
    new Random(1).nextBytes(data);
    LogEntries.appendData(log, 0, ++lastIndex, 1, new UnsafeBuffer(data));
    log.sync(() -> {});
    environment.runUntilIdle();
    long position = log.findDataPosition(0, lastIndex, 1);
    SharedSegment shared = requireNonNull(log.shareSegment(position, data.length));
    shared.linkFile(new DiskDirectory(storePath), "link");
    Files.delete(storePath.resolve("link"));

    log.releaseEntries(0, lastIndex);
    environment.runUntilIdle();

    assertThat(shared.hasOtherOwner()).isFalse();
    assertThat(shared.getFile().getSize()).isGreaterThan(data.length);
    var content = ByteBuffer.allocate(data.length);
    shared.getFile().read(shared.findDurableOffset(position, data.length), content);
    assertThat(content.array()).isEqualTo(data);
  }

  @Test
  @DetectsMutation(
      name = "storage-recovered-segment-content",
      rule = "The log truncates no recovered segment, which a blob file may have open.")
  void keepsTheContentOfARecoveredSegmentWhoseLinkWasDeleted(@TempDir Path storePath)
      throws IOException {
    appendEntries(1);
    byte[] data = new byte[2 * SpaceReleaser.STEP_BYTES];
    LogEntries.appendData(log, 0, ++lastIndex, 1, new UnsafeBuffer(data));
    log.sync(() -> {});
    environment.runUntilIdle();
    log.close();
    Path segment = listFiles(".wal").getFirst().toPath();
    Path link = Files.createLink(storePath.resolve("link"), segment);
    openLog();

    try (var blobFile = new DiskDirectory(storePath).openFile("link")) {
      Files.delete(link);
      log.releaseEntries(0, lastIndex);
      environment.runUntilIdle();

      assertThat(segment).doesNotExist();
      assertThat(blobFile.getSize()).isGreaterThan(data.length);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".wal", ".spare", ".newest"})
  void continuesAfterItsFilesAreDeleted(String suffix) throws IOException {
    for (int round = 0; round < 3; round++) {
      appendEntries(3 * ENTRIES_PER_SEGMENT + 1);
      log.releaseEntries(0, lastIndex);
      log.sync(() -> {});
      environment.runUntilIdle();
      if (round == 0) {
        assertThat(listFiles(suffix)).isNotEmpty().allMatch(File::delete);
      }
    }
    assertThat(environment.getFatalErrors()).isEmpty();
    log.close();
    openLog();
    assertThat(log.getRecoveryProblem()).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "scrub-deleted-segment",
      rule = "The scrubber notices a deleted log segment.")
  void reportsADeletedSegmentToTheScrubber() {
    appendEntries(1);
    assertThat(listFiles(".wal")).allMatch(File::delete);

    List<FileCheck> checks = environment.awaitResult(log::listFileChecks);

    assertThatThrownBy(() -> checks.getFirst().verifier().verifyBytes(0, ByteBuffer.allocate(4096)))
        .isInstanceOf(CorruptLogException.class);
  }

  @Test
  void preparesNoFileOnANearlyFullDisk() throws IOException {
    log.close();
    var directory = new MemoryDirectory();
    directory.setCapacityBytes(100 << 20);
    directory.setForeignBytes(90 << 20);
    log = WriteAheadLog.open(directory, new WriteAheadLog.Options(SEGMENT_BYTES), environment);

    appendEntries(ENTRIES_PER_SEGMENT - 1);

    assertThat(directory.listFiles()).filteredOn(name -> name.endsWith(".wal")).hasSize(1);
  }

  private void appendEntries(int count) {
    for (int index = 0; index < count; index++) {
      appendEntry();
      log.sync(() -> {});
      environment.runUntilIdle();
    }
  }

  private void appendEntry() {
    LogEntries.appendData(log, 0, ++lastIndex, 1, new UnsafeBuffer(new byte[ENTRY_BYTES]));
  }

  private List<File> listFiles(String suffix) {
    return Arrays.stream(path.toFile().listFiles((_, name) -> name.endsWith(suffix)))
        .sorted()
        .toList();
  }
}
