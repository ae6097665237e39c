package io.cedarleaf.tx.storage.kv;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes the newest versions of a run of whole keys of the data table. */
public final class KeySummary implements Span<KeySummary> {
  private final byte[] start;
  private final byte[] end;
  private final long maxTimestamp;
  private final boolean hasRecords;

  /** hasRecords is false if each of those versions is a tombstone. */
  public KeySummary(byte[] start, byte[] end, long maxTimestamp, boolean hasRecords) {
    this.start = start;
    this.end = end;
    this.maxTimestamp = maxTimestamp;
    this.hasRecords = hasRecords;
  }

  @Override
  public byte[] getStart() {
    return start;
  }

  @Override
  public byte[] getEnd() {
    return end;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  public boolean hasRecords() {
    return hasRecords;
  }

  /** A summary has few keys, so the next read makes a new one. */
  @Override
  public List<KeySummary> excludeRow(byte[] row) {
    return List.of();
  }

  @Override
  public @Nullable KeySummary joinSpan(KeySummary next) {
    return hasRecords == next.hasRecords
        ? new KeySummary(start, next.end, Math.max(maxTimestamp, next.maxTimestamp), hasRecords)
        : null;
  }
}
