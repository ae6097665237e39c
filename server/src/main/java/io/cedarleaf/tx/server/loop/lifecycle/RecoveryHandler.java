package io.cedarleaf.tx.server.loop.lifecycle;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.raft.Memberships;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs an operator's recovery requests on the replicas of one loop. */
public final class RecoveryHandler implements LoopComponent {
  /** Exceeds the timeout of Raft's coordinator, which starts anew after a replica's reload. */
  private static final long TIMEOUT_NANOS = Duration.ofMillis(8_500).toNanos();

  private record Call(
      List<GroupTask> tasks, long startNanos, Consumer<List<GroupRecovery>> callback) {}

  private final LoopContext context;
  private final ReplicaSet replicaSet;
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private final List<Call> calls = new ArrayList<>();

  /** The replicas that are reading their values, to give up the damaged ones. */
  private final Map<Integer, ReplicaDriver> repairingReplicas = new HashMap<>();

  public RecoveryHandler(
      LoopContext context, ReplicaSet replicaSet, Map<Integer, ReplicaDriver> replicasByGroup) {
    this.context = context;
    this.replicaSet = replicaSet;
    this.replicasByGroup = replicasByGroup;
  }

  /** callback gets a result for each group of request that has a replica on this loop. */
  public void startRecovery(RecoveryRequest request, Consumer<List<GroupRecovery>> callback) {
    List<GroupTask> tasks =
        replicaSet.listGroups().stream()
            .filter(
                group -> request.getGroupsCount() == 0 || request.getGroupsList().contains(group))
            .map(group -> new GroupTask(group, request))
            .toList();
    tasks.forEach(GroupTask::trustRowsIfKept);
    tasks.forEach(GroupTask::advanceTask);
    calls.add(new Call(tasks, context.getNowNanos(), callback));
  }

  @Override
  public void tick(long tickNumber) {
    if (calls.isEmpty() && repairingReplicas.isEmpty()) {
      return;
    }
    // An erasure drops the callback of the repair.
    repairingReplicas
        .values()
        .removeIf(replica -> replica.isClosed() || replica.getRaft().getStoreState().isErased());
    for (Call call : List.copyOf(calls)) {
      call.tasks().forEach(GroupTask::advanceTask);
      if (call.tasks().stream().allMatch(task -> task.finished)
          || context.getNowNanos() - call.startNanos() >= TIMEOUT_NANOS) {
        calls.remove(call);
        call.callback().accept(call.tasks().stream().map(task -> task.result).toList());
      }
    }
  }

  private static boolean lacksRepairSource(ReplicaDriver replica) {
    int leaderId = replica.getLeaderId();
    return replica.isDamaged()
        && !replica.getRaft().getStoreState().isErased()
        && (leaderId == Memberships.NO_NODE || replica.getSalvager().blocksSnapshotFrom(leaderId));
  }

  private void discardDamagedValues(ReplicaDriver replica) {
    if (repairingReplicas.putIfAbsent(replica.getGroup(), replica) != null) {
      return;
    }
    replica
        .getStore()
        .getLostValues()
        .discardDamagedValues(
            () -> {
              repairingReplicas.remove(replica.getGroup(), replica);
              if (!replica.isClosed() && lacksRepairSource(replica)) {
                replicaSet.reloadDamagedReplica(replica);
              }
            });
  }

  private final class GroupTask {
    private final int group;
    private final RecoveryRequest request;
    private @Nullable ReplicaDriver coordinator;
    private boolean mayDiscardValues;
    private boolean finished;
    private GroupRecovery result;

    GroupTask(int group, RecoveryRequest request) {
      this.group = group;
      this.request = request;
      // mutation repair-trust-damaged: delete `acceptsLoss() &&`
      mayDiscardValues =
          acceptsLoss() && !request.getLostNodeIdsList().contains(context.getNodeId());
      result =
          GroupRecovery.newBuilder().setGroup(group).setSourceNodeId(Memberships.NO_NODE).build();
    }

    void trustRowsIfKept() {
      ReplicaDriver replica = replicasByGroup.get(group);
      // mutation repair-trust-inconsistent: replace condition with `replica != null &&
      // replica.getHealth().isInconsistent()`
      if (acceptsLoss()
          && request.hasKeepNodeId()
          && request.getKeepNodeId() == context.getNodeId()
          && replica != null
          && replica.getHealth().isInconsistent()) {
        replica.getComparison().trustRows();
        replica.markRaftChanged();
      }
    }

    void advanceTask() {
      ReplicaDriver replica = replicasByGroup.get(group);
      if (finished || replica == null) {
        return;
      }
      if (mayDiscardValues && lacksRepairSource(replica)) {
        mayDiscardValues = false;
        discardDamagedValues(replica);
      }
      if (!repairingReplicas.containsKey(group) && !replica.equals(coordinator)) {
        coordinator = replica;
        long epochSeconds = MICROSECONDS.toSeconds(context.getEpochMicros());
        replica.getRaft().startRecovery(request, epochSeconds, this::finishTask);
      }
    }

    private boolean acceptsLoss() {
      return request.getAcceptDataLoss() && !request.getDryRun();
    }

    private void finishTask(GroupRecovery recovery) {
      // A running repair will change the outcome, and its reload starts another coordinator.
      if (!repairingReplicas.containsKey(group)) {
        finished = true;
        result = recovery.toBuilder().setGroup(group).build();
      }
    }
  }
}
