package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.storage.key.EncodedKey;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable iterator over the keys of an {@link EncodedRead}. */
public final class KeyListReader {
  private final UnsafeBuffer keys = BufferViews.createView();
  private final EncodedKey key = new EncodedKey();
  private int nextOffset;

  public void wrap(EncodedRead read) {
    keys.wrap(read.keys);
    nextOffset = 0;
  }

  public void wrap(DirectBuffer keyList) {
    keys.wrap(keyList);
    nextOffset = 0;
  }

  /** Drops the reference to the last read. */
  public void clear() {
    BufferViews.clearView(keys);
  }

  /** Advances to the next key, and returns false if there is none. */
  public boolean next() {
    if (nextOffset == keys.capacity()) {
      return false;
    }
    key.wrap(keys, nextOffset + Short.BYTES, keys.getShort(nextOffset, ByteOrder.BIG_ENDIAN));
    nextOffset = key.getOffset() + key.getLength();
    return true;
  }

  public EncodedKey getKey() {
    return key;
  }
}
