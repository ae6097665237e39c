package io.cedarleaf.tx.raft.memory;

import org.agrona.ExpandableArrayBuffer;

/**
 * A reusable buffer that grows on demand, and shrinks in place, so that the flyweights on it retain
 * nothing of a large content either.
 */
public final class ScratchBuffer extends ExpandableArrayBuffer {
  private final int maxRetainedBytes;

  public ScratchBuffer(int maxRetainedBytes) {
    super(Math.min(INITIAL_CAPACITY, maxRetainedBytes));
    this.maxRetainedBytes = maxRetainedBytes;
  }

  /** Discards the content, and leaves a capacity of at most maxRetainedBytes. */
  public void trimCapacity() {
    if (capacity > maxRetainedBytes) {
      byteArray = new byte[maxRetainedBytes];
      capacity = maxRetainedBytes;
    }
  }
}
