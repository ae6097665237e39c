package io.cedarleaf.tx.server.loop.disk;

import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.storage.file.DiskBudget;
import io.cedarleaf.tx.storage.file.DiskBudget.Use;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.mvcc.LoopStore;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps snapshot installs from filling the disk. The rows that an install replaces still occupy
 * blob files, so one that does not fit waits until those are rewritten.
 */
public final class InstallSpace {
  private final LoopContext context;
  private final DiskSpaceMonitor monitor;
  private final LoopStore store;
  private final KeyValueStore keyValueStore;

  /** The bytes of each running install. */
  private final Map<Integer, Long> reservedBytesByGroup = new HashMap<>();

  private boolean reclaiming;
  private long erasureCount;
  private boolean flushing;

  /** The chunks of moves that the measured space may not include yet. */
  private long unflushedBytes;

  /** The erasureCount at the start of the last reclamation that freed nothing. */
  private long exhaustedErasureCount;

  InstallSpace(
      LoopContext context, DiskSpaceMonitor monitor, LoopStore store, KeyValueStore keyValueStore) {
    this.context = context;
    this.monitor = monitor;
    this.store = store;
    this.keyValueStore = keyValueStore;
  }

  /** Notes that the rows of a group have become garbage. */
  public void reportErasure() {
    erasureCount++;
  }

  /** Returns whether the install of group may start. If not, frees space; call it again later. */
  public boolean tryReserveSpace(int group, long sizeBytes) {
    DiskBudget budget = context.getNodeResources().diskBudget();
    // mutation repair-install-space: replace statement with `long roomBytes = Long.MAX_VALUE;`
    long roomBytes = Use.REPAIRS.measureRoomBytes(keyValueStore.getBlobOptions().directory());
    if (sizeBytes == 0
        || (!reclaiming
            && (budget.tryReserve(sizeBytes, roomBytes)
                || (isWaitUseless() && budget.tryReserveAlone(sizeBytes))))) {
      reservedBytesByGroup.put(group, sizeBytes);
      return true;
    }
    if (!reclaiming && !hasReservedBytes() && exhaustedErasureCount < erasureCount) {
      reclaimSpace();
    }
    return false;
  }

  public void releaseSpace(int group) {
    Long sizeBytes = reservedBytesByGroup.remove(group);
    if (sizeBytes != null) {
      context.getNodeResources().diskBudget().release(sizeBytes);
    }
  }

  /**
   * Returns whether a replica that a move adds may install a chunk of sizeBytes. The move's size is
   * only an estimate, and its withdrawal may take longer than the disk to fill.
   */
  public boolean tryAcceptMovedChunk(int sizeBytes) {
    if (monitor.getMoveRoomBytes() >= unflushedBytes * context.getIdentity().loopCount()) {
      unflushedBytes += sizeBytes;
      return true;
    }
    if (unflushedBytes > 0 && !flushing) {
      flushing = true;
      long flushedBytes = unflushedBytes;
      store.flush(
          () -> {
            flushing = false;
            unflushedBytes -= flushedBytes;
          });
    }
    return false;
  }

  /** A snapshot's size is that before compression, so it may fit even then. */
  private boolean isWaitUseless() {
    return exhaustedErasureCount == erasureCount && keyValueStore.getMissingGroups().isEmpty();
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
