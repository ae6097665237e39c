package io.cedarleaf.tx.server.loop.verification;

import io.cedarleaf.tx.server.proto.ComparisonRound;
import io.cedarleaf.tx.server.proto.ComparisonVerdict;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * A leader's wait for a comparison pass that begins after a move's learner has caught up. The
 * learner is a copy of one voter, so without that pass one wrong row would gain a majority.
 */
public final class PromotionCheck {
  /**
   * A voter that still reports, but sends no digest for this long, has failed and must not block
   * its replacement. A silent one is demoted sooner.
   */
  private static final long PROGRESS_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * After a timeout, this many rounds compare one slice each, in case the larger round was too
   * slow. A whole pass at that rate may be slower than the writes.
   */
  private static final int SINGLE_SLICE_ROUND_COUNT = 256;

  private final long term;
  private final long moveEpoch;

  /** For each voter without a digest, the start of the first round that it has missed in a row. */
  private final Map<Integer, Long> missingSinceNanosByNodeId = new HashMap<>();

  private long lastTimeoutNanos;
  private boolean hasMismatch;
  private int remainingSingleSliceRounds;
  private boolean passStarted;
  private boolean finished;
  private boolean timedOut;
  private boolean includesLearners;
  private long lastProgressNanos;
  private long lastRoundSequence;

  public PromotionCheck(long term, long moveEpoch, long nowNanos) {
    this.term = term;
    this.moveEpoch = moveEpoch;
    lastProgressNanos = nowNanos;
  }

  public boolean belongsTo(long currentTerm, long currentEpoch) {
    return term == currentTerm && moveEpoch == currentEpoch;
  }

  public boolean isPending(long currentTerm) {
    return term == currentTerm && !finished && !timedOut;
  }

  public boolean isFinished() {
    return finished;
  }

  public boolean hasPassStarted() {
    return passStarted;
  }

  public long getLastRoundSequence() {
    return lastRoundSequence;
  }

  public void reportRoundStarted(ComparisonRound round) {
    lastRoundSequence = round.getSequence();
    passStarted |= round.getStart().equals(SlicePosition.getDefaultInstance());
  }

  /** Without a whole pass, only a voter that has failed to send digests may be removed. */
  public boolean permitsRemoval(int nodeId) {
    // mutation membership-removal-timeout: replace `finished` with `finished || timedOut`
    return finished || hasMissedDigests(nodeId);
  }

  /** Returns whether nodeId has sent no digest for PROGRESS_TIMEOUT_NANOS, nor since. */
  public boolean hasMissedDigests(int nodeId) {
    Long missingSinceNanos = missingSinceNanosByNodeId.get(nodeId);
    return missingSinceNanos != null
        && lastTimeoutNanos - missingSinceNanos >= PROGRESS_TIMEOUT_NANOS;
  }

  /** Returns whether a round has found a mismatch, or a recent one has timed out. */
  public boolean needsSingleSlices() {
    return hasMismatch || remainingSingleSliceRounds > 0;
  }

  public void reportMismatch() {
    hasMismatch = true;
  }

  public void reportTimeout(Set<Integer> missingIds, long roundStartNanos, long nowNanos) {
    timedOut = nowNanos - lastProgressNanos >= PROGRESS_TIMEOUT_NANOS;
    remainingSingleSliceRounds = SINGLE_SLICE_ROUND_COUNT;
    lastTimeoutNanos = nowNanos;
    missingSinceNanosByNodeId.keySet().retainAll(missingIds);
    missingIds.forEach(nodeId -> missingSinceNanosByNodeId.putIfAbsent(nodeId, roundStartNanos));
  }

  /** All voters have sent a digest, or a demoted one explains the missing digests. */
  public void restartTimeout(long nowNanos) {
    timedOut = false;
    missingSinceNanosByNodeId.clear();
    lastProgressNanos = nowNanos;
  }

  /** Waits, once, for another pass, in which the promoted learners send digests too. */
  public void includeLearners(long nowNanos) {
    if (!includesLearners) {
      includesLearners = true;
      passStarted = false;
      finished = false;
      timedOut = false;
      hasMismatch = false;
      remainingSingleSliceRounds = 0;
      lastProgressNanos = nowNanos;
    }
  }

  public void reportVerdict(ComparisonVerdict verdict) {
    // mutation membership-check-regains-rate: delete statement
    remainingSingleSliceRounds = Math.max(0, remainingSingleSliceRounds - 1);
    if (!verdict.hasNext()) {
      finished = passStarted && !verdict.getLacksMajority() && verdict.getDivergedIdsCount() == 0;
      passStarted = false;
    }
  }
}
