package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.raft.LogEntry;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.raft.proto.GroupVersion;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.membership.UnsupportedVersionException;
import io.cedarleaf.tx.server.membership.Upgrades;

/**
 * The cluster version of one replica's applied state. A membership entry raises it, so checkpoints
 * and snapshots carry it. A leader appends that entry before it serves, so that all commands of one
 * term have one version.
 */
public final class ReplicaVersion {
  private final int group;
  private final LoopContext context;
  private final RaftReplica raft;
  private final LogRetention retention;
  private GroupVersion applied = GroupVersion.getDefaultInstance();

  ReplicaVersion(int group, LoopContext context, RaftReplica raft, LogRetention retention) {
    this.group = group;
    this.context = context;
    this.raft = raft;
    this.retention = retention;
  }

  /** Returns the lowest version of the flushed checkpoint and of the entries in the log. */
  public int getOldestVersion() {
    // mutation upgrade-oldest-entry: replace `retention.getTruncatedIndex() < applied.getIndex()`
    // with `false`
    return retention.getTruncatedIndex() < applied.getIndex()
        ? getAppliedVersion() - 1
        : getAppliedVersion();
  }

  /** Returns whether the flushed checkpoint precedes the entry that has raised the version. */
  public boolean isUnflushed() {
    return retention.getFlushedIndex() < applied.getIndex();
  }

  /** Returns whether a later release could refuse the applied state. */
  public boolean precedesCompletedVersion() {
    return getAppliedVersion() < Upgrades.getCompletedVersion(context.getMap());
  }

  /** A snapshot of a later version must wait until the loop has converted its files. */
  public boolean acceptsSnapshot(SnapshotMetadata metadata) {
    int version = extractVersion(metadata.getMembership());
    // A snapshot at index 0 has no rows in any format.
    boolean isSupported = version >= getMinVersion() || metadata.getIndex() == 0;
    // mutation upgrade-snapshot-gate: replace `version <= context.getFileVersion()` with `true`
    return version <= context.getFileVersion() && isSupported;
  }

  int getAppliedVersion() {
    // mutation upgrade-apply-version: replace statement with `return context.getActiveVersion();`
    return Upgrades.normalizeVersion(applied.getVersion());
  }

  boolean isOutdated() {
    return getAppliedVersion() < context.getActiveVersion();
  }

  void restoreCheckpoint(SnapshotMetadata checkpoint) {
    applied = checkpoint.getMembership().getGroupVersion();
    if (checkpoint.getIndex() > 0) {
      checkSupported();
    }
  }

  /** Returns false while entry must wait for the conversion of the loop's files. */
  boolean canApply(LogEntry entry) {
    if (entry.hasData()) {
      // mutation upgrade-dropped-format: delete statement
      checkSupported();
    }
    // mutation upgrade-entry-gate: replace statement with `return true;`
    return !entry.hasMembership()
        || extractVersion(entry.parseMembership()) <= context.getFileVersion();
  }

  void applyMembership(Membership membership) {
    applied = membership.getGroupVersion();
  }

  /** Proposes the active version if the log lacks it. Returns whether the applied state has it. */
  boolean raiseVersion() {
    int version = context.getActiveVersion();
    if (extractVersion(raft.getMembership()) < version && raft.proposeVersion(version)) {
      context.countEvent(LoopEvent.GROUP_VERSION_PROPOSED);
    }
    // mutation upgrade-term-version: replace statement with `return true;`
    return !isOutdated();
  }

  private void checkSupported() {
    int maxVersion = context.getRelease().getSupportedVersions().getMaxVersion();
    if (getAppliedVersion() < getMinVersion() || getAppliedVersion() > maxVersion) {
      throw new UnsupportedVersionException(
          "group %d has data of cluster version %d, but the node's release supports %d to %d"
              .formatted(group, getAppliedVersion(), getMinVersion(), maxVersion));
    }
  }

  private int getMinVersion() {
    return context.getRelease().getSupportedVersions().getMinVersion();
  }

  private static int extractVersion(Membership membership) {
    return Upgrades.normalizeVersion(membership.getGroupVersion().getVersion());
  }
}
