package io.cedarleaf.tx.transaction.coordinator;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The staging requests in progress for one transaction. Their step indexes are disjoint. */
final class StagingSet {
  private final NavigableMap<Integer, Staging> stagingsByFirstIndex = new TreeMap<>();
  private long sizeBytes;

  void addStaging(Staging staging) {
    stagingsByFirstIndex.put(staging.getFirstIndex(), staging);
    sizeBytes += staging.additionBytes;
  }

  void removeStaging(Staging staging) {
    stagingsByFirstIndex.remove(staging.getFirstIndex());
    sizeBytes -= staging.additionBytes;
  }

  boolean overlapsStaging(Staging staging) {
    Map.Entry<Integer, Staging> previous = stagingsByFirstIndex.floorEntry(staging.getLastIndex());
    return previous != null && previous.getValue().getLastIndex() >= staging.getFirstIndex();
  }

  boolean isEmpty() {
    return stagingsByFirstIndex.isEmpty();
  }

  /** Returns the size that the requests will add to the OPEN record. */
  long getSizeBytes() {
    return sizeBytes;
  }

  List<Staging> copyStagings() {
    return List.copyOf(stagingsByFirstIndex.values());
  }
}
