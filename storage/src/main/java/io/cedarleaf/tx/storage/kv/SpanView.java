package io.cedarleaf.tx.storage.kv;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The known spans that hold for one cursor. */
public final class SpanView<S extends Span<S>> {
  private final SpanIndex<S> index;
  private final long position;
  private final int minRowCount;
  private final Consumer<S> recorder;

  SpanView(SpanIndex<S> index, long position, int minRowCount, Consumer<S> recorder) {
    this.index = index;
    this.position = position;
    this.minRowCount = minRowCount;
    this.recorder = recorder;
  }

  /** Returns the number of keys or markers from which a span is worth its memory. */
  public int getMinRowCount() {
    return minRowCount;
  }

  /** Returns the first span of key's prefix that ends above key, or backward, starts below it. */
  public @Nullable S findSpan(byte[] key, boolean isBackward) {
    return index.isEmpty() ? null : index.findSpan(key, isBackward, position);
  }

  /** Returns the far end of the adjacent spans from bound on that pass filter, or else bound. */
  public byte[] skipSpans(byte[] bound, boolean isBackward, Predicate<S> filter) {
    return index.skipSpans(bound, isBackward, position, filter);
  }

  /** Offers what the cursor has seen to later cursors. */
  public void addSpan(S span) {
    recorder.accept(span);
  }
}
