package io.cedarleaf.tx.storage.mvcc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.blob.BlobStore;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.RepairableStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** The child process of {@link UnreadableSectorTest}, which preloads unreadable_sectors.c. */
final class UnreadableSectorScenarios {
  enum Scenario {
    TABLE_BLOCK_READ,
    TABLE_BLOCK_COMPACTION,
    TABLE_FOOTER,
    TABLE_READ_ONCE_IN_FLUSH,
    TABLE_READ_ONCE_IN_OPEN,
    TABLE_READ_BURST,
    TABLE_READ_BURST_AFTER_RELOCATION,
    COMPACTION_SYNC_WITHOUT_SPACE,
    FLUSH_SYNC_WITHOUT_SPACE,
    MANIFEST_SYNC_WITHOUT_SPACE,
    MANIFEST,
    MISSING_MANIFEST,
    BLOB,
    LOG_ENTRY_READ,
    LOG_MIDDLE,
    LOG_END,
    LOG_LAST_HEADER,
    LOG_LAST_HEADER_INTERMITTENT
  }

  /** In lower case here, since this class would otherwise be unreadable too. */
  private static final String MARKER = "badblock".toUpperCase(Locale.ROOT);

  private static final String INTERMITTENT_MARKER = "flakyblk".toUpperCase(Locale.ROOT);

  private static final List<Integer> GROUPS = List.of(0, 1, 2);
  private static final Duration MAX_RECOVERY_DURATION = Duration.ofSeconds(4);
  private static final int ROW_COUNT = 300;
  private static final int ENTRY_COUNT = 8;

  /** From a frame's only value back to the middle of the frame's header. */
  private static final int LAST_HEADER_OFFSET = -36;

  private final Path directory;
  private final TestEnvironment environment = new TestEnvironment(new Random(1));
  private final RocksResources resources = new RocksResources(16 << 20);
  private String marker = MARKER;
  private long nowNanos;

  private UnreadableSectorScenarios(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws IOException {
    var scenarios = new UnreadableSectorScenarios(Path.of(arguments[1]));
    switch (Scenario.valueOf(arguments[0])) {
      case TABLE_BLOCK_READ -> scenarios.checkTableBlock(/* compacts= */ false);
      case TABLE_BLOCK_COMPACTION -> scenarios.checkTableBlock(/* compacts= */ true);
      case TABLE_FOOTER -> scenarios.checkOpen(".sst", /* deletes= */ false);
      case TABLE_READ_ONCE_IN_FLUSH -> scenarios.checkTransientRead(/* failsInOpen= */ false);
      case TABLE_READ_ONCE_IN_OPEN -> scenarios.checkTransientRead(/* failsInOpen= */ true);
      case TABLE_READ_BURST -> scenarios.checkReadErrorBursts();
      case TABLE_READ_BURST_AFTER_RELOCATION -> scenarios.checkBurstAfterRelocation();
      case COMPACTION_SYNC_WITHOUT_SPACE -> scenarios.checkFailedSync("fail-compaction-sync");
      case FLUSH_SYNC_WITHOUT_SPACE -> scenarios.checkFailedSync("fail-flush-sync");
      case MANIFEST_SYNC_WITHOUT_SPACE -> scenarios.checkFailedSync("fail-manifest-sync");
      case MANIFEST -> scenarios.checkOpen("MANIFEST", /* deletes= */ false);
      case MISSING_MANIFEST -> scenarios.checkOpen("MANIFEST", /* deletes= */ true);
      case BLOB -> scenarios.checkBlob();
      case LOG_ENTRY_READ -> scenarios.checkEntryRead();
      case LOG_MIDDLE -> scenarios.checkRecovery(ENTRY_COUNT / 2, /* valueOffset= */ 0);
      case LOG_END -> scenarios.checkRecovery(ENTRY_COUNT, /* valueOffset= */ 9_000);
      case LOG_LAST_HEADER -> scenarios.checkRecovery(ENTRY_COUNT, LAST_HEADER_OFFSET);
      case LOG_LAST_HEADER_INTERMITTENT -> {
        scenarios.marker = INTERMITTENT_MARKER;
        scenarios.checkRecovery(ENTRY_COUNT, LAST_HEADER_OFFSET);
      }
    }
    System.exit(0);
  }

  private void checkTableBlock(boolean compacts) throws IOException {
    fillStore();
    Path file = damageValue(createValue(1, ROW_COUNT / 2), /* valueOffset= */ 0);
    try (RepairableStore store = openStore()) {
      if (!compacts) {
        assertThatThrownBy(() -> readRow(store, 1, ROW_COUNT / 2))
            .isInstanceOf(DamageException.class);
      }
      while (store.getMissingGroups().isEmpty()) {
        writeGroup(store, 0);
        store.flush();
      }
      assertThat(store.getMissingGroups()).containsExactly(1);
      assertThat(readRow(store, 2, 0)).isEqualTo(createValue(2, 0));
      replaceMissingGroups(store);
    }
    assertThat(file).doesNotExist();
  }

  private void checkOpen(String namePart, boolean deletes) throws IOException {
    fillStore();
    Path file = findLargestFile(namePart);
    if (deletes) {
      Files.delete(file);
    } else {
      writeMarker(file, Files.size(file) - MARKER.length());
    }
    try (RepairableStore store = openStore()) {
      assertThat(store.getMissingGroups()).isNotEmpty();
      replaceMissingGroups(store);
    }
    assertThat(file).doesNotExist();
  }

  private void checkTransientRead(boolean failsInOpen) throws IOException {
    fillStore();
    Path trigger = directory.resolve("fail-table-read");
    if (failsInOpen) {
      Files.createFile(trigger);
    }
    try (RepairableStore store = openStore()) {
      ByteString value = ByteString.copyFrom(createValue(0, ROW_COUNT));
      store.write(new WriteBatch().addPut(Table.DATA, createKey(0, ROW_COUNT), value));
      if (!failsInOpen) {
        Files.createFile(trigger);
      }
      store.flush();
    }
    assertThat(trigger).doesNotExist();
    try (RepairableStore store = openStore()) {
      assertThat(readRow(store, 0, ROW_COUNT)).isEqualTo(createValue(0, ROW_COUNT));
      GROUPS.forEach(
          group -> assertThat(readRow(store, group, 7)).isEqualTo(createValue(group, 7)));
    }
  }

  private void checkReadErrorBursts() throws IOException {
    fillStore();
    for (int failureCount = 2; failureCount <= 8; failureCount++) {
      try (RepairableStore store = openStore()) {
        writeGroup(store, 0);
        failTableReads(failureCount);
        store.flush();
        failTableReads(0);
      }
      try (RepairableStore store = openStore()) {
        for (int group : GROUPS) {
          for (int row = 0; row < ROW_COUNT; row++) {
            assertThat(readRow(store, group, row)).isEqualTo(createValue(group, row));
          }
        }
      }
    }
  }

  private void checkBurstAfterRelocation() throws IOException {
    try (var store = new BlobStore(openStore(), new BackgroundTasks(environment))) {
      relocateBlob(store, 0);
      failTableReads(2);
      store.flush();
      assertThat(store.getMissingGroups()).containsExactly(0);

      Path unrelatedFile = relocateBlob(store, 1);
      store.flush();
      assertThat(unrelatedFile).doesNotExist();
    }
    try (var store = new BlobStore(openStore(), new BackgroundTasks(environment))) {
      assertThat(readRow(store, 0, 0)).isEqualTo(createBlob(0).toByteArray());
    }
  }

  /** Flushes row 0 of group, and has its blob relocated. Returns the retired file. */
  private Path relocateBlob(BlobStore store, int group) throws IOException {
    for (int row = 0; row < 2; row++) {
      store.write(new WriteBatch().addPut(Table.DATA, createKey(group, row), createBlob(row)));
    }
    store.write(new WriteBatch().addDelete(Table.DATA, createKey(group, 1)));
    store.flush();
    String newestName =
        new DiskDirectory(directory)
            .listFiles().stream()
                .filter(name -> name.endsWith(".values"))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    long retirementCount = store.getRetirementCount();
    store.getCollector().requestReclaim();
    while (store.getCollector().isReclaiming()) {
      nowNanos += store.getCollector().runStep(nowNanos).orElse(0);
    }
    assertThat(store.getRetirementCount()).isGreaterThan(retirementCount);
    return directory.resolve(newestName);
  }

  private void failTableReads(int failureCount) throws IOException {
    Files.writeString(directory.resolve("table-read-pattern"), "1".repeat(failureCount));
  }

  /** RocksDB delays and then stops writes unless it compacts, so the loop outlasts the failure. */
  private void checkFailedSync(String triggerName) throws IOException {
    Path trigger = directory.resolve(triggerName);
    try (RepairableStore store = openStore()) {
      Files.createFile(trigger);
      assertThatThrownBy(
              () -> {
                for (int flushCount = 0; flushCount < 100; flushCount++) {
                  writeGroup(store, 0);
                  store.flush();
                }
              })
          .hasMessageContaining("While fdatasync");
      // A flush also fails during RocksDB's automatic recovery, so the failure must outlast that.
      long deadlineNanos = System.nanoTime() + MAX_RECOVERY_DURATION.toNanos();
      while (System.nanoTime() - deadlineNanos < 0) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        assertThatThrownBy(store::flush, "a later flush succeeded")
            .hasMessageContaining("While fdatasync");
      }
    }
    assertThat(trigger).doesNotExist();
  }

  private void checkBlob() throws IOException {
    try (var store = new BlobStore(openStore(), new BackgroundTasks(environment))) {
      for (int row = 0; row < 2; row++) {
        store.write(new WriteBatch().addPut(Table.DATA, createKey(1, row), createBlob(row)));
      }
      store.flush();
      damageValue(createBlob(0).toByteArray(), /* valueOffset= */ 0);
      assertThatThrownBy(() -> readRow(store, 1, 0)).isInstanceOf(DamageException.class);
      assertThat(readRow(store, 1, 1)).isEqualTo(createBlob(1).toByteArray());
    }
  }

  private void checkEntryRead() throws IOException {
    WriteAheadLog log = fillLog();
    damageValue(createBlob(3).toByteArray(), /* valueOffset= */ 5_000);
    List<Entry> entries =
        environment.awaitResult(callback -> log.readEntries(0, 1, 5, Long.MAX_VALUE, callback));
    assertThat(entries).extracting(Entry::getIndex).containsExactly(1L, 2L);
  }

  private void checkRecovery(int entryIndex, int valueOffset) throws IOException {
    fillLog().close();
    damageValue(createBlob(entryIndex).toByteArray(), valueOffset);
    for (int startCount = 0; startCount < 2; startCount++) {
      WriteAheadLog log = openLog();
      assertThat(log.hasLostData(0, SnapshotMetadata.getDefaultInstance())).isTrue();
      assertThat(log.hasTerm(0)).isTrue();
      log.close();
    }
  }

  private WriteAheadLog openLog() throws IOException {
    var options = new WriteAheadLog.Options(1 << 20);
    return WriteAheadLog.open(new DiskDirectory(directory), options, environment);
  }

  private WriteAheadLog fillLog() throws IOException {
    WriteAheadLog log = openLog();
    log.saveHardState(0, HardState.newBuilder().setTerm(1).build());
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      Entry.Builder entry = Entry.newBuilder().setIndex(index).setTerm(1);
      log.appendEntries(0, List.of(entry.setData(createBlob(index)).build()));
      log.sync(() -> {});
      environment.runUntilIdle();
    }
    return log;
  }

  private RepairableStore openStore() throws IOException {
    return new RepairableStore(directory, resources, GROUPS);
  }

  private void fillStore() throws IOException {
    try (RepairableStore store = openStore()) {
      GROUPS.forEach(group -> writeGroup(store, group));
      store.flush();
    }
  }

  private static void replaceMissingGroups(RepairableStore store) {
    for (int group : List.copyOf(store.getMissingGroups())) {
      store.deleteRows(Ints.toByteArray(group), Ints.toByteArray(group + 1));
      writeGroup(store, group);
    }
    GROUPS.forEach(group -> assertThat(readRow(store, group, 7)).isEqualTo(createValue(group, 7)));
  }

  private static void writeGroup(KeyValueStore store, int group) {
    for (int row = 0; row < ROW_COUNT; row++) {
      ByteString value = ByteString.copyFrom(createValue(group, row));
      store.write(new WriteBatch().addPut(Table.DATA, createKey(group, row), value));
    }
  }

  private static byte[] readRow(KeyValueStore store, int group, int row) {
    try (View view = store.openPrefixView()) {
      return view.getValue(Table.DATA, createKey(group, row));
    }
  }

  /** Makes the bytes at valueOffset from the start of value unreadable, and returns their file. */
  private Path damageValue(byte[] value, int valueOffset) throws IOException {
    for (String name : new DiskDirectory(directory).listFiles()) {
      Path file = directory.resolve(name);
      int offset = Bytes.indexOf(Files.readAllBytes(file), value);
      if (offset >= 0) {
        writeMarker(file, offset + valueOffset);
        return file;
      }
    }
    throw new AssertionError("no file in %s holds the value".formatted(directory));
  }

  private Path findLargestFile(String namePart) throws IOException {
    try (var files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().contains(namePart))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private void writeMarker(Path file, long offset) throws IOException {
    try (var channel = FileChannel.open(file, WRITE)) {
      channel.write(ByteBuffer.wrap(marker.getBytes(ISO_8859_1)), offset);
    }
  }

  private static byte[] createKey(int group, int row) {
    return Bytes.concat(Ints.toByteArray(group), Ints.toByteArray(row));
  }

  private static byte[] createValue(int group, int row) {
    return Hashing.sha512().hashBytes(createKey(group, row)).asBytes();
  }

  private static ByteString createBlob(int seed) {
    byte[] bytes = new byte[10_000];
    new Random(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
