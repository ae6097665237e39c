package io.cedarleaf.tx.transaction.state;

import static com.google.common.base.Verify.verify;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.ShardStore;
import io.cedarleaf.tx.storage.ShardStore.StateRow;
import io.cedarleaf.tx.transaction.sbe.ResolveCommandDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCommandDecoder;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** A shard's validated intents. Each is a copy of its command, in a pooled array. */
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

  /** The length of a pooled array is a power of two between these. */
  private static final int MIN_POOLED_ROW_BYTES = 256;

  private static final int MAX_POOLED_ROW_BYTES = 8 << 10;
  private static final int MAX_POOL_BYTES = 512 << 10;

  /** Receives an intent, whose arguments are valid during the call. */
  public interface Visitor {
    void visitIntent(long logIndex, ValidateCommandDecoder intent, EffectList effects);
  }

  private final ShardStore store;
  private final CheckpointTable<byte[]> rows =
      new CheckpointTable<>(STATE_TABLE, this::encodeRow, IntentTable::decodeRow);
  private final Int2ObjectHashMap<ArrayDeque<byte[]>> poolsByLength = new Int2ObjectHashMap<>();

  // Views of the row that wrapRow got last.
  private final UnsafeBuffer rowBuffer = new UnsafeBuffer();
  private final ValidateCommandDecoder intent = new ValidateCommandDecoder();
  private final EffectList effects = new EffectList();

  IntentTable(ShardStore store) {
    this.store = store;
  }

  public int size() {
    return rows.size();
  }

  /** Returns the lowest timestamp at which an intent may commit, or the maximum long. */
  public long findMinCommitTimestamp() {
    long timestamp = Long.MAX_VALUE;
    for (byte[] row : rows.copyRows()) {
      wrapRow(row);
      timestamp = Math.min(timestamp, intent.minCommitTimestamp());
    }
    return timestamp;
  }

  /** Visits the intents in the order of their log indexes. */
  public void forEachIntent(Visitor visitor) {
    List<byte[]> sortedRows = rows.copyRows();
    sortedRows.sort(Comparator.comparingLong(this::wrapRow));
    sortedRows.forEach(row -> visitor.visitIntent(wrapRow(row), intent, effects));
  }

  /** Reads command to its end. logPosition is that of its first byte, or 0. */
  void addIntent(long logIndex, ValidateCommandDecoder command, long logPosition) {
    int rowLength = EFFECTS_OFFSET + command.skipEffects();
    byte[] row = allocateRow(rowLength);
    rowBuffer.wrap(row);
    rowBuffer.putLong(
        LOG_POSITION_OFFSET,
        EffectList.advancePosition(logPosition, EFFECTS_OFFSET - COMMAND_OFFSET));
    rowBuffer.putLong(LOG_INDEX_OFFSET, logIndex, LITTLE_ENDIAN);
    command.buffer().getBytes(command.offset(), row, COMMAND_OFFSET, rowLength - COMMAND_OFFSET);
    rows.put(command.idHigh(), command.idLow(), row);
  }

  /** Removes the intent that resolution names, and returns whether that committed it. */
  boolean resolveIntent(ResolveCommandDecoder resolution) {
    long idHigh = resolution.idHigh();
    long idLow = resolution.idLow();
    byte[] row = rows.get(idHigh, idLow);
    if (row == null) {
      return false;
    }
    long logIndex = wrapRow(row);
    // A duplicate validation can recreate a resolved intent, with the same attempt at a new index.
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
      effects.writeRows(store, timestamp, idHigh, idLow, rowBuffer.getLong(LOG_POSITION_OFFSET));
    }
    rows.remove(idHigh, idLow);
    releaseRow(row);
    return timestamp != 0;
  }

  private byte[] allocateRow(int minLength) {
    if (minLength > MAX_POOLED_ROW_BYTES) {
      return new byte[minLength];
    }
    int length = BitUtil.findNextPositivePowerOfTwo(Math.max(minLength, MIN_POOLED_ROW_BYTES));
    byte[] row = poolsByLength.computeIfAbsent(length, _ -> new ArrayDeque<>()).pollLast();
    return row == null ? new byte[length] : row;
  }

  private void releaseRow(byte[] row) {
    ArrayDeque<byte[]> pool = poolsByLength.get(row.length);
    if (pool != null && pool.size() * row.length < MAX_POOL_BYTES) {
      pool.add(row);
    }
  }

  /** Points the views at row, and returns its log index. */
  private long wrapRow(byte[] row) {
    rowBuffer.wrap(row);
    intent.wrap(rowBuffer, COMMAND_OFFSET, ValidateCommandDecoder.BLOCK_LENGTH, 0);
    effects.wrap(rowBuffer, EFFECTS_OFFSET, intent.effectsLength());
    return rowBuffer.getLong(LOG_INDEX_OFFSET, LITTLE_ENDIAN);
  }

  private ByteString encodeRow(byte[] row) {
    wrapRow(row);
    return ByteString.copyFrom(
        row, LOG_INDEX_OFFSET, EFFECTS_OFFSET + effects.getLength() - LOG_INDEX_OFFSET);
  }

  private static byte[] decodeRow(ByteString stored) {
    byte[] row = new byte[LOG_INDEX_OFFSET + stored.size()];
    stored.copyTo(row, LOG_INDEX_OFFSET);
    return row;
  }

  void writeCheckpoint() {
    rows.writeCheckpoint(store);
  }

  void restore(List<StateRow> storedRows) {
    rows.restore(storedRows);
  }
}
