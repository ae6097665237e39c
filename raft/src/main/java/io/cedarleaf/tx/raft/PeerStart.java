package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.AppendRequest;
import io.cedarleaf.tx.raft.proto.RecoveryPoint;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of one peer's newest start and of its recovery.
 *
 * <p>Nonces have no order, so epochs order the starts. The leader begins a new epoch when it adopts
 * a nonce. Another nonce that echoes this or a later epoch was running after the adopted one had
 * started, and is therefore newer.
 */
final class PeerStart {
  private final RaftLog log;
  private final LongSupplier epochSource;
  private @Nullable Long nonce;
  private long adoptionEpoch;
  private long epoch;
  private boolean recovered;
  private long recoveryIndex;
  // The commit index from which the peer may be told recoveryIndex.
  private long requiredCommitIndex;
  private boolean recoveryAnnounced;

  /** epochSource increases across all peers, so that a removed and re-added peer reuses none. */
  PeerStart(RaftLog log, LongSupplier epochSource) {
    this.log = log;
    this.epochSource = epochSource;
    advanceEpoch();
    adoptionEpoch = epoch;
  }

  boolean hasNonce(long otherNonce) {
    return nonce != null && nonce == otherNonce;
  }

  boolean isCurrentEpoch(long otherEpoch) {
    return otherEpoch == epoch;
  }

  /** Returns whether an unknown nonce that echoes otherEpoch is newer than the adopted one. */
  boolean provesNewerStart(long otherEpoch) {
    return otherEpoch >= adoptionEpoch;
  }

  void advanceEpoch() {
    epoch = epochSource.getAsLong();
  }

  void adoptNonce(long newNonce) {
    nonce = newNonce;
    advanceEpoch();
    adoptionEpoch = epoch;
    recovered = false;
    recoveryIndex = 0;
    requiredCommitIndex = 0;
    recoveryAnnounced = false;
  }

  /** Lets the peer recover at index, once the others have committed requiredCommitIndex. */
  void setRecoveryPoint(long index, long requiredCommitIndex) {
    recoveryIndex = index;
    this.requiredCommitIndex = requiredCommitIndex;
  }

  void markRecovered() {
    recovered = true;
  }

  boolean isRecovered() {
    return recovered;
  }

  /** Returns whether the peer cannot count toward a majority before the others commit an entry. */
  boolean isBlocked() {
    return !recovered && log.getCommitIndex() < requiredCommitIndex;
  }

  /**
   * Returns whether a peer with matchIndex has all it needs from the leader, but still recovers.
   */
  boolean isAwaitingTerms(long matchIndex) {
    return hasRecoveryPoint() && matchIndex >= recoveryIndex;
  }

  /** Returns true once, when the recovery point becomes available. */
  boolean takeRecoveryAnnouncement() {
    boolean due = hasRecoveryPoint() && !recoveryAnnounced;
    recoveryAnnounced |= due;
    return due;
  }

  void fillAppendRequest(AppendRequest.Builder request) {
    request.setEpoch(epoch);
    if (nonce != null && hasRecoveryPoint()) {
      request.setRecoveryPoint(RecoveryPoint.newBuilder().setNonce(nonce).setIndex(recoveryIndex));
    }
  }

  private boolean hasRecoveryPoint() {
    return !recovered && recoveryIndex > 0 && !isBlocked();
  }
}
