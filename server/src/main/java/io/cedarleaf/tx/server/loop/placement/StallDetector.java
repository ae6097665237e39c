package io.cedarleaf.tx.server.loop.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.Move;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.loop.verification.PromotionCheck;
import io.cedarleaf.tx.server.proto.StalledTarget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the targets of moves that have made no progress for the rebuild delay: learners that
 * receive neither a snapshot nor entries, and voters that answer no comparison.
 */
final class StallDetector {
  private static final long MIN_STALL_NANOS = Duration.ofSeconds(30).toNanos();

  /** A change of any component restarts the timeout. */
  private record WaitKey(StalledTarget target, long term, long progressCount) {}

  private final LoopContext context;
  private Map<WaitKey, Long> startNanosByKey = Map.of();

  StallDetector(LoopContext context) {
    this.context = context;
  }

  /** Call it periodically, with all replicas of the loop. */
  List<StalledTarget> findStalledTargets(Collection<ReplicaDriver> replicas) {
    long rebuildDelayMillis = context.getMap().getMoveSettings().getRebuildDelayMillis();
    long timeoutNanos = Math.max(MIN_STALL_NANOS, MILLISECONDS.toNanos(rebuildDelayMillis));
    Map<WaitKey, Long> currentStartNanosByKey = new HashMap<>();
    List<StalledTarget> stalledTargets = new ArrayList<>();
    for (ReplicaDriver replica : replicas) {
      for (WaitKey key : listWaits(replica)) {
        // A delay of the sender suspends the timeout. It must not restart it, because each retry
        // of a failed transfer can have one.
        long nowNanos =
            context.getNowNanos()
                - replica.getPeerReports().getSenderDelayNanos(key.target().getNodeId());
        long startNanos = startNanosByKey.getOrDefault(key, nowNanos);
        currentStartNanosByKey.put(key, startNanos);
        if (nowNanos - startNanos >= timeoutNanos) {
          stalledTargets.add(key.target());
        }
      }
    }
    startNanosByKey = currentStartNanosByKey;
    return stalledTargets;
  }

  private List<WaitKey> listWaits(ReplicaDriver replica) {
    Move move = Sharding.getPlacement(context.getMap(), replica.getGroup()).getMove();
    if (!replica.getRaft().isLeader() || !replica.isRunning() || replica.isQuarantined()) {
      return List.of();
    }
    PromotionCheck check = replica.getComparison().promotionCheck;
    List<WaitKey> waits = new ArrayList<>();
    for (int nodeId : move.getTargetNodeIdsList()) {
      StalledTarget target =
          StalledTarget.newBuilder()
              .setGroup(replica.getGroup())
              .setEpoch(move.getEpoch())
              .setNodeId(nodeId)
              .build();
      if (replica.isLearner(nodeId) && !replica.getRaft().isCaughtUp(nodeId)) {
        long progressCount = replica.getPeerReports().getProgressCount(nodeId);
        waits.add(new WaitKey(target, replica.getTerm(), progressCount));
      } else if (check.belongsTo(replica.getTerm(), move.getEpoch())
          && !check.isFinished()
          && check.hasMissedDigests(nodeId)) {
        waits.add(new WaitKey(target, replica.getTerm(), /* progressCount= */ -1));
      }
    }
    return waits;
  }
}
