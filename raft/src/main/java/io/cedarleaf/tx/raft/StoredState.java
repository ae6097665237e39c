package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import java.util.List;

/**
 * What a replica's disk holds at start. The checkpoint may be ahead of the log, or behind its base
 * index; in the second case the replica applies nothing until it has installed a snapshot.
 *
 * @param hardState term 0 and voted_for -1 if none is stored
 * @param checkpoint the store's checkpoint; for an empty store, index 0, term 0 and the group's
 *     initial membership
 * @param baseIndex the index before the log's first entry
 * @param baseTerm the term at baseIndex
 * @param outline entries above baseIndex in ascending order, whose data is ignored: at least the
 *     first entry of each term, every membership entry, and the last entry
 */
public record StoredState(
    HardState hardState,
    SnapshotMetadata checkpoint,
    long baseIndex,
    long baseTerm,
    List<Entry> outline) {

  /** Returns the state of an empty disk. */
  public static StoredState createEmpty(Membership initialMembership) {
    return new StoredState(
        HardState.newBuilder().setVotedFor(Memberships.NO_NODE).build(),
        SnapshotMetadata.newBuilder().setMembership(initialMembership).build(),
        0,
        0,
        List.of());
  }
}
