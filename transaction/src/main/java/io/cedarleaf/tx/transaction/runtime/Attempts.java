package io.cedarleaf.tx.transaction.runtime;

/**
 * Numbers and orders the attempts of a transaction. The high bits of a sequence number are the
 * split count of the home that made the attempt.
 */
public final class Attempts {
  private static final int SPLIT_COUNT_SHIFT = 56;
  private static final int RESTORE_COUNT_SHIFT = 40;

  private Attempts() {}

  /** A restore or a split replaces a leader's state within a term, and so begins a new range. */
  public static long getInitialSequence(int splitCount, long restoreCount) {
    return ((long) splitCount << SPLIT_COUNT_SHIFT) | (restoreCount << RESTORE_COUNT_SHIFT);
  }

  static int getSplitCount(long sequence) {
    return (int) (sequence >>> SPLIT_COUNT_SHIFT);
  }

  /** Returns a positive number if the first attempt is later, and 0 if both are the same. */
  public static int compareAttempts(long term, long sequence, long otherTerm, long otherSequence) {
    // The terms of a new shard start again.
    // mutation split-attempt-order: delete statement
    if (getSplitCount(sequence) != getSplitCount(otherSequence)) {
      return Long.compare(sequence, otherSequence);
    }
    return term != otherTerm
        ? Long.compare(term, otherTerm)
        : Long.compare(sequence, otherSequence);
  }
}
