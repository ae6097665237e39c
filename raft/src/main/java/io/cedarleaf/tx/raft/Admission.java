package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.ReplicaProcess.Trust;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.VoteRequest;
import io.cedarleaf.tx.raft.sbe.HeaderEncoder;

/** What this process knows of its own slot, and of the processes that others have replaced. */
final class Admission {
  private final int nodeId;
  private final RaftLog log;
  private ReplicaProcess process;
  private boolean recovering = true;
  private boolean lost;
  private boolean addedEmpty;
  private boolean superseded;
  private long admissionIndex;
  private long lastIndexWhenTrusted;
  // The end of a candidate's log whose membership does not name this process.
  private LogPosition unnamedPosition = LogPosition.getDefaultInstance();

  Admission(int nodeId, long nonce, RaftLog log) {
    this.nodeId = nodeId;
    this.log = log;
    process = new ReplicaProcess(nonce, Trust.NONE);
  }

  ReplicaProcess getProcess() {
    return process;
  }

  boolean isRecovering() {
    return recovering;
  }

  boolean isLost() {
    return lost;
  }

  boolean isSuperseded() {
    return superseded;
  }

  void markLost() {
    lost = true;
  }

  void markAddedEmpty() {
    addedEmpty = true;
  }

  void markSuperseded() {
    superseded = true;
  }

  /** Makes this process count for its node until it is admitted. */
  void markTrusted(boolean acceptsDataLoss) {
    Trust trust = acceptsDataLoss ? Trust.DATA_LOSS_ACCEPTED : Trust.CURRENT_DISK;
    process = new ReplicaProcess(process.nonce(), trust);
    lastIndexWhenTrusted = log.getLastIndex();
    lost = false;
  }

  /** Without a leader, only a candidate can tell a demoted voter that it no longer counts. */
  void observeVoteRequest(VoteRequest request) {
    if (request.getTargetNonce() != process.nonce()
        && log.compareWith(request.getLastPosition()) < 0) {
      unnamedPosition = request.getLastPosition();
      recovering = true;
    }
  }

  /**
   * A process is admitted only once it durably holds a membership that lists its node. So if the
   * candidate, whose log is no older, names one and this log lacks that entry, the disk was
   * replaced.
   */
  void detectLostLog(VoteRequest request) {
    // An interrupted snapshot install erases the membership that precedes the log.
    boolean knowsMembership =
        log.getBaseIndex() == 0 || log.getMembershipIndexAt(log.getLastIndex()) > 0;
    lost |=
        knowsMembership
            && request.getTargetNonce() != Memberships.VACANT
            && !process.isTrusted()
            && !Memberships.getMemberIds(log.getMembership()).contains(nodeId);
    // A leader may have refilled that entry since, without the later ones.
    lost |=
        addedEmpty
            && admissionIndex == 0
            && !process.isTrusted()
            && request.getTargetNonce() != Memberships.VACANT
            && request.getTargetNonce() != process.nonce();
  }

  /** Follows the memberships in the log. */
  void update() {
    if (!isAdmittedBy(log.getMembership())) {
      recovering = true;
      superseded |= hasSuccessor(nodeId, process.nonce(), admissionIndex);
      if (process.isTrusted()
          && log.getCommitIndex() > lastIndexWhenTrusted
          && log.getMembership().getDemotedIdsCount() == 0
          && log.getMembership().getLearnerIdsList().contains(nodeId)) {
        // The group commits without this learner, which must not count for a later vacant slot.
        process = new ReplicaProcess(process.nonce(), Trust.NONE);
      }
    } else if (recovering && holdsCommittedAdmission()) {
      recovering = false;
      lost = false;
      process = new ReplicaProcess(process.nonce(), Trust.NONE);
      admissionIndex = log.getMembershipIndexAt(log.getCommitIndex());
    }
  }

  /** Returns whether another process was admitted in place of the sender of message. */
  boolean isSenderSuperseded(RaftMessage message) {
    return Memberships.getNonce(log.getMembership(), message.getSourceId()) != message.getNonce()
        && hasSuccessor(message.getSourceId(), message.getNonce(), message.getAdmissionIndex());
  }

  void encodeSender(HeaderEncoder header) {
    header.sourceId(nodeId).nonce(process.nonce()).admissionIndex(admissionIndex);
    header
        .flags()
        .clear()
        .recovering(recovering)
        .lost(lost)
        .trusted(process.isTrusted())
        .dataLossAccepted(process.trust() == Trust.DATA_LOSS_ACCEPTED);
  }

  private boolean holdsCommittedAdmission() {
    long index = log.getMembershipIndexAt(log.getCommitIndex());
    return isAdmittedBy(log.getMembershipAt(index))
        && log.getDurableIndex() >= index
        && log.getWrites().isHardStateDurable()
        && log.compareWith(unnamedPosition) >= 0;
  }

  private boolean isAdmittedBy(Membership membership) {
    return Memberships.getNonce(membership, nodeId) == process.nonce()
        && !membership.getRequiresAllVoters();
  }

  /** Returns whether a committed membership after namedIndex names another nonce for voterId. */
  private boolean hasSuccessor(int voterId, long nonce, long namedIndex) {
    long index = log.getMembershipIndexAt(log.getCommitIndex());
    long namedNonce = Memberships.getNonce(log.getMembershipAt(index), voterId);
    return namedIndex > 0
        && index > namedIndex
        && namedNonce != Memberships.VACANT
        && namedNonce != nonce;
  }
}
