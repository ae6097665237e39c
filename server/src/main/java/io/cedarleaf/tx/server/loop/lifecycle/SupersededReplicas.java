package io.cedarleaf.tx.server.loop.lifecycle;

import io.cedarleaf.tx.raft.Memberships;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.SupersededException;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Decides which of two processes with one node ID exits. Each group admits one of them by itself,
 * so both can be superseded. The node's lowest group decides: the process that it admits restarts
 * its other superseded replicas, and any other process exits.
 */
final class SupersededReplicas {
  /** For the deciding group to tell the other process, and for that process to exit. */
  private static final int DECISION_TICKS = 500;

  private final LoopContext context;
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private final Map<Integer, Integer> remainingTicksByGroup = new TreeMap<>();
  private int decidingGroup;
  private boolean hasReportedAdmission;

  SupersededReplicas(LoopContext context, Map<Integer, ReplicaDriver> replicasByGroup) {
    this.context = context;
    this.replicasByGroup = replicasByGroup;
  }

  void followMap() {
    decidingGroup =
        ReplicaMarks.streamGroups(context.getMap(), context.getNodeId()).min().orElse(-1);
  }

  /** Throws if the process must exit at once. */
  void addGroup(int group) {
    context.countEvent(LoopEvent.PROCESS_SUPERSEDED);
    // mutation twin-deciding-group: replace condition with `true`
    if (group == decidingGroup) {
      throw new SupersededException(context.getNodeId(), group);
    }
    remainingTicksByGroup.put(group, DECISION_TICKS);
  }

  Set<Integer> getGroups() {
    return Collections.unmodifiableSet(remainingTicksByGroup.keySet());
  }

  /**
   * Advances by one tick, and returns the groups that may restart. Throws if the process must exit.
   */
  List<Integer> pollRestartableGroups(IntPredicate isStoreInUse) {
    reportAdmission();
    if (remainingTicksByGroup.isEmpty()) {
      return List.of();
    }
    remainingTicksByGroup.replaceAll((_, tickCount) -> tickCount - 1);
    List<Integer> groups =
        remainingTicksByGroup.entrySet().stream()
            .filter(entry -> entry.getValue() <= 0 && !isStoreInUse.test(entry.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    if (!groups.isEmpty() && context.getNodeResources().decidingAdmissionCount().get() == 0) {
      throw new SupersededException(context.getNodeId(), groups.getFirst());
    }
    groups.forEach(remainingTicksByGroup::remove);
    return groups;
  }

  private void reportAdmission() {
    ReplicaDriver replica = replicasByGroup.get(decidingGroup);
    boolean isAdmitted =
        replica != null && !replica.isRecovering() && replica.getLeaderId() != Memberships.NO_NODE;
    if (isAdmitted != hasReportedAdmission) {
      hasReportedAdmission = isAdmitted;
      context.getNodeResources().decidingAdmissionCount().add(isAdmitted ? 1 : -1);
    }
  }
}
