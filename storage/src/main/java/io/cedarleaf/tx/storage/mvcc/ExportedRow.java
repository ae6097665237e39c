package io.cedarleaf.tx.storage.mvcc;

import static com.google.common.base.Verify.verifyNotNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.proto.RowChunk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a key in a chunk of a {@link ReplicaStore.Export}.
 *
 * @param value set for a value or a log entry, unless it is lost
 * @param amount set for a counter's total or delta
 */
public record ExportedRow(
    String type, Key key, long timestamp, @Nullable ByteString value, @Nullable Long amount) {
  /** Omits the rows that hold no user data. */
  public static List<ExportedRow> decodeChunk(int group, ByteString chunk) {
    ByteString rows =
        verifyNotNull(
            GroupExport.removeChecksum(chunk), "a chunk of group=%s fails its checksum", group);
    List<ExportedRow> result = new ArrayList<>();
    for (RowChunk.Row row : GroupExport.parseChunk(group, rows)) {
      ExportedRow decoded = row.getTable() == Table.DATA.getId() ? decodeRow(row) : null;
      if (decoded != null) {
        result.add(decoded);
      }
    }
    return result;
  }

  private static @Nullable ExportedRow decodeRow(RowChunk.Row row) {
    byte[] rowKey = row.getKey().toByteArray();
    RecordKey recordKey = RecordKey.extractFromRow(rowKey);
    Key key = recordKey.decodeKey();
    long timestamp = recordKey.getTimestamp(rowKey);
    ByteString value = row.hasLostLength() ? null : row.getValue();
    return switch (recordKey.getType(rowKey)) {
      case RecordKey.VALUE -> new ExportedRow("value", key, timestamp, value, null);
      case RecordKey.LOG_ENTRY -> new ExportedRow("log_entry", key, timestamp, value, null);
      case RecordKey.COUNTER_BASE ->
          new ExportedRow("total", key, timestamp, null, decodeAmount(row));
      case RecordKey.DELTA -> new ExportedRow("delta", key, timestamp, null, decodeAmount(row));
      case RecordKey.TOMBSTONE -> new ExportedRow("tombstone", key, timestamp, null, null);
      case RecordKey.TRIM -> new ExportedRow("trim", key, timestamp, null, null);
      default -> null;
    };
  }

  private static long decodeAmount(RowChunk.Row row) {
    return Longs.fromByteArray(row.getValue().toByteArray());
  }
}
