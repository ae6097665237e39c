package io.cedarleaf.tx.storage.runtime;

import com.google.common.collect.ObjectArrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree in {@link NodeMemoryBudget}. A pool may use its guaranteed size at any time,
 * and up to its maximum while its parent has room. Only leaves are charged. Thread-safe once the
 * tree is built.
 */
final class MemoryPool {
  final long guaranteedBytes;
  final long maxBytes;

  private final @Nullable MemoryPool parent;
  private final AtomicLong chargedBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();
  private MemoryPool[] children = {};

  /** Creates a root. */
  MemoryPool(long maxBytes) {
    this(null, 0, maxBytes);
  }

  private MemoryPool(@Nullable MemoryPool parent, long guaranteedBytes, long maxBytes) {
    this.parent = parent;
    this.guaranteedBytes = guaranteedBytes;
    this.maxBytes = maxBytes;
  }

  MemoryPool addChild(long childGuaranteedBytes, long childMaxBytes) {
    var child = new MemoryPool(this, childGuaranteedBytes, childMaxBytes);
    children = ObjectArrays.concat(children, child);
    return child;
  }

  /** Returns the charge before this one. */
  long addBytes(long sizeBytes) {
    return chargedBytes.getAndAdd(sizeBytes);
  }

  /**
   * Includes the unused guarantees of the children. What was forced on a child above its maximum
   * takes no room from the others, which may be all that can free it.
   */
  long getUsedBytes() {
    long usedBytes = chargedBytes.get();
    for (MemoryPool child : children) {
      // mutation budget-guarantee: replace `child.guaranteedBytes` with `0`
      usedBytes += Math.clamp(child.getUsedBytes(), child.guaranteedBytes, child.maxBytes);
    }
    return usedBytes;
  }

  /** May be negative after forced charges. */
  long getFreeBytes() {
    long usedBytes = getUsedBytes();
    if (parent == null) {
      return maxBytes - usedBytes;
    }
    long ownBytes = guaranteedBytes - usedBytes;
    // mutation budget-sum: replace `parent.getFreeBytes()` with `maxBytes`
    long sharedBytes = Math.max(ownBytes, 0) + parent.getFreeBytes();
    return Math.min(maxBytes - usedBytes, Math.max(ownBytes, sharedBytes));
  }

  void countRefusal() {
    refusalCount.incrementAndGet();
    if (parent != null) {
      parent.countRefusal();
    }
  }

  /** Includes the refusals of the descendants. */
  long getRefusalCount() {
    return refusalCount.get();
  }
}
