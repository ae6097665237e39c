package io.cedarleaf.tx.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Recovery tells damage to acknowledged frames from a torn write. */
class LogEndTest {
  private static final WriteAheadLog.Options OPTIONS = new WriteAheadLog.Options(64 << 10);
  private static final SnapshotMetadata NO_CHECKPOINT = SnapshotMetadata.getDefaultInstance();
  private static final String FIRST_SEGMENT = Segment.formatName(1, Segment.SUFFIX);
  private static final int ENTRY_COUNT = 20;
  private static final int SECTOR_BYTES = 512;

  private final Random random = new Random(1);
  private final MemoryDirectory directory = new MemoryDirectory();
  private TestEnvironment environment;
  private WriteAheadLog log;
  private long endOffset;

  @BeforeEach
  void writeEntries() throws IOException {
    openLog(directory);
    log.saveHardState(0, HardState.newBuilder().setTerm(1).build());
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      appendEntry(index, 100);
    }
    endOffset = log.getSizeBytes();
  }

  @Test
  void reportsAZeroedOrTruncatedTailAtEveryStart() throws IOException {
    for (long offset = 0; offset < endOffset - LogFormat.FRAME_ALIGNMENT; offset += 8) {
      MemoryDirectory zeroed = directory.copy();
      zeroed.openFile(FIRST_SEGMENT).write(offset, ByteBuffer.allocate((int) (endOffset - offset)));
      assertLossAtEveryStart(zeroed);
      MemoryDirectory truncated = directory.copy();
      truncated.openFile(FIRST_SEGMENT).truncate(offset);
      assertLossAtEveryStart(truncated);
    }
  }

  @Test
  @DetectsMutation(
      name = "repair-log-end-segment",
      rule = "The end file reveals the loss of the newest segment.")
  void reportsALostNewestSegmentWhoseMarkStillNamesThePreviousOne() throws IOException {
    appendEntry(ENTRY_COUNT + 1, (int) OPTIONS.segmentBytes());
    log.appendEntries(0, List.of(createEntry(ENTRY_COUNT + 2, 100)));
    // The callback runs before the task that renames the mark.
    MemoryDirectory copy =
        environment.awaitResult(callback -> log.sync(() -> callback.accept(directory.copy())));
    assertThat(copy.listFiles()).contains(Segment.formatName(1, ".newest"));

    copy.deleteFile(Segment.formatName(2, Segment.SUFFIX));

    assertLossAtEveryStart(copy);
  }

  @Test
  @DetectsMutation(
      name = "repair-log-unacknowledged-frame",
      rule = "Recovery drops a frame whose sync may have failed.")
  void dropsAnUnacknowledgedFrameWhateverItHolds() throws IOException {
    directory.failNextSync();
    appendEntry(ENTRY_COUNT + 1, 100);
    assertIntact(directory.copy());
    for (long offset = endOffset; offset < log.getSizeBytes(); offset++) {
      MemoryDirectory copy = directory.copy();
      flipBit(copy.openFile(FIRST_SEGMENT), offset);
      assertIntact(copy);
    }
  }

  @Test
  void ignoresAnUnreadableBlockAfterTheEnd() throws IOException {
    directory.failNextSync();
    appendEntry(ENTRY_COUNT + 1, 5_000);
    directory.failReads(FIRST_SEGMENT, endOffset + 3_000, endOffset + 3_001);

    assertIntact(directory);
  }

  @Test
  void needsOnlyOneCopyOfTheEnd() throws IOException {
    for (int copyIndex = 0; copyIndex < 2; copyIndex++) {
      MemoryDirectory copy = directory.copy();
      long position = (long) copyIndex * directory.getBlockBytes();
      copy.openFile(LogEndFile.NAME).write(position, ByteBuffer.allocate(SECTOR_BYTES));
      assertIntact(copy.copy());
      copy.openFile(FIRST_SEGMENT).truncate(endOffset - SECTOR_BYTES);
      assertLossAtEveryStart(copy);
    }
  }

  @Test
  @DetectsMutation(
      name = "repair-log-end-missing",
      rule = "A log whose end file is missing has a gap.")
  void reportsAMissingEndFileEvenAfterAnInterruptedStart() throws IOException {
    directory.deleteFile(LogEndFile.NAME);
    for (int syncCount = 0; syncCount < 5; syncCount++) {
      MemoryDirectory copy = directory.copy();
      copy.failSyncAfter(syncCount);
      assertThatThrownBy(() -> openLog(copy)).hasMessageContaining("injected");
      copy.crash(random);
      assertLossAtEveryStart(copy);
    }
  }

  @Test
  void recreatesAnEndFileThatIsDeletedWhileTheLogIsOpen() throws IOException {
    directory.deleteFile(LogEndFile.NAME);
    log.expireSegments();
    log.expireSegments();
    environment.runUntilIdle();

    assertIntact(directory);
  }

  @Test
  void keepsTheFramesAfterAnOutdatedEndFile() throws IOException {
    ByteString outdated = readFiles(directory).get(LogEndFile.NAME);
    appendEntry(ENTRY_COUNT + 1, 100);
    appendEntry(ENTRY_COUNT + 2, 100);
    directory.openFile(LogEndFile.NAME).write(0, outdated.asReadOnlyByteBuffer());

    openLog(directory);

    assertThat(log.recoverGroup(0, NO_CHECKPOINT).entries()).hasSize(ENTRY_COUNT + 2);
  }

  @Test
  @DetectsMutation(
      name = "repair-refused-start",
      rule = "A start that refuses the log has not changed it.")
  void changesNoFileIfTheCheckRefusesTheLog() throws IOException {
    directory.openFile(Segment.formatName(9, Segment.SPARE_SUFFIX));
    Map<String, ByteString> contents = readFiles(directory);
    for (long offset = 0; offset < endOffset; offset += directory.getBlockBytes()) {
      directory.failReads(FIRST_SEGMENT, offset, offset + directory.getBlockBytes());
      assertThatThrownBy(
              () -> WriteAheadLog.open(directory, OPTIONS, environment, this::refuseLoss))
          .isInstanceOf(CorruptLogException.class);
      directory.clearReadFaults();
      assertThat(readFiles(directory)).isEqualTo(contents);
    }
    assertIntact(directory);
  }

  @Test
  @DetectsMutation(
      name = "repair-log-unknown-end",
      rule = "A start that cannot read where the log ends is refused.")
  void recoversEverythingAfterAnySetOfFilesWasUnreadable() throws IOException {
    for (int startCount = 0; startCount < 2; startCount++) {
      List<String> names = directory.listFiles();
      for (Set<String> unreadableNames : Sets.powerSet(Set.copyOf(names))) {
        MemoryDirectory copy = directory.copy();
        unreadableNames.forEach(name -> copy.failReads(name, 0, Long.MAX_VALUE));
        startWithReadErrors(copy);
        assertIntact(copy);
        assertIntact(copy);
      }
      openLog(directory);
    }
  }

  @Test
  void keepsAnUnreadableSegmentAboveTheMarkIfTheEndIsUnreadable() throws IOException {
    appendEntry(ENTRY_COUNT + 1, (int) OPTIONS.segmentBytes());
    log.appendEntries(0, List.of(createEntry(ENTRY_COUNT + 2, 100)));
    MemoryDirectory copy =
        environment.awaitResult(callback -> log.sync(() -> callback.accept(directory.copy())));
    copy.failReads(LogEndFile.NAME, 0, Long.MAX_VALUE);
    copy.failReads(Segment.formatName(2, Segment.SUFFIX), 0, 1);

    startWithReadErrors(copy);

    openLog(copy);
    assertThat(log.recoverGroup(0, NO_CHECKPOINT).entries()).hasSize(ENTRY_COUNT + 2);
  }

  @Test
  @DetectsMutation(
      name = "repair-log-saved-end",
      rule = "An unreadable log.end is not overwritten.")
  void reportsLossWhileTheEndFileIsUnreadable() throws IOException {
    directory.failReads(LogEndFile.NAME, 0, Long.MAX_VALUE);
    assertLossAtEveryStart(directory);

    directory.clearReadFaults();
    assertIntact(directory);
  }

  @Test
  void reportsATruncationThatAnUnreadableEndFileHasHidden() throws IOException {
    directory.openFile(FIRST_SEGMENT).truncate(endOffset - SECTOR_BYTES);
    directory.failReads(LogEndFile.NAME, 0, Long.MAX_VALUE);
    startWithReadErrors(directory);

    assertLossAtEveryStart(directory);
  }

  @Test
  void reportsATruncationBesideAnOldSavedEndIfTheMarkIsMissing() throws IOException {
    directory.failReads(LogEndFile.NAME, 0, Long.MAX_VALUE);
    startWithReadErrors(directory);
    openLog(directory);
    log.recoverGroup(0, NO_CHECKPOINT);
    appendEntry(ENTRY_COUNT + 1, 100);
    directory.deleteFile(Segment.formatName(3, ".newest"));

    directory
        .openFile(Segment.formatName(3, Segment.SUFFIX))
        .truncate(LogFormat.SEGMENT_HEADER_BYTES);

    assertLossAtEveryStart(directory);
  }

  @Test
  void keepsAnUnreadableEndFileWhereverTheStartIsInterrupted() throws IOException {
    for (int syncCount = 0; syncCount < 8; syncCount++) {
      MemoryDirectory copy = directory.copy();
      copy.failReads(LogEndFile.NAME, 0, Long.MAX_VALUE);
      copy.failSyncAfter(syncCount);
      assertThatThrownBy(() -> openLog(copy)).hasMessageContaining("injected");
      copy.clearReadFaults();
      assertIntact(copy);
      assertIntact(copy);
    }
  }

  @Test
  void upgradesALogWithoutAnEndFileWhereverTheStartIsInterrupted() throws IOException {
    convertToFormat3(directory);
    directory.openFile(FIRST_SEGMENT).write(endOffset, ByteBuffer.wrap(new byte[] {1, 2, 3}));
    for (int syncCount = 0; syncCount < 8; syncCount++) {
      MemoryDirectory copy = directory.copy();
      copy.failSyncAfter(syncCount);
      assertThatThrownBy(() -> openLog(copy)).hasMessageContaining("injected");
      copy.crash(random);
      assertIntact(copy);
    }
  }

  @Test
  @DetectsMutation(
      name = "repair-unreadable-header",
      rule =
          "Without an end file, an unreadable header of the last frame does not pass as a torn write.")
  void reportsAnUnreadableLastHeaderWithoutAnEndFile() throws IOException {
    appendEntry(ENTRY_COUNT + 1, 100);
    convertToFormat3(directory);
    directory.failReads(FIRST_SEGMENT, endOffset + 10, endOffset + 11);

    for (int startCount = 0; startCount < 2; startCount++) {
      assertThatThrownBy(() -> openLog(directory)).isInstanceOf(CorruptLogException.class);
    }
    directory.clearReadFaults();
    openLog(directory);
    assertThat(log.hasLostData(0, NO_CHECKPOINT)).isFalse();
    assertThat(log.recoverGroup(0, NO_CHECKPOINT).entries()).hasSize(ENTRY_COUNT + 1);
  }

  @Test
  @DetectsMutation(
      name = "repair-unreadable-payload",
      rule =
          "Without an end file, an unreadable payload of the last frame does not pass as a torn write.")
  void reportsAnUnreadableLastEntryWithoutAnEndFile() throws IOException {
    appendEntry(ENTRY_COUNT + 1, 5_000);
    convertToFormat3(directory);
    directory.failReads(FIRST_SEGMENT, endOffset + 3_000, endOffset + 3_001);

    assertLossAtEveryStart(directory);
  }

  @Test
  @DetectsMutation(
      name = "repair-last-frame",
      rule = "One wrong byte in the last frame is damage, not a torn write.")
  void reportsAWrongByteInTheLastFrameWithoutAnEndFile() throws IOException {
    appendEntry(ENTRY_COUNT + 1, 2_000);
    convertToFormat3(directory);
    flipBit(directory.openFile(FIRST_SEGMENT), endOffset + 1_000);

    assertLossAtEveryStart(directory);
  }

  @Test
  @DetectsMutation(
      name = "repair-log-newest-segment",
      rule =
          "Without an end file, a mark names the newest segment, so that its loss counts as a gap.")
  void reportsAnErasedOrMissingNewestSegmentWithoutAnEndFile() throws IOException {
    convertToFormat3(directory);
    MemoryDirectory copy = directory.copy();
    copy.openFile(FIRST_SEGMENT).write(0, ByteBuffer.allocate(SECTOR_BYTES));
    assertLossAtEveryStart(copy);

    directory.deleteFile(FIRST_SEGMENT);
    openLog(directory);
    assertThat(log.hasLostData(0, NO_CHECKPOINT)).isTrue();
  }

  @Test
  @DetectsMutation(
      name = "repair-log-unwritten-sector",
      rule = "Without an end file, an unwritten last sector does not pass as one wrong byte.")
  void neverTakesAnUnwrittenLastSectorForDamageWithoutAnEndFile() throws IOException {
    for (int dataBytes = 500; dataBytes < 1020; dataBytes++) {
      var disk = new MemoryDirectory();
      openLog(disk);
      appendEntry(1, dataBytes);
      convertToFormat3(disk);
      long sectorOffset = log.getSizeBytes() / SECTOR_BYTES * SECTOR_BYTES;
      disk.openFile(FIRST_SEGMENT).write(sectorOffset, ByteBuffer.allocate(SECTOR_BYTES));
      openLog(disk);
      assertThat(log.getRecoveryProblem()).as("dataBytes=%s", dataBytes).isEmpty();
    }
  }

  @Test
  void recognizesACopyThatEndsBeforeTheDurableEnd() throws IOException {
    MemoryDirectory copy = directory.copy();
    appendEntry(ENTRY_COUNT + 1, 100);
    Map<String, ByteString> expectedContents = readFiles(copy);

    assertThat(WriteAheadLog.endsBefore(directory, log.getDurableEnd())).isFalse();
    assertThat(WriteAheadLog.endsBefore(copy, log.getDurableEnd())).isTrue();
    assertThat(readFiles(copy)).isEqualTo(expectedContents);
    convertToFormat3(copy);
    assertThat(WriteAheadLog.endsBefore(copy, log.getDurableEnd())).isTrue();
  }

  /** The power fails at each sync of a start, of an append and of a change of segments. */
  @Test
  @DetectsMutation(
      name = "rollback-log-end-after-sync",
      rule = "A log publishes its end only after the sync of the end file.")
  void reachesTheDurableEndAfterAPowerCutAtAnySync() throws IOException {
    LogEnd initialEnd = log.getDurableEnd();
    for (int runIndex = 0; runIndex < 500; runIndex++) {
      MemoryDirectory disk = directory.copy();
      LogEnd expectedEnd = initialEnd;
      disk.failSyncAfter(runIndex % 25);
      try {
        openLog(disk);
        for (int count = 1; count <= 10; count++) {
          appendEntry(ENTRY_COUNT + count, 30_000);
        }
        expectedEnd = log.getDurableEnd();
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("injected sync failure");
      }
      disk.crash(random);

      assertThat(WriteAheadLog.endsBefore(disk, expectedEnd)).as("runIndex=%s", runIndex).isFalse();
      openLog(disk);
      assertThat(WriteAheadLog.endsBefore(disk, expectedEnd)).as("runIndex=%s", runIndex).isFalse();
    }
  }

  @Test
  void reachesTheDurableEndDespiteAnOutdatedEndFile() throws IOException {
    ByteString oldEnd = readFiles(directory).get(LogEndFile.NAME);
    for (int count = 1; count <= 4; count++) {
      appendEntry(ENTRY_COUNT + count, 100);
    }
    directory.openFile(LogEndFile.NAME).write(0, oldEnd.asReadOnlyByteBuffer());

    assertThat(WriteAheadLog.endsBefore(directory, log.getDurableEnd())).isFalse();
  }

  @Test
  void reportsNoDamagedLogAsAnOldCopy() throws IOException {
    appendEntry(ENTRY_COUNT + 1, (int) OPTIONS.segmentBytes());
    appendEntry(ENTRY_COUNT + 2, 5_000);
    LogEnd expectedEnd = log.getDurableEnd();
    for (Set<String> names : Sets.powerSet(Set.copyOf(directory.listFiles()))) {
      MemoryDirectory deleted = directory.copy();
      MemoryDirectory truncated = directory.copy();
      MemoryDirectory zeroed = directory.copy();
      MemoryDirectory unreadable = directory.copy();
      for (String name : names) {
        int sizeBytes = (int) directory.openFile(name).getSize();
        deleted.deleteFile(name);
        truncated.openFile(name).truncate(sizeBytes / 2);
        zeroed.openFile(name).write(0, ByteBuffer.allocate(sizeBytes));
        unreadable.failReads(name, 0, sizeBytes);
      }
      for (MemoryDirectory disk : List.of(deleted, truncated, zeroed, unreadable)) {
        assertThat(WriteAheadLog.endsBefore(disk, expectedEnd)).as("names=%s", names).isFalse();
      }
      // A start that ends before the next increment leaves expectedEnd in the counter.
      for (MemoryDirectory disk : List.of(truncated, zeroed, unreadable)) {
        startWithReadErrors(disk);
        assertThat(WriteAheadLog.endsBefore(disk, expectedEnd)).as("names=%s", names).isFalse();
      }
    }
  }

  private static void convertToFormat3(MemoryDirectory target) throws IOException {
    target.deleteFile(LogEndFile.NAME);
    LegacySegments.convertSegment(target.openFile(FIRST_SEGMENT), 3);
  }

  /** Runs one start, which may be refused, and then ends the read errors of source. */
  private void startWithReadErrors(MemoryDirectory source) throws IOException {
    Map<String, ByteString> contents = readFiles(source.copy());
    try {
      openLog(source);
      log.recoverGroup(0, NO_CHECKPOINT);
      log.sync(() -> {});
      environment.runUntilIdle();
    } catch (CorruptLogException refusal) {
      assertThat(readFiles(source.copy())).isEqualTo(contents);
    }
    source.clearReadFaults();
  }

  private void refuseLoss(WriteAheadLog recovered) throws IOException {
    if (recovered.hasLostData(0, NO_CHECKPOINT)) {
      throw new CorruptLogException("group=0 has lost data");
    }
  }

  private void assertLossAtEveryStart(MemoryDirectory source) throws IOException {
    for (int startCount = 0; startCount < 2; startCount++) {
      openLog(source);
      assertThat(log.hasLostData(0, NO_CHECKPOINT)).isTrue();
      assertThat(log.getRecoveryProblem()).isPresent();
    }
  }

  private void assertIntact(MemoryDirectory source) throws IOException {
    try (var recovered = WriteAheadLog.open(source, OPTIONS, new TestEnvironment(random))) {
      assertThat(recovered.hasLostData(0, NO_CHECKPOINT)).isFalse();
      assertThat(recovered.recoverGroup(0, NO_CHECKPOINT).entries()).hasSize(ENTRY_COUNT);
    }
  }

  private void openLog(MemoryDirectory source) throws IOException {
    environment = new TestEnvironment(random);
    log = WriteAheadLog.open(source, OPTIONS, environment);
  }

  private void appendEntry(long index, int dataBytes) {
    log.appendEntries(0, List.of(createEntry(index, dataBytes)));
    log.sync(() -> {});
    environment.runUntilIdle();
  }

  private Entry createEntry(long index, int dataBytes) {
    return Entry.newBuilder()
        .setIndex(index)
        .setTerm(1)
        .setData(ByteString.copyFromUtf8("x".repeat(dataBytes)))
        .build();
  }

  private static void flipBit(LogFile file, long position) throws IOException {
    var bytes = ByteBuffer.allocate(1);
    file.read(position, bytes);
    file.write(position, bytes.put(0, (byte) (bytes.get(0) ^ 1)).flip());
  }

  private static Map<String, ByteString> readFiles(MemoryDirectory source) throws IOException {
    var contents = new TreeMap<String, ByteString>();
    for (String name : source.listFiles()) {
      LogFile file = source.openFile(name);
      var bytes = ByteBuffer.allocate((int) file.getSize());
      file.read(0, bytes);
      contents.put(name, ByteString.copyFrom(bytes.array()));
    }
    return contents;
  }
}
