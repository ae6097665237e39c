package io.cedarleaf.tx.transaction.state;

import org.agrona.ExpandableArrayBuffer;

/** A reusable buffer to which a subclass appends encoded messages. */
abstract class AppendBuffer {
  private static final int MAX_RETAINED_BYTES = 256 << 10;

  ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
  int length;

  /** Discards the content, and the memory that an unusually large one needed. */
  public void clear() {
    length = 0;
    if (buffer.capacity() > MAX_RETAINED_BYTES) {
      buffer = new ExpandableArrayBuffer();
    }
  }
}
