package io.cedarleaf.tx.storage.mvcc;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.mvcc.LostValueTable.LostRow;
import io.cedarleaf.tx.storage.proto.RowChunk;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The part of a {@link ValueSearch} for rows without a content hash, as releases before 0.8.0 wrote
 * them. Values that end with their own CRC-32C all have one checksum, so a copy counts only if it
 * is proven to be the row's write.
 */
public final class UnhashedRowSearch {
  /**
   * A value that a transaction writes, and that is not in a row.
   *
   * @param stepIndex that of a log entry, or NO_STEP_INDEX for a value
   */
  public record Write(EncodedKey key, int stepIndex, ValueSlice value) {
    public static final int NO_STEP_INDEX = -1;
  }

  private final RowChunk.Builder chunk;
  private final Map<EncodedKey, List<LostRow>> missingRowsByKey = new HashMap<>();

  /** Adds the copies to chunk. */
  UnhashedRowSearch(RowChunk.Builder chunk) {
    this.chunk = chunk;
  }

  void addMissingRow(LostRow row) {
    EncodedKey key = RecordKey.extractFromRow(row.key().toByteArray()).toEncodedKey();
    missingRowsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
  }

  boolean hasMissingRows() {
    return !missingRowsByKey.isEmpty();
  }

  /** Returns whether a missing row of key has the length and checksum of value. */
  public boolean mayBeMissing(EncodedKey key, ValueSlice value) {
    return missingRowsByKey.getOrDefault(key, List.of()).stream()
        .anyMatch(row -> hasChecksumOf(row, value));
  }

  /** Takes write, which the transaction id is known to have committed at timestamp. */
  public void addCommittedWrite(Write write, TransactionId id, long timestamp) {
    findRow(write, id, timestamp)
        .ifPresent(
            row -> {
              addCopy(row.key(), write);
              missingRowsByKey.computeIfPresent(
                  write.key(), (_, rows) -> rows.remove(row) && rows.isEmpty() ? null : rows);
            });
  }

  /** Passes write on, for the receiver to take if its own final record equals writer. */
  public void addProposedWrite(Write write, StoredOutcome writer) {
    findRow(write, writer.getId(), writer.getCommitTimestamp())
        .ifPresent(row -> addCopy(row.key(), write).setWriter(writer));
  }

  private RowChunk.Row.Builder addCopy(ByteString rowKey, Write write) {
    return chunk.addRowsBuilder().setKey(rowKey).setValue(write.value().toByteString());
  }

  private Optional<LostRow> findRow(Write write, TransactionId id, long timestamp) {
    return missingRowsByKey.getOrDefault(write.key(), List.of()).stream()
        .filter(row -> hasChecksumOf(row, write.value()))
        .filter(row -> isWrittenBy(row.key().toByteArray(), write, id, timestamp))
        .findFirst();
  }

  private static boolean hasChecksumOf(LostRow row, ValueSlice value) {
    return row.value().length() == value.getLength()
        && row.value().checksum() == value.getChecksum();
  }

  private static boolean isWrittenBy(byte[] row, Write write, TransactionId id, long timestamp) {
    var key = RecordKey.extractFromRow(row);
    // mutation repair-salvage-writer: replace condition with `false`
    if (key.getTimestamp(row) != timestamp) {
      return false;
    }
    return write.stepIndex() == Write.NO_STEP_INDEX
        ? key.getType(row) == RecordKey.VALUE
        : key.getType(row) == RecordKey.LOG_ENTRY
            && key.getTransactionId(row).equals(id)
            && key.getStepIndex(row) == write.stepIndex();
  }
}
