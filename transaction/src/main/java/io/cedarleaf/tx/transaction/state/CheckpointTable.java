package io.cedarleaf.tx.transaction.state;

import static com.google.common.base.Verify.verifyNotNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.transaction.runtime.IdTable;
import io.cedarleaf.tx.transaction.runtime.Protos;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replicated state by transaction ID, held in memory. A row reaches the store only if it exists at
 * a checkpoint, which few validated intents do.
 */
public final class CheckpointTable<V> {
  private final int table;
  private final Function<V, ByteString> encoder;
  private final Function<ByteString, V> decoder;

  // Each row is in one of these. Most are added and removed without entering the second.
  private final IdTable<V> unwrittenRows = new IdTable<>();
  private final IdTable<V> writtenRows = new IdTable<>();

  /** The rows of the store that were changed or removed since the last checkpoint. */
  private final IdTable<Boolean> outdatedIds = new IdTable<>();

  CheckpointTable(int table, Function<V, ByteString> encoder, Function<ByteString, V> decoder) {
    this.table = table;
    this.encoder = encoder;
    this.decoder = decoder;
  }

  static <V extends MessageLite> CheckpointTable<V> ofMessages(int table, Parser<V> parser) {
    return new CheckpointTable<>(
        table, MessageLite::toByteString, bytes -> Protos.parse(parser, bytes));
  }

  public @Nullable V get(long idHigh, long idLow) {
    V value = unwrittenRows.get(idHigh, idLow);
    return value != null ? value : writtenRows.get(idHigh, idLow);
  }

  public @Nullable V get(TransactionId id) {
    return get(id.getHigh(), id.getLow());
  }

  public int size() {
    return unwrittenRows.size() + writtenRows.size();
  }

  /** The order may differ between replicas. */
  public List<V> copyRows() {
    List<V> rows = writtenRows.copyValues();
    rows.addAll(unwrittenRows.copyValues());
    return rows;
  }

  void put(long idHigh, long idLow, V value) {
    removeWrittenRow(idHigh, idLow);
    unwrittenRows.put(idHigh, idLow, value);
  }

  @Nullable V remove(long idHigh, long idLow) {
    V value = unwrittenRows.remove(idHigh, idLow);
    return value != null ? value : removeWrittenRow(idHigh, idLow);
  }

  /** Replaces a row that the store holds, without a write. Returns the replaced value. */
  V replaceWrittenRow(long idHigh, long idLow, V value) {
    return verifyNotNull(
        writtenRows.put(idHigh, idLow, value),
        "no checkpoint has the row with idHigh=%s and idLow=%s",
        idHigh,
        idLow);
  }

  private @Nullable V removeWrittenRow(long idHigh, long idLow) {
    V value = writtenRows.remove(idHigh, idLow);
    if (value != null) {
      outdatedIds.put(idHigh, idLow, true);
    }
    return value;
  }

  void writeCheckpoint(ShardStore store) {
    outdatedIds.forEach(
        (idHigh, idLow, _) -> {
          if (unwrittenRows.get(idHigh, idLow) == null) {
            store.deleteStateRow(table, encodeKey(idHigh, idLow));
          }
        });
    outdatedIds.clear();
    unwrittenRows.forEach(
        (idHigh, idLow, value) -> {
          store.putStateRow(new StateRow(table, encodeKey(idHigh, idLow), encoder.apply(value)));
          writtenRows.put(idHigh, idLow, value);
        });
    unwrittenRows.clear();
  }

  static ByteString encodeKey(long idHigh, long idLow) {
    return TransactionIds.createId(idHigh, idLow).toByteString();
  }

  void restore(List<StateRow> storedRows) {
    unwrittenRows.clear();
    writtenRows.clear();
    outdatedIds.clear();
    for (StateRow row : storedRows) {
      if (row.table() == table) {
        TransactionId id = Protos.parse(TransactionId.parser(), row.key());
        writtenRows.put(id.getHigh(), id.getLow(), decoder.apply(row.value()));
      }
    }
  }
}
