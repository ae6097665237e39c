package io.cedarleaf.tx.server.loop.replica;

import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import io.cedarleaf.tx.server.proto.ReplicaReport;
import io.cedarleaf.tx.transaction.TransactionService;
import java.util.Map;
import java.util.function.BiPredicate;

/** Passes ticks and received records to the Raft replicas of a loop. */
public record RaftComponent(
    TickTimer timer,
    Map<Integer, ReplicaDriver> replicasByGroup,
    TransactionService transactions,
    BiPredicate<ReplicaDriver, RaftMessage> dropsMessage)
    implements LoopComponent {
  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addHandler(RecordKind.RAFT, new RaftRecordHandler(replicasByGroup, dropsMessage));
    handlers.addListener(RecordKind.REPLICA_REPORT, ReplicaReport.parser(), this::receiveReport);
  }

  @Override
  public void tick(long tickNumber) {
    long skippedTickCount = timer.getSkippedTickCount();
    for (ReplicaDriver replica : replicasByGroup.values()) {
      // mutation raft-demotion-skipped-ticks: replace `skippedTickCount` with `0`
      replica.getRaft().reportSkippedTicks(skippedTickCount);
      replica.getRaft().tick(tickNumber);
      transactions.setBlockedByDataLoss(replica.getGroup(), replica.isBlockedByDataLoss());
      replica.markRaftChanged();
    }
  }

  private void receiveReport(int originId, int group, ReplicaReport report) {
    ReplicaDriver replica = replicasByGroup.get(group);
    if (replica != null) {
      replica.receiveReport(originId, report);
    }
  }
}
