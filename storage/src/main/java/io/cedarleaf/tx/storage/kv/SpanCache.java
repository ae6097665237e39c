package io.cedarleaf.tx.storage.kv;

import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What the prefix cursors of a {@link BufferedStore} have learned about runs of rows.
 *
 * <p>The gaps of the base store are separate from those of the merged rows, since a merge moves the
 * base cursor to its next row even if a buffer has an earlier one. A put changes a merged span when
 * it is written, and a gap of the base store when its buffer stops being a layer of new cursors.
 *
 * <p>The store's lock guards everything except the indexes.
 */
final class SpanCache {
  private static final int MEMORY_DIVISOR = 8;

  private final Object storeLock;
  private final int minRowCount;
  private final List<SpanIndex<Gap>> baseGaps = new ArrayList<>();
  private final List<SpanIndex<Gap>> mergedGaps = new ArrayList<>();
  private final SpanIndex<KeySummary> summaries;
  private final List<Reader> openReaders = new ArrayList<>();

  private WriteBuffer active;

  /** The number of the newest buffer whose puts are, or are being, excluded from baseGaps. */
  private long drainedNumber = -1;

  SpanCache(Object storeLock, KeyValueStore base, WriteBuffer active) {
    this.storeLock = storeLock;
    this.active = active;
    minRowCount = base.getMinSpanRowCount();
    LongSupplier maxSummaryBytes = () -> base.getCollectorMemoryBytes() / MEMORY_DIVISOR;
    LongSupplier maxGapBytes = () -> maxSummaryBytes.getAsLong() / 4;
    summaries = new SpanIndex<>(Table.DATA, maxSummaryBytes, /* joinsEagerly= */ false);
    for (Table table : Table.values()) {
      baseGaps.add(new SpanIndex<>(table, maxGapBytes, /* joinsEagerly= */ true));
      mergedGaps.add(new SpanIndex<>(table, maxGapBytes, /* joinsEagerly= */ true));
    }
  }

  /** Needs the lock. Numbers next, which is empty, as the successor of the active buffer. */
  void replaceActiveBuffer(WriteBuffer next) {
    next.number = active.number + 1;
    active = next;
  }

  /** Needs the lock, under which batch must also be added to the active buffer. */
  void excludePuts(WriteBatch batch) {
    for (int index = 0; index < mergedGaps.size(); index++) {
      if (!mergedGaps.get(index).isEmpty()) {
        // mutation span-put-in-gap: delete statement
        mergedGaps.get(index).excludePuts(batch);
      }
    }
    if (!summaries.isEmpty()) {
      // mutation span-put-in-summary: delete statement
      summaries.excludePuts(batch);
    }
  }

  /** Must precede the removal of buffer from the layers. It takes the lock only briefly. */
  void excludeDrainedPuts(WriteBuffer buffer) {
    synchronized (storeLock) {
      drainedNumber = buffer.number;
    }
    for (Table table : Table.values()) {
      SpanIndex<Gap> gaps = baseGaps.get(table.getId());
      for (Gap gap : gaps.listSpans()) {
        // mutation span-drain-in-gap: delete statement
        buffer.findPuts(table, gap, gaps::excludeRow);
      }
    }
  }

  /** Needs the lock. layers are the buffers that a new cursor merges; they must stay retained. */
  Reader openReader(Table table, List<WriteBuffer> layers) {
    var reader = new Reader(table, layers);
    openReaders.add(reader);
    return reader;
  }

  /** Needs the lock. */
  void closeReader(Reader reader) {
    openReaders.remove(reader);
  }

  /** One cursor's access to the spans. */
  final class Reader {
    private final Table table;
    private final List<WriteBuffer> layers;
    private final WriteBuffer newestLayer = active;
    private final int limit = active.getLimit();

    /** Increases with every write to the store. */
    private final long position = (active.number << Integer.SIZE) + limit;

    private Reader(Table table, List<WriteBuffer> layers) {
      this.table = table;
      this.layers = layers;
    }

    Cursor wrapBaseCursor(Cursor cursor) {
      SpanIndex<Gap> gaps = baseGaps.get(table.getId());
      return new GapCursor(
          cursor, new SpanView<>(gaps, position, minRowCount, this::addBaseGap), null);
    }

    Cursor wrapMergedCursor(Cursor cursor) {
      return new GapCursor(
          cursor,
          createMergedView(mergedGaps.get(table.getId())),
          table == Table.DATA ? createMergedView(summaries) : null);
    }

    private <S extends Span<S>> SpanView<S> createMergedView(SpanIndex<S> index) {
      return new SpanView<>(index, position, minRowCount, span -> addMergedSpan(index, span));
    }

    private <S extends Span<S>> void addMergedSpan(SpanIndex<S> index, S span) {
      synchronized (storeLock) {
        // The puts of a buffer in between may be gone.
        if (active.number > newestLayer.number + 1) {
          return;
        }
        List<S> parts = new ArrayList<>(List.of(span));
        // mutation span-put-during-read: delete statement
        newestLayer.findPutsSince(limit, table, span, row -> excludeRow(parts, row));
        if (active.number > newestLayer.number) {
          active.findPutsSince(/* limit= */ 0, table, span, row -> excludeRow(parts, row));
        }
        addParts(index, parts);
      }
    }

    private void addBaseGap(Gap gap) {
      synchronized (storeLock) {
        if (drainedNumber > newestLayer.number) {
          return;
        }
        List<Gap> parts = new ArrayList<>(List.of(gap));
        for (WriteBuffer layer : layers) {
          // mutation span-drain-during-read: replace condition with `false`
          if (layer.number <= drainedNumber) {
            layer.findPuts(table, gap, row -> excludeRow(parts, row));
          }
        }
        addParts(baseGaps.get(table.getId()), parts);
      }
    }

    private <S extends Span<S>> void addParts(SpanIndex<S> index, List<S> parts) {
      long oldestPosition = openReaders.isEmpty() ? position : openReaders.getFirst().position;
      for (S part : parts) {
        index.addSpan(part, position, oldestPosition);
      }
    }
  }

  private static <S extends Span<S>> void excludeRow(List<S> parts, byte[] row) {
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index).containsRow(row)) {
        parts.addAll(parts.remove(index).excludeRow(row));
        return;
      }
    }
  }
}
