package io.cedarleaf.tx.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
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
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the headers and bodies of records, in a log of three groups. */
class DamagedRecordTest {
  private static final List<Integer> GROUPS = List.of(1, 2, 3);
  private static final String DATA = "<" + "x".repeat(98) + ">";

  // Offsets from the start of a record's body. Each is that of a field's last byte.
  private static final int GROUP_OFFSET = -26;
  private static final int TYPE_OFFSET = -25;
  private static final int INDEX_OFFSET = -17;
  private static final int TERM_OFFSET = -9;
  private static final int DAMAGE_OFFSET = 70;

  private static final int DATA_TYPE = 0;
  private static final int COPIED_DATA_TYPE = 3;
  private static final int SECTOR_BYTES = 512;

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

    assertThat(findLostGroups()).isEqualTo(GROUPS);
  }

  @Test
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
  @DetectsMutation(
      name = "log-header-checksum",
      rule = "Only a verified header attributes a record to a group.")
  void reportsALastEntryWhoseGroupAndIndexFitAnotherGroup() throws IOException {
    appendEntry(2, 3);
    appendEntry(2, 4);
    DataLocation location = findEntries().getLast();
    damageEntry(directory, location, GROUP_OFFSET, 3);
    damageEntry(directory, location, INDEX_OFFSET, 3);

    openLog(directory);

    assertThat(log.hasLostData(2, createCheckpoint(2, 2))).isTrue();
  }

  @ParameterizedTest(name = "paddingBytes={0}")
  @ValueSource(ints = {17_000, 530_000})
  void attributesALargeLastEntryOnlyByAVerifiedHeader(int paddingBytes) throws IOException {
    appendEntry(2, 3, DATA + "y".repeat(paddingBytes));
    DataLocation location = findEntries().getLast();

    assertNoUnreportedLoss(location, GROUP_OFFSET, 3);
    assertDamagedDataCostsOneEntry(location, 3);
  }

  @Test
  void losesNothingToOneWrongHeaderByte() throws IOException {
    appendEntry(2, 3);
    DataLocation location = findEntries().getLast();
    var random = new Random(1);
    for (int offset = -RecordCodec.HEADER_BYTES; offset < 0; offset++) {
      MemoryDirectory copy = directory.copy();
      flipByte(copy, location, offset, random);
      openLog(copy);

      assertThat(log.getRecoveryProblem()).isPresent();
      assertThat(findLostGroups()).as("offset=%s", offset).isEmpty();
      List<Entry> entries = environment.awaitResult(done -> log.readEntries(2, 3, 3, 0, done));
      assertThat(entries).extracting(entry -> entry.getData().toStringUtf8()).containsExactly(DATA);
    }
  }

  @Test
  @DetectsMutation(
      name = "log-corrected-header",
      rule = "A corrected header counts only if the record checksum matches too.")
  void reportsAGapForEveryPairOfWrongHeaderBytes() throws IOException {
    appendEntry(2, 3);
    DataLocation location = findEntries().getLast();
    var random = new Random(1);
    for (int first = -RecordCodec.HEADER_BYTES; first < 0; first++) {
      // The last pair has one header byte and one byte of the body.
      for (int second = first + 1; second <= 0; second++) {
        MemoryDirectory copy = directory.copy();
        flipByte(copy, location, first, random);
        flipByte(copy, location, second, random);
        openLog(copy);

        assertThat(findLostGroups()).as("offsets=%s, %s", first, second).isEqualTo(GROUPS);
      }
    }
  }

  /**
   * The record checksum cannot confirm a corrected group or type. So headers that differ only in
   * those fields must differ in four bytes, or two wrong bytes could pass as one. A CRC is linear,
   * so the result for one header holds for all.
   */
  @Test
  void neverCorrectsTwoWrongBytesToAnotherGroupOrType() {
    var changesByByte = new ArrayList<int[]>();
    int original = computeHeaderChecksum(0, RecordType.DATA);
    for (int shift : List.of(0, 8, 16, 24)) {
      changesByByte.add(
          IntStream.rangeClosed(1, 0xFF)
              .map(mask -> original ^ computeHeaderChecksum(mask << shift, RecordType.DATA))
              .toArray());
    }
    changesByByte.add(
        Stream.of(RecordType.values())
            .flatMapToInt(
                first ->
                    Stream.of(RecordType.values())
                        .filter(second -> second != first && second.kind == first.kind)
                        .mapToInt(
                            second ->
                                computeHeaderChecksum(0, first) ^ computeHeaderChecksum(0, second)))
            .toArray());

    assertThat(findMinDistance(changesByByte, 0, 0)).isGreaterThanOrEqualTo(4);
  }

  @ParameterizedTest(name = "wrongByteCount={0}")
  @ValueSource(ints = {1, 2})
  @DetectsMutation(
      name = "log-damaged-state-record",
      rule = "A damaged state record counts as a loss for its group.")
  void losesAtMostOneGroupToADamagedHardState(int wrongByteCount) throws IOException {
    var hardState = HardState.newBuilder().setTerm(0x12345678).setVotedFor(1).build();
    log.saveHardState(2, hardState);
    syncLog();
    DataLocation location =
        findBytes(hardState.toByteString().toString(StandardCharsets.ISO_8859_1)).getLast();
    for (int offset = 0; offset < wrongByteCount; offset++) {
      flipByte(directory, location, offset, new Random(1));
    }

    for (int startCount = 0; startCount < 2; startCount++) {
      openLog(directory);
      assertThat(findLostGroups()).isEqualTo(wrongByteCount == 1 ? List.of() : List.of(2));
    }
    if (wrongByteCount == 1) {
      assertThat(log.recoverGroup(2, createCheckpoint(2, 2)).hardState()).isEqualTo(hardState);
    }
  }

  /** As after a lost or misdirected write to a recycled file. */
  @Test
  @DetectsMutation(
      name = "log-header-salt",
      rule = "A record is valid only in its own segment and position.")
  void reportsAGapForAValidRecordFromAnotherPosition() throws IOException {
    DataLocation source = findEntries().getLast();
    appendEntry(2, 3);
    DataLocation target = findEntries().getLast();
    var record = ByteBuffer.allocate(RecordCodec.HEADER_BYTES + DATA.length());
    directory
        .openFile(source.fileName())
        .read(source.position() - RecordCodec.HEADER_BYTES, record);
    directory
        .openFile(target.fileName())
        .write(target.position() - RecordCodec.HEADER_BYTES, record.flip());

    openLog(directory);

    assertThat(findLostGroups()).isEqualTo(GROUPS);
  }

  @Test
  void readsSegmentsOfFormat4AndReportsTheirDamageAsAGap() throws IOException {
    appendEntry(2, 3);
    for (String name : findEntries().stream().map(DataLocation::fileName).distinct().toList()) {
      LegacySegments.convertSegment(directory.openFile(name), 4);
    }
    MemoryDirectory damaged = directory.copy();
    flipByte(damaged, findEntries().getLast(), DAMAGE_OFFSET, new Random(1));

    assertThat(WriteAheadLog.findOldFormatDamage(directory)).isEmpty();
    assertThat(WriteAheadLog.findOldFormatDamage(damaged)).isPresent();

    openLog(directory);
    assertThat(log.getRecoveryProblem()).isEmpty();
    appendEntry(2, 4);
    List<Entry> entries = environment.awaitResult(done -> log.readEntries(2, 1, 4, 1 << 20, done));
    assertThat(entries).hasSize(4).allMatch(entry -> entry.getData().toStringUtf8().equals(DATA));

    openLog(damaged);
    assertThat(findLostGroups()).isEqualTo(GROUPS);
    assertThat(WriteAheadLog.findOldFormatDamage(damaged)).isEmpty();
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

    damageEntry(directory, location, DAMAGE_OFFSET + 1, 0);
    openLog(directory);

    assertThat(findLostGroups()).isEmpty();
    assertThat(log.hasLostData(2, createCheckpoint(2, 1))).isTrue();
  }

  @Test
  void losesNoOtherGroupToDamagedDataOfALastEntry() throws IOException {
    appendEntry(2, 3);

    assertDamagedDataCostsOneEntry(findEntries().getLast(), 3);
  }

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
  void recoversOrReportsEveryEntryIfOneFieldIsWrong(int seed) throws IOException {
    changeGroups(new Random(seed * 7919L));
    for (DataLocation location : findEntries()) {
      for (int value = 1; value <= 6; value++) {
        assertNoUnreportedLoss(location, GROUP_OFFSET, value);
        assertNoUnreportedLoss(location, INDEX_OFFSET, value);
        assertNoUnreportedLoss(location, TERM_OFFSET, value);
      }
      assertNoUnreportedLoss(location, TYPE_OFFSET, DATA_TYPE);
      assertNoUnreportedLoss(location, TYPE_OFFSET, COPIED_DATA_TYPE);
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void recoversOrReportsEveryEntryIfASectorIsOverwritten(int seed) throws IOException {
    var random = new Random(seed * 7919L);
    changeGroups(random);
    for (DataLocation location : findEntries()) {
      byte[] sector = new byte[SECTOR_BYTES];
      if (random.nextBoolean()) {
        random.nextBytes(sector);
      }
      MemoryDirectory damaged = directory.copy();
      int position = location.position() / SECTOR_BYTES * SECTOR_BYTES;
      damaged.openFile(location.fileName()).write(position, ByteBuffer.wrap(sector));

      assertNoUnreportedLoss(damaged, location.toString());
    }
  }

  private void changeGroups(Random random) {
    for (int step = 0; step < 16; step++) {
      changeGroup(GROUPS.get(random.nextInt(GROUPS.size())), random);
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
    assertThat(findLostGroups()).containsExactly(2);
    assertThat(log.hasLostData(2, createCheckpoint(2, entryIndex))).isFalse();
  }

  private List<Integer> findLostGroups() {
    return GROUPS.stream()
        .filter(group -> log.hasLostData(group, createCheckpoint(group, 2)))
        .toList();
  }

  private static int computeHeaderChecksum(int group, RecordType type) {
    var header = ByteBuffer.allocate(RecordCodec.HEADER_BYTES);
    RecordCodec.appendHeaderFields(header, 0, group, type, 0, 0, 0);
    new RecordCodec().appendHeaderChecksum(header, new Segment(1, 0, 0), 0);
    return header.getInt(RecordCodec.HEADER_BYTES - Integer.BYTES);
  }

  /**
   * Returns the fewest bytes in which two valid headers differ, if up to three bytes of their
   * fields do. changesByByte has, for each such byte, the changes of the checksum that its values
   * cause.
   */
  private static int findMinDistance(
      List<int[]> changesByByte, int changedByteCount, int checksumChange) {
    int distance = changedByteCount == 0 ? RecordCodec.HEADER_BYTES : changedByteCount;
    for (int remainder = checksumChange; remainder != 0; remainder >>>= Byte.SIZE) {
      distance += (remainder & 0xFF) == 0 ? 0 : 1;
    }
    for (int index = 0; changedByteCount < 3 && index < changesByByte.size(); index++) {
      List<int[]> earlierBytes = changesByByte.subList(0, index);
      for (int change : changesByByte.get(index)) {
        distance =
            Math.min(
                distance,
                findMinDistance(earlierBytes, changedByteCount + 1, checksumChange ^ change));
      }
    }
    return distance;
  }

  private static void flipByte(
      MemoryDirectory target, DataLocation location, int offset, Random random) throws IOException {
    LogDirectory.LogFile file = target.openFile(location.fileName());
    var bytes = ByteBuffer.allocate(1);
    file.read(location.position() + offset, bytes);
    bytes.put(0, (byte) (bytes.get(0) ^ random.nextInt(1, 256)));
    file.write(location.position() + offset, bytes.flip());
  }

  private void assertNoUnreportedLoss(DataLocation location, int offset, int value)
      throws IOException {
    MemoryDirectory damaged = directory.copy();
    damageEntry(damaged, location, offset, value);
    assertNoUnreportedLoss(damaged, "%s, offset=%d, value=%d".formatted(location, offset, value));
  }

  private void assertNoUnreportedLoss(MemoryDirectory damaged, String description)
      throws IOException {
    for (int unreleasedCount = 0; unreleasedCount < 3; unreleasedCount++) {
      openLog(damaged.copy());
      for (int group : GROUPS) {
        List<Long> terms = termsByGroup.get(group);
        int checkpointIndex = Math.min(terms.size(), releasedIndexes[group] + unreleasedCount);
        SnapshotMetadata checkpoint = createCheckpoint(group, checkpointIndex);
        if (!log.hasLostData(group, checkpoint)) {
          assertThat(log.recoverGroup(group, checkpoint).entries())
              .as("%s, group=%s, checkpointIndex=%s", description, group, checkpointIndex)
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
    return findBytes(DATA);
  }

  private List<DataLocation> findBytes(String content) throws IOException {
    var locations = new ArrayList<DataLocation>();
    for (String name : directory.listFiles()) {
      if (name.endsWith(Segment.SUFFIX)) {
        var bytes = ByteBuffer.allocate((int) directory.openFile(name).getSize());
        directory.openFile(name).read(0, bytes);
        var text = new String(bytes.array(), StandardCharsets.ISO_8859_1);
        for (int start = text.indexOf(content);
            start >= 0;
            start = text.indexOf(content, start + 1)) {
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
    appendEntry(group, index, DATA);
  }

  private void appendEntry(int group, int index, String data) {
    List<Long> terms = termsByGroup.get(group);
    terms.subList(index - 1, terms.size()).clear();
    terms.add(currentTerms[group]);
    var entry = Entry.newBuilder().setIndex(index).setTerm(currentTerms[group]);
    log.appendEntries(group, List.of(entry.setData(ByteString.copyFromUtf8(data)).build()));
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
