package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.ReplicaProcess.Trust;
import io.cedarleaf.tx.raft.proto.Membership;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Decides which processes suffice for an election, a commit or a confirmation. */
final class Quorum {
  private final IntFunction<ReplicaProcess> processesById;
  private long[] values = new long[0];

  /** processesById gives the process whose answers the caller holds for a node ID. */
  Quorum(IntFunction<ReplicaProcess> processesById) {
    this.processesById = processesById;
  }

  static int getSize(Membership membership) {
    return membership.getRequiresAllVoters()
        ? Memberships.listNamedVoterIds(membership).size()
        : membership.getVoterIdsCount() / 2 + 1;
  }

  /**
   * Returns whether the members that satisfy predicate may be the only holders of a committed
   * entry. Half of four voters may: the others need not know of a later change to three voters. So
   * may one of two voters with a trusted non-voter: the other voter need not know of that trust.
   */
  static boolean couldHaveCommitted(Membership membership, IntPredicate predicate) {
    int voterCount = membership.getVoterIdsCount();
    long matchCount = membership.getVoterIdsList().stream().filter(predicate::test).count();
    if (voterCount == 2 && matchCount == 1) {
      return Memberships.getNonVoterIds(membership).stream().anyMatch(predicate::test);
    }
    return matchCount >= Math.ceilDiv(voterCount, 2);
  }

  /** Returns whether the process of nodeId counts toward a quorum of membership. */
  boolean isCounted(Membership membership, int nodeId) {
    ReplicaProcess process = processesById.apply(nodeId);
    long namedNonce = Memberships.getNonce(membership, nodeId);
    return process.isTrusted()
        || (namedNonce != Memberships.VACANT && namedNonce == process.nonce());
  }

  boolean isReached(Membership membership, IntPredicate predicate) {
    return getReachedValue(membership, id -> predicate.test(id) ? 1 : 0) > 0;
  }

  /** Returns the highest of valuesById that a quorum of membership has reached, or 0. */
  long getReachedValue(Membership membership, IntToLongFunction valuesById) {
    if (!membership.getRequiresAllVoters()) {
      return getMajorityValue(membership, valuesById);
    }
    // If a voter is gone for good, an operator can still continue with a trusted majority.
    return Math.max(
        Memberships.listNamedVoterIds(membership).stream()
            .mapToLong(id -> getCountedValue(membership, id, valuesById))
            .min()
            .orElse(0),
        getMajorityValue(
            membership,
            id -> processesById.apply(id).isTrusted() ? valuesById.applyAsLong(id) : 0));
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
    if (voterCount < values.length && membership.getDemotedIdsCount() > 0) {
      values[voterCount] = getNonVoterValue(membership, valuesById);
    }
    Arrays.sort(values);
    return values[values.length / 2];
  }

  /**
   * Returns the value with which trusted non-voters complete half of an even number of voters.
   *
   * <p>One of two voters holds every commit, unless the other has committed with a trusted
   * non-voter. So all non-voters must take part. Half of four voters can lack commits, because the
   * other half may have become a majority of three.
   */
  private long getNonVoterValue(Membership membership, IntToLongFunction valuesById) {
    // mutation raft-trust-four-voters: replace statement with `long valueOfAll = Long.MAX_VALUE;`
    long valueOfAll = membership.getVoterIdsCount() == 2 ? Long.MAX_VALUE : 0;
    long forcedValue = 0;
    for (int i = 0; i < membership.getDemotedIdsCount(); i++) {
      int nodeId = membership.getDemotedIds(i);
      long value = getCountedValue(membership, nodeId, valuesById);
      valueOfAll = Math.min(valueOfAll, value);
      // mutation raft-trust-all-demoted: replace condition with
      // `processesById.apply(nodeId).isTrusted()`
      if (processesById.apply(nodeId).trust() == Trust.DATA_LOSS_ACCEPTED) {
        forcedValue = Math.max(forcedValue, value);
      }
    }
    // mutation raft-trust-learners: replace `membership.getLearnerIdsCount()` with `0`
    for (int i = 0; i < membership.getLearnerIdsCount(); i++) {
      long value = getCountedValue(membership, membership.getLearnerIds(i), valuesById);
      valueOfAll = Math.min(valueOfAll, value);
    }
    return Math.max(valueOfAll, forcedValue);
  }
}
