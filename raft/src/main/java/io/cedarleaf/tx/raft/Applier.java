package io.cedarleaf.tx.raft;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.base.Verify.verifyNotNull;

import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import org.jspecify.annotations.Nullable;

/** Tracks the store's position in the log, and yields the committed entries after it. */
final class Applier {
  private final RaftLog log;
  private final LogReader reader;
  private long appliedIndex;
  private boolean storeErased;
  private boolean storeDamaged;
  private @Nullable SnapshotMetadata pendingSnapshot;

  Applier(RaftLog log, int nodeId, long checkpointIndex) {
    this.log = log;
    reader = new LogReader(log, nodeId);
    appliedIndex = checkpointIndex;
    storeErased = checkpointIndex < log.getBaseIndex();
  }

  LogReader getReader() {
    return reader;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns whether only a snapshot can make the store usable again. */
  boolean isStoreErased() {
    return storeErased;
  }

  SnapshotMetadata getAppliedMetadata() {
    checkState(!storeErased, "the store is erased, so it has no position in the log");
    return SnapshotMetadata.newBuilder()
        .setIndex(appliedIndex)
        .setTerm(log.getTermAt(appliedIndex))
        .setMembership(log.getMembershipAt(appliedIndex))
        .build();
  }

  @Nullable LogEntry pollEntry() {
    LogEntry entry = hasUnappliedEntry() ? reader.peekEntry(appliedIndex + 1) : null;
    if (entry != null) {
      reader.releaseEntry(++appliedIndex);
    }
    return entry;
  }

  void flush(RaftEffects effects, int maxFetchBytes) {
    if (hasUnappliedEntry()) {
      reader.fetchIfMissing(effects, appliedIndex + 1, maxFetchBytes);
    }
  }

  /** Accepts a snapshot only if the log cannot bring the store to the same position. */
  boolean beginInstall(SnapshotMetadata metadata) {
    long index = metadata.getIndex();
    boolean useful =
        log.containsEntry(index, metadata.getTerm()) ? storeErased : index > log.getCommitIndex();
    if (pendingSnapshot != null || !useful) {
      return false;
    }
    pendingSnapshot = metadata;
    storeErased = true;
    return true;
  }

  void finishInstall() {
    SnapshotMetadata metadata = takePendingSnapshot();
    log.restoreCheckpoint(metadata);
    appliedIndex = metadata.getIndex();
    storeErased = false;
    storeDamaged = false;
  }

  void abortInstall() {
    takePendingSnapshot();
    appliedIndex = 0;
  }

  void markStoreDamaged() {
    storeDamaged = true;
    storeErased = true;
    appliedIndex = 0;
  }

  boolean isStoreDamaged() {
    return storeDamaged;
  }

  private SnapshotMetadata takePendingSnapshot() {
    SnapshotMetadata metadata = verifyNotNull(pendingSnapshot, "no snapshot is being installed");
    pendingSnapshot = null;
    return metadata;
  }

  private boolean hasUnappliedEntry() {
    return !storeErased && appliedIndex < log.getCommitIndex();
  }
}
