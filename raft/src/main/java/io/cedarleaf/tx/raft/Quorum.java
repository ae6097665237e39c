package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.Membership;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Decides which processes suffice for an election, a commit or a confirmation. */
final class Quorum {
  private final IntToLongFunction noncesById;
  private long[] values = new long[0];

  /** noncesById gives the process whose answers the caller holds for a node ID. */
  Quorum(IntToLongFunction noncesById) {
    this.noncesById = noncesById;
  }

  static int getSize(Membership membership) {
    return membership.getRequiresAllVoters()
        ? Memberships.listNamedVoterIds(membership).size()
        : membership.getVoterIdsCount() / 2 + 1;
  }

  /**
   * Returns whether the members that satisfy predicate may be the only holders of a committed
   * entry. Half of four voters may: the others need not know of a later change to three voters. So
   * may one of two voters with a non-voter: the other voter need not know of their recovery.
   */
  static boolean couldHaveCommitted(Membership membership, IntPredicate predicate) {
    int voterCount = membership.getVoterIdsCount();
    long matchCount = membership.getVoterIdsList().stream().filter(predicate::test).count();
    if (voterCount == 2 && matchCount == 1) {
      // mutation raft-trust-all-demoted: replace `anyMatch` with `allMatch`
      // mutation raft-trust-learners: replace `Memberships.getNonVoterIds(membership)` with
      // `membership.getDemotedIdsList()`
      return Memberships.getNonVoterIds(membership).stream().anyMatch(predicate::test);
    }
    // mutation raft-trust-four-voters: replace `Math.ceilDiv(voterCount, 2)` with `voterCount / 2 +
    // 1`
    return matchCount >= Math.ceilDiv(voterCount, 2);
  }

  /** Returns whether the process of nodeId counts toward a quorum of membership. */
  boolean isCounted(Membership membership, int nodeId) {
    long namedNonce = Memberships.getNonce(membership, nodeId);
    // mutation raft-recovering-state: replace statement with `return true;`
    return namedNonce != Memberships.VACANT && namedNonce == noncesById.applyAsLong(nodeId);
  }

  boolean isReached(Membership membership, IntPredicate predicate) {
    return getReachedValue(membership, id -> predicate.test(id) ? 1 : 0) > 0;
  }

  /** Returns the highest of valuesById that a quorum of membership has reached, or 0. */
  long getReachedValue(Membership membership, IntToLongFunction valuesById) {
    if (!membership.getRequiresAllVoters()) {
      return getMajorityValue(membership, valuesById);
    }
    return Memberships.listNamedVoterIds(membership).stream()
        .mapToLong(id -> getCountedValue(membership, id, valuesById))
        .min()
        .orElse(0);
  }

  private long getCountedValue(Membership membership, int nodeId, IntToLongFunction valuesById) {
    return isCounted(membership, nodeId) ? valuesById.applyAsLong(nodeId) : 0;
  }

  private long getMajorityValue(Membership membership, IntToLongFunction valuesById) {
    int voterCount = membership.getVoterIdsCount();
    if (values.length != (voterCount | 1)) {
      values = new long[voterCount | 1];
    }
    Arrays.fill(values, 0);
    for (int i = 0; i < voterCount; i++) {
      values[i] = getCountedValue(membership, membership.getVoterIds(i), valuesById);
    }
    Arrays.sort(values);
    return values[values.length / 2];
  }
}
