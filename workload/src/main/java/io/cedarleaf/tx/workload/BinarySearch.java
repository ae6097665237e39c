package io.cedarleaf.tx.workload;

import java.util.function.IntPredicate;

/** Binary search over an index range. Arrays.binarySearch is ambiguous among equal elements. */
final class BinarySearch {
  private BinarySearch() {}

  /** Returns the first index from start at which a monotonic predicate holds, or else end. */
  static int findFirst(int start, int end, IntPredicate predicate) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
