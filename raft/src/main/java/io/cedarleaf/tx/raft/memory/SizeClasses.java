package io.cedarleaf.tx.raft.memory;

import org.agrona.MutableDirectBuffer;

/**
 * The capacities of reusable blocks: the multiples of 16 bytes up to 128, and then four per
 * doubling. Above 64 bytes, less than a fifth of a block is unused.
 */
public final class SizeClasses {
  private static final int MIN_STEP_BITS = 4;
  private static final int CLASSES_PER_DOUBLING = 4;
  private static final byte POISON = (byte) 0xA5;

  private SizeClasses() {}

  /** Returns the lowest class, from 0, whose capacity is at least length. */
  public static int getSizeClass(int length) {
    int lastOffset = Math.max(0, length - 1);
    int doublingCount =
        Integer.SIZE
            - Integer.numberOfLeadingZeros(
                (lastOffset >> MIN_STEP_BITS) / (2 * CLASSES_PER_DOUBLING));
    return doublingCount * CLASSES_PER_DOUBLING + (lastOffset >> (MIN_STEP_BITS + doublingCount));
  }

  public static int getCapacityBytes(int sizeClass) {
    int doublingCount = Math.max(0, sizeClass / CLASSES_PER_DOUBLING - 1);
    return (sizeClass - doublingCount * CLASSES_PER_DOUBLING + 1)
        << (MIN_STEP_BITS + doublingCount);
  }

  /** Overwrites a released block, which exposes a view that outlives it. */
  public static void poisonBlock(MutableDirectBuffer memory, int offset, int length) {
    memory.setMemory(offset, length, POISON);
  }
}
