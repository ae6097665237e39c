package io.cedarleaf.tx.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Entries 1 to 3 of term 1 are readable. A vote, and entry 2 of term 2, are unreadable at first.
 */
class DeferredLossTest {
  private static final SnapshotMetadata NO_CHECKPOINT = SnapshotMetadata.getDefaultInstance();
  private static final String FIRST_SEGMENT = Segment.formatName(1, Segment.SUFFIX);
  private static final HardState VOTE = HardState.newBuilder().setTerm(2).setVotedFor(1).build();

  private final MemoryDirectory directory = new MemoryDirectory();
  private TestEnvironment environment;
  private WriteAheadLog log;

  @BeforeEach
  void startWithUnreadableBlocks() throws IOException {
    openLog();
    log.saveHardState(0, HardState.newBuilder().setTerm(1).build());
    for (int index = 1; index <= 3; index++) {
      appendEntry(index, 1);
    }
    long readableBytes = log.getSizeBytes();
    log.saveHardState(0, VOTE);
    appendEntry(2, 2);
    directory.failReads(FIRST_SEGMENT, readableBytes, Long.MAX_VALUE);
    openLog();
    assertThat(log.hasLostData(0, NO_CHECKPOINT)).isTrue();
    assertThat(recoverTerms()).containsExactly(1L, 1L, 1L);
  }

  @Test
  void recoversEverythingOnceTheBlocksAreReadable() throws IOException {
    for (int count = 0; count < 3; count++) {
      log.maintainFiles(0);
      log.expireSegments();
      environment.runUntilIdle();
    }
    directory.clearReadFaults();
    openLog();

    assertThat(log.hasLostData(0, NO_CHECKPOINT)).isFalse();
    assertThat(log.recoverGroup(0, NO_CHECKPOINT).hardState()).isEqualTo(VOTE);
    assertThat(recoverTerms()).containsExactly(1L, 2L);
  }

  @Test
  @DetectsMutation(
      name = "repair-log-assumed-entry",
      rule = "Entries that reappear from a gap do not mix with later ones.")
  void mixesNoEntriesThatReappearWithLaterOnes() throws IOException {
    appendEntry(3, 3);
    directory.clearReadFaults();
    openLog();

    assertThat(log.hasLostData(0, NO_CHECKPOINT)).isTrue();
    assertThat(log.recoverGroup(0, NO_CHECKPOINT).hardState().getLost()).isTrue();
    assertThat(recoverTerms()).isEmpty();
  }

  @Test
  void continuesWhileTheBlocksStayUnreadable() throws IOException {
    appendEntry(4, 1);
    openLog();

    assertThat(log.recoverGroup(0, NO_CHECKPOINT).hardState().getLost()).isTrue();
    assertThat(recoverTerms()).containsExactly(1L, 1L, 1L, 1L);
  }

  @Test
  @DetectsMutation(
      name = "repair-log-abandoned-blocks",
      rule = "A replica that has changed since its read errors stays lost when they end.")
  void givesUpTheBlocksWhenTheLogIsTooLarge() throws IOException {
    log.rewriteOldestEntries();
    log.sync(() -> {});
    environment.runUntilIdle();

    assertThat(log.hasUnreadableBlocks()).isFalse();
    directory.clearReadFaults();
    openLog();
    assertThat(log.recoverGroup(0, NO_CHECKPOINT).hardState().getLost()).isTrue();
  }

  private List<Long> recoverTerms() {
    List<Entry> entries = log.recoverGroup(0, NO_CHECKPOINT).entries();
    environment.runUntilIdle();
    return entries.stream().map(Entry::getTerm).toList();
  }

  private void openLog() throws IOException {
    environment = new TestEnvironment(new Random(1));
    log = WriteAheadLog.open(directory, WriteAheadLog.Options.DEFAULT, environment);
  }

  private void appendEntry(long index, long term) {
    ByteString data = ByteString.copyFromUtf8("x".repeat(100));
    log.appendEntries(
        0, List.of(Entry.newBuilder().setIndex(index).setTerm(term).setData(data).build()));
    log.sync(() -> {});
    environment.runUntilIdle();
  }
}
