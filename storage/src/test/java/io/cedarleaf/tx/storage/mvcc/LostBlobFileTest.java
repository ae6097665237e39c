package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.file.IoBudget;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.RepairableStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.scrub.FileScrubber;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scrubs a store whose one blob file, a log segment with values of two groups, has lost bytes. */
class LostBlobFileTest {
  private static final RocksResources RESOURCES = new RocksResources(16 << 20);
  private static final ScrubOptions OPTIONS =
      new ScrubOptions(Duration.ofNanos(1), 16 << 20, ScrubOptions.DEFAULT.stepBytes());
  private static final List<Integer> GROUPS = List.of(0, 1);
  private static final int NOTE_COUNT = 100;
  private static final int VALUE_BYTES = 20_000;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final TestEnvironment environment = new TestEnvironment(random);
  private LoopStore store;
  private Path blobFile;

  @BeforeEach
  void fillSegment() throws IOException {
    openStore();
    var logDirectory = new DiskDirectory(directory.resolve("log"));
    try (var log = WriteAheadLog.open(logDirectory, WriteAheadLog.Options.DEFAULT, environment)) {
      store.attachLog(log);
      for (int group : GROUPS) {
        ReplicaStore replica = store.openReplica(group);
        for (int index = 1; index <= NOTE_COUNT; index++) {
          var value = new UnsafeBuffer(createValue());
          LogEntries.appendData(log, group, index, 1, value);
          log.sync(() -> {});
          environment.runUntilIdle();
          long logPosition = log.findDataPosition(group, index, 1);
          putNote(replica, index, new ValueSlice().wrap(value, 0, VALUE_BYTES, logPosition));
        }
      }
      flushStore();
      store.close();
    }
    blobFile = directory.resolve("store/0000000001.values");
    assertThat(directory.resolve("store/0000000001.values.index")).exists();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void findsEveryGroupOfATruncatedSegment() throws IOException {
    truncateFile(Files.size(blobFile) / 8);
    openStore();

    Set<Integer> scrubbedGroups = scrubStore();

    assertThat(readLastNotes()).containsExactlyElementsOf(GROUPS);
    assertThat(scrubbedGroups).containsExactlyElementsOf(GROUPS);
  }

  @Test
  void findsTheLossOfTheNewestFileAfterALaterWrite() throws IOException {
    Files.delete(blobFile);
    openStore();
    putCopiedNote();

    Set<Integer> scrubbedGroups = scrubStore();

    assertThat(readLastNotes()).containsExactlyElementsOf(GROUPS);
    assertThat(scrubbedGroups).containsExactlyElementsOf(GROUPS);
  }

  @Test
  @DetectsMutation(
      name = "blob-manifest-missing-file",
      rule = "The manifest lists a missing blob file while rows refer to it.")
  void reportsEveryGroupOfAMissingFileAtEachStart() throws IOException {
    Files.delete(blobFile);
    for (int startIndex = 0; startIndex < 2; startIndex++) {
      openStore();
      assertThat(store.pollDamage()).containsOnlyKeys(GROUPS);
      putCopiedNote();
      store.close();
    }
    openStore();
    store.openReplica(0).deleteAllRows();
    flushStore();
    store.close();

    openStore();

    assertThat(store.pollDamage()).containsOnlyKeys(1);
    assertThat(blobFile).doesNotExist();
  }

  @Test
  @DetectsMutation(
      name = "blob-manifest-before-row",
      rule = "The manifest lists a blob file before a drain passes its rows to RocksDB.")
  void reportsAMissingFileThatIsNewerThanTheFirstManifest() throws IOException {
    openStore();
    putCopiedNote();
    store.close();
    Files.delete(blobFile.resolveSibling("0000000002.values"));

    openStore();

    assertThat(store.pollDamage()).containsOnlyKeys(0);
  }

  /** A store of an earlier release has no manifest either. */
  @ParameterizedTest(name = "deletesManifest={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "blob-manifest-number",
      rule = "The number of a missing blob file is not used again.")
  void findsAMissingFileWithoutAReadableManifest(boolean deletesManifest) throws IOException {
    Files.delete(blobFile);
    Path manifest = blobFile.resolveSibling("blobs.manifest");
    if (deletesManifest) {
      Files.deleteIfExists(manifest);
    } else {
      Files.write(manifest, new byte[] {8, 1, 0, 0, 0, 0});
    }

    openStore();
    putCopiedNote();

    assertThat(store.pollDamage()).containsOnlyKeys(GROUPS);
    assertThat(blobFile).doesNotExist();
  }

  @Test
  @DetectsMutation(
      name = "blob-manifest-size",
      rule = "A start compares each blob file with its size in the manifest.")
  void reportsOnlyTheGroupsThatATruncationAffectsAtTheStart() throws IOException {
    truncateFile(Files.size(blobFile) * 3 / 4);

    openStore();

    assertThat(store.pollDamage()).containsOnlyKeys(1);
  }

  @Test
  void findsEveryGroupOfASegmentThatIsTruncatedWhileItIsOpen() throws IOException {
    openStore();
    truncateFile(Files.size(blobFile) / 8);

    assertThat(scrubStore()).containsExactlyElementsOf(GROUPS);
  }

  @ParameterizedTest(name = "deletesIndex={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "scrub-unlinked-blob",
      rule = "The scrubber checks that an open blob file still has its name.")
  void copiesTheValuesOfAFileThatIsUnlinkedWhileItIsOpen(boolean deletesIndex) throws IOException {
    openStore();
    Files.delete(blobFile);
    if (deletesIndex) {
      Files.delete(Path.of(blobFile + ".index"));
    }

    assertThat(scrubStore()).isEmpty();

    store.close();
    openStore();
    assertThat(readLastNotes()).isEmpty();
  }

  @Test
  void copiesTheValuesOfAnUnlinkedFileAfterAFlushWithoutTheScrubber() throws IOException {
    openStore();
    Files.delete(blobFile);

    putCopiedNote();

    store.close();
    openStore();
    assertThat(readLastNotes()).isEmpty();
  }

  private void truncateFile(long sizeBytes) throws IOException {
    try (var channel = FileChannel.open(blobFile, StandardOpenOption.WRITE)) {
      channel.truncate(sizeBytes);
    }
  }

  /** Replay after a start makes such a write. */
  private void putCopiedNote() {
    putNote(store.openReplica(0), 0, ValueSlice.copyOf(ByteString.copyFrom(createValue())));
    flushStore();
  }

  /** Runs three passes over the files and a digest of each group. Returns the damaged groups. */
  private Set<Integer> scrubStore() {
    try (var scrubber =
        new FileScrubber(
            OPTIONS, IoBudget.UNPACED, environment, random, List.of(store::listFileChecks))) {
      scrubber.start();
      var counts = new HashMap<String, Long>();
      while (counts.getOrDefault("scrub_pass_finished", 0L) < 3) {
        environment.runTasks(1);
        counts.clear();
        scrubber.addEventCounts(counts);
      }
    }
    for (int group : GROUPS) {
      store
          .openReplica(group)
          .computeDigest(SlicePosition.getDefaultInstance(), Long.MAX_VALUE, _ -> {});
    }
    environment.runUntilIdle();
    assertThat(environment.getFatalErrors()).isEmpty();
    return store.pollDamage().keySet();
  }

  /** Returns the groups whose last note is unreadable. */
  private Set<Integer> readLastNotes() {
    var request = ReadRequest.newBuilder().addKeys(Steps.key("p", "note-" + NOTE_COUNT));
    for (int group : GROUPS) {
      store.openReplica(group).readRecords(request.setSnapshot(100).build(), _ -> {});
    }
    environment.runUntilIdle();
    return store.pollDamage().keySet();
  }

  private void openStore() throws IOException {
    var base = new RepairableStore(directory.resolve("store"), RESOURCES, GROUPS);
    store = new LoopStore(base, environment);
  }

  private void flushStore() {
    store.flush(() -> {});
    environment.runUntilIdle();
  }

  private byte[] createValue() {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    return value;
  }

  private static void putNote(ReplicaStore replica, int index, ValueSlice value) {
    var key = EncodedKey.encodeKey(Steps.key("p", "note-" + index));
    replica.putValue(key, /* timestamp= */ 10, value, RecordKind.ABSENT, 0);
  }
}
