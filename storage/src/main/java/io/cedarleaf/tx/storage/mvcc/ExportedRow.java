package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.base.Verify.verifyNotNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.RowChunk;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One version of a key in a chunk of a {@link ReplicaStore.Export}.
 *
 * @param value set for a value or a log entry, unless it is lost
 * @param amount set for a counter's total or delta
 * @param expiresAt 0 except for a value with a TTL
 */
public record ExportedRow(
    String type,
    Key key,
    long timestamp,
    @Nullable ByteString value,
    @Nullable Long amount,
    long expiresAt) {
  private static final Map<Byte, String> NAMES_BY_TYPE =
      Map.of(
          RecordKey.VALUE,
          "value",
          RecordKey.LOG_ENTRY,
          "log_entry",
          RecordKey.COUNTER_BASE,
          "total",
          RecordKey.DELTA,
          "delta",
          RecordKey.TOMBSTONE,
          "tombstone",
          RecordKey.TRIM,
          "trim");

  /** The versions and the state rows of one chunk. */
  public record Chunk(List<ExportedRow> versions, List<StateRow> stateRows) {}

  public static Chunk decodeChunk(int group, ByteString chunk) {
    ByteString rows =
        verifyNotNull(
            GroupExport.removeChecksum(chunk), "a chunk of group=%s fails its checksum", group);
    var result = new Chunk(new ArrayList<>(), new ArrayList<>());
    for (RowChunk.Row row : GroupExport.parseChunk(group, rows)) {
      byte[] rowKey = row.getKey().toByteArray();
      if (row.getTable() == Table.DATA.getId()) {
        decodeVersion(rowKey, row).ifPresent(result.versions::add);
      } else if (row.getTable() == Table.METADATA.getId() && GroupKeys.isStateKey(rowKey)) {
        result.stateRows.add(GroupKeys.decodeStateRow(rowKey, row.getValue()));
      }
    }
    return result;
  }

  private static Optional<ExportedRow> decodeVersion(byte[] rowKey, RowChunk.Row row) {
    RecordKey recordKey = RecordKey.extractFromRow(rowKey);
    byte type = recordKey.getType(rowKey);
    boolean hasValue =
        (type == RecordKey.VALUE || type == RecordKey.LOG_ENTRY) && !row.hasLostLength();
    boolean hasAmount = type == RecordKey.COUNTER_BASE || type == RecordKey.DELTA;
    return Optional.ofNullable(NAMES_BY_TYPE.get(type))
        .map(
            name ->
                new ExportedRow(
                    name,
                    recordKey.decodeKey(),
                    recordKey.getTimestamp(rowKey),
                    hasValue ? row.getValue() : null,
                    hasAmount ? Longs.fromByteArray(row.getValue().toByteArray()) : null,
                    recordKey.getExpiresAt(rowKey)));
  }
}
