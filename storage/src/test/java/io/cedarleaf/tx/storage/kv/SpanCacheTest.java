package io.cedarleaf.tx.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares prefix cursors of any age with a model, while runs of rows are put and deleted. */
class SpanCacheTest {
  private static final int PREFIX_COUNT = 2;
  private static final int ROWS_PER_PREFIX = 100;
  private static final int ROW_COUNT = PREFIX_COUNT * ROWS_PER_PREFIX;

  private record OpenCursor(View view, Cursor cursor, NavigableSet<Integer> expectedRows) {}

  private final Random random = new Random(1);
  private final NavigableSet<Integer> rows = new TreeSet<>();
  private final Queue<Runnable> drains = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 30_000})
  @DetectsMutation(name = "span-position", rule = "A cursor ignores the spans of later cursors.")
  @DetectsMutation(name = "span-put-in-gap", rule = "A put divides the gap around it.")
  @DetectsMutation(name = "span-drain-in-gap", rule = "A drain divides the base store's gaps.")
  @DetectsMutation(
      name = "span-put-during-read",
      rule = "A new span excludes the puts that its cursor does not see.")
  @DetectsMutation(
      name = "span-drain-during-read",
      rule = "A new gap of the base store excludes the puts that were drained meanwhile.")
  void cursorsSkipNoRow(long memoryBytes, @TempDir Path directory) throws IOException {
    try (var resources = new RocksResources(256 << 20);
        var store =
            new BufferedStore(
                shrinkLimits(RocksStore.open(directory, resources), memoryBytes),
                drains::add,
                () -> {})) {
      List<OpenCursor> cursors = new ArrayList<>();
      for (int round = 0; round < 20_000; round++) {
        if (random.nextInt(3) == 0) {
          writeRun(store);
        }
        if (!drains.isEmpty() && random.nextInt(10) == 0) {
          drains.remove().run();
        }
        if (cursors.isEmpty() || random.nextInt(3) == 0) {
          View view = store.openPrefixView();
          cursors.add(new OpenCursor(view, view.getCursor(Table.DATA), new TreeSet<>(rows)));
        }
        if (cursors.size() > 4) {
          cursors.remove(random.nextInt(cursors.size())).view().close();
        }
        checkMoves(cursors.get(random.nextInt(cursors.size())));
      }
      cursors.forEach(cursor -> cursor.view().close());
    }
  }

  private void writeRun(BufferedStore store) {
    var batch = new WriteBatch();
    boolean isPut = random.nextBoolean();
    int first = random.nextInt(ROW_COUNT);
    int end = Math.min(ROW_COUNT, first + 1 + random.nextInt(isPut ? 4 : 40));
    for (int row = first; row < end; row++) {
      if (isPut) {
        batch.addPut(Table.DATA, createKey(row), ByteString.EMPTY);
        rows.add(row);
      } else {
        batch.addDelete(Table.DATA, createKey(row));
        rows.remove(row);
      }
    }
    store.write(batch);
  }

  private void checkMoves(OpenCursor open) {
    int prefixStart = random.nextInt(PREFIX_COUNT) * ROWS_PER_PREFIX;
    int start = prefixStart + random.nextInt(ROWS_PER_PREFIX);
    int end = random.nextInt(start, prefixStart + ROWS_PER_PREFIX);
    boolean isBounded = random.nextBoolean();
    boolean isBackward = random.nextBoolean();
    NavigableSet<Integer> expected =
        isBackward
            ? open.expectedRows().subSet(isBounded ? start : prefixStart, true, end, false)
            : open.expectedRows()
                .subSet(start, true, isBounded ? end : prefixStart + ROWS_PER_PREFIX, false);
    Cursor cursor = open.cursor();
    byte[] key =
        isBackward
            ? cursor.seekBefore(createKey(end), isBounded ? createKey(start) : null)
            : cursor.seek(createKey(start), isBounded ? createKey(end) : null);
    List<Integer> found = new ArrayList<>();
    for (; key != null; key = isBackward ? cursor.previous() : cursor.next()) {
      found.add(ByteBuffer.wrap(key).getInt(Table.PREFIX_BYTES));
    }
    assertThat(found).isEqualTo(List.copyOf(isBackward ? expected.descendingSet() : expected));
  }

  private static byte[] createKey(int row) {
    return ByteBuffer.allocate(Table.PREFIX_BYTES + Integer.BYTES)
        .putLong(row / ROWS_PER_PREFIX)
        .putInt(row)
        .array();
  }

  /** Most flushes are omitted for speed; their markers then stay in the memtable. */
  private KeyValueStore shrinkLimits(KeyValueStore base, long memoryBytes) {
    return Reflection.newProxy(
        KeyValueStore.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getMinSpanRowCount" -> 2;
              case "getWriteBufferBytes" -> 6_000L;
              case "getCollectorMemoryBytes" -> memoryBytes;
              case "flush" -> random.nextInt(40) == 0 ? method.invoke(base, arguments) : null;
              default -> method.invoke(base, arguments);
            });
  }
}
