package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.Membership;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** The witnesses of a membership. While they change, a quorum has a majority of both sets. */
final class WitnessSets {
  private WitnessSets() {}

  static boolean hasWitnesses(Membership membership) {
    return membership.getWitnessIdsCount() + membership.getOldWitnessIdsCount() > 0;
  }

  /** Omits the members, since one rollback must not affect a replica and a witness. */
  static Set<Integer> listIds(Membership membership) {
    Set<Integer> nodeIds = new TreeSet<>(membership.getWitnessIdsList());
    nodeIds.addAll(membership.getOldWitnessIdsList());
    nodeIds.removeAll(Memberships.getMemberIds(membership));
    return nodeIds;
  }

  /** Returns the highest of valuesById that a majority of each set has reached. */
  static long getReachedValue(Membership membership, IntToLongFunction valuesById) {
    return Math.min(
        getMajorityValue(membership, membership.getWitnessIdsList(), valuesById),
        getMajorityValue(membership, membership.getOldWitnessIdsList(), valuesById));
  }

  /** Beside an empty set, commits may have needed no witness. */
  static boolean canRecover(Membership membership, IntPredicate predicate) {
    return membership.getWitnessIdsCount() > 0
        && (!membership.getChangesWitnesses() || membership.getOldWitnessIdsCount() > 0)
        && getReachedValue(membership, id -> predicate.test(id) ? 1 : 0) > 0;
  }

  static Membership copySets(Membership source, Membership target) {
    return target.toBuilder()
        .clearWitnessIds()
        .addAllWitnessIds(source.getWitnessIdsList())
        .clearOldWitnessIds()
        .addAllOldWitnessIds(source.getOldWitnessIdsList())
        .setChangesWitnesses(source.getChangesWitnesses())
        .build();
  }

  private static long getMajorityValue(
      Membership membership, List<Integer> nodeIds, IntToLongFunction valuesById) {
    if (nodeIds.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long[] values = new long[nodeIds.size()];
    for (int index = 0; index < values.length; index++) {
      Integer nodeId = nodeIds.get(index);
      boolean isMember =
          membership.getVoterIdsList().contains(nodeId)
              || membership.getLearnerIdsList().contains(nodeId)
              || membership.getDemotedIdsList().contains(nodeId);
      values[index] = isMember ? 0 : valuesById.applyAsLong(nodeId);
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
