package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.kv.BufferedStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.kv.RocksStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.kv.WriteBatch;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BufferedStoreTest {
  private static final int PREFIX_COUNT = 20;
  private static final byte[] END_KEY = createKey(PREFIX_COUNT - 2, 0);

  private final Random random = new Random(1);
  private final MemoryStore model = new MemoryStore();

  @Test
  @DetectsMutation(
      name = "storage-buffered-range",
      rule = "A range deletion also covers the rows in the write buffer.")
  void matchesUnbufferedStoreAndKeepsSnapshotsAcrossDrains() {
    Queue<Runnable> drains = new ArrayDeque<>();
    var store = new BufferedStore(new MemoryStore(), drains::add, () -> {});
    for (int round = 0; round < 100; round++) {
      try (View snapshot = store.openSnapshot(END_KEY);
          View expectedSnapshot = model.openSnapshot(END_KEY)) {
        for (int count = random.nextInt(20); count > 0; count--) {
          WriteBatch batch = generateBatch(random.nextInt(50) == 0 ? 200_000 : 1000);
          store.write(batch);
          model.write(batch);
          if (random.nextInt(30) == 0) {
            int prefix = random.nextInt(PREFIX_COUNT - 3);
            store.deleteRows(createKey(prefix, 0), createKey(prefix + 2, 0));
            model.deleteRows(createKey(prefix, 0), createKey(prefix + 2, 0));
          }
          if (!drains.isEmpty() && random.nextInt(8) == 0) {
            drains.remove().run();
          }
          try (View view = store.openPrefixView()) {
            checkView(view, model.openPrefixView());
          }
        }
        checkView(snapshot, expectedSnapshot);
      }
    }
  }

  /** Rare reads leave both short and long prefixes unsorted, and some exceed one native batch. */
  @ParameterizedTest
  @CsvSource({"10, 100", "100, 10", "1000, 20", "300, 20000"})
  void drainsPrefixesOfAnySizeToRocksDb(int batchCount, int maxValueBytes, @TempDir Path directory)
      throws IOException {
    try (var resources = new RocksResources(256 << 20);
        var store =
            new BufferedStore(RocksStore.open(directory, resources), Runnable::run, () -> {});
        var _ = store.getIoBudget().suspendPacing()) {
      for (int count = 1; count <= 2 * batchCount; count++) {
        WriteBatch batch = generateBatch(maxValueBytes);
        store.write(batch);
        model.write(batch);
        if (count % batchCount == 0) {
          store.flush();
        }
        if (count % batchCount == 0 || random.nextInt(batchCount) < 3) {
          try (View view = store.openSnapshot(END_KEY);
              View expected = model.openSnapshot(END_KEY)) {
            checkView(view, expected);
          }
        }
      }
    }
  }

  @Test
  void interruptedDrainKeepsWholePrefixesAndWritesMetadataLast() {
    var disk = new MemoryStore();
    // The drain fails at its flush, so that a crash keeps any prefix of its batches.
    var unflushable =
        (KeyValueStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {KeyValueStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("flush")) {
                    throw new IllegalStateException("crash");
                  }
                  return method.invoke(disk, arguments);
                });
    var store = new BufferedStore(unflushable, Runnable::run, () -> {});
    var batch = new WriteBatch();
    Stream.generate(() -> generateBatch(9000)).limit(99).forEach(batch::addWrites);
    model.write(batch);
    assertThatThrownBy(() -> store.write(batch)).hasMessage("crash");
    int partialCount = 0;
    for (int round = 0; round < 100; round++) {
      MemoryStore crashed = disk.copy();
      crashed.crash(random);
      boolean complete = crashed.getRowCount(Table.METADATA) > 0;
      partialCount += !complete && crashed.getRowCount(Table.DATA) > 0 ? 1 : 0;
      for (Table table : Table.values()) {
        for (int prefix = 0; prefix < PREFIX_COUNT; prefix++) {
          byte[] start = createKey(prefix, 0);
          List<ByteString> rows = readRows(crashed.openPrefixView(), table, start);
          if (complete || !rows.isEmpty()) {
            assertThat(rows).isEqualTo(readRows(model.openPrefixView(), table, start));
          }
        }
      }
    }
    assertThat(partialCount).isPositive();
  }

  @Test
  void readsWholeBatchesWhileOtherThreadsWriteAndDrain(@TempDir Path directory) throws Exception {
    try (var resources = new RocksResources(16 << 20);
        var base = RocksStore.open(directory, resources);
        var threads = Executors.newCachedThreadPool()) {
      var store = new BufferedStore(base, threads, () -> {});
      // Each batch moves a window of 8 rows, all of whose values become the batch's number.
      Future<?> writer =
          threads.submit(() -> IntStream.range(0, 3000).forEach(n -> store.write(moveWindow(n))));
      int lastNumber = -1;
      do {
        try (View view = store.openPrefixView()) {
          List<ByteString> rows = readRows(view, Table.DATA, createKey(0, 0));
          if (lastNumber >= 0 || !rows.isEmpty()) {
            int number = rows.getFirst().asReadOnlyByteBuffer().getInt(Long.BYTES) - 1;
            var expected = new MemoryStore();
            expected.write(moveWindow(number));
            assertThat(rows)
                .isEqualTo(readRows(expected.openPrefixView(), Table.DATA, createKey(0, 0)));
            assertThat(number).isGreaterThanOrEqualTo(lastNumber);
            lastNumber = number;
          }
        }
      } while (lastNumber < 2999 && writer.state() != Future.State.FAILED);
      writer.get();
    }
  }

  private static WriteBatch moveWindow(int number) {
    var batch = new WriteBatch().addDelete(Table.DATA, createKey(0, number));
    ByteString value = ByteString.copyFrom(ByteBuffer.allocate(1000).putInt(number).array());
    for (int row = 1; row <= 8; row++) {
      batch.addPut(Table.DATA, createKey(0, number + row), value);
    }
    return batch;
  }

  private WriteBatch generateBatch(int maxValueBytes) {
    var batch = new WriteBatch();
    for (int count = 0; count < 10; count++) {
      byte[] value = new byte[random.nextInt(4) == 0 ? 0 : random.nextInt(maxValueBytes)];
      random.nextBytes(value);
      Table table = List.of(Table.values()).get(random.nextInt(Table.values().length));
      if (random.nextInt(3) == 0) {
        batch.addDelete(table, generateKey());
      } else {
        batch.addPut(table, generateKey(), ByteString.copyFrom(value));
      }
    }
    return batch;
  }

  private void checkView(View view, View expected) {
    for (Table table : Table.values()) {
      byte[] key = generateKey();
      assertThat(view.getValue(table, key)).isEqualTo(expected.getValue(table, key));
      for (byte[] start : List.of(key, generateKey())) {
        assertThat(readRows(view, table, start)).isEqualTo(readRows(expected, table, start));
      }
    }
  }

  /** Returns each key joined with its value. */
  private static List<ByteString> readRows(View view, Table table, byte[] start) {
    var rows = new ArrayList<ByteString>();
    Cursor cursor = view.getCursor(table);
    for (byte[] key = cursor.seek(start); key != null; key = cursor.next()) {
      rows.add(ByteString.copyFrom(key).concat(ByteString.copyFrom(cursor.getValue())));
    }
    return rows;
  }

  private byte[] generateKey() {
    return createKey(random.nextInt(PREFIX_COUNT), random.nextInt(30));
  }

  /** Half of the prefixes have the highest bit set. */
  private static byte[] createKey(int prefix, int suffix) {
    long bits = Long.divideUnsigned(-1, PREFIX_COUNT) * prefix;
    return ByteBuffer.allocate(12).putLong(bits).putInt(suffix).array();
  }
}
