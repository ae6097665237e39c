package io.cedarleaf.tx.storage.mvcc;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.kv.Checksums;
import io.cedarleaf.tx.storage.mvcc.LostValueTable.LostRow;
import io.cedarleaf.tx.storage.proto.RowChunk;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the copies that one replica has of some lost rows. Used by one thread at a time. */
public final class ValueSearch {
  private final RowChunk.Builder chunk = GroupExport.createChunk();
  private final Map<Integer, List<LostRow>> missingRowsByLength = new HashMap<>();
  private final UnhashedRowSearch unhashedRows = new UnhashedRowSearch(chunk);
  private final List<TransactionId> stagedTransactionIds = new ArrayList<>();
  private ByteString lastRowKey = ByteString.EMPTY;
  private boolean mayHaveOtherCopy;

  ValueSearch() {}

  public boolean hasMissingRows() {
    return !missingRowsByLength.isEmpty() || unhashedRows.hasMissingRows();
  }

  /** Returns the search for the missing rows that checkValue cannot recognize. */
  public UnhashedRowSearch getUnhashedRows() {
    return unhashedRows;
  }

  /**
   * Takes value for each missing row with its content hash. Equal bytes need no other proof, so the
   * key of value and the outcome of its transaction do not matter.
   */
  public void checkValue(ValueSlice value) {
    List<LostRow> rows = missingRowsByLength.get(value.getLength());
    if (rows != null && rows.removeIf(row -> tryTakeValue(row, value)) && rows.isEmpty()) {
      missingRowsByLength.remove(value.getLength());
    }
  }

  /** Only a content hash can prove that a staged step has a row's value. */
  public void checkStagedStep(Step step) {
    var value = ValueSlice.copyOf(step.getValue());
    checkValue(value);
    // mutation repair-salvage-unhashed-staged: delete statement
    if (value.getLength() > 0
        && unhashedRows.mayBeMissing(EncodedKey.encodeKey(step.getKey()), value)) {
      reportUnverifiedCopy();
    }
  }

  private boolean tryTakeValue(LostRow row, ValueSlice value) {
    if (row.value().checksum() != value.getChecksum()) {
      return false;
    }
    // Values that end with their own CRC-32C all have one checksum, so that alone proves nothing.
    // mutation repair-salvage-content-hash: replace condition with `false`
    if (row.value().contentHash() != value.getContentHash()) {
      return false;
    }
    chunk.addRows(RowChunk.Row.newBuilder().setKey(row.key()).setValue(value.toByteString()));
    return true;
  }

  /** Includes the stored steps of the transaction id in the search. */
  public void addStagedTransaction(TransactionId id) {
    stagedTransactionIds.add(id);
  }

  List<TransactionId> getStagedTransactionIds() {
    return stagedTransactionIds;
  }

  /** Records that some bytes were not read, which a later search may be able to read. */
  public void reportFailedRead() {
    mayHaveOtherCopy = true;
  }

  /** Records a possible copy of an unhashed row, whose commit nothing proves. */
  public void reportUnverifiedCopy() {
    mayHaveOtherCopy = true;
  }

  /** Returns false if a missing row may have a copy that could not be read or verified. */
  public boolean isConclusive() {
    return !mayHaveOtherCopy || !hasMissingRows();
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
    if (row.value().contentHash() == Checksums.NO_CONTENT_HASH) {
      unhashedRows.addMissingRow(row);
    } else {
      missingRowsByLength.computeIfAbsent(row.value().length(), _ -> new ArrayList<>()).add(row);
    }
    lastRowKey = row.key();
  }
}
