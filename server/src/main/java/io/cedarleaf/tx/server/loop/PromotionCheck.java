package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.server.proto.ComparisonRound;
import io.cedarleaf.tx.server.proto.ComparisonVerdict;
import io.cedarleaf.tx.storage.proto.SlicePosition;

/**
 * A leader's wait for a comparison pass that begins after a move's learner has caught up. The
 * learner is a copy of one voter, so without that pass one wrong row would gain a majority.
 */
final class PromotionCheck {
  /** A voter that misses this many rounds in a row has failed, and must not block its move. */
  private static final int MAX_TIMEOUT_COUNT = 3;

  private final long term;
  private final long moveEpoch;
  private boolean passStarted;
  private boolean passed;
  private int timeoutCount;

  PromotionCheck(long term, long moveEpoch) {
    this.term = term;
    this.moveEpoch = moveEpoch;
  }

  boolean belongsTo(long currentTerm, long currentEpoch) {
    return term == currentTerm && moveEpoch == currentEpoch;
  }

  boolean isPending(long currentTerm) {
    return term == currentTerm && !passed && timeoutCount < MAX_TIMEOUT_COUNT;
  }

  void reportRoundStarted(ComparisonRound round) {
    passStarted |= round.getStart().equals(SlicePosition.getDefaultInstance());
  }

  void reportTimeout() {
    timeoutCount++;
  }

  void reportVerdict(ComparisonVerdict verdict) {
    timeoutCount = 0;
    if (!verdict.hasNext()) {
      passed = passStarted && !verdict.getLacksMajority() && verdict.getDivergedIdsCount() == 0;
      passStarted = false;
    }
  }
}
