package io.cedarleaf.tx.storage.mvcc;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The blob locations of the rows in one loop's garbage lists, which spare the blob collector its
 * lookups. They are never stored, since a list may be exported to a replica with other locations.
 * Thread-safe.
 */
final class GarbageLocations {
  private static final int ENTRY_OVERHEAD_BYTES = 112;
  private static final int MEMORY_DIVISOR = 8;

  private final NavigableMap<byte[], long[]> locationsByListKey =
      new TreeMap<>(Arrays::compareUnsigned);
  private final LongSupplier collectorMemoryBytes;
  private long sizeBytes;

  GarbageLocations(LongSupplier collectorMemoryBytes) {
    this.collectorMemoryBytes = collectorMemoryBytes;
  }

  /** Discards locations if they would exceed an eighth of collectorMemoryBytes. */
  synchronized void addLocations(byte[] listKey, long[] locations) {
    removeLocations(listKey);
    if (sizeBytes + getEntryBytes(locations) <= collectorMemoryBytes.getAsLong() / MEMORY_DIVISOR) {
      locationsByListKey.put(listKey, locations);
      sizeBytes += getEntryBytes(locations);
    }
  }

  synchronized long @Nullable [] removeLocations(byte[] listKey) {
    long[] locations = locationsByListKey.remove(listKey);
    sizeBytes -= locations == null ? 0 : getEntryBytes(locations);
    return locations;
  }

  synchronized void removeGroup(GroupKeys keys) {
    List.copyOf(locationsByListKey.subMap(keys.createStart(), keys.createEnd()).keySet())
        .forEach(this::removeLocations);
  }

  private static long getEntryBytes(long[] locations) {
    return ENTRY_OVERHEAD_BYTES + (long) Long.BYTES * locations.length;
  }
}
