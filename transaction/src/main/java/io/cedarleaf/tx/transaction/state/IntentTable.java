package io.cedarleaf.tx.transaction.state;

import static com.google.common.base.Verify.verify;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import java.util.Comparator;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A shard's validated intents. Each is a copy of its command, in a pooled buffer. */
public final class IntentTable {
  private static final int STATE_TABLE = 8;

  /** The log position of the effects is local to this process, so no checkpoint includes it. */
  private static final int LOG_POSITION_OFFSET = 0;

  private static final int LOG_INDEX_OFFSET = LOG_POSITION_OFFSET + Long.BYTES;
  private static final int COMMAND_OFFSET = LOG_INDEX_OFFSET + Long.BYTES;
  private static final int EFFECTS_OFFSET =
      COMMAND_OFFSET
          + ValidateCommandDecoder.BLOCK_LENGTH
          + ValidateCommandDecoder.effectsHeaderLength();

  /** Receives an intent, whose arguments are valid during the call. */
  public interface Visitor {
    void visitIntent(long logIndex, ValidateCommandDecoder intent, EffectList effects);
  }

  private final ShardStore store;
  private final BufferPool pool;
  private final CommitApplier commitApplier;
  private final CheckpointTable<UnsafeBuffer> rows =
      new CheckpointTable<>(STATE_TABLE, this::encodeRow, this::decodeRow);

  private long sizeBytes;

  // Views of the row that wrapRow got last.

  private final ValidateCommandDecoder intent = new ValidateCommandDecoder();
  private final EffectList effects = new EffectList();

  IntentTable(ShardStore store, BufferPool pool, CommitApplier commitApplier) {
    this.commitApplier = commitApplier;
    this.pool = pool;
    this.store = store;
  }

  public int size() {
    return rows.size();
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the lowest timestamp at which an intent may commit, or the maximum long. */
  public long findMinCommitTimestamp() {
    long timestamp = Long.MAX_VALUE;
    for (UnsafeBuffer row : rows.copyRows()) {
      wrapRow(row);
      timestamp = Math.min(timestamp, intent.minCommitTimestamp());
    }
    return timestamp;
  }

  /** Visits the intents in the order of their log indexes. */
  public void forEachIntent(Visitor visitor) {
    List<UnsafeBuffer> sortedRows = rows.copyRows();
    sortedRows.forEach(IntentTable::verifyRow);
    sortedRows.sort(Comparator.comparingLong(this::wrapRow));
    sortedRows.forEach(row -> visitor.visitIntent(wrapRow(row), intent, effects));
  }

  /** Reads command to its end. logPosition is that of its first byte, or 0. */
  void addIntent(long logIndex, ValidateCommandDecoder command, long logPosition) {
    int rowLength = EFFECTS_OFFSET + command.skipEffects();
    UnsafeBuffer row = pool.acquireBuffer(rowLength + BufferChecksums.CHECKSUM_BYTES);
    row.putLong(
        LOG_POSITION_OFFSET,
        EffectList.advancePosition(logPosition, EFFECTS_OFFSET - COMMAND_OFFSET));
    row.putLong(LOG_INDEX_OFFSET, logIndex, LITTLE_ENDIAN);
    command
        .buffer()
        .getBytes(command.offset(), row.byteArray(), COMMAND_OFFSET, rowLength - COMMAND_OFFSET);
    BufferChecksums.writeChecksum(row);
    UnsafeBuffer replaced = rows.get(command.idHigh(), command.idLow());
    sizeBytes += rowLength - (replaced == null ? 0 : BufferChecksums.getContentLength(replaced));
    rows.put(command.idHigh(), command.idLow(), row);
  }

  /** Removes the intent that resolution names, and returns whether that committed it. */
  boolean resolveIntent(ResolveCommandDecoder resolution) {
    long idHigh = resolution.idHigh();
    long idLow = resolution.idLow();
    UnsafeBuffer row = rows.get(idHigh, idLow);
    if (row == null) {
      return false;
    }
    int rowLength = verifyRow(row);
    long logIndex = wrapRow(row);
    // A duplicate validation can recreate a resolved intent, with the same attempt at a new index.
    // mutation transaction-entry-names-intent: replace condition with `false`
    if (logIndex != resolution.logIndex()
        || intent.attemptTerm() != resolution.attemptTerm()
        || intent.attemptSequence() != resolution.attemptSequence()) {
      return false;
    }
    long timestamp = resolution.commitTimestamp();
    if (timestamp != 0) {
      verify(
          timestamp >= intent.minCommitTimestamp(),
          "commitTimestamp=%s is below the minimum of the intent at logIndex=%s",
          timestamp,
          logIndex);
      commitApplier.applyEffects(
          effects, timestamp, idHigh, idLow, row.getLong(LOG_POSITION_OFFSET));
    }
    rows.remove(idHigh, idLow);
    sizeBytes -= rowLength;
    pool.releaseBuffer(row);
    return timestamp != 0;
  }

  /** Returns the command in stored, or null if that is not the checkpoint's row of an intent. */
  static @Nullable ValidateCommandDecoder decodeStoredRow(StateRow stored) {
    if (stored.table() != STATE_TABLE) {
      return null;
    }
    var row = new UnsafeBuffer(stored.value().toByteArray());
    return new ValidateCommandDecoder()
        .wrap(row, COMMAND_OFFSET - LOG_INDEX_OFFSET, ValidateCommandDecoder.BLOCK_LENGTH, 0);
  }

  /** Points the views at row, and returns its log index. */
  private long wrapRow(UnsafeBuffer row) {

    intent.wrap(row, COMMAND_OFFSET, ValidateCommandDecoder.BLOCK_LENGTH, 0);
    effects.wrap(row, EFFECTS_OFFSET, intent.effectsLength());
    return row.getLong(LOG_INDEX_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the length of row without its checksum. */
  private static int verifyRow(UnsafeBuffer row) {
    return BufferChecksums.verifyChecksum(row, "an intent");
  }

  private ByteString encodeRow(UnsafeBuffer row) {
    return UnsafeByteOperations.unsafeWrap(
        row.byteArray(), LOG_INDEX_OFFSET, verifyRow(row) - LOG_INDEX_OFFSET);
  }

  private UnsafeBuffer decodeRow(ByteString stored) {
    UnsafeBuffer row =
        pool.acquireBuffer(LOG_INDEX_OFFSET + stored.size() + BufferChecksums.CHECKSUM_BYTES);
    row.putLong(LOG_POSITION_OFFSET, ValueSlice.NO_LOG_POSITION);
    stored.copyTo(row.byteArray(), LOG_INDEX_OFFSET);
    BufferChecksums.writeChecksum(row);
    return row;
  }

  void writeCheckpoint() {
    rows.writeCheckpoint(store);
  }

  void restore(List<StateRow> storedRows) {
    rows.copyRows().forEach(pool::releaseBuffer);
    rows.restore(storedRows);
    sizeBytes = rows.copyRows().stream().mapToLong(BufferChecksums::getContentLength).sum();
  }
}
