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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A shard's validated intents. Each is an {@link IntentRow} in a pooled buffer.
 *
 * <p>A large intent that a checkpoint has written can be evicted, which leaves a stub. It must be
 * loaded before the entry that commits it is applied.
 */
public final class IntentTable {
  /** An intent with more bytes of effects is large. */
  public static final int MAX_SMALL_BYTES = 4 << 10;

  static final int STATE_TABLE = 8;

  /** A new leader that claimed the keys of all intents in one turn could miss its heartbeats. */
  private static final int MAX_CLAIMED_BYTES_PER_TURN = 128 << 10;

  /** The log position of the effects is local to this process, so no checkpoint includes it. */
  private static final int LOG_POSITION_OFFSET = 0;

  private static final int ROW_OFFSET = LOG_POSITION_OFFSET + Long.BYTES;
  private static final int COMMAND_OFFSET = ROW_OFFSET + IntentRow.COMMAND_OFFSET;
  private static final int EFFECTS_OFFSET = ROW_OFFSET + IntentRow.EFFECTS_OFFSET;

  /** Receives an intent, whose arguments are valid during the call. */
  public interface Visitor {
    void visitIntent(long logIndex, ValidateCommandDecoder intent, EffectList effects);
  }

  private final ShardStore store;
  private final BufferPool pool;
  private final CommitApplier commitApplier;
  private final CheckpointTable<UnsafeBuffer> rows =
      new CheckpointTable<>(STATE_TABLE, this::encodeRow, this::decodeRow);
  private final IntentRow view = new IntentRow();
  private long evictableBytes;
  private int evictedCount;

  IntentTable(ShardStore store, BufferPool pool, CommitApplier commitApplier) {
    this.commitApplier = commitApplier;
    this.pool = pool;
    this.store = store;
  }

  public int size() {
    return rows.size();
  }

  /** Returns the size of the large intents in memory. */
  public long getEvictableBytes() {
    return evictableBytes;
  }

  /** Returns the lowest timestamp at which an intent may commit, or the maximum long. */
  public long findMinCommitTimestamp() {
    long timestamp = Long.MAX_VALUE;
    for (UnsafeBuffer row : rows.copyRows()) {
      timestamp = Math.min(timestamp, wrapRow(row).getCommand().minCommitTimestamp());
    }
    return timestamp;
  }

  /** Visits the intents in log order. The effects of an evicted one only name its first keys. */
  public void forEachIntent(Visitor visitor) {
    visitRows(sortRows(rows.copyRows()), visitor);
  }

  /**
   * Visits the intents in log order, with all effects, of which those of an evicted intent lack
   * their values. Many take several tasks, of which the last runs callback. No intent may be added
   * or resolved meanwhile.
   */
  public void loadClaims(BooleanSupplier isActive, Visitor visitor, Runnable callback) {
    long sizeBytes = rows.copyRows().stream().mapToLong(UnsafeBuffer::capacity).sum();
    if (evictedCount == 0 && sizeBytes <= MAX_CLAIMED_BYTES_PER_TURN) {
      forEachIntent(visitor);
      callback.run();
      return;
    }
    // A later checkpoint may evict further intents, so this keeps what is in memory now.
    List<UnsafeBuffer> claimRows = new ArrayList<>();
    Set<ByteString> evictedKeys = new HashSet<>();
    for (UnsafeBuffer row : rows.copyRows()) {
      verifyRow(row);
      if (wrapRow(row).isShortened()) {
        evictedKeys.add(encodeKey(view.getCommand()));
      } else {
        claimRows.add(decodeRow(view.encodeWithoutValues()));
      }
    }
    if (evictedKeys.isEmpty()) {
      visitRowsInSteps(sortRows(claimRows), isActive, visitor, callback);
      return;
    }
    store.loadStateRows(
        stored ->
            Optional.of(stored)
                .filter(row -> row.table() == STATE_TABLE && evictedKeys.contains(row.key()))
                .map(row -> shortenRow(row, IntentRow::encodeWithoutValues)),
        loadedRows -> {
          if (isActive.getAsBoolean()) {
            verifyLoadedCount(loadedRows.size(), evictedKeys.size());
            // mutation intent-eviction-claims: delete statement
            loadedRows.forEach(row -> claimRows.add(decodeRow(row.value())));
            visitRowsInSteps(sortRows(claimRows), isActive, visitor, callback);
          }
        });
  }

  private List<UnsafeBuffer> sortRows(List<UnsafeBuffer> unsortedRows) {
    unsortedRows.sort(Comparator.comparingLong(row -> wrapRow(row).getLogIndex()));
    return unsortedRows;
  }

  /** The table must not own sortedRows. */
  private void visitRowsInSteps(
      List<UnsafeBuffer> sortedRows, BooleanSupplier isActive, Visitor visitor, Runnable callback) {
    int count = 0;
    // mutation intent-claims-in-steps: delete `&& sizeBytes < MAX_CLAIMED_BYTES_PER_TURN`
    for (long sizeBytes = 0;
        count < sortedRows.size() && sizeBytes < MAX_CLAIMED_BYTES_PER_TURN;
        count++) {
      sizeBytes += sortedRows.get(count).capacity();
    }
    visitRows(sortedRows.subList(0, count), visitor);
    if (count == sortedRows.size()) {
      callback.run();
      return;
    }
    List<UnsafeBuffer> remainingRows = sortedRows.subList(count, sortedRows.size());
    // The round trip lets the loop end its turn, and is far shorter than a tick.
    store.computeInBackground(
        () -> remainingRows,
        nextRows -> {
          if (isActive.getAsBoolean()) {
            visitRowsInSteps(nextRows, isActive, visitor, callback);
          }
        });
  }

  private void visitRows(List<UnsafeBuffer> sortedRows, Visitor visitor) {
    for (UnsafeBuffer row : sortedRows) {
      verifyRow(row);
      visitor.visitIntent(wrapRow(row).getLogIndex(), view.getCommand(), view.getEffects());
    }
    view.clear();
  }

  /** command need not hold the bytes of effects. effectsPosition is their log position, or 0. */
  void addIntent(
      long logIndex, ValidateCommandDecoder command, EffectList effects, long effectsPosition) {
    int effectsLength = effects.getLength();
    UnsafeBuffer row =
        pool.acquireBuffer(EFFECTS_OFFSET + effectsLength + BufferChecksums.CHECKSUM_BYTES);
    row.putLong(LOG_POSITION_OFFSET, effectsPosition);
    row.putLong(ROW_OFFSET, logIndex, LITTLE_ENDIAN);
    row.putBytes(
        COMMAND_OFFSET, command.buffer(), command.offset(), EFFECTS_OFFSET - COMMAND_OFFSET);
    effects
        .getBuffer()
        .getBytes(effects.getOffset(), row.byteArray(), EFFECTS_OFFSET, effectsLength);
    BufferChecksums.writeChecksum(row);
    UnsafeBuffer replaced = rows.get(command.idHigh(), command.idLow());
    if (replaced != null) {
      releaseRow(replaced);
    }
    countRow(row, 1);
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
    verifyRow(row);
    long logIndex = wrapRow(row).getLogIndex();
    ValidateCommandDecoder intent = view.getCommand();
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
      verify(!view.isShortened(), "the evicted intent at logIndex=%s was not loaded", logIndex);
      commitApplier.applyEffects(
          view.getEffects(), timestamp, idHigh, idLow, row.getLong(LOG_POSITION_OFFSET));
    }
    rows.remove(idHigh, idLow);
    releaseRow(row);
    return timestamp != 0;
  }

  /** Replaces each large intent with a stub. Must directly follow a checkpoint. */
  public void evictIntents() {
    for (UnsafeBuffer row : rows.copyRows()) {
      if (getEvictableBytes(row) > 0) {
        verifyRow(row);
        replaceRow(wrapRow(row).encodeStub());
      }
    }
  }

  /** Returns the state keys of the evicted intents that entry may commit. */
  public List<ByteString> findEvictedIntents(DirectBuffer entry) {
    if (evictedCount == 0) {
      return List.of();
    }
    Set<ByteString> keys = new LinkedHashSet<>();
    EntryScanner.scanEntry(
        entry,
        new EntryScanner.Visitor() {
          @Override
          public void visitResolution(ResolveCommandDecoder resolution) {
            UnsafeBuffer row = rows.get(resolution.idHigh(), resolution.idLow());
            if (row != null && resolution.commitTimestamp() != 0 && wrapRow(row).isShortened()) {
              keys.add(encodeKey(view.getCommand()));
            }
          }
        });
    return List.copyOf(keys);
  }

  /** keys is a result of findEvictedIntents. No entry may be applied before callback. */
  public void loadIntents(List<ByteString> keys, Runnable callback) {
    store.loadStateRows(
        STATE_TABLE,
        keys,
        loadedRows -> {
          verifyLoadedCount(loadedRows.size(), keys.size());
          loadedRows.forEach(row -> replaceRow(row.value()));
          callback.run();
        });
  }

  private static void verifyLoadedCount(int loadedCount, int expectedCount) {
    verify(
        loadedCount == expectedCount,
        "the store has loadedCount=%s of expectedCount=%s evicted intents",
        loadedCount,
        expectedCount);
  }

  /** Replaces an intent that the store holds with another form of the same. */
  private void replaceRow(ByteString content) {
    UnsafeBuffer row = decodeRow(content);
    long logIndex = wrapRow(row).getLogIndex();
    UnsafeBuffer replaced =
        rows.replaceWrittenRow(view.getCommand().idHigh(), view.getCommand().idLow(), row);
    verifyRow(replaced);
    verify(
        wrapRow(replaced).getLogIndex() == logIndex,
        "the stored intent at logIndex=%s is not the evicted one",
        logIndex);
    row.putLong(LOG_POSITION_OFFSET, replaced.getLong(LOG_POSITION_OFFSET));
    BufferChecksums.writeChecksum(row);
    countRow(row, 1);
    releaseRow(replaced);
  }

  /** Returns stored, or its stub if it is a large intent. May be called on any thread. */
  public static StateRow evictStoredRow(StateRow stored) {
    return stored.table() == STATE_TABLE
            && stored.value().size() > IntentRow.EFFECTS_OFFSET + MAX_SMALL_BYTES
        ? shortenRow(stored, IntentRow::encodeStub)
        : stored;
  }

  private static StateRow shortenRow(StateRow stored, Function<IntentRow, ByteString> encoder) {
    return new StateRow(
        STATE_TABLE, stored.key(), encoder.apply(new IntentRow().wrapStored(stored.value())));
  }

  private static ByteString encodeKey(ValidateCommandDecoder intent) {
    return CheckpointTable.encodeKey(intent.idHigh(), intent.idLow());
  }

  private IntentRow wrapRow(UnsafeBuffer row) {
    return view.wrap(row, ROW_OFFSET, BufferChecksums.getContentLength(row) - ROW_OFFSET);
  }

  private static int getEvictableBytes(UnsafeBuffer row) {
    int effectsLength = BufferChecksums.getContentLength(row) - EFFECTS_OFFSET;
    return effectsLength > MAX_SMALL_BYTES ? effectsLength : 0;
  }

  private void countRow(UnsafeBuffer row, int sign) {
    evictableBytes += (long) sign * getEvictableBytes(row);
    evictedCount += wrapRow(row).isShortened() ? sign : 0;
  }

  private void releaseRow(UnsafeBuffer row) {
    countRow(row, -1);
    view.clear();
    pool.releaseBuffer(row);
  }

  /** Returns the length of row without its checksum. */
  private static int verifyRow(UnsafeBuffer row) {
    return BufferChecksums.verifyChecksum(row, "an intent");
  }

  private ByteString encodeRow(UnsafeBuffer row) {
    return UnsafeByteOperations.unsafeWrap(
        row.byteArray(), ROW_OFFSET, verifyRow(row) - ROW_OFFSET);
  }

  private UnsafeBuffer decodeRow(ByteString stored) {
    UnsafeBuffer row =
        pool.acquireBuffer(ROW_OFFSET + stored.size() + BufferChecksums.CHECKSUM_BYTES);
    row.putLong(LOG_POSITION_OFFSET, ValueSlice.NO_LOG_POSITION);
    stored.copyTo(row.byteArray(), ROW_OFFSET);
    BufferChecksums.writeChecksum(row);
    return row;
  }

  void writeCheckpoint() {
    rows.writeCheckpoint(store);
  }

  void restore(List<StateRow> storedRows) {
    rows.copyRows().forEach(this::releaseRow);
    rows.restore(storedRows);
    rows.copyRows().forEach(row -> countRow(row, 1));
  }
}
