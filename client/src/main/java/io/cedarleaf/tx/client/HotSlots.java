package io.cedarleaf.tx.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.Sharding;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The slots that the cluster has recently named as those of hot counters. Thread-safe. */
final class HotSlots {
  private static final int MAX_SLOT_COUNT = 64;
  private static final long LIFETIME_NANOS = SECONDS.toNanos(5);

  private final Map<Integer, Long> expiryNanosBySlot = new ConcurrentHashMap<>();
  private final ClientClock clock;

  HotSlots(ClientClock clock) {
    this.clock = clock;
  }

  void addSlot(int slot) {
    long nowNanos = clock.getNanoTime();
    if (expiryNanosBySlot.replace(slot, nowNanos + LIFETIME_NANOS) == null) {
      expiryNanosBySlot.values().removeIf(expiryNanos -> expiryNanos - nowNanos <= 0);
      if (expiryNanosBySlot.size() < MAX_SLOT_COUNT) {
        expiryNanosBySlot.put(slot, nowNanos + LIFETIME_NANOS);
      }
    }
  }

  boolean containsPartition(String partition) {
    return !expiryNanosBySlot.isEmpty() && containsSlot(Sharding.getSlot(partition));
  }

  boolean containsSlot(int slot) {
    Long expiryNanos = expiryNanosBySlot.get(slot);
    return expiryNanos != null && expiryNanos - clock.getNanoTime() > 0;
  }
}
