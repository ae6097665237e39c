package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.SnapshotMetadata;

/**
 * The condition of one replica's store. {@link Applier} makes every transition; "Replica states" in
 * docs/replication.md lists them.
 */
public sealed interface StoreState {
  /** Holds the log's entries through the applied index. */
  record Intact() implements StoreState {}

  /** Damaged, on a leader that keeps sending its log until a successor has taken over. */
  record Failing(String damage) implements StoreState {}

  /** Damaged. The rows stay untouched until a snapshot is accepted. */
  record Damaged(String damage) implements StoreState {}

  /** May hold writes of entries that a recovery has discarded, and is untouched like Damaged. */
  record Diverged() implements StoreState {}

  /** Receives the rows of snapshot. */
  record Installing(SnapshotMetadata snapshot, String damage) implements StoreState {}

  /** Holds no checkpoint, because an install was interrupted. */
  record Erased(String damage) implements StoreState {}

  /** The cause, from a report of damage until a snapshot has replaced the store; else empty. */
  default String damage() {
    return "";
  }

  default boolean isDamaged() {
    return !damage().isEmpty();
  }

  /** Returns whether the rows are undamaged, and belong to this replica's own log. */
  default boolean isUsable() {
    return this instanceof Intact || this instanceof Diverged;
  }

  /** Returns whether an install has begun to delete the rows, and none has finished since. */
  default boolean isErased() {
    return this instanceof Installing || this instanceof Erased;
  }

  /** Returns whether the replica accepts no entries, and cannot lead, before an install. */
  default boolean needsSnapshot() {
    return !(this instanceof Intact || this instanceof Failing);
  }
}
