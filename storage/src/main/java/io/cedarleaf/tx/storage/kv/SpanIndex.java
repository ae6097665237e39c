package io.cedarleaf.tx.storage.kv;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.storage.kv.WriteBatch.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Disjoint spans of one table, in bounded memory. Each holds from the write position of the cursor
 * that found it until now, so a cursor at an earlier position must ignore it. Thread-safe.
 */
final class SpanIndex<S extends Span<S>> {
  /** The heap that a span takes besides the bytes of its bounds, as the only one of its prefix. */
  private static final int SPAN_OVERHEAD_BYTES = 200;

  private record Entry<S>(S span, long position) {}

  /** The spans of one key prefix. */
  private final class Prefix {
    final NavigableMap<byte[], Entry<S>> entriesByStart = new TreeMap<>(Arrays::compareUnsigned);
    long lastUse;

    /** Returns the entries that end above key, in order. */
    Collection<Entry<S>> listFrom(byte[] key) {
      Map.Entry<byte[], Entry<S>> floor = entriesByStart.floorEntry(key);
      byte[] start =
          (floor != null && Arrays.compareUnsigned(key, floor.getValue().span.getEnd()) < 0)
              ? floor.getKey()
              : key;
      return entriesByStart.tailMap(start, true).values();
    }

    /** Returns the entries that start below key, in reverse order. */
    Collection<Entry<S>> listBefore(byte[] key) {
      return entriesByStart.headMap(key, false).descendingMap().values();
    }
  }

  private final Table table;
  private final LongSupplier maxBytes;
  private final boolean joinsEagerly;

  /** Keyed by the mixed bits of the prefix. */
  private final Long2ObjectHashMap<Prefix> prefixes = new Long2ObjectHashMap<>();

  private long useCount;
  private volatile long sizeBytes;

  /** Unless joinsEagerly is set, adjacent spans are joined only at the limit of maxBytes. */
  SpanIndex(Table table, LongSupplier maxBytes, boolean joinsEagerly) {
    this.table = table;
    this.maxBytes = maxBytes;
    this.joinsEagerly = joinsEagerly;
  }

  boolean isEmpty() {
    return sizeBytes == 0;
  }

  /** Returns the first span of key's prefix that ends above key, or backward, starts below it. */
  synchronized @Nullable S findSpan(byte[] key, boolean isBackward, long position) {
    for (Entry<S> entry : listEntries(key, isBackward)) {
      // mutation span-position: replace condition with `true`
      if (entry.position <= position) {
        return entry.span;
      }
    }
    return null;
  }

  /** Returns the far end of the adjacent spans from bound on that pass filter, or else bound. */
  synchronized byte[] skipSpans(
      byte[] bound, boolean isBackward, long position, Predicate<S> filter) {
    byte[] reached = bound;
    for (Entry<S> entry : listEntries(bound, isBackward)) {
      S span = entry.span;
      boolean isAdjacent =
          isBackward
              ? Arrays.compareUnsigned(span.getEnd(), reached) >= 0
              : Arrays.compareUnsigned(span.getStart(), reached) <= 0;
      if (!isAdjacent || entry.position > position || !filter.test(span)) {
        break;
      }
      reached = isBackward ? span.getStart() : span.getEnd();
    }
    return reached;
  }

  synchronized List<S> listSpans() {
    List<S> spans = new ArrayList<>();
    for (Prefix prefix : prefixes.values()) {
      prefix.entriesByStart.values().forEach(entry -> spans.add(entry.span));
    }
    return spans;
  }

  /**
   * Adds span in place of those within it, unless it overlaps another in part.
   *
   * @param oldestPosition that of the oldest open cursor, for which a join must not hide a span
   */
  synchronized void addSpan(S span, long position, long oldestPosition) {
    List<Entry<S>> replaced = new ArrayList<>();
    for (Entry<S> entry : listEntries(span.getStart(), /* isBackward= */ false)) {
      if (Arrays.compareUnsigned(entry.span.getStart(), span.getEnd()) >= 0) {
        break;
      }
      if (Arrays.compareUnsigned(entry.span.getStart(), span.getStart()) < 0
          || Arrays.compareUnsigned(entry.span.getEnd(), span.getEnd()) > 0) {
        return;
      }
      replaced.add(entry);
    }
    replaced.forEach(this::removeEntry);
    addEntry(new Entry<>(span, position));
    if (joinsEagerly) {
      byte[] start = skipSpans(span.getStart(), /* isBackward= */ true, Long.MAX_VALUE, _ -> true);
      joinAdjacentEntries(start, oldestPosition);
    }
    if (sizeBytes > maxBytes.getAsLong()) {
      freeMemory(oldestPosition);
    }
  }

  /** Must precede the moment at which a cursor can see the writes of batch. */
  synchronized void excludePuts(WriteBatch batch) {
    for (int next = 0; next < batch.getSizeBytes(); next = batch.getNextPosition(next)) {
      if (batch.getTable(next) == table
          && batch.getOperation(next) != Operation.DELETE
          && prefixes.containsKey(WriteBuffer.mixBits(batch.getKeyPrefix(next)))) {
        excludeRow(batch.copyKey(next));
      }
    }
  }

  /** Takes note of a put of row. */
  synchronized void excludeRow(byte[] row) {
    Prefix prefix = prefixes.get(getPrefixId(row));
    Map.Entry<byte[], Entry<S>> floor =
        prefix == null ? null : prefix.entriesByStart.floorEntry(row);
    if (floor != null && floor.getValue().span.containsRow(row)) {
      Entry<S> entry = floor.getValue();
      entry.span.excludeRow(row).forEach(part -> addEntry(new Entry<>(part, entry.position)));
      removeEntry(entry);
    }
  }

  private Collection<Entry<S>> listEntries(byte[] key, boolean isBackward) {
    Prefix prefix = prefixes.get(getPrefixId(key));
    if (prefix == null) {
      return List.of();
    }
    prefix.lastUse = ++useCount;
    return isBackward ? prefix.listBefore(key) : prefix.listFrom(key);
  }

  private void joinAdjacentEntries(byte[] start, long oldestPosition) {
    List<Entry<S>> chain = new ArrayList<>();
    for (Entry<S> entry : listEntries(start, /* isBackward= */ false)) {
      if (!chain.isEmpty() && !isAdjacent(chain.getLast(), entry)) {
        break;
      }
      chain.add(entry);
    }
    Entry<S> previous = null;
    for (Entry<S> entry : chain) {
      Entry<S> joined = previous == null ? null : tryJoin(previous, entry, oldestPosition);
      previous = joined == null ? entry : joined;
    }
  }

  /** Joins pairs of spans, and then drops the least recently used prefixes. */
  private void freeMemory(long oldestPosition) {
    List<Prefix> sorted = new ArrayList<>(prefixes.values());
    sorted.sort(Comparator.comparingLong(prefix -> prefix.lastUse));
    for (Prefix prefix : sorted) {
      Entry<S> previous = null;
      for (Entry<S> entry : List.copyOf(prefix.entriesByStart.values())) {
        previous =
            (previous != null && tryJoin(previous, entry, oldestPosition) != null) ? null : entry;
      }
    }
    long targetBytes = maxBytes.getAsLong() / 4 * 3;
    for (int index = 0; sizeBytes > targetBytes; index++) {
      List.copyOf(sorted.get(index).entriesByStart.values()).forEach(this::removeEntry);
    }
  }

  private @Nullable Entry<S> tryJoin(Entry<S> lower, Entry<S> upper, long oldestPosition) {
    long position = Math.max(lower.position, upper.position);
    S span =
        (position <= oldestPosition && isAdjacent(lower, upper))
            ? lower.span.joinSpan(upper.span)
            : null;
    if (span == null) {
      return null;
    }
    var joined = new Entry<>(span, position);
    removeEntry(upper);
    addEntry(joined);
    return joined;
  }

  private boolean isAdjacent(Entry<S> lower, Entry<S> upper) {
    return Arrays.equals(lower.span.getEnd(), upper.span.getStart());
  }

  /** Replaces an entry with the same start. */
  private void addEntry(Entry<S> entry) {
    long prefixId = getPrefixId(entry.span.getStart());
    Prefix prefix = prefixes.get(prefixId);
    if (prefix == null) {
      prefix = new Prefix();
      prefix.lastUse = ++useCount;
      prefixes.put(prefixId, prefix);
    }
    Entry<S> replaced = prefix.entriesByStart.put(entry.span.getStart(), entry);
    addBytes(measureEntry(entry) - (replaced == null ? 0 : measureEntry(replaced)));
  }

  /** Does nothing if entry has been replaced. */
  private void removeEntry(Entry<S> entry) {
    long prefixId = getPrefixId(entry.span.getStart());
    Prefix prefix = prefixes.get(prefixId);
    if (prefix != null && prefix.entriesByStart.remove(entry.span.getStart(), entry)) {
      addBytes(-measureEntry(entry));
      if (prefix.entriesByStart.isEmpty()) {
        prefixes.remove(prefixId);
      }
    }
  }

  private synchronized void addBytes(long addedBytes) {
    sizeBytes += addedBytes;
  }

  private int measureEntry(Entry<S> entry) {
    return SPAN_OVERHEAD_BYTES + entry.span.getStart().length + entry.span.getEnd().length;
  }

  private static long getPrefixId(byte[] key) {
    return WriteBuffer.mixBits(Longs.fromByteArray(key));
  }
}
