package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.SliceDigest;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rows of a log that is trimmed, deleted and collected, in RocksDB and its write buffers. */
class LogRowsTest {
  private static final int GROUP = 1;
  private static final Key KEY = Steps.key("p", "log");
  private static final EncodedKey ENCODED_KEY = EncodedKey.encodeKey(KEY);
  private static final TransactionId ID = TransactionIds.createId(1, 2);

  @AutoClose private static final RocksResources RESOURCES = new RocksResources(64 << 20);

  private final Random random = new Random(1);
  private final TestEnvironment environment = new TestEnvironment(random);

  /** Gets the same writes as store, and collects nothing. */
  private final ReplicaStore uncollectedStore =
      new LoopStore(new MemoryStore(), environment).openReplica(GROUP);

  private final List<EntryPosition> entries = new ArrayList<>();
  private RocksStore disk;
  @AutoClose private LoopStore loopStore;
  private ReplicaStore store;
  private long timestamp;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    disk = RocksStore.open(directory, RESOURCES);
    loopStore = new LoopStore(disk, environment);
    store = loopStore.openReplica(GROUP);
  }

  @Test
  void readsAndDigestsDoNotDependOnCollection() {
    for (int round = 0; round < 400; round++) {
      appendEntries(random.nextInt(5));
      if (random.nextInt(12) == 0) {
        deleteLog();
      } else if (!entries.isEmpty() && random.nextInt(3) == 0) {
        trimEntries(1 + random.nextInt(entries.size()));
      }
      if (random.nextInt(5) == 0) {
        collectGarbage();
      }
      if (random.nextInt(20) == 0) {
        flushStore();
      }

      for (ReplicaStore replica : List.of(store, uncollectedStore)) {
        assertThat(readForward(replica)).isEqualTo(entries);
        assertThat(listPositions(read(replica, ReadRequest.newBuilder()))).isEqualTo(entries);
      }
      assertThat(computeDigests(store)).isEqualTo(computeDigests(uncollectedStore));
    }
  }

  @Test
  void collectionLeavesKeptEntriesAndTwoRowsOfTheLastTrim() {
    // The first trim exceeds one step of the collector.
    for (int entryCount : List.of(5_000, 20, 20)) {
      appendEntries(entryCount);
      trimEntries(entries.size() - 50);
    }
    collectGarbage();
    assertThat(countRows()).isEqualTo(50 + 2);

    deleteLog();
    collectGarbage();
    assertThat(countRows()).isZero();
  }

  @Test
  void forwardReadOmitsEntriesThatAnEarlierReleaseDeleted() {
    appendEntries(10);
    store.putTombstone(ENCODED_KEY, ++timestamp);
    entries.clear();
    appendEntries(5);
    store.setNewestCommitTimestamp(timestamp);

    assertThat(readForward(store)).isEqualTo(entries);
    collectGarbage();
    assertThat(readForward(store)).isEqualTo(entries);
  }

  private void appendEntries(int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      write(
          replica ->
              replica.putLogEntry(
                  ENCODED_KEY,
                  timestamp,
                  ID.getHigh(),
                  ID.getLow(),
                  0,
                  ValueSlice.copyOf(ByteString.copyFromUtf8("entry"))));
      entries.add(EntryPositions.of(timestamp, ID, 0));
    }
  }

  private void trimEntries(int entryCount) {
    write(replica -> replica.putTrim(ENCODED_KEY, timestamp, entries.get(entryCount - 1)));
    entries.subList(0, entryCount).clear();
  }

  private void deleteLog() {
    write(replica -> replica.putLogTombstone(ENCODED_KEY, timestamp));
    entries.clear();
  }

  private void write(Consumer<ReplicaStore> action) {
    timestamp++;
    List.of(store, uncollectedStore).forEach(action);
  }

  private List<EntryPosition> readForward(ReplicaStore replica) {
    var positions = new ArrayList<EntryPosition>();
    KeyRecord page;
    do {
      EntryPosition after = positions.isEmpty() ? EntryPositions.START : positions.getLast();
      page = read(replica, ReadRequest.newBuilder().setAfter(after).setEntryLimit(3));
      assertThat(page.getTruncated()).isFalse();
      positions.addAll(listPositions(page));
    } while (page.getHasNewerEntries());
    return positions;
  }

  private KeyRecord read(ReplicaStore replica, ReadRequest.Builder request) {
    request.addKeys(KEY).setSnapshot(timestamp);
    return environment
        .<Response>awaitResult(done -> replica.readRecords(request.build(), done))
        .getReadResult()
        .getRecords(0);
  }

  private static List<EntryPosition> listPositions(KeyRecord log) {
    return log.getEntriesList().stream().map(EntryPositions::of).toList();
  }

  private List<SliceDigest> computeDigests(ReplicaStore replica) {
    var digests = new ArrayList<SliceDigest>();
    do {
      SlicePosition start =
          digests.isEmpty() ? SlicePosition.getDefaultInstance() : digests.getLast().getNext();
      digests.add(environment.awaitResult(done -> replica.computeDigest(start, 200, done)));
    } while (digests.getLast().hasNext());
    return digests;
  }

  private void collectGarbage() {
    var checkpoint = SnapshotMetadata.newBuilder().setIndex(++timestamp).build();
    List.of(store, uncollectedStore).forEach(replica -> replica.writeCheckpoint(checkpoint));
    store.collectGarbage(timestamp, timestamp);
    environment.runUntilIdle();
  }

  private void flushStore() {
    environment.<Boolean>awaitResult(done -> loopStore.flush(() -> done.accept(true)));
  }

  private int countRows() {
    flushStore();
    try (var view = disk.openPrefixView()) {
      var cursor = view.getCursor(Table.DATA);
      int rowCount = 0;
      for (byte[] row = cursor.seekBefore(RecordKey.encodeKey(GROUP, KEY).createEnd());
          row != null;
          row = cursor.previous()) {
        rowCount++;
      }
      return rowCount;
    }
  }
}
