package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.raft.memory.ScratchBuffer;

/** A reusable buffer to which a subclass appends encoded messages. */
abstract class AppendBuffer {
  final ScratchBuffer buffer;
  int length;

  AppendBuffer(int maxRetainedBytes) {
    buffer = new ScratchBuffer(maxRetainedBytes);
  }

  /** Discards the content. Its bytes stay readable until the next write or trim. */
  public void clear() {
    length = 0;
  }

  /** Releases the memory that a large content needed, unless there is new content. */
  public void trimCapacity() {
    if (length == 0) {
      buffer.trimCapacity();
    }
  }
}
