package io.cedarleaf.tx.raft;

import static com.google.common.base.Preconditions.checkState;

import io.cedarleaf.tx.raft.StoreState.Damaged;
import io.cedarleaf.tx.raft.StoreState.Diverged;
import io.cedarleaf.tx.raft.StoreState.Erased;
import io.cedarleaf.tx.raft.StoreState.Failing;
import io.cedarleaf.tx.raft.StoreState.Installing;
import io.cedarleaf.tx.raft.StoreState.Intact;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import org.jspecify.annotations.Nullable;

/** Tracks the store's position in the log, and yields the committed entries after it. */
final class Applier {
  private final RaftLog log;
  private final LogReader reader;
  private long appliedIndex;
  // An earlier process may have applied the entries up to this index after the checkpoint.
  private long replayEndIndex;
  private boolean hasInheritedRows;
  // The term of the leader whose snapshot this process has accepted last, or 0.
  private long installTerm;
  private StoreState store;

  Applier(RaftLog log, int nodeId, long checkpointIndex) {
    this.log = log;
    reader = new LogReader(log, nodeId);
    appliedIndex = checkpointIndex;
    replayEndIndex = log.getLastIndex();
    hasInheritedRows = checkpointIndex > 0;
    store = checkpointIndex < log.getBaseIndex() ? new Erased("") : new Intact();
  }

  LogReader getReader() {
    return reader;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  StoreState getStoreState() {
    return store;
  }

  boolean needsSnapshot() {
    return store.needsSnapshot();
  }

  SnapshotMetadata getAppliedMetadata() {
    checkState(!needsSnapshot(), "store=%s has no position in the log", store);
    return SnapshotMetadata.newBuilder()
        .setIndex(appliedIndex)
        .setTerm(log.getTermAt(appliedIndex))
        .setMembership(log.getMembershipAt(appliedIndex))
        .build();
  }

  @Nullable LogEntry peekEntry() {
    return hasUnappliedEntry() ? reader.peekEntry(appliedIndex + 1) : null;
  }

  @Nullable LogEntry pollEntry() {
    LogEntry entry = peekEntry();
    if (entry != null) {
      // mutation raft-entry-checksum-applied: delete statement
      log.verifyEntry(entry);
      reader.releaseEntry(++appliedIndex);
    }
    return entry;
  }

  /** Keeps only fetched entries that can be applied, since other groups wait for their memory. */
  void flush(RaftEffects effects, int maxFetchBytes) {
    // mutation memory-unusable-fetch: delete `else { reader.discardFetchedEntries(); }`
    if (hasUnappliedEntry()) {
      reader.fetchIfMissing(effects, appliedIndex + 1, log.getCommitIndex(), maxFetchBytes);
    } else {
      reader.discardFetchedEntries();
    }
  }

  /** Accepts a snapshot only if the log cannot bring the store to the same position. */
  boolean beginInstall(long leaderTerm, SnapshotMetadata metadata, boolean isSuspended) {
    long index = metadata.getIndex();
    boolean useful =
        log.containsEntry(index, metadata.getTerm())
            ? needsSnapshot()
            : index > log.getCommitIndex() || isSuspended;
    if (store instanceof Installing || !useful) {
      return false;
    }
    store = new Installing(metadata, store.damage());
    installTerm = leaderTerm;
    hasInheritedRows = false;
    return true;
  }

  void finishInstall(boolean isSuspended) {
    SnapshotMetadata metadata = requireInstall().snapshot();
    if (isSuspended) {
      log.clearCommitIndex();
    }
    log.restoreCheckpoint(metadata);
    replayEndIndex = 0;
    appliedIndex = metadata.getIndex();
    store = new Intact();
  }

  void abortInstall() {
    store = new Erased(requireInstall().damage());
    appliedIndex = 0;
  }

  /** Returns whether the store may hold writes of the log's entry at index. */
  boolean mayHaveApplied(long index) {
    return index <= Math.max(log.getCommitIndex(), replayEndIndex);
  }

  /** Returns whether the store has rows that an earlier process wrote. */
  boolean hasInheritedRows() {
    return hasInheritedRows;
  }

  long getInstallTerm() {
    return installTerm;
  }

  void markStoreDiverged() {
    store = store instanceof Failing(String damage) ? new Damaged(damage) : new Diverged();
  }

  /** The next generation may continue this replica's log. */
  void clearDivergence() {
    if (store instanceof Diverged) {
      store = new Intact();
    }
  }

  void markStoreFailing(String cause) {
    checkState(store instanceof Intact, "store=%s is not intact", store);
    store = new Failing(cause);
  }

  void markStoreDamaged(String cause) {
    checkState(!(store instanceof Installing), "an install is replacing the store");
    store = new Damaged(cause);
    appliedIndex = 0;
  }

  private Installing requireInstall() {
    if (store instanceof Installing installing) {
      return installing;
    }
    throw new IllegalStateException("store=%s is installing no snapshot".formatted(store));
  }

  private boolean hasUnappliedEntry() {
    return !needsSnapshot() && appliedIndex < log.getCommitIndex();
  }
}
