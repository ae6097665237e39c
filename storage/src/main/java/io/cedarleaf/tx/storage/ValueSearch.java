package io.cedarleaf.tx.storage;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.LostValueTable.LostRow;
import io.cedarleaf.tx.storage.proto.RowChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Collects the copies that one replica has of some lost rows. Used by one thread at a time. */
public final class ValueSearch {
  private final RowChunk.Builder chunk = GroupExport.createChunk();
  private final Map<EncodedKey, List<LostRow>> missingRowsByKey = new HashMap<>();
  private final List<TransactionId> stagedTransactionIds = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private final byte[] checksumScratch = new byte[8 << 10];
  private ByteString lastRowKey = ByteString.EMPTY;
  private boolean readFailed;

  ValueSearch() {}

  public boolean hasMissingRows() {
    return !missingRowsByKey.isEmpty();
  }

  /**
   * A value that a transaction writes, and that is not in a row.
   *
   * @param stepIndex that of a log entry, or NO_STEP_INDEX for a value
   */
  public record Write(EncodedKey key, int stepIndex, ByteString value) {
    public static final int NO_STEP_INDEX = -1;
  }

  /** Returns whether value may be that of a missing row. A checksum does not prove that it is. */
  public boolean mayBeMissing(EncodedKey key, ValueSlice value) {
    List<LostRow> rows = missingRowsByKey.get(key);
    if (rows == null) {
      return false;
    }
    int valueChecksum = value.computeChecksum(checksum, checksumScratch);
    return rows.stream()
        .anyMatch(row -> row.length() == value.getLength() && row.checksum() == valueChecksum);
  }

  /** Includes the stored steps of the transaction id in the search. */
  public void addStagedTransaction(TransactionId id) {
    stagedTransactionIds.add(id);
  }

  List<TransactionId> getStagedTransactionIds() {
    return stagedTransactionIds;
  }

  /** Nothing proves that a staged step was committed, so a match makes the search inconclusive. */
  public void checkStagedStep(Step step) {
    if ((step.getOperation() == Operation.PUT || step.getOperation() == Operation.APPEND)
        && mayBeMissing(EncodedKey.encodeKey(step.getKey()), ValueSlice.copyOf(step.getValue()))) {
      reportFailedRead();
    }
  }

  /** Takes write, which the transaction id is known to have committed at timestamp. */
  public void addCommittedWrite(Write write, TransactionId id, long timestamp) {
    findRow(write, id, timestamp)
        .ifPresent(
            row -> {
              chunk.addRows(RowChunk.Row.newBuilder().setKey(row.key()).setValue(write.value()));
              missingRowsByKey.computeIfPresent(
                  write.key(), (_, rows) -> rows.remove(row) && rows.isEmpty() ? null : rows);
            });
  }

  /** Passes write on, for the receiver to take if its own final record equals writer. */
  public void addProposedWrite(Write write, StoredOutcome writer) {
    findRow(write, writer.getId(), writer.getCommitTimestamp())
        .ifPresent(
            row ->
                chunk.addRows(
                    RowChunk.Row.newBuilder()
                        .setKey(row.key())
                        .setValue(write.value())
                        .setWriter(writer)));
  }

  private Optional<LostRow> findRow(Write write, TransactionId id, long timestamp) {
    return missingRowsByKey.getOrDefault(write.key(), List.of()).stream()
        .filter(row -> isWrittenBy(row.key().toByteArray(), write, id, timestamp))
        .findFirst();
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

  /** Records that some bytes were not read, which a later search may be able to read. */
  public void reportFailedRead() {
    readFailed = true;
  }

  /** Returns false if a missing row may have a copy that could not be read. */
  public boolean isConclusive() {
    return !readFailed || !hasMissingRows();
  }

  /** Returns the copies, for {@link LostValueTable#restoreValues}. */
  public ByteString buildChunk() {
    return chunk.build().toByteString();
  }

  /** Returns the last of the requested rows that this search covers. */
  public ByteString getLastRowKey() {
    return lastRowKey;
  }

  void addIntactRow(LostRow row, byte[] value) {
    chunk.addRows(RowChunk.Row.newBuilder().setKey(row.key()).setValue(unsafeWrap(value)));
    lastRowKey = row.key();
  }

  void addMissingRow(LostRow row) {
    EncodedKey key = RecordKey.extractFromRow(row.key().toByteArray()).toEncodedKey();
    missingRowsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
    lastRowKey = row.key();
  }
}
