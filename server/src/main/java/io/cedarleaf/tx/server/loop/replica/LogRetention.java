package io.cedarleaf.tx.server.loop.replica;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** The flushed checkpoints of one replica up to which its log has not yet been truncated. */
public final class LogRetention {
  private record FlushPoint(long index, long flushedNanos) {}

  private record Hold(long index, long untilNanos) {}

  private final Map<Integer, Hold> holdsByNodeId = new HashMap<>();
  private final ArrayDeque<FlushPoint> flushPoints = new ArrayDeque<>();
  private long truncatedIndex;
  private long flushedIndex;
  private long flushingIndex;

  LogRetention(long baseIndex, long checkpointIndex, long nowNanos) {
    truncatedIndex = baseIndex;
    flushingIndex = checkpointIndex;
    finishFlush(nowNanos);
  }

  /** Records that the store's content was replaced. Voids a running flush. */
  void reset(long checkpointIndex, long nowNanos) {
    flushPoints.clear();
    flushedIndex = 0;
    flushingIndex = checkpointIndex;
    finishFlush(nowNanos);
  }

  /** After a recovery, snapshotIndex can be below the truncated index of the replaced log. */
  void reportInstall(long snapshotIndex, long nowNanos) {
    truncatedIndex = snapshotIndex;
    reset(snapshotIndex, nowNanos);
  }

  public void beginFlush(long checkpointIndex) {
    flushingIndex = checkpointIndex;
  }

  public void finishFlush(long nowNanos) {
    if (flushingIndex > Math.max(flushedIndex, truncatedIndex)) {
      flushPoints.add(new FlushPoint(flushingIndex, nowNanos));
    }
    flushedIndex = flushingIndex;
  }

  long getTruncatedIndex() {
    return truncatedIndex;
  }

  public long getFlushedIndex() {
    return flushedIndex;
  }

  /** Returns the highest untruncated index that was flushed at or before timeNanos, or 0. */
  public long getIndexFlushedBy(long timeNanos) {
    long index = 0;
    for (FlushPoint point : flushPoints) {
      if (point.flushedNanos() - timeNanos > 0) {
        break;
      }
      index = point.index();
    }
    return index;
  }

  /** Keeps the entries above index for nodeId until untilNanos. Replaces its earlier hold. */
  public void holdEntries(int nodeId, long index, long untilNanos) {
    holdsByNodeId.put(nodeId, new Hold(index, untilNanos));
  }

  /** Shrinks the hold of nodeId, which has reported that it has the entries up to index. */
  void releaseHeldEntries(int nodeId, long index) {
    holdsByNodeId.computeIfPresent(
        nodeId, (_, hold) -> new Hold(Math.max(hold.index(), index), hold.untilNanos()));
  }

  public boolean holdsEntriesFor(int nodeId, long nowNanos) {
    Hold hold = holdsByNodeId.get(nodeId);
    return hold != null && !isExpired(hold, nowNanos);
  }

  /** A hold is also useless once its first entry is gone. */
  private boolean isExpired(Hold hold, long nowNanos) {
    return nowNanos - hold.untilNanos() > 0 || hold.index() < truncatedIndex;
  }

  /** Returns the highest index up to which the holds permit a truncation. */
  public long getHeldIndex(long nowNanos) {
    holdsByNodeId.values().removeIf(hold -> isExpired(hold, nowNanos));
    return holdsByNodeId.values().stream().mapToLong(Hold::index).min().orElse(Long.MAX_VALUE);
  }

  /** Records a truncation up to index. Returns false if it would remove nothing. */
  public boolean advanceTruncatedIndex(long index) {
    if (index <= truncatedIndex) {
      return false;
    }
    truncatedIndex = index;
    flushPoints.removeIf(point -> point.index() <= index);
    return true;
  }
}
