package io.cedarleaf.tx.transaction.state;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.SlotSet;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.shard.PendingRanges;
import io.cedarleaf.tx.storage.shard.PendingRanges.DeletedRange;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A shard's {@link PendingRanges}, which it keeps equal in the store and in the checkpoint. */
public final class PendingRangeTable {
  private static final int STATE_TABLE = 20;

  private final ShardStore store;
  private PendingRanges ranges = PendingRanges.NONE;
  private Set<DeletedRange> storedRanges = Set.of();

  PendingRangeTable(ShardStore store) {
    this.store = store;
  }

  public PendingRanges getRanges() {
    return ranges;
  }

  public int size() {
    return ranges.ranges().size();
  }

  /** timestamp is above that of every overlapping range. */
  void addRange(KeyRange keys, long timestamp) {
    setRanges(
        Stream.concat(ranges.ranges().stream(), Stream.of(new DeletedRange(keys, timestamp))));
  }

  void removeRange(EncodedKey start, long timestamp) {
    setRanges(
        ranges.ranges().stream()
            .filter(
                range -> range.timestamp() != timestamp || !range.keys().start().equals(start)));
  }

  void retainSlots(SlotSet slots) {
    setRanges(
        ranges.ranges().stream()
            .filter(range -> slots.containsHash(range.keys().start().getPartitionHash())));
  }

  void writeCheckpoint() {
    Set<DeletedRange> current = ImmutableSet.copyOf(ranges.ranges());
    for (DeletedRange range : Sets.difference(storedRanges, current)) {
      store.deleteStateRow(STATE_TABLE, encodeRowKey(range));
    }
    for (DeletedRange range : Sets.difference(current, storedRanges)) {
      store.putStateRow(
          new StateRow(STATE_TABLE, encodeRowKey(range), range.keys().end().toByteString()));
    }
    storedRanges = current;
  }

  /** rows are in the order of their keys, and so of the timestamps. */
  void restore(List<StateRow> rows) {
    setRanges(decodeRanges(rows));
    storedRanges = ImmutableSet.copyOf(ranges.ranges());
  }

  /** Ignores the rows of other tables. */
  public static Stream<DeletedRange> decodeRanges(List<StateRow> rows) {
    return rows.stream()
        .filter(row -> row.table() == STATE_TABLE)
        .map(PendingRangeTable::decodeRow);
  }

  private void setRanges(Stream<DeletedRange> next) {
    ranges = new PendingRanges(next.collect(ImmutableList.toImmutableList()));
    store.setPendingRanges(ranges);
  }

  private static ByteString encodeRowKey(DeletedRange range) {
    return ByteString.copyFrom(Longs.toByteArray(range.timestamp()))
        .concat(range.keys().start().toByteString());
  }

  private static DeletedRange decodeRow(StateRow row) {
    return new DeletedRange(
        new KeyRange(
            EncodedKey.parseBytes(row.key().substring(Long.BYTES)),
            EncodedKey.parseBytes(row.value())),
        row.key().asReadOnlyByteBuffer().getLong());
  }
}
