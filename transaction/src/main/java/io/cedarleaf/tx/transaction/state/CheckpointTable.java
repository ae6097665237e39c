package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.ShardStore;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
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
  private final IdTable<V> rows = new IdTable<>();

  /** For each row changed since the last checkpoint, whether the store has a version of it. */
  private final IdTable<Boolean> changedRows = new IdTable<>();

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
    return rows.get(idHigh, idLow);
  }

  public @Nullable V get(TransactionId id) {
    return get(id.getHigh(), id.getLow());
  }

  public int size() {
    return rows.size();
  }

  /** The order may differ between replicas. */
  public List<V> copyRows() {
    return rows.copyValues();
  }

  void put(long idHigh, long idLow, V value) {
    boolean existed = rows.put(idHigh, idLow, value) != null;
    if (changedRows.get(idHigh, idLow) == null) {
      changedRows.put(idHigh, idLow, existed);
    }
  }

  @Nullable V remove(long idHigh, long idLow) {
    V value = rows.remove(idHigh, idLow);
    if (value != null && !Boolean.FALSE.equals(changedRows.remove(idHigh, idLow))) {
      changedRows.put(idHigh, idLow, true);
    }
    return value;
  }

  void writeCheckpoint(ShardStore store) {
    changedRows.forEach(
        (idHigh, idLow, _) -> {
          ByteString key = TransactionIds.createId(idHigh, idLow).toByteString();
          V value = rows.get(idHigh, idLow);
          if (value == null) {
            store.deleteStateRow(table, key);
          } else {
            store.putStateRow(new StateRow(table, key, encoder.apply(value)));
          }
        });
    changedRows.clear();
  }

  void restore(List<StateRow> storedRows) {
    rows.clear();
    changedRows.clear();
    for (StateRow row : storedRows) {
      if (row.table() == table) {
        TransactionId id = Protos.parse(TransactionId.parser(), row.key());
        rows.put(id.getHigh(), id.getLow(), decoder.apply(row.value()));
      }
    }
  }
}
