package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.DiskEvidence.Decision;
import io.cedarleaf.tx.raft.VoterState.Added;
import io.cedarleaf.tx.raft.VoterState.Admitted;
import io.cedarleaf.tx.raft.VoterState.Lost;
import io.cedarleaf.tx.raft.VoterState.Recovering;
import io.cedarleaf.tx.raft.VoterState.Superseded;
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
  private VoterState state = RECOVERING;
  private long term;
  private boolean diskTrusted;
  private boolean unverified;
  private boolean relocated;
  private boolean wasAdmitted;
  // The index of the last membership that admitted this process in this generation, or 0.
  private long admissionIndex;
  // The end of a candidate's log whose membership does not admit this process.
  private LogPosition unnamedPosition = LogPosition.getDefaultInstance();

  VoterTracker(int nodeId, long nonce, RaftLog log) {
    this.nodeId = nodeId;
    this.nonce = nonce;
    this.log = log;
  }

  VoterState getState() {
    return state;
  }

  boolean isDiskTrusted() {
    return diskTrusted;
  }

  boolean wasAdmitted() {
    return wasAdmitted;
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

  DiskEvidence getEvidence() {
    return DiskEvidence.derive(isLost(), relocated, unverified, diskTrusted || !isRecovering());
  }

  void markLost() {
    state = new Lost();
  }

  /** Lasts until the next admission. */
  void markUnverified() {
    unverified = true;
  }

  /** Lasts until the next admission. */
  void markRelocated() {
    relocated = true;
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
   * Records an operator's declaration, which only a recovery's plan uses. It ends with the next
   * admission, so an admitted process, which would keep it for ever, ignores it.
   */
  void trustDisk() {
    // mutation recovery-admitted-trust: delete `&& isRecovering()`
    diskTrusted = getEvidence().permits(Decision.OPERATOR_TRUST) && isRecovering();
  }

  /** An admission ends with its generation, since its index belongs to that generation's log. */
  void observeTerm(long newTerm) {
    if (Generations.isEarlier(term, newTerm)) {
      admissionIndex = 0;
      revokeAdmission();
    }
    term = newTerm;
  }

  /**
   * Without a leader, only a candidate can tell this process that it is no longer admitted, as
   * after a demotion.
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
    // A recovery names a process before that holds any membership that lists its node.
    boolean mayBeNamedByRecovery =
        request.getRequiresAllVoters()
            && Generations.isEarlier(log.getTermAt(log.getLastIndex()), term);
    if (namedNonce == Memberships.VACANT
        || (mayBeNamedByRecovery && (log.getLastIndex() > 0 || namedNonce == nonce))) {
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
        diskTrusted = false;
        unverified = false;
        relocated = false;
        wasAdmitted = true;
        admissionIndex = log.getMembershipIndexAt(log.getCommitIndex());
      }
    } else if (hasSuccessor(nodeId, nonce, admissionIndex)) {
      markSuperseded();
    } else {
      revokeAdmission();
    }
  }

  /** Returns whether another process was admitted in place of the sender of message. */
  boolean isSenderSuperseded(RaftMessage message) {
    // mutation raft-abandoned-log-supersedes: delete `&&
    // Generations.isSame(log.getTermAt(log.getCommitIndex()), message.getTerm())`
    return Memberships.getNonce(log.getMembership(), message.getSourceId()) != message.getNonce()
        && Generations.isSame(log.getTermAt(log.getCommitIndex()), message.getTerm())
        && hasSuccessor(message.getSourceId(), message.getNonce(), message.getAdmissionIndex());
  }

  void encodeSender(HeaderEncoder header) {
    header.sourceId(nodeId).nonce(nonce).admissionIndex(admissionIndex);
    header.flags().clear().recovering(isRecovering()).lost(isLost());
  }

  private void revokeAdmission() {
    if (state instanceof Admitted) {
      state = RECOVERING;
    }
  }

  private boolean holdsCommittedAdmission() {
    long index = log.getMembershipIndexAt(log.getCommitIndex());
    return isAdmittedBy(log.getMembershipAt(index))
        && Generations.isSame(log.getTermAt(log.getCommitIndex()), term)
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
