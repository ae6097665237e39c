package io.cedarleaf.tx.storage.blob;

import java.util.function.LongSupplier;
import org.agrona.collections.Long2LongHashMap;

/**
 * The new locations of recently relocated blobs. Most of those are replaced versions, whose
 * deletions name their old locations. It forgets the oldest. Not thread-safe.
 */
final class MovedBlobs {
  private static final int MEMORY_DIVISOR = 8;

  /** An entry of a table that has just grown. */
  private static final int MAX_ENTRY_BYTES = 50;

  private final LongSupplier collectorMemoryBytes;
  private Long2LongHashMap newerMoves = new Long2LongHashMap(0);
  private Long2LongHashMap olderMoves = new Long2LongHashMap(0);

  /** The entries take at most an eighth of collectorMemoryBytes. */
  MovedBlobs(LongSupplier collectorMemoryBytes) {
    this.collectorMemoryBytes = collectorMemoryBytes;
  }

  void addMove(long oldLocation, long newLocation) {
    if (2L * newerMoves.size() * MAX_ENTRY_BYTES
        >= collectorMemoryBytes.getAsLong() / MEMORY_DIVISOR) {
      olderMoves = newerMoves;
      newerMoves = new Long2LongHashMap(0);
    }
    newerMoves.put(oldLocation, newLocation);
  }

  /** Forgets a move, and returns its new location. Returns oldLocation if there is none. */
  long removeMove(long oldLocation) {
    long newLocation = Math.max(newerMoves.remove(oldLocation), olderMoves.remove(oldLocation));
    return newLocation == 0 ? oldLocation : newLocation;
  }
}
