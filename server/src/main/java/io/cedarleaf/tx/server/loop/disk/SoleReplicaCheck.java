package io.cedarleaf.tx.server.loop.disk;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.mvcc.LoopStore;
import io.cedarleaf.tx.storage.wal.CorruptLogException;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.List;

/**
 * Refuses a log that lacks data of a group's only replica. It runs before the log is written, so a
 * later start succeeds if the cause was a transient read error.
 */
public record SoleReplicaCheck(LoopContext context, ReplicaMarks marks, KeyValueStore store)
    implements WriteAheadLog.RecoveryCheck {
  @Override
  public void checkLog(WriteAheadLog log) throws IOException {
    for (int group = 0; group < context.getShardMap().getGroupCount(); group++) {
      // mutation repair-only-log: replace `lacksData(log, group)` with `false`
      if (context.getIdentity().ownsGroup(group)
          && isSoleReplica(context, group)
          && !marks.hasMark(group, Kind.NEW)
          && lacksData(log, group)) {
        throw new CorruptLogException(
            ("%s, and group=%d has no other replica to repair it from; the log is unchanged, so"
                    + " start again if a read error may have been transient, or restore a backup")
                .formatted(log.getRecoveryProblem().orElse("the log lacks entries"), group));
      }
    }
  }

  private boolean lacksData(WriteAheadLog log, int group) throws IOException {
    if (log.hasTerm(group)) {
      return log.hasLostData(group, LoopStore.readCheckpoint(store, group));
    }
    // An empty disk may have got a stale map from a peer, and must run to learn the current one.
    return log.getRecoveryProblem().isPresent() || context.getMap().getNodesCount() == 1;
  }

  /** The learner or new voter of an unfinished move may lack commits. */
  public static boolean isSoleReplica(LoopContext context, int group) {
    return Sharding.getPlacement(context.getMap(), group)
        .getNodeIdsList()
        .equals(List.of(context.getNodeId()));
  }
}
