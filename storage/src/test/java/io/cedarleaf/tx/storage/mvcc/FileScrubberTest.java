package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.io.Files.fileTraverser;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.file.IoBudget;
import io.cedarleaf.tx.storage.kv.RepairableStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.proto.BlobIndex;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.scrub.FileScrubber;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Scrubs the real files of one loop, whose groups 0 and 1 each have NOTE_COUNT notes. */
class FileScrubberTest {
  private static final RocksResources RESOURCES = new RocksResources(16 << 20);
  private static final ScrubOptions OPTIONS =
      new ScrubOptions(Duration.ofNanos(1), 1 << 20, 8 << 10);
  private static final int NOTE_COUNT = 300;
  private static final ByteString VALUE = ByteString.copyFromUtf8("x".repeat(1_000));

  @TempDir Path directory;
  private final TestEnvironment environment = new TestEnvironment(new Random(1));
  private LoopStore store;
  private WriteAheadLog log;
  private FileScrubber scrubber;

  @BeforeEach
  void fillFiles() throws IOException {
    store = openStore();
    log =
        WriteAheadLog.open(
            new DiskDirectory(directory.resolve("log")),
            WriteAheadLog.Options.DEFAULT,
            environment);
    for (int group = 0; group < 2; group++) {
      ReplicaStore replica = store.openReplica(group);
      for (int index = 1; index <= NOTE_COUNT; index++) {
        var note = Mutation.newBuilder().setKey(Steps.key("p", "note-" + index)).setValue(VALUE);
        Mutations.applyMutation(
            replica,
            note.setKind(RecordKind.VALUE).build(),
            index,
            TransactionId.getDefaultInstance());
        log.appendEntries(
            group, List.of(Entry.newBuilder().setIndex(index).setTerm(1).setData(VALUE).build()));
        if (Integer.bitCount(index) == 1 || index == NOTE_COUNT) {
          log.sync(() -> {});
          environment.runUntilIdle();
        }
      }
    }
    // The blob collector would cache the rows' blocks, below which damage costs no group.
    store.flush(store::close);
    environment.runUntilIdle();
    store = openStore();
    scrubber =
        new FileScrubber(
            OPTIONS,
            IoBudget.UNPACED,
            environment,
            new Random(1),
            List.of(log::listFileChecks, store::listFileChecks));
  }

  @AfterEach
  void closeFiles() throws IOException {
    store.close();
    log.close();
  }

  @Test
  void readsEachByteOnceWithinItsRate() throws IOException {
    long sizeBytes =
        log.getSizeBytes()
            + listFiles(".*[.](sst|values)|MANIFEST.*").stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    long startNanos = environment.getNowNanos();
    scrubber.start();

    assertThat(finishPass())
        .containsEntry("byte_scrubbed", sizeBytes)
        .containsEntry("scrub_damage_found", 0L);

    assertThat(environment.getNowNanos() - startNanos)
        .isGreaterThan(SECONDS.toNanos(sizeBytes - 1) / OPTIONS.bytesPerSecond());
    assertThat(scrubber.getProgress()).isEqualTo(new FileScrubber.Progress(1, 0));
  }

  @ParameterizedTest(name = "{0} at {1}")
  @CsvSource({
    ".*[.]values, 0.1, [0]",
    ".*[.]values, 0.9, [1]",
    ".*[.]values, 0.999, []",
    ".*[.]sst, 0.3, [0]",
    "MANIFEST.*, 0.9, []",
    "CURRENT, 0.9, []",
    ".*[.]wal, 0, []",
    ".*[.]wal, 0.9, []"
  })
  @DetectsMutation(
      name = "scrub-blob-checksum",
      rule = "The scrubber compares each blob with its checksum.")
  void findsDamageAndHasTheFileReplaced(String namePattern, double fraction, String expectedGroups)
      throws IOException {
    Path file = damageLargestFile(namePattern, fraction);
    scrubber.start();

    assertThat(finishPass()).containsEntry("scrub_damage_found", 1L);

    finishPass();
    Set<Integer> damagedGroups = store.pollDamage().keySet();
    assertThat(damagedGroups).hasToString(expectedGroups);
    damagedGroups.forEach(group -> store.openReplica(group).deleteAllRows());
    log.releaseEntries(0, NOTE_COUNT);
    log.releaseEntries(1, NOTE_COUNT);
    for (int flushCount = 0; flushCount < 3; flushCount++) {
      store.flush(() -> {});
      finishPass();
    }
    assertThat(file).doesNotExist();
  }

  @Test
  @DetectsMutation(
      name = "scrub-missing-blob",
      rule = "A digest reports a row whose blob file is missing.")
  void digestFindsMissingBlobFile() throws IOException {
    store.close();
    Files.delete(listFiles(".*[.]values").getFirst());
    store = openStore();
    assertThat(store.pollDamage()).containsOnlyKeys(0, 1);

    store.openReplica(0).computeDigest(SlicePosition.getDefaultInstance(), 1, _ -> {});
    environment.runUntilIdle();

    assertThat(store.pollDamage()).containsOnlyKeys(0);
  }

  @Test
  void verifiesFilesThatHaveNoStoredChecksums() throws IOException, RocksDBException {
    store.close();
    removeBlobChecksums(listFiles(".*[.]values").getFirst());
    rewriteTablesWithoutChecksums();
    store = openStore();
    scrubber =
        new FileScrubber(
            OPTIONS, IoBudget.UNPACED, environment, new Random(1), List.of(store::listFileChecks));
    scrubber.start();
    assertThat(finishPass()).containsEntry("scrub_damage_found", 0L);

    damageLargestFile(".*[.]values", 0.9);
    assertThat(finishPass()).containsEntry("scrub_damage_found", 1L);
    assertThat(store.pollDamage()).containsOnlyKeys(1);

    damageLargestFile(".*[.]sst", 0.1);
    assertThat(finishPass()).containsEntry("scrub_damage_found", 3L);
  }

  private static void removeBlobChecksums(Path file) throws IOException {
    ByteString content = ByteString.copyFrom(Files.readAllBytes(file));
    int indexStart = 2 * NOTE_COUNT * VALUE.size();
    var index = BlobIndex.newBuilder().mergeFrom(content.substring(indexStart, content.size() - 8));
    byte[] bytes = index.setFormatVersion(3).clearChecksums().build().toByteArray();
    Files.write(
        file,
        Bytes.concat(
            content.substring(0, indexStart).toByteArray(),
            bytes,
            Ints.toByteArray(bytes.length),
            Ints.toByteArray(Hashing.crc32c().hashBytes(bytes).asInt())));
  }

  @Test
  void keepsVerifyingOtherFilesWhileOneCannotBeOpened() {
    FileCheck.Verifier deniedVerifier =
        (_, _) -> {
          throw new AccessDeniedException("denied");
        };
    List<FileCheck> checks =
        List.of(
            new FileCheck("denied", 1, deniedVerifier, () -> true),
            new FileCheck("readable", 1, (_, _) -> 1, () -> true));
    var otherEnvironment = new TestEnvironment(new Random(1));
    var counts = new HashMap<String, Long>();
    try (var otherScrubber =
        new FileScrubber(
            OPTIONS,
            store.getIoBudget(),
            otherEnvironment,
            new Random(1),
            List.of(callback -> callback.accept(checks)))) {
      otherScrubber.start();
      otherEnvironment.runTasks(200);
      otherScrubber.addEventCounts(counts);
    }

    assertThat(counts.get("byte_scrubbed")).isGreaterThan(2);
    assertThat(counts)
        .containsEntry("scrub_pass_finished", 0L)
        .containsEntry("scrub_damage_found", 0L);
  }

  private void rewriteTablesWithoutChecksums() throws RocksDBException {
    var descriptors =
        Stream.of("default", "data", "final_records")
            .map(name -> new ColumnFamilyDescriptor(name.getBytes(UTF_8)))
            .toList();
    var handles = new ArrayList<ColumnFamilyHandle>();
    try (var database = RocksDB.open(directory.resolve("store").toString(), descriptors, handles);
        var options = new CompactRangeOptions()) {
      options.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
      database.compactRange(handles.get(1), null, null, options);
    }
  }

  private Path damageLargestFile(String namePattern, double fraction) throws IOException {
    Path file =
        Collections.max(
            listFiles(namePattern), Comparator.comparingLong(path -> path.toFile().length()));
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (fraction * bytes.length)] ^= 1;
    Files.write(file, bytes);
    return file;
  }

  private LoopStore openStore() throws IOException {
    return new LoopStore(
        new RepairableStore(directory.resolve("store"), RESOURCES, List.of(0, 1)), environment);
  }

  private Map<String, Long> finishPass() {
    Long passCount = getEventCounts().get("scrub_pass_finished");
    while (Objects.equals(getEventCounts().get("scrub_pass_finished"), passCount)) {
      environment.runTasks(1);
      assertThat(environment.getFatalErrors()).isEmpty();
    }
    return getEventCounts();
  }

  private Map<String, Long> getEventCounts() {
    var counts = new HashMap<String, Long>();
    scrubber.addEventCounts(counts);
    return counts;
  }

  /** Uses File, which tolerates that RocksDB deletes obsolete files meanwhile. */
  private List<Path> listFiles(String namePattern) {
    return Streams.stream(fileTraverser().breadthFirst(directory.toFile()))
        .filter(file -> file.getName().matches(namePattern))
        .map(File::toPath)
        .toList();
  }
}
