package io.cedarleaf.tx.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.mvcc.FileSearch;
import io.cedarleaf.tx.storage.mvcc.LogEntries;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
  private static final int GROUP_COUNT = 3;
  private static final int ENTRY_COUNT = 4;

  private record GroupState(long term, List<Entry> entries) {}

  private final Random random = new Random(1);
  private final MemoryDirectory directory = new MemoryDirectory();
  private TestEnvironment environment;
  private WriteAheadLog log;

  static IntStream generateSeeds() {
    return IntStream.range(0, 300);
  }

  /** Recovery must yield the state after some prefix of changes that includes all synced ones. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  @DetectsMutation(
      name = "storage-directory-fsync",
      rule = "The write-ahead log syncs its directory after it names a new segment.")
  @DetectsMutation(
      name = "storage-log-end-fsync",
      rule = "The write-ahead log syncs its end file before it reports a frame durable.")
  @DetectsMutation(
      name = "storage-log-fsync",
      rule = "The write-ahead log syncs a frame before it reports it durable.")
  void recoversEverySyncedChangeAfterCrashes(int seed) throws IOException {
    random.setSeed(seed * 7919L);
    var states = new ArrayList<GroupState>();
    IntStream.range(0, GROUP_COUNT).forEach(_ -> states.add(new GroupState(0, List.of())));
    openLog(directory);
    for (int crashCount = 0; crashCount < 8; crashCount++) {
      var history = new ArrayList<List<GroupState>>(List.of(List.copyOf(states)));
      int[] syncedPosition = {0};
      // A failed sync stops the writer between a write and its sync, where a crash can tear it.
      directory.failSyncAfter(random.nextInt(60));
      for (int position = 1; position < 150; position++) {
        int group = random.nextInt(GROUP_COUNT);
        states.set(group, changeGroup(group, states.get(group)));
        history.add(List.copyOf(states));
        if (seed >= 200 && position % 7 == 0) {
          log.expireSegments();
        }
        if (seed % 2 == 1 && position % 5 == 0) {
          log.rewriteOldestEntries();
        }
        if (seed % 3 == 0) {
          log.maintainFiles(random.nextInt(20_000));
        }
        int changePosition = position;
        log.sync(() -> syncedPosition[0] = changePosition);
        environment.runTasks(random.nextInt(4));
      }
      assertThat(environment.getFatalErrors()).allMatch(e -> e.getMessage().contains("injected"));
      directory.crash(random);
      openLog(directory);
      assertThat(log.getRecoveryProblem()).isEmpty();
      for (int group = 0; group < GROUP_COUNT; group++) {
        states.set(group, readGroup(group, history));
      }
      assertThat(history.subList(syncedPosition[0], history.size())).contains(states);
    }
  }

  @Test
  void recyclesReleasedSegmentsAndCarriesHardStatesForward(@TempDir Path path) throws IOException {
    var disk = new DiskDirectory(path.resolve("log"));
    openLog(disk);
    var hardState = HardState.newBuilder().setTerm(7).setVotedFor(2).build();
    log.saveHardState(1, hardState);
    for (int index = 1; index <= 100; index++) {
      appendAndSync(index);
      log.releaseEntries(0, index - 1);
    }
    environment.runUntilIdle();
    assertThat(disk.listFiles())
        .filteredOn(name -> !name.endsWith(".newest") && !name.equals(LogEndFile.NAME))
        .hasSizeLessThanOrEqualTo(3);
    assertThat(log.getSizeBytes()).isLessThan(3 * 4096);
    log.close();
    openLog(disk);
    assertThat(log.recoverGroup(1, createCheckpoint(0, 0)).hardState()).isEqualTo(hardState);
    assertThat(log.recoverGroup(0, createCheckpoint(99, 1)).entries().getLast().getIndex())
        .isEqualTo(100);
    log.close();
  }

  @Test
  void losesAtMostOneGroupToAnyDamagedByteAndReportsIt() throws IOException {
    writeAllGroups();
    int lossCount = 0;
    for (String name : directory.listFiles()) {
      for (int position = 0; position < directory.openFile(name).getSize(); position++) {
        MemoryDirectory copy = directory.copy();
        flipByte(copy, name, position);
        openLog(copy);
        List<Integer> lostGroups = findLostGroups(createCheckpoint(0, 0));
        assertThat(lostGroups).as("%s at %s", name, position).hasSizeLessThanOrEqualTo(1);
        assertThat(findLostGroups(createCheckpoint(ENTRY_COUNT, 1))).isEmpty();
        for (int group = 0; group < GROUP_COUNT; group++) {
          RecoveredLog recovered = log.recoverGroup(group, createCheckpoint(0, 0));
          assertThat(recovered.hardState().getVotedFor()).isEqualTo(2);
          assertThat(recovered.entries().size() < ENTRY_COUNT)
              .isEqualTo(lostGroups.contains(group));
        }
        lossCount += lostGroups.size();
      }
    }
    assertThat(lossCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reportsMissingSegmentAtEveryStart(int position) throws IOException {
    openLog(directory);
    log.appendEntries(1, List.of(createEntry(1, 1, 10)));
    IntStream.rangeClosed(1, 20).forEach(this::appendAndSync);
    directory.deleteFile(listSegments(directory).get(position));
    openLog(directory);
    assertThat(log.getRecoveryProblem().orElseThrow()).contains("is missing");
    openLog(directory);
    assertThat(findLostGroups(createCheckpoint(0, 0))).contains(0, 1);
  }

  @Test
  void reportsAMissingNewestSegmentAtEveryStart() throws IOException {
    writeAllGroups();
    directory.crash(random);
    directory.deleteFile(listSegments(directory).getLast());
    for (int startCount = 0; startCount < 2; startCount++) {
      openLog(directory);
      assertThat(findLostGroups(createCheckpoint(0, 0))).containsExactly(0, 1, 2);
      assertThat(log.getRecoveryProblem().orElseThrow()).contains("2.wal in memory is missing");
    }
  }

  @Test
  @DetectsMutation(
      name = "repair-log-gap",
      rule = "An unreadable part of the log counts as a loss for every group that it may concern.")
  void reportsEveryGroupWhoseVoteAnUnreadableFrameMayHoldUntilItIsRecovered() throws IOException {
    writeAllGroups();
    directory.openFile(listSegments(directory).getLast()).write(500, ByteBuffer.allocate(300));
    SnapshotMetadata checkpoint = createCheckpoint(ENTRY_COUNT, 1);
    openLog(directory);
    assertThat(findLostGroups(checkpoint)).containsExactly(0, 1, 2);
    log.recoverGroup(1, checkpoint);
    log.sync(() -> {});
    environment.runUntilIdle();
    openLog(directory);
    assertThat(findLostGroups(checkpoint)).containsExactly(0, 2);
  }

  @Test
  void neverTakesAnUnwrittenLastSectorForDamage() throws IOException {
    for (int dataBytes = 500; dataBytes < 1020; dataBytes++) {
      var disk = new MemoryDirectory();
      openLog(disk);
      log.appendEntries(0, List.of(createEntry(1, 1, dataBytes)));
      // A frame can be torn only until its sync has returned.
      disk.failNextSync();
      log.sync(() -> {});
      environment.runUntilIdle();
      LogDirectory.LogFile file = disk.openFile(listSegments(disk).getFirst());
      file.write(log.getSizeBytes() / 512 * 512, ByteBuffer.allocate(512));
      openLog(disk);
      assertThat(log.getRecoveryProblem()).as("dataBytes=%s", dataBytes).isEmpty();
    }
  }

  @Test
  void endsAReadBeforeADamagedEntry() throws IOException {
    writeEntries(3);
    flipByte(directory, listSegments(directory).getFirst(), 1100);
    List<Entry> entries = environment.awaitResult(done -> log.readEntries(0, 1, 3, 1 << 20, done));
    assertThat(entries).extracting(Entry::getIndex).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverAcknowledgesAfterFailedWriteOrSync(boolean full) throws IOException {
    writeEntries(1);
    directory.setFull(full);
    directory.failSyncAfter(full ? -1 : 0);
    var acknowledged = new ArrayList<Long>();
    for (long index : List.of(2L, 3L)) {
      log.appendEntries(0, List.of(createEntry(index, 1, 10)));
      log.sync(() -> acknowledged.add(index));
      environment.runUntilIdle();
      directory.setFull(false);
    }
    assertThat(acknowledged).isEmpty();
    assertThat(environment.getFatalErrors()).hasSize(1);
  }

  @Test
  void readsBufferedEntriesWithinMaxBytesAsOfTheCall() throws IOException {
    openLog(directory);
    var entries = IntStream.rangeClosed(1, 5).mapToObj(i -> createEntry(i, 1, 1000)).toList();
    log.appendEntries(0, entries);
    List<Entry> result =
        environment.awaitResult(
            callback -> {
              log.readEntries(0, 2, 5, 2500, callback);
              log.resetGroup(0, 0, 0);
            });
    assertThat(result).isEqualTo(entries.subList(1, 3));
  }

  @Test
  void readsBackEntriesOfEverySizeAndTerm() throws IOException {
    openLog(directory);
    var entries = new ArrayList<Entry>();
    for (int shift = 0; shift <= 24; shift++) {
      entries.add(createEntry(120 + shift, 1L << (2 * shift), (1 << shift) - 1));
      appendData(300, entries.getLast());
    }
    syncLog();
    openLog(directory);

    List<Entry> result =
        environment.awaitResult(done -> log.readEntries(300, 120, 144, Long.MAX_VALUE, done));

    assertThat(result).isEqualTo(entries);
  }

  @Test
  void keepsOnlyEntriesThatConnectToTheCheckpoint() throws IOException {
    writeEntries(5);
    Entry membership =
        createEntry(6, 1, 0).toBuilder()
            .clearDataChecksum()
            .setMembership(Membership.newBuilder().addVoterIds(4))
            .build();
    log.appendEntries(0, List.of(membership));
    log.releaseEntries(0, 2);
    log.sync(() -> {});
    environment.runUntilIdle();
    for (var checkpoint :
        List.of(createCheckpoint(0, 0), createCheckpoint(2, 1), createCheckpoint(6, 1))) {
      openLog(directory.copy());
      RecoveredLog recovered = log.recoverGroup(0, checkpoint);
      assertThat(recovered.entries()).hasSize(4).endsWith(membership);
      assertThat(recovered.start().getIndex()).isEqualTo(Math.max(2, checkpoint.getIndex()));
    }
    for (var checkpoint : List.of(createCheckpoint(4, 2), createCheckpoint(7, 1))) {
      openLog(directory.copy());
      assertThat(log.recoverGroup(0, checkpoint).entries()).isEmpty();
    }
  }

  private GroupState changeGroup(int group, GroupState state) {
    var entries = new ArrayList<>(state.entries());
    int choice = random.nextInt(40);
    if (choice == 0) {
      log.removeGroup(group);
      return new GroupState(0, List.of());
    } else if (choice == 1) {
      log.resetGroup(group, 0, 0);
      entries.clear();
    } else if (choice < 6) {
      log.saveHardState(group, HardState.newBuilder().setTerm(state.term() + 1).build());
      return new GroupState(state.term() + 1, entries);
    } else if (choice < 14 && !entries.isEmpty()) {
      List<Entry> released = entries.subList(0, 1 + random.nextInt(entries.size()));
      log.releaseEntries(group, released.getLast().getIndex());
      released.clear();
    } else {
      long index = entries.isEmpty() ? 1 + random.nextInt(9) : entries.getLast().getIndex() + 1;
      if (choice < 18 && !entries.isEmpty()) {
        List<Entry> replaced = entries.subList(random.nextInt(entries.size()), entries.size());
        index = replaced.getFirst().getIndex();
        replaced.clear();
      }
      entries.add(createEntry(index, 1, random.nextInt(900)));
      appendData(group, entries.getLast());
    }
    return new GroupState(state.term(), entries);
  }

  /** Finds a checkpoint that connects by probing copies, since a mismatch discards the entries. */
  private GroupState readGroup(int group, List<List<GroupState>> history) throws IOException {
    var candidates =
        history.stream()
            .flatMap(states -> states.get(group).entries().stream().limit(1))
            .map(entry -> createCheckpoint(entry.getIndex() - 1, 1))
            .distinct()
            .toList();
    SnapshotMetadata checkpoint = createCheckpoint(0, 0);
    for (SnapshotMetadata candidate : candidates) {
      try (var probe = openLog(directory.copy(), new TestEnvironment(random))) {
        if (!probe.recoverGroup(group, candidate).entries().isEmpty()) {
          checkpoint = candidate;
          break;
        }
      }
    }
    RecoveredLog recovered = log.recoverGroup(group, checkpoint);
    List<Entry> entries = recovered.entries();
    if (!entries.isEmpty()) {
      long first = entries.getFirst().getIndex();
      long last = entries.getLast().getIndex();
      entries = environment.awaitResult(done -> log.readEntries(group, first, last, 1 << 20, done));
    }
    return new GroupState(recovered.hardState().getTerm(), entries);
  }

  @Test
  @DetectsMutation(
      name = "erasure-idle-segment",
      rule = "An expired log segment ends although it is not full.")
  @DetectsMutation(
      name = "erasure-unused-spare",
      rule = "A spare file that stays unused is deleted.")
  void erasesReleasedEntriesFromAnIdleLogAndItsSpares() throws IOException {
    openLog(directory);
    Entry secret = createEntry(1, 1, 700);
    for (int index = 1; index <= 20; index++) {
      log.appendEntries(0, List.of(secret.toBuilder().setIndex(index).clearDataChecksum().build()));
      syncLog();
    }
    log.releaseEntries(0, 20);
    syncLog();
    assertThat(findFilesContaining(secret.getData()))
        .anyMatch(name -> name.endsWith(Segment.SPARE_SUFFIX))
        .anyMatch(name -> name.endsWith(Segment.SUFFIX));

    log.expireSegments();
    log.expireSegments();
    for (int second = 0; second < 60; second++) {
      log.maintainFiles(Long.MAX_VALUE);
      environment.runUntilIdle();
    }

    assertThat(findFilesContaining(secret.getData())).isEmpty();
  }

  @Test
  @DetectsMutation(
      name = "erasure-segment-tail",
      rule = "A reused file keeps nothing beyond the end of its last segment.")
  void erasesTheEndOfALongSegmentFromAFileThatIsReused() throws IOException {
    openLog(directory);
    Entry secret = createEntry(1, 1, 30_000);
    log.appendEntries(0, List.of(secret));
    syncLog();
    assertThat(findFilesContaining(secret.getData().substring(29_900))).hasSize(1);

    for (int index = 2; index < 60; index++) {
      appendAndSync(index);
      log.releaseEntries(0, index);
    }

    assertThat(findFilesContaining(secret.getData().substring(29_900))).isEmpty();
  }

  @Test
  void reportsAnExpiredSegmentThatARetainedEntryKeeps() throws IOException {
    writeEntries(1);
    assertThat(log.expireSegments()).isFalse();
    assertThat(log.expireSegments()).isFalse();
    environment.runUntilIdle();

    assertThat(log.expireSegments()).isTrue();
  }

  private void appendData(int group, Entry entry) {
    var data = new UnsafeBuffer(entry.getData().toByteArray());
    LogEntries.appendData(log, group, entry.getIndex(), entry.getTerm(), data);
  }

  /** Omits the empty file of the next segment. */
  private static List<String> listSegments(MemoryDirectory source) throws IOException {
    var names = new ArrayList<String>();
    for (String name : source.listFiles()) {
      if (name.endsWith(Segment.SUFFIX) && source.openFile(name).getSize() > 0) {
        names.add(name);
      }
    }
    return names;
  }

  private void syncLog() {
    log.sync(() -> {});
    environment.runUntilIdle();
  }

  private List<String> findFilesContaining(ByteString data) throws IOException {
    return FileSearch.findFilesContaining(directory, data);
  }

  private void openLog(LogDirectory logDirectory) throws IOException {
    environment = new TestEnvironment(random);
    log = openLog(logDirectory, environment);
  }

  private static WriteAheadLog openLog(LogDirectory logDirectory, TestEnvironment logEnvironment)
      throws IOException {
    var options = new WriteAheadLog.Options(4096);
    return WriteAheadLog.open(logDirectory, options, logEnvironment);
  }

  private void writeEntries(int entryCount) throws IOException {
    openLog(directory);
    IntStream.rangeClosed(1, entryCount).forEach(this::appendAndSync);
  }

  /** Writes two segments, whose frames each hold the same index of every group. */
  private void writeAllGroups() throws IOException {
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      if (index <= 2) {
        openLog(directory);
      }
      for (int group = 0; group < GROUP_COUNT; group++) {
        if (index == 1) {
          log.saveHardState(group, HardState.newBuilder().setTerm(1).setVotedFor(2).build());
        }
        log.appendEntries(group, List.of(createEntry(index, 1, 100)));
      }
      log.sync(() -> {});
      environment.runUntilIdle();
    }
  }

  private List<Integer> findLostGroups(SnapshotMetadata checkpoint) {
    return IntStream.range(0, GROUP_COUNT)
        .filter(group -> log.hasLostData(group, checkpoint))
        .boxed()
        .toList();
  }

  private void appendAndSync(long index) {
    log.appendEntries(0, List.of(createEntry(index, 1, 700)));
    environment.<Long>awaitResult(callback -> log.sync(() -> callback.accept(index)));
  }

  private Entry createEntry(long index, long term, int dataBytes) {
    byte[] data = new byte[dataBytes];
    random.nextBytes(data);
    return LogEntries.createEntry(index, term, data);
  }

  private static SnapshotMetadata createCheckpoint(long index, long term) {
    return SnapshotMetadata.newBuilder().setIndex(index).setTerm(term).build();
  }

  private void flipByte(LogDirectory target, String name, int position) throws IOException {
    LogDirectory.LogFile file = target.openFile(name);
    var bytes = ByteBuffer.allocate(1);
    file.read(position, bytes);
    byte original = bytes.get(0);
    file.write(position, ByteBuffer.wrap(new byte[] {(byte) (original ^ random.nextInt(1, 256))}));
  }
}
