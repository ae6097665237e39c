package io.cedarleaf.tx.server.loop.disk;

import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.mvcc.LoopStore;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps snapshot installs from filling the disk. The rows that an install replaces still occupy
 * blob files, so one that does not fit waits until those are rewritten.
 */
public final class InstallSpace {
  /** Installs leave this fraction of the file system available. */
  private static final int RESERVE_DIVISOR = 20;

  private final LoopStore store;
  private final KeyValueStore keyValueStore;

  /** The bytes of each running install. */
  private final Map<Integer, Long> reservedBytesByGroup = new HashMap<>();

  private boolean reclaiming;
  private long erasureCount;

  /** The erasureCount at the start of the last reclamation that freed nothing. */
  private long exhaustedErasureCount;

  InstallSpace(LoopStore store, KeyValueStore keyValueStore) {
    this.store = store;
    this.keyValueStore = keyValueStore;
  }

  /** Notes that the rows of a group have become garbage. */
  public void reportErasure() {
    erasureCount++;
  }

  /** Returns whether the install of group may start. If not, frees space; call it again later. */
  public boolean tryReserveSpace(int group, long sizeBytes) {
    LogDirectory directory = keyValueStore.getBlobOptions().directory();
    long usableBytes =
        directory.getAvailableBytes()
            - directory.getCapacityBytes() / RESERVE_DIVISOR
            - reservedBytesByGroup.values().stream().mapToLong(Long::longValue).sum();
    // mutation repair-install-space: replace `sizeBytes <= usableBytes` with `true`
    if (sizeBytes == 0 || (!reclaiming && (sizeBytes <= usableBytes || isWaitUseless()))) {
      reservedBytesByGroup.put(group, sizeBytes);
      return true;
    }
    if (!reclaiming && !hasReservedBytes() && exhaustedErasureCount < erasureCount) {
      reclaimSpace();
    }
    return false;
  }

  public void releaseSpace(int group) {
    reservedBytesByGroup.remove(group);
  }

  /** A snapshot's size is that before compression, so it may fit even then. */
  private boolean isWaitUseless() {
    return exhaustedErasureCount == erasureCount
        && !hasReservedBytes()
        && keyValueStore.getMissingGroups().isEmpty();
  }

  private boolean hasReservedBytes() {
    return reservedBytesByGroup.values().stream().anyMatch(bytes -> bytes > 0);
  }

  private void reclaimSpace() {
    reclaiming = true;
    long startErasureCount = erasureCount;
    store.reclaimSpace(
        freedSpace -> {
          reclaiming = false;
          if (!freedSpace) {
            exhaustedErasureCount = startErasureCount;
          }
        });
  }
}
