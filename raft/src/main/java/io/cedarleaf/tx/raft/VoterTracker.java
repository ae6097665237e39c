package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.ReplicaProcess.Trust;
import io.cedarleaf.tx.raft.VoterState.Added;
import io.cedarleaf.tx.raft.VoterState.Admitted;
import io.cedarleaf.tx.raft.VoterState.Lost;
import io.cedarleaf.tx.raft.VoterState.Recovering;
import io.cedarleaf.tx.raft.VoterState.Superseded;
import io.cedarleaf.tx.raft.VoterState.Trusted;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.VoteRequest;
import io.cedarleaf.tx.raft.sbe.HeaderEncoder;

/**
 * Derives this process's {@link VoterState} from its log and from messages, and recognizes the
 * processes that others have replaced.
 */
final class VoterTracker {
  private static final VoterState RECOVERING = new Recovering();

  private final int nodeId;
  private final long nonce;
  private final RaftLog log;
  private final ReplicaProcess untrustedProcess;
  // mutation raft-recovering-state: replace `RECOVERING` with `new Trusted(Trust.CURRENT_DISK, 0,
  // RECOVERING)`
  private VoterState state = RECOVERING;
  // The index of the last membership that admitted this process, or 0.
  private long admissionIndex;
  // The end of a candidate's log whose membership does not admit this process.
  private LogPosition unnamedPosition = LogPosition.getDefaultInstance();

  VoterTracker(int nodeId, long nonce, RaftLog log) {
    this.nodeId = nodeId;
    this.nonce = nonce;
    this.log = log;
    untrustedProcess = new ReplicaProcess(nonce, Trust.NONE);
  }

  VoterState getState() {
    return state;
  }

  ReplicaProcess getProcess() {
    return state instanceof Trusted trusted
        ? new ReplicaProcess(nonce, trusted.trust())
        : untrustedProcess;
  }

  boolean isRecovering() {
    return !(state instanceof Admitted);
  }

  boolean isLost() {
    return state instanceof Lost || (state instanceof Superseded(boolean wasLost) && wasLost);
  }

  boolean isSuperseded() {
    return state instanceof Superseded;
  }

  void markLost() {
    state = new Lost(/* isOldCopy= */ false);
  }

  /** From the second start of a copy on, the hard state has already made it lost. */
  void markOldCopy() {
    state = new Lost(/* isOldCopy= */ !(state instanceof Added));
  }

  /**
   * A group must survive one restart from an old copy while a demoted voter is down. The other one
   * of two voters holds every commit if it is still admitted.
   */
  void acceptOldCopyBesideAdmittedVoter(RaftMessage message) {
    VoteRequest request = message.getControl().getVoteRequest();
    if (state instanceof Lost(boolean isOldCopy)
        && isOldCopy
        && !message.isRecovering()
        && request.getVoterCount() == 2
        && request.getTargetNonce() != Memberships.VACANT) {
      state = RECOVERING;
    }
  }

  void markAddedEmpty() {
    if (state instanceof Recovering) {
      // mutation raft-added-empty: delete statement
      state = new Added();
    }
  }

  void markSuperseded() {
    state = new Superseded(isLost());
  }

  /**
   * Makes this process count for its node until it is admitted. An earlier accepted data loss stays
   * in effect, because the process still lacks that data.
   */
  void markTrusted(boolean acceptsDataLoss) {
    boolean wasAccepted = getProcess().trust() == Trust.DATA_LOSS_ACCEPTED;
    // mutation raft-accepted-loss-plain-trust: delete `|| wasAccepted`
    Trust trust = acceptsDataLoss || wasAccepted ? Trust.DATA_LOSS_ACCEPTED : Trust.CURRENT_DISK;
    long lastIndex = log.getLastIndex();
    state =
        switch (state) {
          case Recovering _, Lost _ -> new Trusted(trust, lastIndex, RECOVERING);
          case Added added -> new Trusted(trust, lastIndex, added);
          case Trusted trusted -> new Trusted(trust, lastIndex, trusted.fallback());
          case Admitted _, Superseded _ -> state;
        };
  }

  /**
   * Without a leader, only a candidate can tell this process that it is no longer admitted, as
   * after a demotion. An operator can then trust it.
   */
  void observeVoteRequest(VoteRequest request) {
    // mutation raft-all-voter-revokes-admission: delete `&& !request.getRequiresAllVoters()`
    boolean isAdmitted = request.getTargetNonce() == nonce && !request.getRequiresAllVoters();
    if (!isAdmitted && log.compareWith(request.getLastPosition()) < 0) {
      unnamedPosition = request.getLastPosition();
      revokeAdmission();
    }
  }

  /**
   * A process is admitted only once it durably holds a membership that lists its node. So if the
   * candidate, whose log is no older, names one and this log lacks that entry, the disk was
   * replaced. electionMembership still lists a node whose removal may be uncommitted.
   */
  void detectLostLog(VoteRequest request, Membership electionMembership) {
    long namedNonce = request.getTargetNonce();
    if (namedNonce == Memberships.VACANT || state instanceof Trusted) {
      return;
    }
    // An interrupted snapshot install erases the membership that precedes the log.
    boolean knowsMembership =
        log.getBaseIndex() == 0 || log.getMembershipIndexAt(log.getLastIndex()) > 0;
    boolean isListed = Memberships.getMemberIds(electionMembership).contains(nodeId);
    // A leader may have refilled that entry since, without the later ones.
    boolean hasPredecessor = state instanceof Added && namedNonce != nonce;
    // mutation raft-old-copy-of-two: replace `log.compareWith(request.getAcknowledgedPosition()) <
    // 0` with `false`
    boolean isOldCopy =
        namedNonce != nonce
            && (log.compareWith(request.getAcknowledgedPosition()) < 0 || lacksRetirement(request));
    // mutation raft-erased-new-voter: replace `(knowsMembership && !isListed)` with `!isListed`
    if ((knowsMembership && !isListed) || hasPredecessor || isOldCopy) {
      markLost();
    }
  }

  /**
   * Returns whether this log names a process of its node that the candidate's log has replaced,
   * although the successor must have held the entry that retired it. An all-voter election retires
   * nobody, and its entry is marked only among three or more voters. An even number of voters is
   * exempt, because it tolerates more old copies than lost replicas.
   */
  private boolean lacksRetirement(VoteRequest request) {
    Membership membership = log.getMembership();
    long storedNonce = Memberships.getNonce(membership, nodeId);
    // mutation raft-old-copy-before-admission: replace `storedNonce != Memberships.VACANT` with
    // `storedNonce == nonce`
    return storedNonce != Memberships.VACANT
        && storedNonce != request.getTargetNonce()
        && log.compareWith(request.getLastPosition()) < 0
        && membership.getVoterIdsCount() > 2
        && !membership.getRequiresAllVoters()
        && request.getVoterCount() > 2
        && request.getVoterCount() % 2 == 1
        && !request.getRequiresAllVoters();
  }

  /** Follows the memberships in the log. */
  void update() {
    if (isSuperseded()) {
      return;
    }
    if (isAdmittedBy(log.getMembership())) {
      if (isLost() && holdsCommittedAdmission()) {
        // It has recovered once the hard state no longer says that it is lost.
        state = RECOVERING;
      } else if (isRecovering() && holdsCommittedAdmission()) {
        state = new Admitted();
        admissionIndex = log.getMembershipIndexAt(log.getCommitIndex());
      }
    } else if (hasSuccessor(nodeId, nonce, admissionIndex)) {
      markSuperseded();
    } else if (state instanceof Trusted trusted && isBypassedLearner(trusted)) {
      state = trusted.fallback();
    } else {
      revokeAdmission();
    }
  }

  /** Returns whether another process was admitted in place of the sender of message. */
  boolean isSenderSuperseded(RaftMessage message) {
    return Memberships.getNonce(log.getMembership(), message.getSourceId()) != message.getNonce()
        && hasSuccessor(message.getSourceId(), message.getNonce(), message.getAdmissionIndex());
  }

  /**
   * Returns whether the term of message shows an accepted data loss after this log's last commit.
   * The sender's admission index may then belong to another log. The term skip may have started
   * below this log's term, so half of it suffices.
   */
  boolean mayBeAbandonedBy(RaftMessage message) {
    return message.getTerm() - log.getTermAt(log.getCommitIndex())
        > Election.DATA_LOSS_TERM_INCREMENT / 2;
  }

  void encodeSender(HeaderEncoder header) {
    ReplicaProcess process = getProcess();
    header.sourceId(nodeId).nonce(nonce).admissionIndex(admissionIndex);
    header
        .flags()
        .clear()
        .recovering(isRecovering())
        .lost(isLost())
        .trusted(process.isTrusted())
        .dataLossAccepted(process.trust() == Trust.DATA_LOSS_ACCEPTED);
  }

  private void revokeAdmission() {
    if (state instanceof Admitted) {
      state = RECOVERING;
    }
  }

  /** A learner without which the group commits must not count for a later vacant slot. */
  private boolean isBypassedLearner(Trusted trusted) {
    return log.getCommitIndex() > trusted.lastIndex()
        && log.getMembership().getDemotedIdsCount() == 0
        && log.getMembership().getLearnerIdsList().contains(nodeId);
  }

  private boolean holdsCommittedAdmission() {
    long index = log.getMembershipIndexAt(log.getCommitIndex());
    return isAdmittedBy(log.getMembershipAt(index))
        && log.getDurableIndex() >= index
        && log.getWrites().isHardStateDurable()
        && log.compareWith(unnamedPosition) >= 0;
  }

  private boolean isAdmittedBy(Membership membership) {
    // mutation raft-own-admission: replace `Memberships.getNonce(membership, nodeId) == nonce` with
    // `Memberships.getNonce(membership, nodeId) != Memberships.VACANT`
    return Memberships.getNonce(membership, nodeId) == nonce && !membership.getRequiresAllVoters();
  }

  /** Returns whether a committed membership after namedIndex replaces voterNonce of voterId. */
  private boolean hasSuccessor(int voterId, long voterNonce, long namedIndex) {
    long index = log.getMembershipIndexAt(log.getCommitIndex());
    long namedNonce = Memberships.getNonce(log.getMembershipAt(index), voterId);
    return namedIndex > 0
        && index > namedIndex
        && namedNonce != Memberships.VACANT
        && namedNonce != voterNonce;
  }
}
