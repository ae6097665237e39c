package io.cedarleaf.tx.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Damages the data of an entry's record, and also its group, type, index or term. */
class DamagedEntryPrefixTest {
  private static final List<Integer> GROUPS = List.of(1, 2, 3);
  private static final String DATA = "<" + "x".repeat(98) + ">";

  // Offsets from the start of an entry's data.
  private static final int GROUP_OFFSET = -9;
  private static final int TYPE_OFFSET = -8;
  private static final int INDEX_OFFSET = -5;
  private static final int TERM_OFFSET = -3;
  private static final int DAMAGE_OFFSET = 70;

  private static final int ENTRY_TAG = 0x12;
  private static final int COPIED_ENTRY_TAG = 0x42;

  private record DataLocation(String fileName, int position) {}

  private final MemoryDirectory directory = new MemoryDirectory();

  /** For each group, the terms of its entries from index 1 on. */
  private final List<List<Long>> termsByGroup =
      Stream.<List<Long>>generate(ArrayList::new).limit(GROUPS.size() + 1).toList();

  private final long[] currentTerms = new long[GROUPS.size() + 1];
  private final int[] releasedIndexes = new int[GROUPS.size() + 1];
  private TestEnvironment environment;
  private WriteAheadLog log;

  static IntStream generateSeeds() {
    // 39 and 57 retire the predecessor of an entry. 415 and 550 release a replacing entry.
    return IntStream.concat(IntStream.range(0, 30), IntStream.of(39, 57, 415, 550));
  }

  @BeforeEach
  void writeTwoEntriesPerGroup() throws IOException {
    openLog(directory);
    for (int group : GROUPS) {
      incrementTerm(group);
      incrementTerm(group);
      appendEntry(group, 1);
      appendEntry(group, 2);
    }
  }

  @Test
  void opensALogWhoseDamagedEntryNamesAnotherGroup() throws IOException {
    appendEntry(2, 3);
    DataLocation location = findEntries().getLast();
    appendEntry(2, 4);
    damageEntry(directory, location, GROUP_OFFSET, 3);

    openLog(directory);

    assertThat(log.hasLostData(2, createCheckpoint(2, 2))).isTrue();
    assertThat(log.hasLostData(2, createCheckpoint(2, 3))).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "repair-log-unverified-group",
      rule = "An unverified entry counts as a loss for every group whose last entry it may be.")
  void reportsALastEntryThatNamesAnotherGroupUntilItsGroupIsRecovered() throws IOException {
    appendEntry(2, 3);
    damageEntry(directory, findEntries().getLast(), GROUP_OFFSET, 3);
    SnapshotMetadata checkpoint = createCheckpoint(2, 2);

    for (int startCount = 0; startCount < 2; startCount++) {
      openLog(directory);
      assertThat(log.hasLostData(2, checkpoint)).isTrue();
    }
    log.recoverGroup(2, checkpoint);
    syncLog();
    openLog(directory);
    assertThat(log.hasLostData(2, checkpoint)).isFalse();
  }

  @Test
  void reportsALastEntryWhoseGroupAndIndexFitAnotherGroup() throws IOException {
    appendEntry(2, 3);
    appendEntry(2, 4);
    DataLocation location = findEntries().getLast();
    damageEntry(directory, location, GROUP_OFFSET, 3);
    damageEntry(directory, location, INDEX_OFFSET, 3);

    openLog(directory);

    boolean hasLostData = log.hasLostData(2, createCheckpoint(2, 2));
    KnownBug.expectFailure(
        "L47", "hasLostData", () -> assertThat(hasLostData).as("hasLostData").isTrue());
  }

  /** In a record of 8 MB, a wrong group and a random wrong bit often have such a checksum. */
  @ParameterizedTest(name = "paddingBytes={0}, errorMask={1}")
  @CsvSource({"17000, 3", "530000, 1"})
  @DetectsMutation(
      name = "repair-log-large-record",
      rule = "The checksum of a large damaged record does not verify its group.")
  void reportsALargeLastEntryWhoseWrongGroupPassesAsOneWrongDataByte(
      int paddingBytes, int errorMask) throws IOException {
    ByteString data = ByteString.copyFromUtf8(DATA + "y".repeat(paddingBytes));
    log.appendEntries(2, List.of(Entry.newBuilder().setIndex(3).setTerm(2).setData(data).build()));
    syncLog();
    DataLocation location = findEntries().getLast();
    LogDirectory.LogFile file = directory.openFile(location.fileName());
    // The tag precedes the group, and each of the two lengths takes two more bytes.
    int prefixBytes = -GROUP_OFFSET + 5;
    int bodyPosition = location.position() - prefixBytes;
    var body = ByteBuffer.allocate(prefixBytes + data.size());
    file.read(bodyPosition, body);
    assertThat(body.get(1)).as("group").isEqualTo((byte) 2);
    file.write(bodyPosition, body.put(1, (byte) 3).clear());
    body.clear().put(body.limit() - 1, (byte) ('y' ^ errorMask));
    file.write(
        bodyPosition - Integer.BYTES,
        ByteBuffer.allocate(Integer.BYTES).putInt(0, LogFormat.computeChecksum(body)));

    openLog(directory);

    assertThat(log.hasLostData(2, createCheckpoint(2, 2))).isTrue();
  }

  @Test
  void losesNoOtherGroupToTheDamagedFirstEntryOfATermBeforeALaterEntry() throws IOException {
    incrementTerm(2);
    appendEntry(2, 3);
    DataLocation location = findEntries().getLast();
    appendEntry(2, 4);

    assertDamagedDataCostsOneEntry(location, 3);
  }

  @Test
  @DetectsMutation(
      name = "repair-log-unverified-index",
      rule = "An unconfirmed first entry of a term may have replaced earlier entries.")
  void reportsAReplacingEntryWhoseWrongIndexFollowsTheReplacedEntry() throws IOException {
    incrementTerm(2);
    appendEntry(2, 2);
    DataLocation location = findEntries().getLast();
    appendEntry(2, 3);

    assertNoUnreportedLoss(location, INDEX_OFFSET, 3);
  }

  @Test
  void losesNoOtherGroupToDamagedDataOfAReplacingEntry() throws IOException {
    incrementTerm(2);
    appendEntry(2, 2);
    DataLocation location = findEntries().getLast();
    appendEntry(2, 3);

    expectLossOfIntactGroup("H98", location);
  }

  @Test
  void losesNoOtherGroupToDamagedDataOfALastEntry() throws IOException {
    appendEntry(2, 3);

    expectLossOfIntactGroup("H99", findEntries().getLast());
  }

  /** Entry 3 could be the next of every group, but entry 4 confirms its group. */
  @Test
  void losesNoOtherGroupToDamagedDataBeforeALaterEntry() throws IOException {
    appendEntry(2, 3);
    DataLocation location = findEntries().getLast();
    appendEntry(2, 4);

    assertDamagedDataCostsOneEntry(location, 3);
  }

  @Test
  void losesNoOtherGroupToDamagedDataAtAnIndexThatFitsOneGroup() throws IOException {
    log.releaseEntries(1, 2);
    appendEntry(2, 3);
    appendEntry(2, 4);

    assertDamagedDataCostsOneEntry(findEntries().getLast(), 4);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  @DetectsMutation(
      name = "repair-log-unverified-copy",
      rule = "Copies that may lack their last entry count as a loss.")
  @DetectsMutation(
      name = "repair-log-unverified-term",
      rule = "A damaged entry whose term contradicts the checkpoint counts as a loss.")
  void recoversOrReportsEveryEntryIfOneFieldIsWrong(int seed) throws IOException {
    var random = new Random(seed * 7919L);
    for (int step = 0; step < 16; step++) {
      changeGroup(GROUPS.get(random.nextInt(GROUPS.size())), random);
    }
    for (DataLocation location : findEntries()) {
      for (int value = 1; value <= 6; value++) {
        assertNoUnreportedLoss(location, GROUP_OFFSET, value);
        assertNoUnreportedLoss(location, INDEX_OFFSET, value);
        assertNoUnreportedLoss(location, TERM_OFFSET, value);
      }
      assertNoUnreportedLoss(location, TYPE_OFFSET, ENTRY_TAG);
      assertNoUnreportedLoss(location, TYPE_OFFSET, COPIED_ENTRY_TAG);
    }
  }

  private void changeGroup(int group, Random random) {
    int lastIndex = termsByGroup.get(group).size();
    switch (random.nextInt(6)) {
      case 0 -> {
        incrementTerm(group);
        appendEntry(group, random.nextInt(releasedIndexes[group], lastIndex + 1) + 1);
      }
      case 1, 2 -> {
        releasedIndexes[group] = Math.max(releasedIndexes[group], lastIndex - random.nextInt(2));
        log.releaseEntries(group, releasedIndexes[group]);
      }
      case 3 -> log.expireSegments();
      default -> appendEntry(group, lastIndex + 1);
    }
    syncLog();
  }

  private void assertDamagedDataCostsOneEntry(DataLocation location, int entryIndex)
      throws IOException {
    damageEntry(directory, location, DAMAGE_OFFSET + 1, 0);
    openLog(directory);
    assertThat(GROUPS)
        .filteredOn(group -> log.hasLostData(group, createCheckpoint(group, 2)))
        .containsExactly(2);
    assertThat(log.hasLostData(2, createCheckpoint(2, entryIndex))).isFalse();
  }

  private void expectLossOfIntactGroup(String bugId, DataLocation location) throws IOException {
    damageEntry(directory, location, DAMAGE_OFFSET + 1, 0);
    openLog(directory);
    boolean hasLostData = log.hasLostData(1, createCheckpoint(1, 2));
    KnownBug.expectFailure(
        bugId, "hasLostData", () -> assertThat(hasLostData).as("hasLostData").isFalse());
  }

  private void assertNoUnreportedLoss(DataLocation location, int offset, int value)
      throws IOException {
    for (int unreleasedCount = 0; unreleasedCount < 3; unreleasedCount++) {
      MemoryDirectory copy = directory.copy();
      damageEntry(copy, location, offset, value);
      openLog(copy);
      for (int group : GROUPS) {
        List<Long> terms = termsByGroup.get(group);
        int checkpointIndex = Math.min(terms.size(), releasedIndexes[group] + unreleasedCount);
        SnapshotMetadata checkpoint = createCheckpoint(group, checkpointIndex);
        if (!log.hasLostData(group, checkpoint)) {
          assertThat(log.recoverGroup(group, checkpoint).entries())
              .as(
                  "%s, offset=%s, value=%s, group=%s, checkpointIndex=%s",
                  location, offset, value, group, checkpointIndex)
              .filteredOn(entry -> entry.getIndex() > checkpointIndex)
              .extracting(Entry::getTerm)
              .isEqualTo(terms.subList(checkpointIndex, terms.size()));
        }
      }
    }
  }

  /** Overwrites one byte of the data, and the byte at offset with value. */
  private static void damageEntry(
      MemoryDirectory target, DataLocation location, int offset, int value) throws IOException {
    LogDirectory.LogFile file = target.openFile(location.fileName());
    file.write(location.position() + DAMAGE_OFFSET, ByteBuffer.allocate(1));
    file.write(location.position() + offset, ByteBuffer.wrap(new byte[] {(byte) value}));
  }

  private List<DataLocation> findEntries() throws IOException {
    var locations = new ArrayList<DataLocation>();
    for (String name : directory.listFiles()) {
      if (name.endsWith(Segment.SUFFIX)) {
        var bytes = ByteBuffer.allocate((int) directory.openFile(name).getSize());
        directory.openFile(name).read(0, bytes);
        var text = new String(bytes.array(), StandardCharsets.ISO_8859_1);
        for (int start = text.indexOf(DATA); start >= 0; start = text.indexOf(DATA, start + 1)) {
          locations.add(new DataLocation(name, start));
        }
      }
    }
    return locations;
  }

  private SnapshotMetadata createCheckpoint(int group, int index) {
    long term = index == 0 ? 0 : termsByGroup.get(group).get(index - 1);
    return SnapshotMetadata.newBuilder().setIndex(index).setTerm(term).build();
  }

  private void incrementTerm(int group) {
    log.saveHardState(group, HardState.newBuilder().setTerm(++currentTerms[group]).build());
  }

  private void appendEntry(int group, int index) {
    List<Long> terms = termsByGroup.get(group);
    terms.subList(index - 1, terms.size()).clear();
    terms.add(currentTerms[group]);
    var entry = Entry.newBuilder().setIndex(index).setTerm(currentTerms[group]);
    log.appendEntries(group, List.of(entry.setData(ByteString.copyFromUtf8(DATA)).build()));
    syncLog();
  }

  private void syncLog() {
    log.sync(() -> {});
    environment.runUntilIdle();
  }

  private void openLog(MemoryDirectory source) throws IOException {
    environment = new TestEnvironment(new Random(1));
    log = WriteAheadLog.open(source, new WriteAheadLog.Options(1024), environment);
  }
}
