package io.cedarleaf.tx.server.loop;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.ReplicaStore;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Creates and deletes the replicas of one loop, as the stored map says.
 *
 * <p>The map lists a node from before a move adds it until after its removal has committed, and the
 * stored map only gets newer. So a replica that the map does not list is no member. If it is added
 * again it starts empty, and the map's committed position keeps it from voting for a former member.
 */
final class ReplicaSet {
  /** What the loop does for the set. */
  interface Host extends ReplicaDriver.Host {
    GroupStateMachine addStateMachine(int group, ReplicatedLog log, ReplicaStore store);

    void removeStateMachine(int group);

    /** Called whenever no replica is left to load. */
    void reportLoaded();
  }

  private final LoopContext context;
  private final LoopDisk disk;
  private final SnapshotReceiver snapshotReceiver;
  private final Host host;
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private final Set<Integer> loadingGroups = new TreeSet<>();
  private final Set<Integer> deletingGroups = new TreeSet<>();

  /** The stores of deletingGroups that still have their rows. */
  private final Map<Integer, ReplicaStore> obsoleteStores = new TreeMap<>();

  private boolean flushing;

  ReplicaSet(
      LoopContext context,
      LoopDisk disk,
      SnapshotReceiver snapshotReceiver,
      Host host,
      Map<Integer, ReplicaDriver> replicasByGroup) {
    this.context = context;
    this.disk = disk;
    this.snapshotReceiver = snapshotReceiver;
    this.host = host;
    this.replicasByGroup = replicasByGroup;
  }

  /** Loads the replicas, and resumes the deletions that a crash has interrupted. */
  void start() {
    for (int group : disk.getLog().getGroups()) {
      if (!isListed(group)) {
        deleteLater(group, disk.getStore().openReplica(group));
      }
    }
    followMap();
  }

  void followMap() {
    LoopIdentity identity = context.getIdentity();
    int lastGroup = Sharding.getMetadataGroup(context.getMap());
    for (int group = identity.loopIndex(); group <= lastGroup; group += identity.loopCount()) {
      followPlacement(group);
    }
    reportIfLoaded();
  }

  /**
   * Deletes rows, and once that is durable the log, whose presence marks an unfinished deletion.
   */
  void tick() {
    if (flushing || obsoleteStores.isEmpty()) {
      return;
    }
    List<Integer> groups =
        obsoleteStores.keySet().stream().filter(g -> !snapshotReceiver.isInstalling(g)).toList();
    if (groups.isEmpty()) {
      return;
    }
    groups.forEach(group -> requireNonNull(obsoleteStores.remove(group)).deleteAllRows());
    flushing = true;
    disk.getStore()
        .flush(
            () -> {
              flushing = false;
              groups.forEach(disk.getLog()::removeGroup);
              disk.getLog().sync(() -> groups.forEach(this::finishDeletion));
            });
  }

  /** Ignores a replica that a move is adding or removing, so that a move leaves its nodes ready. */
  boolean isReady() {
    return Stream.concat(loadingGroups.stream(), deletingGroups.stream()).noneMatch(this::isStaying)
        && replicasByGroup.values().stream()
            .filter(replica -> isStaying(replica.getGroup()))
            .allMatch(
                replica ->
                    replica.isRunning()
                        && !replica.isRecovering()
                        && replica.getLeaderId() != RaftReplica.NO_NODE);
  }

  /** Declares the disk of every recovering replica current. */
  void trustDisk() {
    for (ReplicaDriver replica : replicasByGroup.values()) {
      if (replica.isRecovering()) {
        if (isStaying(replica.getGroup())) {
          // The operator accepts that the entry at the map's committed position may be lost.
          replica.getRaft().reportCommittedEntry(0, 0);
        }
        replica.getRaft().trustDisk(/* acceptDataLoss= */ true);
        replica.markRaftChanged();
      }
    }
  }

  private void followPlacement(int group) {
    ReplicaDriver replica = replicasByGroup.get(group);
    if (replica == null) {
      if (isListed(group) && !deletingGroups.contains(group) && loadingGroups.add(group)) {
        ReplicaStore store = disk.getStore().openReplica(group);
        store.loadCheckpoint(checkpoint -> finishLoad(group, store, checkpoint));
      }
    } else if (isListed(group)) {
      GroupPlacement placement = Sharding.getPlacement(context.getMap(), group);
      replica
          .getRaft()
          .reportCommittedEntry(placement.getCommittedIndex(), placement.getCommittedTerm());
      replica.markRaftChanged();
    } else {
      replicasByGroup.remove(group);
      replica.close();
      host.removeStateMachine(group);
      deleteLater(group, replica.getStore());
    }
  }

  private void finishLoad(int group, ReplicaStore store, Optional<SnapshotMetadata> checkpoint) {
    loadingGroups.remove(group);
    // After a move these are not the group's first voters. The replica cannot lead before it holds
    // the map's committed position, and by then a membership entry has replaced them.
    List<Integer> voterIds = Sharding.getPlacement(context.getMap(), group).getNodeIdsList();
    SnapshotMetadata emptyCheckpoint =
        SnapshotMetadata.newBuilder()
            .setMembership(Membership.newBuilder().addAllVoterIds(voterIds))
            .build();
    var replica =
        new ReplicaDriver(
            group,
            context,
            disk,
            host,
            store,
            checkpoint.orElse(emptyCheckpoint),
            log -> host.addStateMachine(group, log, store));
    replicasByGroup.put(group, replica);
    replica.restoreStateMachine();
    if (!voterIds.contains(context.getNodeId())) {
      context.countEvent(LoopEvent.REPLICA_ADDED);
    }
    followPlacement(group);
    reportIfLoaded();
  }

  private void reportIfLoaded() {
    if (loadingGroups.isEmpty()) {
      host.reportLoaded();
    }
  }

  private void deleteLater(int group, ReplicaStore store) {
    deletingGroups.add(group);
    obsoleteStores.put(group, store);
  }

  private void finishDeletion(int group) {
    deletingGroups.remove(group);
    context.countEvent(LoopEvent.REPLICA_DELETED);
    followPlacement(group);
  }

  private boolean isListed(int group) {
    return Sharding.getReplicaNodes(context.getMap(), group).contains(context.getNodeId());
  }

  private boolean isStaying(int group) {
    return Sharding.isStaying(context.getMap(), group, context.getNodeId());
  }
}
