package io.cedarleaf.tx.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.mvcc.LogEntries;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group 0 retains 3 MB at the start of the log, and group 1 has released the 4 MB after them. */
class EntryRewriterTest {
  private static final int ENTRY_BYTES = 100_000;
  private static final int RETAINED_COUNT = 30;
  private static final SnapshotMetadata NO_CHECKPOINT = SnapshotMetadata.getDefaultInstance();

  private final Random random = new Random(1);
  private final List<Entry> retainedEntries = new ArrayList<>();
  private MemoryDirectory directory = new MemoryDirectory();
  private TestEnvironment environment;
  private WriteAheadLog log;

  @BeforeEach
  void writeEntries() throws IOException {
    openLog();
    log.saveHardState(0, HardState.newBuilder().setTerm(2).build());
    for (int index = 1; index <= RETAINED_COUNT; index++) {
      retainedEntries.add(appendEntry(0, index, 1));
    }
    for (int index = 1; index <= 40; index++) {
      appendEntry(1, index, 1);
    }
    log.releaseEntries(1, 40);
    syncLog();
  }

  @Test
  void freesTheSegmentsWithABoundedBacklog() throws IOException {
    assertThat(log.rewriteOldestEntries()).isTrue();
    for (int taskCount = 0; taskCount < 500; taskCount++) {
      environment.runTasks(1);
      assertThat(log.getBacklogBytes()).isLessThan(1_100_000);
    }

    assertThat(log.getSizeBytes()).isLessThan(3_500_000);
    assertThat(log.rewriteOldestEntries()).as("a rewrite that would free little").isFalse();
    assertThat(readEntries(1)).isEqualTo(retainedEntries);
    openLog();
    assertThat(log.hasLostData(0, NO_CHECKPOINT)).isFalse();
    assertThat(readEntries(1)).isEqualTo(retainedEntries);
  }

  @Test
  void keepsAllEntriesAfterACrashAtAnyPoint() throws IOException {
    MemoryDirectory original = directory;
    for (int taskCount = 0; taskCount < 40; taskCount += 2) {
      directory = original.copy();
      openLog();
      assertThat(log.rewriteOldestEntries()).isTrue();
      environment.runTasks(taskCount);
      directory.crash(random);
      openLog();

      assertThat(log.hasLostData(0, NO_CHECKPOINT)).isFalse();
      assertThat(readEntries(1)).as("taskCount=%s", taskCount).isEqualTo(retainedEntries);
    }
  }

  @Test
  void keepsAnEntryThatIsReplacedDuringTheCopy() throws IOException {
    log.rewriteOldestEntries();
    retainedEntries.set(RETAINED_COUNT - 1, appendEntry(0, RETAINED_COUNT, 2));

    assertThat(readEntries(1)).isEqualTo(retainedEntries);
    openLog();
    assertThat(readEntries(1)).isEqualTo(retainedEntries);
  }

  @Test
  @DetectsMutation(
      name = "log-rewrite-changed-entries",
      rule = "Copies never replace entries that changed meanwhile.")
  void keepsAnEntryThatIsAppendedDuringTheCopy() {
    log.rewriteOldestEntries();
    appendEntry(0, RETAINED_COUNT + 1, 1);

    assertThat(log.getEntryCount()).isEqualTo(RETAINED_COUNT + 1);
  }

  @Test
  void copiesTheEntriesAroundADamagedOneAndRemembersTheDamage() throws IOException {
    String name =
        directory.listFiles().stream().filter(n -> n.endsWith(".wal")).toList().getFirst();
    directory.openFile(name).write(ENTRY_BYTES / 2, ByteBuffer.allocate(8));
    log.rewriteOldestEntries();
    environment.runUntilIdle();

    assertThat(directory.listFiles()).doesNotContain(name);
    openLog();
    assertThat(log.hasLostData(0, NO_CHECKPOINT)).isTrue();
    assertThat(readEntries(1)).isEmpty();
    assertThat(readEntries(2)).isEqualTo(retainedEntries.subList(1, RETAINED_COUNT));
  }

  @Test
  @DetectsMutation(
      name = "log-rewrite-read-retry",
      rule = "A rewrite reads an unreadable entry again before it gives it up.")
  void keepsAnEntryWhoseReadErrorEndsWithinAMinute() throws IOException {
    directory.failReads(Segment.formatName(1, Segment.SUFFIX), ENTRY_BYTES / 2, ENTRY_BYTES);
    log.rewriteOldestEntries();
    for (int taskCount = 0; taskCount < 500 && environment.getNowNanos() == 0; taskCount++) {
      environment.runTasks(1);
    }

    directory.clearReadFaults();
    environment.runUntilIdle();

    assertThat(log.getSizeBytes()).isLessThan(3_500_000);
    assertThat(readEntries(1)).isEqualTo(retainedEntries);
  }

  private List<Entry> readEntries(long firstIndex) {
    return environment.awaitResult(
        callback -> log.readEntries(0, firstIndex, RETAINED_COUNT, Long.MAX_VALUE, callback));
  }

  private Entry appendEntry(int group, long index, long term) {
    byte[] data = new byte[ENTRY_BYTES];
    random.nextBytes(data);
    Entry entry = LogEntries.createEntry(index, term, data);
    log.appendEntries(group, List.of(entry));
    syncLog();
    return entry;
  }

  private void syncLog() {
    log.sync(() -> {});
    environment.runUntilIdle();
  }

  private void openLog() throws IOException {
    environment = new TestEnvironment(random);
    log = WriteAheadLog.open(directory, new WriteAheadLog.Options(256 << 10), environment);
  }
}
