package io.cedarleaf.tx.storage.kv;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fact about the rows from start up to, but excluding, end. They share a key prefix. */
public interface Span<S extends Span<S>> {
  byte[] getStart();

  byte[] getEnd();

  default boolean containsRow(byte[] row) {
    return Arrays.compareUnsigned(getStart(), row) <= 0
        && Arrays.compareUnsigned(row, getEnd()) < 0;
  }

  /** Returns the parts for which the fact still holds after a put of row, which is in this span. */
  List<S> excludeRow(byte[] row);

  /** Returns one span for this one and next, which starts at its end, or null to keep both. */
  @Nullable S joinSpan(S next);
}
