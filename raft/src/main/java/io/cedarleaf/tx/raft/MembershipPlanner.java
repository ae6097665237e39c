package io.cedarleaf.tx.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static io.cedarleaf.tx.raft.Memberships.VACANT;

import com.google.common.collect.Sets;
import io.cedarleaf.tx.raft.proto.Membership;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next membership entry. Each entry changes one slot, so the quorums of two
 * consecutive memberships share a process. The plan methods require that the newest membership and
 * an entry of the leader's term are committed.
 */
final class MembershipPlanner {
  private static final int MIN_VOTER_COUNT = 2;

  private final ReplicaState state;
  private final RaftLog log;
  private final ReplicatorSet peers;
  private final LongSupplier emptyEntryAppender;
  // The empty entry whose commit must precede a demotion, or 0.
  private long quorumCheckIndex;
  // The second entry of a requested removal.
  private @Nullable Membership pendingRemoval;

  /** emptyEntryAppender appends an empty entry to the log, and returns its index. */
  MembershipPlanner(ReplicaState state, ReplicatorSet peers, LongSupplier emptyEntryAppender) {
    this.emptyEntryAppender = emptyEntryAppender;
    this.state = state;
    this.peers = peers;
    log = state.log;
  }

  void validateRequest(Membership target) {
    Set<Integer> oldVoterIds = new TreeSet<>(state.getVoterIds());
    checkArgument(
        target.getVoterIdsCount() > 0
            && Sets.symmetricDifference(oldVoterIds, Set.copyOf(target.getVoterIdsList())).size()
                <= 1
            && Memberships.getMemberIds(target).size()
                == target.getVoterIdsCount()
                    + target.getLearnerIdsCount()
                    + target.getDemotedIdsCount(),
        "voterIds=%s, learnerIds=%s and demotedIds=%s must be distinct, keep a voter, and change"
            + " at most one of the voters %s",
        target.getVoterIdsList(),
        target.getLearnerIdsList(),
        target.getDemotedIdsList(),
        oldVoterIds);
  }

  /**
   * Returns the first entry toward the node IDs of target, or null if none is possible now.
   *
   * <p>The slot that makes the number of voters odd is vacant when it is added or removed.
   * Otherwise it and half of the other voters could commit, while the other half holds the smaller
   * membership, whose all-voter election does not ask that slot.
   *
   * <p>A voter whose removal leaves two becomes a learner. A recovery can fill a vacant slot, so a
   * replica that holds the uncommitted removal must still ask it in elections.
   */
  @Nullable Membership planRequestedChange(Membership target) {
    Membership current = log.getMembership();
    if (pendingRemoval != null || current.getRequiresAllVoters()) {
      return null;
    }
    boolean isOdd = current.getVoterIdsCount() % 2 == 1;
    Membership next = keepNonces(target);
    if (current.hasLastLoss()) {
      next = next.toBuilder().setLastLoss(current.getLastLoss()).build();
    }
    for (int voterId : target.getVoterIdsList()) {
      if (!current.getVoterIdsList().contains(voterId)) {
        Replicator replicator = peers.getReplicator(voterId);
        // A slot that leaves the quorum size unchanged delays no commit. Under sustained load a
        // demoted voter may never catch up, and the group would tolerate one failure fewer.
        // mutation raft-demotion-short-lag: delete `|| (replicator != null &&
        // replicator.pollShortLag())`
        boolean mayLag =
            current.getDemotedIdsList().contains(voterId)
                && (!isOdd || (replicator != null && replicator.pollShortLag()));
        // mutation raft-demotion-lagging-return: delete `mayLag ||`
        if (replicator == null || !(mayLag || replicator.isCaughtUp()) || !canAdmit(voterId)) {
          return null;
        }
        // mutation raft-return-vacant-slot: replace statement with `return admitProcess(next,
        // voterId);`
        return isOdd ? admitProcess(next, voterId) : next;
      }
    }
    for (int voterId : current.getVoterIdsList()) {
      // mutation raft-trust-removed-voter: replace `next.getVoterIdsCount() == 2` with `voterId <
      // 0`
      if (next.getVoterIdsCount() == 2 && !Memberships.getMemberIds(next).contains(voterId)) {
        next = next.toBuilder().addLearnerIds(voterId).build();
      }
      // mutation raft-removal-retires-first: replace `isOdd` with `voterId < 0`
      if (isOdd && !target.getVoterIdsList().contains(voterId) && !isVacant(voterId)) {
        pendingRemoval = next;
        return retireProcess(voterId);
      }
    }
    return next;
  }

  /** Returns the entry that the state of the voters calls for, or null. */
  @Nullable Membership planOwnChange() {
    Membership current = log.getMembership();
    if (current.getRequiresAllVoters()) {
      return current.toBuilder().setRequiresAllVoters(false).build();
    }
    Membership next = pendingRemoval;
    pendingRemoval = null;
    if (next == null) {
      next = findChange(current.getVoterIdsList(), this::planSlotChange);
    }
    if (next == null) {
      next =
          findChange(
              current.getDemotedIdsList(),
              id -> planRequestedChange(Memberships.restoreVoter(current, id)));
    }
    // The commit of a membership entry renews the check for the next call.
    if (next == null && log.getCommitIndex() >= quorumCheckIndex) {
      quorumCheckIndex = 0;
    }
    return next;
  }

  /** Returns whether planOwnChange must be called again as soon as the commit index advances. */
  boolean isQuorumCheckPending() {
    return quorumCheckIndex > 0;
  }

  /** Returns whether a running voter is not named, so that any response may enable a change. */
  boolean hasUnnamedVoter() {
    for (int voterId : state.getVoterIds()) {
      if (!isNamed(voterId) && isResponsive(voterId)) {
        return true;
      }
    }
    return false;
  }

  /** Skips a change that the responsive voters could not commit, because it would stall them. */
  private @Nullable Membership findChange(
      List<Integer> nodeIds, IntFunction<@Nullable Membership> planner) {
    for (int nodeId : nodeIds) {
      Membership next = planner.apply(nodeId);
      // mutation raft-retire-committable: replace condition with `next != null`
      if (next != null && peers.hasQuorum(next, Replicator::isResponsive)) {
        return next;
      }
    }
    return null;
  }

  private @Nullable Membership planSlotChange(int voterId) {
    // mutation raft-demotion-retires-first: replace condition with `!isVacant(voterId) &&
    // !isDemotionDue(voterId)`
    // mutation raft-retire-before-admit: replace condition with `isNamed(voterId)`
    if (!isVacant(voterId)) {
      return !isNamed(voterId) || (isDemotionDue(voterId) && checkQuorum())
          ? retireProcess(voterId)
          : null;
    }
    if (canAdmit(voterId)) {
      return admitProcess(log.getMembership(), voterId);
    }
    boolean lowersQuorum = state.getVoterIds().size() % 2 == 0;
    return isDemotionDue(voterId) && (lowersQuorum || checkQuorum())
        ? keepNonces(Memberships.demoteVoter(log.getMembership(), voterId))
        : null;
  }

  /**
   * Returns whether the responsive voters have just committed an empty entry, which this appends.
   * If that entry waits for a blocked disk, the absent voter's return commits it, unlike a
   * demotion.
   */
  private boolean checkQuorum() {
    if (quorumCheckIndex == 0) {
      quorumCheckIndex = emptyEntryAppender.getAsLong();
    }
    // mutation raft-blocked-disk-empty-entry: replace statement with `return true;`
    return log.getCommitIndex() >= quorumCheckIndex;
  }

  private Membership retireProcess(int voterId) {
    return Memberships.assignNonce(log.getMembership(), voterId, VACANT);
  }

  private Membership admitProcess(Membership membership, int voterId) {
    return Memberships.assignNonce(membership, voterId, peers.getNonce(voterId));
  }

  private Membership keepNonces(Membership target) {
    return Memberships.assignNonces(target, id -> Memberships.getNonce(log.getMembership(), id));
  }

  /** Returns whether the process of nodeId durably holds the log through the newest membership. */
  private boolean canAdmit(int nodeId) {
    Replicator replicator = peers.getReplicator(nodeId);
    long durableIndex = replicator == null ? log.getDurableIndex() : replicator.getMatchIndex();
    return isResponsive(nodeId)
        && durableIndex > 0
        && durableIndex >= log.getMembershipIndexAt(log.getLastIndex());
  }

  private boolean isDemotionDue(int voterId) {
    Replicator replicator = peers.getReplicator(voterId);
    // mutation raft-blocked-disk-quorum: delete `&& (!replicator.isResponsive() ||
    // !replicator.isDiskBlocked() || canCommitWithout(voterId))`
    // mutation raft-full-disk-early-demotion: delete `|| replicator.lacksSpaceForBacklog()`
    return replicator != null
        && (replicator.getAbsentTicks() >= state.options.demotionTicks()
            || replicator.lacksSpaceForBacklog())
        && state.getVoterIds().size() > MIN_VOTER_COUNT
        && (!replicator.isResponsive() || !replicator.isDiskBlocked() || canCommitWithout(voterId));
  }

  /** Beside another blocked disk, the group needs the slot of voterId if its disk returns first. */
  private boolean canCommitWithout(int voterId) {
    return !state.diskBlocked
        && peers.hasQuorum(retireProcess(voterId), replicator -> !replicator.isDiskBlocked());
  }

  private boolean isResponsive(int nodeId) {
    Replicator replicator = peers.getReplicator(nodeId);
    return replicator == null || replicator.isResponsive();
  }

  private boolean isVacant(int voterId) {
    return Memberships.getNonce(log.getMembership(), voterId) == VACANT;
  }

  private boolean isNamed(int voterId) {
    return !isVacant(voterId)
        && Memberships.getNonce(log.getMembership(), voterId) == peers.getNonce(voterId);
  }
}
