package io.cedarleaf.tx.storage.blob;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The work of one store's collector. Thread-safe. */
final class CollectionCounts {
  final LongAdder lookups = new LongAdder();
  final LongAdder relocatedBytes = new LongAdder();

  void addEventCounts(Map<String, Long> counts) {
    counts.merge("blob_looked_up", lookups.sum(), Long::sum);
    counts.merge("byte_relocated", relocatedBytes.sum(), Long::sum);
  }
}
