package io.cedarleaf.tx.storage.wal;

import java.util.Comparator;

/** The end of a frame in the segment with this sequence. */
public record LogEnd(long sequence, long sizeBytes) {
  /** Precedes the end of every frame. */
  public static final LogEnd ZERO = new LogEnd(0, 0);

  public static final Comparator<LogEnd> ORDER =
      Comparator.comparingLong(LogEnd::sequence).thenComparingLong(LogEnd::sizeBytes);
}
