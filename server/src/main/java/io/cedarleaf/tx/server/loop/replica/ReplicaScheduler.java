package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.messaging.ReplicationPacer;
import java.util.ArrayList;
import java.util.List;

/** Tracks which replicas of a loop have work, so that the end of a turn visits only those. */
public final class ReplicaScheduler {
  private final LoopDisk disk;
  private final ReplicationPacer pacer;
  private List<ReplicaDriver> dirtyReplicas = new ArrayList<>();
  private List<ReplicaDriver> spareList = new ArrayList<>();

  /** These have proposals or confirmations for the next replication round. */
  private final List<ReplicaDriver> waitingLeaders = new ArrayList<>();

  /** These have committed entries that wait for the store's backlog or the intents to shrink. */
  private final List<ReplicaDriver> blockedReplicas = new ArrayList<>();

  public ReplicaScheduler(LoopDisk disk, ReplicationPacer pacer) {
    this.disk = disk;
    this.pacer = pacer;
  }

  public void addDirtyReplica(ReplicaDriver replica) {
    dirtyReplicas.add(replica);
  }

  public boolean hasDirtyReplicas() {
    return !dirtyReplicas.isEmpty();
  }

  public void unblockReplicas() {
    if (!blockedReplicas.isEmpty() && !disk.isStoreBacklogFull()) {
      blockedReplicas.forEach(ReplicaDriver::markDirty);
      blockedReplicas.clear();
    }
  }

  public void advanceReplicas() {
    // The list may grow during the iteration.
    for (int index = 0; index < dirtyReplicas.size(); index++) {
      ReplicaDriver replica = dirtyReplicas.get(index);
      if (!replica.advanceReplica() && !blockedReplicas.contains(replica)) {
        blockedReplicas.add(replica);
      }
    }
  }

  public void startRoundIfDue() {
    for (ReplicaDriver replica : dirtyReplicas) {
      if (replica.pollRoundRequest()) {
        waitingLeaders.add(replica);
      }
    }
    if (!waitingLeaders.isEmpty() && pacer.tryStartRound(waitingLeaders.size())) {
      waitingLeaders.forEach(ReplicaDriver::startRound);
      waitingLeaders.clear();
    }
  }

  public void flushReplicas() {
    // A flush may mark its replica dirty again.
    List<ReplicaDriver> flushedReplicas = dirtyReplicas;
    dirtyReplicas = spareList;
    flushedReplicas.forEach(ReplicaDriver::flush);
    flushedReplicas.clear();
    spareList = flushedReplicas;
  }
}
