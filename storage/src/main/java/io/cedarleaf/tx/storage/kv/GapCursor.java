package io.cedarleaf.tx.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A prefix cursor that seeks past the known gaps, and records each long run of deletion markers as
 * a gap. So a run costs only the first cursor that passes it.
 */
final class GapCursor implements Cursor {
  private final Cursor rows;
  private final SpanView<Gap> gaps;
  private final @Nullable SpanView<KeySummary> summaries;
  private boolean isBackward;
  private byte[] seekKey = {};

  /** The bound of the last seek. */
  private byte @Nullable [] bound;

  /** The gap before which rows ends, if there is one within bound. */
  private @Nullable Gap nextGap;

  /** The near end of nextGap, or else bound. */
  private byte @Nullable [] rowsBound;

  private byte @Nullable [] currentRow;

  GapCursor(Cursor rows, SpanView<Gap> gaps, @Nullable SpanView<KeySummary> summaries) {
    this.rows = rows;
    this.gaps = gaps;
    this.summaries = summaries;
  }

  @Override
  public byte @Nullable [] seek(byte[] key) {
    return seek(key, null);
  }

  @Override
  public byte @Nullable [] seek(byte[] key, byte @Nullable [] endKey) {
    isBackward = false;
    return startMoves(key, endKey);
  }

  @Override
  public byte @Nullable [] seekBefore(byte[] key) {
    return seekBefore(key, null);
  }

  @Override
  public byte @Nullable [] seekBefore(byte[] key, byte @Nullable [] startKey) {
    isBackward = true;
    return startMoves(key, startKey);
  }

  @Override
  public byte @Nullable [] next() {
    return advance();
  }

  @Override
  public byte @Nullable [] previous() {
    return advance();
  }

  @Override
  public byte[] getValue() {
    return rows.getValue();
  }

  @Override
  public int copyValue(byte[] buffer) {
    return rows.copyValue(buffer);
  }

  @Override
  public @Nullable SpanView<KeySummary> getSummaries() {
    return summaries;
  }

  private byte @Nullable [] startMoves(byte[] key, byte @Nullable [] newBound) {
    checkArgument(
        key.length >= Table.PREFIX_BYTES, "a seek key of length=%s has no prefix", key.length);
    seekKey = key;
    bound = newBound;
    return seekFrom(key, /* followsGap= */ false);
  }

  private byte @Nullable [] advance() {
    byte[] previousRow = requireNonNull(currentRow);
    long markerCount = rows.getMarkerCount();
    currentRow = filterRow(isBackward ? rows.previous() : rows.next());
    if (rows.getMarkerCount() - markerCount >= gaps.getMinRowCount()) {
      recordGap(isBackward ? previousRow : Gap.createSuccessor(previousRow));
    }
    return (currentRow != null || nextGap == null)
        ? currentRow
        : seekFrom(getFarEnd(nextGap), /* followsGap= */ true);
  }

  /** The rows that precede firstKey in the cursor's direction have been passed. */
  private byte @Nullable [] seekFrom(byte[] firstKey, boolean followsGap) {
    currentRow = null;
    byte[] key = firstKey;
    for (boolean isAfterGap = followsGap; isBeforeEnd(key); isAfterGap = true) {
      // mutation gap-skipping: replace `gaps.findSpan(key, isBackward)` with `null`
      Gap gap = gaps.findSpan(key, isBackward);
      nextGap = (gap != null && precedes(getNearEnd(gap), bound)) ? gap : null;
      rowsBound = nextGap == null ? bound : getNearEnd(nextGap);
      if (precedes(key, rowsBound)) {
        long markerCount = rows.getMarkerCount();
        currentRow =
            filterRow(isBackward ? rows.seekBefore(key, rowsBound) : rows.seek(key, rowsBound));
        if (rows.getMarkerCount() - markerCount >= gaps.getMinRowCount()
            || (isAfterGap && currentRow == null && nextGap != null)) {
          recordGap(key);
        }
      }
      if (currentRow != null || nextGap == null) {
        break;
      }
      key = getFarEnd(nextGap);
    }
    return currentRow;
  }

  /** Records that the last move has found no row from key up to where it ended. */
  private void recordGap(byte[] key) {
    byte[] reached;
    if (currentRow != null) {
      reached = isBackward ? Gap.createSuccessor(currentRow) : currentRow;
    } else if (rowsBound != null && hasSeekPrefix(rowsBound)) {
      reached = rowsBound;
    } else {
      reached = Longs.toByteArray(Longs.fromByteArray(seekKey) + (isBackward ? 0 : 1));
    }
    if (precedes(key, reached)) {
      // The caller may change the arrays of its keys.
      byte[] near = key.clone();
      byte[] far = reached.clone();
      gaps.addSpan(isBackward ? new Gap(far, near) : new Gap(near, far));
    }
  }

  private byte @Nullable [] filterRow(byte @Nullable [] row) {
    return (row == null
            || rowsBound == null
            || (Arrays.compareUnsigned(row, rowsBound) >= 0) == isBackward)
        ? row
        : null;
  }

  private boolean isBeforeEnd(byte[] key) {
    return precedes(key, bound) && hasSeekPrefix(key);
  }

  private boolean hasSeekPrefix(byte[] key) {
    return key.length >= Table.PREFIX_BYTES
        && Longs.fromByteArray(key) == Longs.fromByteArray(seekKey);
  }

  /** Compares in the cursor's direction. null is the end. */
  private boolean precedes(byte[] key, byte @Nullable [] other) {
    return other == null || Arrays.compareUnsigned(key, other) * (isBackward ? -1 : 1) < 0;
  }

  private byte[] getNearEnd(Gap gap) {
    return isBackward ? gap.getEnd() : gap.getStart();
  }

  private byte[] getFarEnd(Gap gap) {
    return isBackward ? gap.getStart() : gap.getEnd();
  }
}
