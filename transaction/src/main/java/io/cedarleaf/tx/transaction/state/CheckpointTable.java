package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.ShardStore;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.Protos;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Replicated state by transaction ID, held in memory. A row reaches the store only if it exists at
 * a checkpoint, which few validated intents do.
 */
public final class CheckpointTable<V extends MessageLite> {
  private final int table;
  private final Parser<V> parser;
  private final Map<UUID, V> rows = new LinkedHashMap<>();

  /** For each row changed since the last checkpoint, whether the store has a version of it. */
  private final Map<UUID, Boolean> changedRows = new LinkedHashMap<>();

  CheckpointTable(int table, Parser<V> parser) {
    this.table = table;
    this.parser = parser;
  }

  public @Nullable V get(UUID id) {
    return rows.get(id);
  }

  /** Returns a live view, oldest row first. */
  public Map<UUID, V> getRows() {
    return Collections.unmodifiableMap(rows);
  }

  void put(UUID id, V value) {
    changedRows.putIfAbsent(id, rows.put(id, value) != null);
  }

  @Nullable V remove(UUID id) {
    V value = rows.remove(id);
    if (value != null && !changedRows.remove(id, false)) {
      changedRows.put(id, true);
    }
    return value;
  }

  void writeCheckpoint(ShardStore store) {
    for (UUID id : changedRows.keySet()) {
      ByteString key = Messages.toTransactionId(id).toByteString();
      V value = rows.get(id);
      if (value == null) {
        store.deleteStateRow(table, key);
      } else {
        store.putStateRow(new StateRow(table, key, value.toByteString()));
      }
    }
    changedRows.clear();
  }

  void restore(List<StateRow> storedRows) {
    rows.clear();
    changedRows.clear();
    for (StateRow row : storedRows) {
      if (row.table() == table) {
        UUID id = Messages.toUuid(Protos.parse(TransactionId.parser(), row.key()));
        rows.put(id, Protos.parse(parser, row.value()));
      }
    }
  }
}
