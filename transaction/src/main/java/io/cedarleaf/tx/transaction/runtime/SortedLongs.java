package io.cedarleaf.tx.transaction.runtime;

/** Searches sorted arrays. Arrays.binarySearch would not find the last of equal values. */
public final class SortedLongs {
  private SortedLongs() {}

  /**
   * Returns how many of the first rowCount rows start with a value of at most limit. A row is
   * rowLength adjacent values, and the rows ascend by their first value.
   */
  public static int countUpTo(long[] values, int rowLength, int rowCount, long limit) {
    int low = 0;
    int high = rowCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (values[middle * rowLength] <= limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
