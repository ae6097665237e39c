package io.cedarleaf.tx.storage.kv;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;

/**
 * The bounds of one prefix iterator. RocksDB keeps pointers to them and reads them anew at each
 * seek, so they may change before any seek.
 */
final class IteratorBounds implements AutoCloseable {
  /** Above the key of every row. A longer bound is ignored. */
  private static final int MAX_BOUND_BYTES = 4_352;

  static final int BUFFER_BYTES = 2 * MAX_BOUND_BYTES;

  private static final byte[] NO_LOWER_BOUND = {};
  private static final byte[] NO_UPPER_BOUND = {-1, -1, -1, -1, -1, -1, -1, -1};

  private final ByteBuffer buffer;
  private final DirectSlice lower;
  private final DirectSlice upper;
  private final ReadOptions options;
  private boolean hasLower;
  private boolean hasUpper;

  /** buffer is direct, and has BUFFER_BYTES. */
  IteratorBounds(ByteBuffer buffer) {
    this.buffer = buffer;
    buffer.put(MAX_BOUND_BYTES, NO_UPPER_BOUND);
    lower = new DirectSlice(buffer, 0);
    upper = new DirectSlice(buffer.slice(MAX_BOUND_BYTES, MAX_BOUND_BYTES), NO_UPPER_BOUND.length);
    options =
        new ReadOptions()
            .setPrefixSameAsStart(true)
            .setIterateLowerBound(lower)
            .setIterateUpperBound(upper);
  }

  ByteBuffer getBuffer() {
    return buffer;
  }

  ReadOptions getOptions() {
    return options;
  }

  /** A seek must follow. null is no bound. */
  void setBounds(byte @Nullable [] startKey, byte @Nullable [] endKey) {
    if (startKey != null || hasLower) {
      hasLower = startKey != null;
      setBound(lower, 0, startKey, NO_LOWER_BOUND);
    }
    if (endKey != null || hasUpper) {
      hasUpper = endKey != null;
      setBound(upper, MAX_BOUND_BYTES, endKey, NO_UPPER_BOUND);
    }
  }

  private void setBound(DirectSlice slice, int offset, byte @Nullable [] key, byte[] defaultKey) {
    byte[] bound = (key == null || key.length > MAX_BOUND_BYTES) ? defaultKey : key;
    buffer.put(offset, bound);
    slice.setLength(bound.length);
  }

  /** Must follow the closing of the iterator. */
  @Override
  public void close() {
    options.close();
    lower.close();
    upper.close();
  }
}
