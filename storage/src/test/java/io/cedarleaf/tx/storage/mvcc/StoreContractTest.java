package io.cedarleaf.tx.storage.mvcc;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.cedarleaf.tx.api.TransactionIds.createId;
import static io.cedarleaf.tx.api.TransactionIds.generateId;
import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.Append;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior of a replica's store over any key-value store. */
abstract class StoreContractTest {
  private static final int GROUP = 1;
  static final Key KEY = Steps.key("p", "k");
  private static final TransactionId ID = createId(1, 2);

  /** In UTF-8 order, which differs from UTF-16 order for the last two. */
  private static final List<String> ITEMS =
      List.of("", "\0", "a", "a\0", "a\0b", "ab", Character.toString(0xFFFD), "😀");

  private static final List<Key> KEYS =
      Stream.of("p", "p\0").flatMap(p -> ITEMS.stream().map(item -> Steps.key(p, item))).toList();

  final Random random = new Random(1);
  private final RecordModel model = new RecordModel();

  /** The entry at position n has index and timestamp n + 1. */
  private final List<Consumer<ReplicaStore>> log = new ArrayList<>();

  TestEnvironment environment;
  private KeyValueStore keyValueStore;
  LoopStore loopStore;
  ReplicaStore store;

  /** Opens the store as a crash of its previous user left it. */
  abstract KeyValueStore openAfterCrash() throws IOException;

  @BeforeEach
  void openStore() throws IOException {
    environment = new TestEnvironment(random);
    keyValueStore = openAfterCrash();
    loopStore = new LoopStore(keyValueStore, environment);
    store = loopStore.openReplica(GROUP);
  }

  @AfterEach
  void closeStore() {
    loopStore.close();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void matchesModelAcrossCrashesAndGarbageCollection(int seed) throws IOException {
    random.setSeed(seed * 7919L);
    long horizon = 1;
    for (int round = 0; round < 60; round++) {
      applyRandomEntries(20);
      if (random.nextBoolean()) {
        writeCheckpoint(log.size());
        horizon = Math.max(horizon, log.size() - random.nextInt(60));
        store.collectGarbage(horizon, horizon);
        environment.runTasks(random.nextInt(30));
      }
      if (random.nextInt(6) == 0) {
        flushStore();
      }
      if (random.nextInt(8) == 0) {
        long checkpointIndex = restartStore();
        log.stream().skip(checkpointIndex).forEach(entry -> entry.accept(store));
      }
      checkSnapshot(random.nextLong(horizon, log.size() + 1));
      checkHeads(horizon);
    }
    long requiredRowCount = 0;
    for (Key key : KEYS) {
      KeyRecord record = model.getRecord(key, log.size());
      if (record.getKind() == RecordKind.COUNTER) {
        store.foldCounter(encodeKey(key), model.getVersion(key), record.getCounter());
      }
      requiredRowCount +=
          record.getKind() == RecordKind.ABSENT ? 0 : Math.max(1, record.getEntriesCount());
    }
    collectAllGarbage(log.size() + 1);
    checkSnapshot(log.size());
    assertThat(countRows(Table.DATA)).isEqualTo(requiredRowCount);
    assertThat(countRows(Table.METADATA)).isEqualTo(1);
  }

  @Test
  void installsExportAtomicallyWithoutTouchingOtherGroups() throws IOException {
    var finalRecord = FinalRecord.newBuilder().setCommitTimestamp(9).build();
    var stateRow = new StateRow(127, copyFromUtf8("key"), copyFromUtf8("value"));
    for (int group = 0; group <= 2; group++) {
      loopStore.openReplica(group).putFinalRecord(createId(0, group), finalRecord);
    }
    store.putStateRow(stateRow);
    applyRandomEntries(200);
    writeCheckpoint(200);
    ReplicaStore.Export export = store.openExport();
    store.putFinalRecord(ID, finalRecord);
    var chunks = new ArrayList<ByteString>();
    do {
      chunks.add(environment.awaitResult(callback -> export.readChunk(500, callback)));
    } while (!chunks.getLast().isEmpty());
    export.close();
    assertThat(chunks).hasSizeGreaterThan(5).allMatch(chunk -> chunk.size() < 3000);

    store.deleteAllRows();
    chunks.forEach(store::installChunk);
    flushStore();
    assertThat(restartStore()).isZero();
    environment.runUntilIdle();
    assertThat(Table.values()).allMatch(table -> countRows(table) == 0);

    chunks.forEach(store::installChunk);
    var checkpoint = SnapshotMetadata.newBuilder().setIndex(200).build();
    environment.<Boolean>awaitResult(
        done -> store.finishInstall(checkpoint, () -> done.accept(true)));
    checkSnapshot(200);
    assertThat(restartStore()).isEqualTo(200);
    checkSnapshot(200);
    assertThat(environment.<List<StateRow>>awaitResult(store::loadStateRows))
        .containsExactly(stateRow);
    assertThat(loadFinalRecord(store, ID)).isEmpty();
    for (int group = 0; group <= 2; group++) {
      assertThat(loadFinalRecord(loopStore.openReplica(group), createId(0, group)))
          .contains(finalRecord);
    }
  }

  @Test
  void findsTimeOrderedFinalRecordsAfterRestartAndInstall() throws IOException {
    var finalRecord = FinalRecord.newBuilder().setCommitTimestamp(9).build();
    List<TransactionId> ids =
        Stream.generate(() -> generateId("p", random.nextLong(1000), random)).limit(3000).toList();
    restartStore();
    ids.subList(0, 2000).forEach(id -> store.putFinalRecord(id, finalRecord));
    Runnable checkRecords =
        () -> {
          for (int index = 0; index < ids.size(); index++) {
            assertThat(loadFinalRecord(store, ids.get(index)).isPresent()).isEqualTo(index < 2000);
          }
        };
    checkRecords.run();
    writeCheckpoint(1);
    flushStore();
    restartStore();
    checkRecords.run();

    ReplicaStore.Export export = store.openExport();
    ByteString chunk = environment.awaitResult(callback -> export.readChunk(1 << 20, callback));
    export.close();
    store.deleteAllRows();
    assertThat(loadFinalRecord(store, ids.getFirst())).isEmpty();
    store.installChunk(chunk);
    checkRecords.run();
  }

  @Test
  void keepsNewestHeadUntilRowsAreDeleted() {
    Mutations.applyMutation(store, createAppend(ByteString.EMPTY), 5, ID);
    assertThat(loadHead(KEY).version()).isEqualTo(5);
    Mutations.applyMutation(store, createAppend(ByteString.EMPTY), 4, ID);
    assertThat(loadHead(KEY).version()).isEqualTo(5);
    store.deleteAllRows();
    assertThat(loadHead(KEY).kind()).isEqualTo(RecordKind.ABSENT);
  }

  @Test
  void findsCachedValueBeforeAndAfterItsFileIsWritten() {
    ByteString value = copyFromUtf8("note".repeat(100));
    var put = Mutation.newBuilder().setKey(KEY).setKind(RecordKind.VALUE).setValue(value);
    var request = ReadRequest.newBuilder().addKeys(KEY).setSnapshot(9);
    Mutations.applyMutation(store, put.build(), 5, ID);
    KeyRecord expected = read(request).getReadResult().getRecords(0);
    assertThat(findCachedRecord(KEY, 9)).contains(expected);
    assertThat(findCachedRecord(KEY, 4)).isEmpty();
    flushStore();
    // Some file systems cannot read without blocking.
    assertThat(findCachedRecord(KEY, 9).orElse(expected)).isEqualTo(expected);
    store.deleteAllRows();
    environment.runUntilIdle();
    assertThat(findCachedRecord(KEY, 9).map(KeyRecord::getKind)).contains(RecordKind.ABSENT);
  }

  @Test
  void keepsStagedStepsPerTransactionInIndexOrder() {
    ByteString digest = copyFromUtf8("digest");
    for (int stepIndex : List.of(300, 0, 2, 7)) {
      store.putStagedStep(ID, stepIndex, digest, Steps.add(KEY, stepIndex));
      store.putStagedStep(createId(1, 3), stepIndex, digest, Steps.add(KEY, -1));
    }
    store.deleteStagedStep(ID, 2, digest);
    List<StagedStep> steps =
        environment.awaitResult(
            done -> store.loadStagedSteps(ID, (stepIndex, _) -> stepIndex != 7, done));
    assertThat(steps).extracting(StagedStep::getStepIndex).containsExactly(0, 300);
    assertThat(steps.getLast().getStep()).isEqualTo(Steps.add(KEY, 300));
    assertThat(steps.getLast().getDigest()).isEqualTo(digest);
  }

  @Test
  void ordersStepsThatShareATimestampOrArriveLate() {
    Key counter = Steps.key("c", "");
    var add = Mutation.newBuilder().setKey(counter).setKind(RecordKind.COUNTER).setDelta(1).build();
    List<TransactionId> ids = List.of(createId(0, 1), createId(0, -1), createId(-1, 0));
    for (TransactionId id : ids.reversed()) {
      Mutations.applyMutation(store, add, 7, id);
      Mutations.applyMutation(store, add, 5, id);
      Mutations.applyMutation(store, createAppend(ByteString.EMPTY), 5, id);
    }
    store.foldCounter(encodeKey(counter), 5, 3);

    assertThat(loadHead(counter)).isEqualTo(new Head(RecordKind.COUNTER, 7, 6, 3));
    assertThat(readRecord(KEY, 5).getEntriesList())
        .extracting(LogEntry::getTransactionId)
        .isEqualTo(ids);
  }

  @Test
  void collectsLongDeletedLogInStepsAndEndsItsCursors() {
    for (int timestamp = 1; timestamp <= 5000; timestamp++) {
      Mutations.applyMutation(store, createAppend(ByteString.EMPTY), timestamp, ID);
    }
    var request = ReadRequest.newBuilder().addKeys(KEY).setSnapshot(5000);
    request.setCursor(read(request).getReadResult().getRecords(0).getCursor()).setSnapshot(5001);
    Mutations.applyMutation(
        store, createAppend(ByteString.EMPTY).toBuilder().setClears(true).build(), 5001, ID);
    assertThat(read(request).getReadResult().getRecords(0).getEntriesList()).isEmpty();
    writeCheckpoint(1);
    store.collectGarbage(5001, 5001);
    for (int step = 0; step < 5; step++) {
      environment.runTasks(4);
      var results = new ArrayList<Response>();
      store.readRecords(request.clearCursor().build(), results::add);
      while (results.isEmpty()) {
        environment.runTasks(1);
      }
      assertThat(results.getFirst().getReadResult().getRecords(0).getEntriesCount()).isEqualTo(1);
    }
    environment.runUntilIdle();
    assertThat(countRows(Table.DATA)).isEqualTo(1);
  }

  @Test
  void collectionWaitsForEarlierLoads() {
    for (int timestamp = 2; timestamp < 600; timestamp += 2) {
      Key key = Steps.key("p", "item" + timestamp);
      var put = Mutation.newBuilder().setKey(key).setKind(RecordKind.VALUE);
      Mutations.applyMutation(store, put.build(), timestamp, ID);
      put.setPreviousKind(RecordKind.VALUE).setPreviousVersion(timestamp);
      Mutations.applyMutation(store, put.build(), timestamp + 1, ID);
      writeCheckpoint(timestamp);
      var request = ReadRequest.newBuilder().addKeys(key).setSnapshot(timestamp).build();
      long horizon = timestamp + 1L;
      Response response =
          environment.awaitResult(
              callback -> {
                store.readRecords(request, callback);
                store.collectGarbage(horizon, horizon);
              });
      assertThat(response.getReadResult().getRecords(0).getKind()).isEqualTo(RecordKind.VALUE);
    }
  }

  @Test
  void boundsResultSizeAndRefusesMalformedCursors() {
    ByteString value = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
    Key valueKey = Steps.key("p", "value");
    var put = Mutation.newBuilder().setKey(valueKey).setKind(RecordKind.VALUE).setValue(value);
    Mutations.applyMutation(store, put.build(), 1, ID);
    for (int timestamp = 1; timestamp <= 4; timestamp++) {
      Mutations.applyMutation(store, createAppend(value), timestamp, ID);
    }
    var request = ReadRequest.newBuilder().addKeys(KEY).addKeys(valueKey).setSnapshot(9);
    assertThat(read(request).getReadResult().getRecords(0).getEntriesCount()).isEqualTo(2);
    var scan = ScanRequest.newBuilder().setPartition("p").setSnapshot(9);
    assertThat(scan(scan).getReadResult().getRecordsCount()).isEqualTo(1);
    assertThat(scan(scan).getReadResult().getCursor()).isNotEmpty();
    request.addAllKeys(List.of(valueKey, valueKey, valueKey));
    assertThat(read(request).getRefusal().getCode()).isEqualTo(RefusalCode.LIMIT_EXCEEDED);
    ByteString cursor = copyFromUtf8("bad");
    assertThat(List.of(read(request.setCursor(cursor)), scan(scan.setCursor(cursor))))
        .allMatch(response -> response.getRefusal().getCode() == RefusalCode.INVALID_ARGUMENT);
  }

  @Test
  void refusesLargeResultsWhileMemoryBudgetIsShort() {
    putValues(2, 1 << 20);
    NodeMemoryBudget budget = environment.getMemoryBudget();
    var request = ReadRequest.newBuilder().addKeys(Steps.key("p", "0")).setSnapshot(9);
    var scan = ScanRequest.newBuilder().setPartition("p").setSnapshot(9);
    long chargeBytes =
        environment.awaitResult(
            done ->
                store.scanRecords(
                    scan.build(),
                    Limits.MAX_TIMEOUT_MILLIS,
                    _ -> done.accept(budget.getUsedBytes(Use.LOADS))));
    assertThat(chargeBytes).isGreaterThan(2 << 20);

    budget.forceCharge(Use.RESPONSES, budget.getLimitBytes() - (8 << 20));
    assertThat(List.of(read(request), scan(scan)))
        .allMatch(response -> response.getRefusal().getCode() == RefusalCode.OVERLOADED);
    assertThat(read(request.setKeys(0, KEY)).hasReadResult()).isTrue();
    assertThat(budget.getUsedBytes(Use.LOADS)).isZero();
  }

  @Test
  void endsScanPageBelowReceiveLimitOfStockClientsWithAnyLimit() {
    putValues(5, 1_000_000);
    for (int limit : List.of(0, 5, Limits.MAX_PAGE_SIZE)) {
      var scan = ScanRequest.newBuilder().setPartition("p").setSnapshot(9).setLimit(limit);

      Response first = scan(scan);
      assertThat(first.getSerializedSize()).isLessThan(4 << 20);
      ReadResult second = scan(scan.setCursor(first.getReadResult().getCursor())).getReadResult();
      assertThat(second.getCursor()).isEmpty();
      assertThat(first.getReadResult().toBuilder().mergeFrom(second).getRecordsList())
          .extracting(record -> record.getKey().getItem())
          .containsExactly("0", "1", "2", "3", "4");
    }
  }

  /** Puts the items 0 to count - 1 of partition p. */
  private void putValues(int count, int valueBytes) {
    var put =
        Mutation.newBuilder()
            .setKind(RecordKind.VALUE)
            .setValue(ByteString.copyFrom(new byte[valueBytes]));
    for (int index = 0; index < count; index++) {
      Mutations.applyMutation(store, put.setKey(Steps.key("p", "" + index)).build(), 1, ID);
    }
  }

  private void applyRandomEntries(int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      long timestamp = log.size() + 1L;
      Key key = KEYS.get(random.nextInt(KEYS.size()));
      KeyRecord record = model.getRecord(key, timestamp);
      if (record.getKind() == RecordKind.COUNTER && random.nextInt(4) == 0) {
        long version = model.getVersion(key);
        log.add(replica -> replica.foldCounter(encodeKey(key), version, record.getCounter()));
      } else {
        TransactionId id = createId(random.nextLong(), random.nextLong());
        Mutation mutation = model.generateMutation(key, timestamp, id, random);
        log.add(replica -> Mutations.applyMutation(replica, mutation, timestamp, id));
      }
      if (random.nextInt(4) == 0) {
        store.loadHead(encodeKey(key), _ -> {});
      }
      log.getLast().accept(store);
      environment.runTasks(random.nextInt(3));
    }
  }

  private void checkSnapshot(long snapshot) {
    for (Key key : KEYS) {
      KeyRecord expected = model.getRecord(key, snapshot);
      assertThat(readRecord(key, snapshot)).isEqualTo(expected);
      findCachedRecord(key, snapshot)
          .ifPresent(page -> assertThat(joinLogPages(page, snapshot)).isEqualTo(expected));
    }
    var range =
        new ItemRange(
            KEYS.get(random.nextInt(KEYS.size())).getPartition(),
            drawBound(),
            drawBound(),
            drawBound());
    List<Key> keys = KEYS.stream().filter(range::containsKey).toList();
    var request =
        range.createScan().setReverse(random.nextBoolean()).setLimit(2).setSnapshot(snapshot);
    var records = new ArrayList<KeyRecord>();
    do {
      ReadResult page = scan(request).getReadResult();
      records.addAll(page.getRecordsList());
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    var expected = keys.stream().map(key -> model.getRecord(key, snapshot));
    assertThat(request.getReverse() ? records.reversed() : records)
        .isEqualTo(expected.filter(r -> r.getKind() != RecordKind.ABSENT).toList());
    Optional<KeyRecord> write =
        environment.awaitResult(
            done ->
                store.findWriteSince(
                    KeyRange.of(range), snapshot, Limits.MAX_TIMEOUT_MILLIS, done));
    assertThat(write.map(KeyRecord::getKey))
        .isEqualTo(keys.stream().filter(key -> model.getVersion(key) > snapshot).findFirst());
  }

  private String drawBound() {
    return random.nextBoolean() ? "" : ITEMS.get(random.nextInt(ITEMS.size()));
  }

  private void checkHeads(long horizon) {
    for (Key key : KEYS) {
      KeyRecord expected = model.getRecord(key, log.size());
      Head head = loadHead(key);
      long version = model.getVersion(key);
      boolean collectible = head.kind() == RecordKind.ABSENT && version <= horizon;
      assertThat(head.kind()).isEqualTo(expected.getKind());
      assertThat(head.version()).isIn(version, collectible ? 0 : version);
      assertThat(head.total()).isEqualTo(expected.getCounter());
    }
  }

  private KeyRecord readRecord(Key key, long snapshot) {
    return joinLogPages(readPage(key, snapshot, ByteString.EMPTY), snapshot);
  }

  private Optional<KeyRecord> findCachedRecord(Key key, long snapshot) {
    return Optional.ofNullable(store.findNewestRow(encodeKey(key), snapshot))
        .map(row -> CachedRows.toRecord(row, key, snapshot));
  }

  private KeyRecord joinLogPages(KeyRecord firstPage, long snapshot) {
    var entries = new ArrayList<>(firstPage.getEntriesList());
    KeyRecord page = firstPage;
    while (!page.getCursor().isEmpty()) {
      page = readPage(page.getKey(), snapshot, page.getCursor());
      assertThat(page.getEntriesList()).isNotEmpty();
      entries.addAll(0, page.getEntriesList());
    }
    return firstPage.toBuilder().clearCursor().clearEntries().addAllEntries(entries).build();
  }

  private KeyRecord readPage(Key key, long snapshot, ByteString cursor) {
    var request = ReadRequest.newBuilder().addKeys(key).setSnapshot(snapshot).setEntryLimit(3);
    return read(request.setCursor(cursor)).getReadResult().getRecords(0);
  }

  private Response read(ReadRequest.Builder request) {
    return environment.awaitResult(done -> store.readRecords(request.build(), done));
  }

  private Response scan(ScanRequest.Builder request) {
    return environment.awaitResult(
        done -> store.scanRecords(request.build(), Limits.MAX_TIMEOUT_MILLIS, done));
  }

  private Head loadHead(Key key) {
    return environment.awaitResult(done -> store.loadHead(encodeKey(key), done));
  }

  private Optional<FinalRecord> loadFinalRecord(ReplicaStore replica, TransactionId id) {
    return environment.awaitResult(done -> replica.loadFinalRecord(id, done));
  }

  private void writeCheckpoint(long index) {
    store.writeCheckpoint(SnapshotMetadata.newBuilder().setIndex(index).build());
  }

  void collectAllGarbage(long horizon) {
    environment.runUntilIdle();
    writeCheckpoint(horizon);
    store.collectGarbage(horizon, horizon);
    environment.runUntilIdle();
  }

  private void flushStore() {
    environment.<Boolean>awaitResult(done -> loopStore.flush(() -> done.accept(true)));
  }

  /** Crashes the store and returns the index of its checkpoint, or 0. */
  private long restartStore() throws IOException {
    closeStore();
    openStore();
    return environment
        .awaitResult(store::loadCheckpoint)
        .map(SnapshotMetadata::getIndex)
        .orElse(0L);
  }

  private long countRows(Table table) {
    flushStore();
    var keys = new GroupKeys(GROUP);
    try (var view = keyValueStore.openSnapshot(keys.createEnd())) {
      var cursor = view.getCursor(table);
      long rowCount = 0;
      for (byte[] row = cursor.seek(keys.createStart()); row != null; row = cursor.next()) {
        rowCount++;
      }
      return rowCount;
    }
  }

  private static Mutation createAppend(ByteString value) {
    var mutation = Mutation.newBuilder().setKey(KEY).setKind(RecordKind.LOG);
    return mutation.addAppends(Append.newBuilder().setValue(value)).build();
  }
}
