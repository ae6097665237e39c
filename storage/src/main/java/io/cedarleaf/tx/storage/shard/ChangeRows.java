package io.cedarleaf.tx.storage.shard;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.storage.key.EncodedKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of the index from which change feeds are read.
 *
 * @param next the position of the row that follows, or null if there is none
 */
public record ChangeRows(List<Row> rows, @Nullable EntryPosition next) {
  /** A row's content begins with the total size of its values, as a big-endian number this long. */
  public static final int VALUE_SIZE_BYTES = Integer.BYTES;

  /** What one transaction changed on one shard. The values stay in their data rows. */
  public record Row(EntryPosition position, ByteString content) {}

  /** Identifies a data row. Of the position of a value, only the commit timestamp counts. */
  public record WrittenValue(
      EncodedKey key, EntryPosition position, boolean isLogEntry, long expiresAt) {}
}
