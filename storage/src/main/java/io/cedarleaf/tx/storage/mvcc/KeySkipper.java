package io.cedarleaf.tx.storage.mvcc;

import io.cedarleaf.tx.storage.key.RecordKey;
import io.cedarleaf.tx.storage.kv.KeySummary;
import io.cedarleaf.tx.storage.kv.KeyValueStore.Cursor;
import io.cedarleaf.tx.storage.kv.SpanView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes the runs of keys that one query passes without a result, and lets it seek past the
 * runs that earlier queries have summarized. The query must report every key that it reaches.
 */
final class KeySkipper {
  private final @Nullable SpanView<KeySummary> summaries;
  private final boolean isReverse;
  private final long maxTimestamp;
  private final boolean skipsRecords;

  /** Where the present run begins, in the query's direction, or null if there is none. */
  private byte @Nullable [] runBound;

  private boolean followsSummary;
  private @Nullable RecordKey lastKey;
  private int keyCount;
  private long runTimestamp;
  private boolean runHasRecords;

  /**
   * A key gives no result if its newest version is at most maxTimestamp, and that version is a
   * tombstone or skipsRecords is set.
   */
  KeySkipper(Cursor cursor, boolean isReverse, long maxTimestamp, boolean skipsRecords) {
    this.summaries = cursor.getSummaries();
    this.isReverse = isReverse;
    this.maxTimestamp = maxTimestamp;
    this.skipsRecords = skipsRecords;
  }

  /**
   * Reports a key without a result, whose newest version is newestRow. Returns the bound at which
   * the query must continue, or null if that is the next key.
   */
  byte @Nullable [] skipKey(RecordKey key, byte[] newestRow) {
    if (summaries == null) {
      return null;
    }
    KeySummary summary = summaries.findSpan(newestRow, /* isBackward= */ false);
    if (summary == null || Arrays.compareUnsigned(summary.getStart(), newestRow) > 0) {
      addKey(key, newestRow);
      return null;
    }
    byte[] nearEnd = isReverse ? summary.getEnd() : summary.getStart();
    endRun(nearEnd, /* fillsHole= */ followsSummary);
    // mutation summary-skipping: replace condition with `true`
    if (!canSkip(summary)) {
      return null;
    }
    byte[] farEnd = isReverse ? summary.getStart() : summary.getEnd();
    runBound = summaries.skipSpans(farEnd, isReverse, this::canSkip);
    followsSummary = true;
    return runBound;
  }

  /** Reports a key that has a result, or before which the query ends. */
  void stopAtKey(RecordKey key) {
    if (runBound != null) {
      endRun(isReverse ? key.createEnd() : key.getStart(), /* fillsHole= */ false);
    }
  }

  /** Reports that the query has no further key. */
  void finishQuery() {
    if (lastKey != null) {
      endRun(isReverse ? lastKey.getStart() : lastKey.createEnd(), /* fillsHole= */ false);
    }
  }

  private boolean canSkip(KeySummary summary) {
    // mutation summary-timestamp: delete `summary.getMaxTimestamp() <= maxTimestamp &&`
    // mutation summary-records: replace `skipsRecords` with `true`
    return summary.getMaxTimestamp() <= maxTimestamp && (skipsRecords || !summary.hasRecords());
  }

  private void addKey(RecordKey key, byte[] newestRow) {
    long timestamp = key.getTimestamp(newestRow);
    boolean isRecord = key.getType(newestRow) != RecordKey.TOMBSTONE;
    if (timestamp > maxTimestamp || (isRecord && !skipsRecords)) {
      stopAtKey(key);
      return;
    }
    if (runBound == null) {
      runBound = isReverse ? key.createEnd() : key.getStart();
    }
    lastKey = key;
    keyCount++;
    runTimestamp = Math.max(runTimestamp, timestamp);
    runHasRecords |= isRecord;
  }

  /** A hole between two summaries would cost each query a seek, however few keys it has. */
  private void endRun(byte[] bound, boolean fillsHole) {
    if (summaries != null
        && runBound != null
        && (fillsHole || keyCount >= summaries.getMinRowCount())) {
      byte[] start = isReverse ? bound : runBound;
      byte[] end = isReverse ? runBound : bound;
      if (Arrays.compareUnsigned(start, end) < 0) {
        summaries.addSpan(new KeySummary(start, end, runTimestamp, runHasRecords));
      }
    }
    runBound = null;
    followsSummary = false;
    lastKey = null;
    keyCount = 0;
    runTimestamp = 0;
    runHasRecords = false;
  }
}
