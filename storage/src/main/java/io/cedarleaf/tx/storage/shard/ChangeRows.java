package io.cedarleaf.tx.storage.shard;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.storage.key.EncodedKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of the index from which change feeds are read.
 *
 * @param next a position that is above rows, and not above the row that follows. Null if none does
 */
public record ChangeRows(List<Row> rows, @Nullable EntryPosition next) {
  /** A row's content begins with the size of the values that it omits, as a big-endian number. */
  public static final int VALUE_SIZE_BYTES = Integer.BYTES;

  public long measureContentBytes() {
    return rows.stream().mapToLong(row -> row.content.size()).sum();
  }

  /** What one transaction changed on one shard. */
  public record Row(EntryPosition position, ByteString content) {}

  /** Identifies a data row. Of the position of a value, only the commit timestamp counts. */
  public record WrittenValue(
      EncodedKey key, EntryPosition position, boolean isLogEntry, long expiresAt) {}

  /** Takes rows from start up to maxTimestamp, until they and their values exceed sizeBytes. */
  public static final class Collector {
    /** The ID, timestamp and position of a transaction in a page. */
    private static final int ROW_OVERHEAD_BYTES = 100;

    private final EntryPosition start;
    private final long maxTimestamp;
    private final List<Row> rows = new ArrayList<>();
    private long remainingBytes;

    public Collector(EntryPosition start, long maxTimestamp, int sizeBytes) {
      this.start = start;
      this.maxTimestamp = maxTimestamp;
      this.remainingBytes = sizeBytes;
    }

    /** row must follow all earlier ones. Returns the result if it is complete without row. */
    public @Nullable ChangeRows addRow(Row row) {
      if (EntryPositions.ORDER.compare(row.position, start) < 0) {
        return null;
      }
      remainingBytes -=
          ROW_OVERHEAD_BYTES + row.content.size() + row.content.asReadOnlyByteBuffer().getInt();
      if (row.position.getCommitTimestamp() > maxTimestamp
          || (remainingBytes < 0 && !row.position.equals(start))) {
        return finishRows(row.position);
      }
      rows.add(row);
      return null;
    }

    public ChangeRows finishRows(@Nullable EntryPosition next) {
      return new ChangeRows(rows, next);
    }
  }
}
