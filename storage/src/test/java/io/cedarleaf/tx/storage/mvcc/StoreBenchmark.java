package io.cedarleaf.tx.storage.mvcc;

import static io.cedarleaf.tx.storage.key.EncodedKey.encodeKey;

import com.google.common.base.Verify;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.proto.Append;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Random;
import java.util.function.IntConsumer;

/**
 * Prints the process CPU time per store operation over RocksDB, flushes and compactions included.
 * Loop and background tasks share one thread, so thread wakeups are not included.
 */
public final class StoreBenchmark {
  private static final int GROUP_COUNT = 16;
  private static final int OPERATIONS_PER_TURN = 16;
  private static final int KEY_COUNT = 100_000;
  private static final int OPERATION_COUNT = 300_000;

  private final Random random = new Random(1);
  private final TestEnvironment environment = new TestEnvironment(random);
  private final ReplicaStore[] stores = new ReplicaStore[GROUP_COUNT];
  private final long[] noteVersions = new long[KEY_COUNT];
  private final byte[] randomBytes = new byte[1 << 20];
  private long timestamp = 1_800_000_000_000L << 12;

  /** The argument is an empty directory. */
  public static void main(String[] arguments) throws IOException {
    new StoreBenchmark().runBenchmark(Path.of(arguments[0]));
  }

  private void runBenchmark(Path directory) throws IOException {
    random.nextBytes(randomBytes);
    try (var resources = new RocksResources(512 << 20);
        var loopStore = new LoopStore(RocksStore.open(directory, resources), environment)) {
      for (int group = 0; group < GROUP_COUNT; group++) {
        stores[group] = loopStore.openReplica(group);
        environment.awaitResult(stores[group]::loadCheckpoint);
      }
      measureOperation("put final record", loopStore, this::putFinalRecord);
      try (var files = Files.list(directory)) {
        var tables = files.filter(file -> file.toString().endsWith(".sst"));
        long sizeBytes = tables.mapToLong(file -> file.toFile().length()).sum();
        System.out.printf("final record: %.1f bytes%n", (double) sizeBytes / OPERATION_COUNT);
      }
      for (int round = 0; round < 2; round++) {
        measureOperation("apply save", loopStore, this::applySave);
        measureOperation(
            "load note head",
            loopStore,
            user -> getStore(user).loadHead(encodeKey(createKey("note/", user)), _ -> {}));
        measureOperation(
            "load log head",
            loopStore,
            user -> getStore(user).loadHead(encodeKey(createKey("progress/", user)), _ -> {}));
        measureOperation(
            "load missing head",
            loopStore,
            user -> getStore(user).loadHead(encodeKey(createKey("missing/", user)), _ -> {}));
        measureOperation(
            "load missing final record",
            loopStore,
            user -> getStore(user).loadFinalRecord(generateId(), r -> Verify.verify(r.isEmpty())));
        measureOperation("read note", loopStore, this::readNote);
      }
      measureOtherPaths(loopStore);
    }
  }

  private void measureOtherPaths(LoopStore loopStore) {
    ReplicaStore store = stores[0];
    measureOperation(
        "load missing final record, application's ID",
        loopStore,
        user ->
            getStore(user)
                .loadFinalRecord(
                    TransactionIds.parseId("order-" + user), r -> Verify.verify(r.isEmpty())));

    var append = createMutation("long-log/", 0, RecordKind.LOG);
    append.addAppends(Append.newBuilder().setValue(generateValue(100)));
    measureOperation(
        "append to one log",
        1_000_000,
        loopStore,
        _ -> Mutations.applyMutation(store, append.build(), ++timestamp, generateId()));
    var tail = ReadRequest.newBuilder().addKeys(append.getKey()).setEntryLimit(100);
    measureOperation(
        "read its last 100 entries",
        10_000,
        loopStore,
        _ ->
            store.readRecords(
                tail.setSnapshot(timestamp).build(),
                r -> Verify.verify(r.getReadResult().getRecords(0).getEntriesCount() == 100)));

    var put = Mutation.newBuilder().setKind(RecordKind.VALUE).setValue(generateValue(100));
    for (int item = 0; item < KEY_COUNT; item++) {
      put.setKey(Steps.key("wide", "%06d".formatted(item)));
      Mutations.applyMutation(store, put.build(), timestamp, generateId());
    }
    flushStore(loopStore);
    var scan = ScanRequest.newBuilder().setPartition("wide").setSnapshot(timestamp).setLimit(100);
    measureOperation(
        "scan 100 values",
        10_000,
        loopStore,
        item ->
            store.scanRecords(
                scan.setPrefix("%04d".formatted(item / 100)).build(),
                /* timeoutMillis= */ 60_000,
                r -> Verify.verify(r.getReadResult().getRecordsCount() == 100)));

    put.setValue(ByteString.copyFrom(randomBytes));
    var keys = new ArrayList<Key>();
    measureOperation(
        "put 1 MiB",
        2_000,
        loopStore,
        _ -> {
          keys.add(createKey("large/", keys.size()));
          Mutations.applyMutation(
              store, put.setKey(keys.getLast()).build(), timestamp, generateId());
        });
    measureOperation(
        "read 1 MiB",
        2_000,
        loopStore,
        user ->
            store.readRecords(
                ReadRequest.newBuilder()
                    .addKeys(keys.get(user % keys.size()))
                    .setSnapshot(timestamp)
                    .build(),
                r -> Verify.verify(r.getSerializedSize() > randomBytes.length)));
  }

  private void measureOperation(String name, LoopStore loopStore, IntConsumer operation) {
    measureOperation(name, OPERATION_COUNT, loopStore, operation);
  }

  private void measureOperation(
      String name, int operationCount, LoopStore loopStore, IntConsumer operation) {
    long startNanos = getCpuNanos();
    for (int count = 1; count <= operationCount; count++) {
      operation.accept(random.nextInt(KEY_COUNT));
      if (count % OPERATIONS_PER_TURN == 0) {
        environment.runUntilIdle();
      }
      if (count % 10_000 == 0) {
        for (ReplicaStore store : stores) {
          store.writeCheckpoint(SnapshotMetadata.newBuilder().setIndex(count).build());
          store.collectGarbage(timestamp - 100_000 * 4096L, timestamp - 100_000 * 4096L);
        }
      }
    }
    flushStore(loopStore);
    System.out.printf("%s: %.1f us%n", name, (getCpuNanos() - startNanos) / 1e3 / operationCount);
  }

  private void flushStore(LoopStore loopStore) {
    environment.<Boolean>awaitResult(done -> loopStore.flush(() -> done.accept(true)));
  }

  private void applySave(int user) {
    TransactionId id = putFinalRecord(user);
    var note = createMutation("note/", user, RecordKind.VALUE);
    note.setValue(generateValue(random.nextInt(1024, 2048))).setPreviousVersion(noteVersions[user]);
    note.setPreviousKind(noteVersions[user] == 0 ? RecordKind.ABSENT : RecordKind.VALUE);
    noteVersions[user] = timestamp;
    var counter = createMutation("citation/", user, RecordKind.COUNTER).setDelta(1);
    var log = createMutation("progress/", user, RecordKind.LOG);
    log.addAppends(Append.newBuilder().setValue(generateValue(100)));
    Mutations.applyMutation(getStore(user), note.build(), timestamp, id);
    Mutations.applyMutation(getStore(user), counter.build(), timestamp, id);
    Mutations.applyMutation(getStore(user), log.build(), timestamp, id);
  }

  private TransactionId putFinalRecord(int user) {
    timestamp += 4096;
    TransactionId id = generateId();
    var record = FinalRecord.newBuilder().setFingerprint(random.nextLong());
    getStore(user).putFinalRecord(id, record.setCommitTimestamp(timestamp).build());
    return id;
  }

  private void readNote(int user) {
    var request = ReadRequest.newBuilder().addKeys(createKey("note/", user)).setSnapshot(timestamp);
    getStore(user)
        .readRecords(
            request.build(),
            response -> {
              long version = response.getReadResult().getRecords(0).getVersion().getTimestamp();
              Verify.verify(version == noteVersions[user]);
            });
  }

  private TransactionId generateId() {
    return TransactionIds.generateId("note", timestamp / 4096 / 40, random);
  }

  private ByteString generateValue(int sizeBytes) {
    return ByteString.copyFrom(randomBytes, random.nextInt(randomBytes.length / 2), sizeBytes);
  }

  private ReplicaStore getStore(int user) {
    return stores[user % GROUP_COUNT];
  }

  private static Mutation.Builder createMutation(String prefix, int user, RecordKind kind) {
    return Mutation.newBuilder().setKey(createKey(prefix, user)).setKind(kind);
  }

  private static Key createKey(String prefix, int user) {
    return Steps.key(prefix + user, "");
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
