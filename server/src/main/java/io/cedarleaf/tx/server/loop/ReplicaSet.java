package io.cedarleaf.tx.server.loop;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.raft.RaftReplica;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.server.loop.ReplicaMarks.Kind;
import io.cedarleaf.tx.storage.ReplicaStore;
import io.cedarleaf.tx.storage.wal.CorruptLogException;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

  private static final Logger logger = LoggerFactory.getLogger(ReplicaSet.class);

  private final LoopContext context;
  private final LoopDisk disk;
  private final SnapshotReceiver snapshotReceiver;
  private final Host host;
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private final Set<Integer> loadingGroups = new TreeSet<>();
  private final Set<Integer> deletingGroups = new TreeSet<>();

  /** The loadingGroups whose damaged store an operator has accepted. */
  private final Set<Integer> trustedGroups = new TreeSet<>();

  /** The stores of loadingGroups whose checkpoint is being read. */
  private final Map<Integer, ReplicaStore> loadingStores = new TreeMap<>();

  /** The stores of deletingGroups that still have their rows. */
  private final Map<Integer, ReplicaStore> obsoleteStores = new TreeMap<>();

  private boolean flushing;
  private ClusterMap followedMap;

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
    followedMap = context.getMap();
  }

  /** Loads the replicas, and resumes the deletions that a crash has interrupted. */
  void start() {
    for (int group : disk.getLog().getGroups()) {
      if (!isListed(group)) {
        deleteLater(group, disk.getStore().openReplica(group));
      }
    }
    followMap();
    pollDamageWhileLoading();
  }

  void followMap() {
    LoopIdentity identity = context.getIdentity();
    int lastGroup = Sharding.getMetadataGroup(context.getMap());
    for (int group = identity.loopIndex(); group <= lastGroup; group += identity.loopCount()) {
      if (disk.getMarks().isAdded(group, followedMap, context.getMap())) {
        // The loop that stored the map has created this mark, but only this loop removes it.
        disk.getMarks().addMark(group, Kind.ADDED, () -> {});
      }
      followPlacement(group);
    }
    followedMap = context.getMap();
    reportIfLoaded();
  }

  void tick() {
    disk.getStore().pollDamage().forEach(this::handleDamage);
    disk.getMarks().removeEndedMarks(replicasByGroup);
    deleteObsoleteStores();
  }

  /**
   * Deletes rows, and once that is durable the log, whose presence marks an unfinished deletion.
   */
  private void deleteObsoleteStores() {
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

  /**
   * Declares the disk of every recovering replica current. Lost and damaged replicas are included
   * only with acceptDataLoss; a damaged one then restarts from whatever its store still holds.
   */
  void trustDisk(boolean acceptDataLoss) {
    for (ReplicaDriver replica : List.copyOf(replicasByGroup.values())) {
      int group = replica.getGroup();
      if (acceptDataLoss && replica.isInconsistent()) {
        replica.getComparison().trustRows();
        replica.markRaftChanged();
      }
      if (!replica.isDamaged()) {
        trustReplica(replica, acceptDataLoss);
      } else if (acceptDataLoss
          && replica.getLeaderId() == RaftReplica.NO_NODE
          && !snapshotReceiver.isInstalling(group)) {
        closeReplica(replica);
        disk.getMarks().removeMark(group, Kind.DAMAGED);
        trustedGroups.add(group);
        followPlacement(group);
      }
    }
  }

  private void trustReplica(ReplicaDriver replica, boolean acceptDataLoss) {
    if (replica.isRecovering()) {
      if (acceptDataLoss && isStaying(replica.getGroup())) {
        // The operator accepts that the entry at the map's committed position may be lost.
        replica.getRaft().reportCommittedEntry(0, 0);
      }
      replica.getRaft().trustDisk(acceptDataLoss);
      replica.markRaftChanged();
    }
  }

  /** The loop does not tick until every checkpoint is loaded. */
  private void pollDamageWhileLoading() {
    if (!loadingStores.isEmpty()) {
      context.schedule(NodeLoop.TICK_NANOS, this::pollDamageWhileLoading);
      disk.getStore().pollDamage().forEach(this::handleDamage);
    }
  }

  private void handleDamage(int group, String cause) {
    ReplicaDriver replica = replicasByGroup.get(group);
    ReplicaStore loadingStore = loadingStores.get(group);
    if (replica != null) {
      replica.reportDamage(cause);
    } else if (loadingStore != null) {
      finishLoad(group, loadingStore, Optional.empty(), Optional.of(cause));
    } else if (!loadingGroups.contains(group) && !deletingGroups.contains(group)) {
      deleteLater(group, disk.getStore().openReplica(group));
    }
  }

  private void followPlacement(int group) {
    ReplicaDriver replica = replicasByGroup.get(group);
    if (replica == null) {
      if (isListed(group) && !deletingGroups.contains(group) && loadingGroups.add(group)) {
        ReplicaStore store = disk.getStore().openReplica(group);
        loadingStores.put(group, store);
        store.loadCheckpoint(checkpoint -> finishLoad(group, store, checkpoint, Optional.empty()));
      }
    } else if (isListed(group)) {
      GroupPlacement placement = Sharding.getPlacement(context.getMap(), group);
      replica
          .getRaft()
          .reportCommittedEntry(placement.getCommittedIndex(), placement.getCommittedTerm());
      replica.markRaftChanged();
    } else {
      closeReplica(replica);
      deleteLater(group, replica.getStore());
    }
  }

  private void closeReplica(ReplicaDriver replica) {
    replicasByGroup.remove(replica.getGroup());
    replica.close();
    host.removeStateMachine(replica.getGroup());
  }

  /** A loss is durably marked before the replica starts, which discards the evidence of it. */
  private void finishLoad(
      int group,
      ReplicaStore store,
      Optional<SnapshotMetadata> checkpoint,
      Optional<String> damage) {
    if (!loadingStores.remove(group, store)) {
      return;
    }
    // A node that the map lists as a voter has held the log before.
    boolean isAdded = disk.getMarks().hasMark(group, Kind.ADDED) && !isVoterInMap(group);
    Runnable start = () -> startReplica(group, store, checkpoint, damage, isAdded);
    boolean isLogMissing = !disk.getLog().hasTerm(group);
    boolean hasLostData =
        disk.getLog().hasLostData(group, checkpoint.orElse(SnapshotMetadata.getDefaultInstance()));
    if (disk.getMarks().hasMark(group, Kind.NEW) || (isAdded && isLogMissing && !hasLostData)) {
      initializeLog(group, start);
      return;
    }
    disk.getMarks().removeMark(group, Kind.ADDED);
    boolean isLost = isLogMissing || hasLostData;
    // An empty disk may have got a stale map from a peer, and must run to learn the current one.
    boolean mayHaveStaleMap =
        isLogMissing
            && disk.getLog().getRecoveryProblem().isEmpty()
            && context.getMap().getNodesCount() > 1;
    if (isLost && isSoleReplica(group) && !mayHaveStaleMap) {
      context.reportFatalError(
          new CorruptLogException(
              "%s, and group=%d has no other replica to repair it from; restore a backup"
                  .formatted(
                      disk.getLog().getRecoveryProblem().orElse("the log lacks entries"), group)));
      return;
    }
    if (isLost) {
      logger.warn("The replica of group {} has lost data, and waits for its peers", group);
      context.countEvent(LoopEvent.REPLICA_LOST);
      disk.getMarks().addMark(group, Kind.LOST, start);
    } else {
      start.run();
    }
  }

  /** Stores a first term, so that from now on a log without one is evidence of a loss. */
  private void initializeLog(int group, Runnable callback) {
    disk.getLog().saveHardState(group, HardState.newBuilder().setTerm(1).build());
    disk.getLog()
        .sync(
            () -> {
              disk.getMarks().removeMark(group, Kind.NEW);
              disk.getMarks().removeMark(group, Kind.ADDED);
              disk.getMarks().sync(callback);
            });
  }

  private void startReplica(
      int group,
      ReplicaStore store,
      Optional<SnapshotMetadata> checkpoint,
      Optional<String> damage,
      boolean isAdded) {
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
    if (isAdded) {
      replica.getRaft().reportAddedEmpty();
    }
    restoreReplica(replica, damage);
    if (!voterIds.contains(context.getNodeId())) {
      context.countEvent(LoopEvent.REPLICA_ADDED);
    }
    followPlacement(group);
    if (trustedGroups.remove(group)) {
      trustReplica(replica, /* acceptDataLoss= */ true);
    }
    reportIfLoaded();
  }

  private void restoreReplica(ReplicaDriver replica, Optional<String> damage) {
    if (disk.getMarks().hasMark(replica.getGroup(), Kind.LOST)) {
      replica.getRaft().reportLostData();
    }
    if (damage.isPresent() || disk.getMarks().hasMark(replica.getGroup(), Kind.DAMAGED)) {
      replica.reportDamage(damage.orElse("damage was found before the node restarted"));
    } else if (replica.getCheckpointIndex() >= replica.getRetention().getTruncatedIndex()) {
      replica.restoreStateMachine();
    } else if (disk.getMarks().hasMark(replica.getGroup(), Kind.ERASED)) {
      replica.eraseStore(() -> {});
    } else {
      replica.reportDamage("the store lacks entries that the log has released");
    }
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
    for (Kind kind : Kind.values()) {
      // A newer map may already have added the replica again.
      if (kind != Kind.ADDED) {
        disk.getMarks().removeMark(group, kind);
      }
    }
    context.countEvent(LoopEvent.REPLICA_DELETED);
    followPlacement(group);
  }

  private boolean isListed(int group) {
    return Sharding.getReplicaNodes(context.getMap(), group).contains(context.getNodeId());
  }

  private boolean isVoterInMap(int group) {
    return Sharding.getPlacement(context.getMap(), group)
        .getNodeIdsList()
        .contains(context.getNodeId());
  }

  /** The learner or new voter of an unfinished move may lack commits. */
  private boolean isSoleReplica(int group) {
    return Sharding.getPlacement(context.getMap(), group)
        .getNodeIdsList()
        .equals(List.of(context.getNodeId()));
  }

  private boolean isStaying(int group) {
    return Sharding.isStaying(context.getMap(), group, context.getNodeId());
  }
}
