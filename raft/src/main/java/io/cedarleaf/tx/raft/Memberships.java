package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.Membership;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;

/** Reads and edits the voter slots of a membership. */
public final class Memberships {
  public static final int NO_NODE = -1;

  static final long VACANT = 0;

  private Memberships() {}

  static long getSlotNonce(Membership membership, int slotIndex) {
    return slotIndex < membership.getVoterNoncesCount()
        ? membership.getVoterNonces(slotIndex)
        : VACANT;
  }

  /** Returns the nonce in the slot of nodeId, or VACANT if nodeId is no voter. */
  static long getNonce(Membership membership, int nodeId) {
    for (int i = 0; i < membership.getVoterIdsCount(); i++) {
      if (membership.getVoterIds(i) == nodeId) {
        return getSlotNonce(membership, i);
      }
    }
    return VACANT;
  }

  /** Returns the voters whose slots are not vacant. */
  static List<Integer> listNamedVoterIds(Membership membership) {
    return membership.getVoterIdsList().stream()
        .filter(id -> getNonce(membership, id) != VACANT)
        .toList();
  }

  static Set<Integer> getMemberIds(Membership membership) {
    Set<Integer> memberIds = new TreeSet<>(membership.getVoterIdsList());
    memberIds.addAll(getNonVoterIds(membership));
    return memberIds;
  }

  /** Returns the learners and the demoted voters. */
  static Set<Integer> getNonVoterIds(Membership membership) {
    Set<Integer> nodeIds = new TreeSet<>(membership.getLearnerIdsList());
    nodeIds.addAll(membership.getDemotedIdsList());
    return nodeIds;
  }

  /** Returns membership with the nonce that noncesById gives for each voter. */
  static Membership assignNonces(Membership membership, IntToLongFunction noncesById) {
    Membership.Builder result = membership.toBuilder().clearVoterNonces();
    membership.getVoterIdsList().forEach(id -> result.addVoterNonces(noncesById.applyAsLong(id)));
    return result.build();
  }

  static Membership assignNonce(Membership membership, int voterId, long nonce) {
    return assignNonces(membership, id -> id == voterId ? nonce : getNonce(membership, id));
  }

  /** Returns next with the group version of current, if that is higher. */
  static Membership keepVersion(Membership next, Membership current) {
    return current.getGroupVersion().getVersion() > next.getGroupVersion().getVersion()
        ? next.toBuilder().setGroupVersion(current.getGroupVersion()).build()
        : next;
  }

  /** Returns the node IDs of membership with voterId demoted, and no nonces. */
  static Membership demoteVoter(Membership membership, int voterId) {
    return membership.toBuilder()
        .clearVoterNonces()
        .clearVoterIds()
        .addAllVoterIds(removeId(membership.getVoterIdsList(), voterId))
        .addDemotedIds(voterId)
        .build();
  }

  /** Returns the node IDs of membership with demotedId as a voter, and no nonces. */
  static Membership restoreVoter(Membership membership, int demotedId) {
    return membership.toBuilder()
        .clearVoterNonces()
        .clearDemotedIds()
        .addAllDemotedIds(removeId(membership.getDemotedIdsList(), demotedId))
        .addVoterIds(demotedId)
        .build();
  }

  private static List<Integer> removeId(List<Integer> nodeIds, int removedId) {
    return nodeIds.stream().filter(id -> id != removedId).toList();
  }
}
