package io.cedarleaf.tx.server.loop.lifecycle;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.raft.proto.Membership;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.LoopIdentity;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks.Kind;
import io.cedarleaf.tx.server.loop.lifecycle.ReplicaLoader.LoadedReplica;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.loop.snapshot.ReplicaExporter;
import io.cedarleaf.tx.server.loop.snapshot.SnapshotReceiver;
import io.cedarleaf.tx.storage.mvcc.ReplicaStore;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Creates and deletes the replicas of one loop, as the stored map says.
 *
 * <p>The map lists a node from before a move adds it until after its removal has committed, and the
 * stored map only gets newer. A learner answers no leader before the stored map has its move. So a
 * replica that the map does not list is no voter. If it is added again it starts empty, and the
 * map's committed position keeps it from voting for a former member.
 */
public final class ReplicaSet implements LoopComponent {
  /** What the loop does for the set. */
  public interface Host extends ReplicaDriver.Host {
    GroupStateMachine addStateMachine(int group, ReplicatedLog log, ReplicaStore store);

    void removeStateMachine(int group);

    /** Called whenever no replica is left to load. */
    void reportLoaded();
  }

  private final LoopContext context;
  private final LoopDisk disk;
  private final ReplicaExporter exporter;
  private final Host host;
  private final Map<Integer, ReplicaDriver> replicasByGroup;
  private final ReplicaLoader loader;
  private final ReplicaDeleter deleter;
  private final SupersededReplicas superseded;
  private final SnapshotReceiver snapshotReceiver;

  /** The groups whose replica no earlier process of this node can have held. */
  private final Set<Integer> addedGroups = new TreeSet<>();

  private ClusterMap followedMap;

  public ReplicaSet(
      LoopContext context,
      LoopDisk disk,
      SnapshotReceiver snapshotReceiver,
      ReplicaExporter exporter,
      Host host,
      Map<Integer, ReplicaDriver> replicasByGroup) {
    this.context = context;
    this.disk = disk;
    this.exporter = exporter;
    this.host = host;
    this.replicasByGroup = replicasByGroup;
    loader = new ReplicaLoader(context, disk, this::startReplica);
    deleter =
        new ReplicaDeleter(
            context,
            disk,
            group -> snapshotReceiver.isInstalling(group) || exporter.isPending(group),
            this::followPlacement);
    superseded = new SupersededReplicas(context, replicasByGroup);
    this.snapshotReceiver = snapshotReceiver;
    followedMap = context.getMap();
  }

  /** Loads the replicas, and resumes the exports and deletions that a crash has interrupted. */
  public void startLoading() {
    for (int group : disk.getLog().getGroups()) {
      if (!isListed(group)) {
        ReplicaStore store = disk.getStore().openReplica(group);
        // mutation recovery-export-after-restart: delete statement
        exporter.requestStoredExport(group, store, Sharding.getLossTerm(context.getMap(), group));
        deleter.deleteLater(group, store);
      }
    }
    followMap();
    pollDamageWhileLoading();
  }

  public void followMap() {
    superseded.followMap();
    LoopIdentity identity = context.getIdentity();
    int groupCount = context.getShardMap().getGroupCount();
    for (int group = identity.loopIndex(); group < groupCount; group += identity.loopCount()) {
      if (disk.getMarks().isAdded(group, followedMap, context.getMap())) {
        // The loop that stored the map has created this mark, but only this loop removes it.
        disk.getMarks().addMark(group, Kind.ADDED, () -> {});
        if (context.isCurrentSinceStart(followedMap)) {
          addedGroups.add(group);
        }
      } else if (disk.getMarks().isFounded(group, followedMap, context.getMap())) {
        disk.getMarks().addMark(group, Kind.NEW, () -> {});
        addedGroups.add(group);
      } else if (disk.getMarks().hasMark(group, Kind.NEW)) {
        addedGroups.add(group);
      }
      followPlacement(group);
    }
    followedMap = context.getMap();
    reportIfLoaded();
  }

  @Override
  public void tick(long tickNumber) {
    disk.getStore().pollDamage().forEach(this::handleDamage);
    disk.getMarks().removeEndedMarks(replicasByGroup);
    deleter.deleteObsoleteStores();
    superseded
        .pollRestartableGroups(snapshotReceiver::isInstalling)
        .forEach(this::restartSupersededReplica);
    replicasByGroup.values().forEach(replica -> replica.getSalvager().tick(replica));
  }

  /** Returns false while any replica may lack data that an earlier process has acknowledged. */
  public boolean isReady() {
    // mutation membership-moving-readiness: replace `isListed` with `isRetainedByMove`
    return Stream.of(
            loader.getGroups(),
            deleter.getGroups(),
            superseded.getGroups(),
            replicasByGroup.keySet())
        .flatMap(Set::stream)
        .filter(this::isListed)
        .allMatch(this::isReplicaReady);
  }

  /** A move leaves its nodes ready: its replicas need only be known to have lost nothing. */
  private boolean isReplicaReady(int group) {
    ReplicaDriver replica = replicasByGroup.get(group);
    if (replica == null) {
      return !isRetainedByMove(group) && addedGroups.contains(group);
    }
    if (!isRetainedByMove(group)) {
      return (addedGroups.contains(group) || replica.wasAdmitted())
          && !replica.getRaft().lacksData();
    }
    return replica.isRunning() && !replica.isRecovering() && replica.hasLeaderOrTransfer();
  }

  /** Returns the groups of which the map gives this loop a replica, even if that is loading. */
  List<Integer> listGroups() {
    return context
        .getShardMap()
        .listGroups()
        .filter(group -> context.getIdentity().ownsGroup(group) && isListed(group))
        .boxed()
        .toList();
  }

  /** Starts a new process of replica, which has given up its damaged values. */
  void reloadDamagedReplica(ReplicaDriver replica) {
    closeReplica(replica);
    disk.getMarks().removeMark(replica.getGroup(), Kind.DAMAGED);
    followPlacement(replica.getGroup());
  }

  /** See {@link SupersededReplicas}. */
  public void closeSupersededReplica(ReplicaDriver replica) {
    superseded.addGroup(replica.getGroup());
    replica.getRaft().stepDown();
    closeReplica(replica);
    // The other process may have acknowledged entries that this disk lacks.
    disk.getMarks().addMark(replica.getGroup(), Kind.LOST, () -> {});
  }

  private void restartSupersededReplica(int group) {
    if (isListed(group)) {
      followPlacement(group);
    } else {
      deleter.deleteLater(group, disk.getStore().openReplica(group));
    }
  }

  /** The loop does not tick until every checkpoint is loaded. */
  private void pollDamageWhileLoading() {
    if (loader.isReadingCheckpoints()) {
      context.schedule(TickTimer.TICK_NANOS, this::pollDamageWhileLoading);
      disk.getStore().pollDamage().forEach(this::handleDamage);
    }
  }

  private void handleDamage(int group, String cause) {
    ReplicaDriver replica = replicasByGroup.get(group);
    if (replica != null) {
      replica.getHealth().reportDamage(cause);
    } else if (loader.getGroups().contains(group)) {
      loader.reportDamage(group, cause);
    } else if (superseded.getGroups().contains(group)) {
      disk.getMarks().addMark(group, Kind.DAMAGED, () -> {});
    } else if (!deleter.getGroups().contains(group)) {
      deleter.deleteLater(group, disk.getStore().openReplica(group));
    }
  }

  private void followPlacement(int group) {
    ReplicaDriver replica = replicasByGroup.get(group);
    if (replica == null) {
      if (isListed(group)
          && !deleter.getGroups().contains(group)
          && !superseded.getGroups().contains(group)) {
        loader.loadReplica(group);
      }
    } else if (isListed(group)) {
      GroupPlacement placement = Sharding.getPlacement(context.getMap(), group);
      // mutation membership-committed-position: replace statement with
      // `replica.getRaft().reportCommittedEntry(0, 0);`
      replica.getRaft().reportPlacement(placement);
      replica.getRaft().reportMapVersion(context.getMap().getVersion());
      replica.markRaftChanged();
    } else {
      // mutation recovery-export-before-deletion: delete statement
      exporter.requestExport(replica, Sharding.getLossTerm(context.getMap(), group));
      closeReplica(replica);
      deleter.deleteLater(group, replica.getStore());
    }
  }

  private void closeReplica(ReplicaDriver replica) {
    replicasByGroup.remove(replica.getGroup());
    replica.close();
    host.removeStateMachine(replica.getGroup());
  }

  private void startReplica(LoadedReplica loaded) {
    int group = loaded.group();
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
            loaded.store(),
            loaded.checkpoint().orElse(emptyCheckpoint),
            log -> host.addStateMachine(group, log, loaded.store()));
    replicasByGroup.put(group, replica);
    if (loaded.isAdded()) {
      replica.getRaft().reportAddedEmpty();
    }
    if (replica.getRaft().getLastIndex() > 0 && replica.getVoterIds().size() > 1) {
      replica.getRaft().delayAllVoterElections();
    }
    restoreReplica(replica, loaded.damage());
    if (!voterIds.contains(context.getNodeId())) {
      context.countEvent(LoopEvent.REPLICA_ADDED);
    }
    followPlacement(group);
    reportIfLoaded();
  }

  private void restoreReplica(ReplicaDriver replica, Optional<String> damage) {
    if (disk.getMarks().hasMark(replica.getGroup(), Kind.LOST)
        || disk.getMarks().hasMark(replica.getGroup(), Kind.OUTDATED)) {
      replica.getRaft().reportLostData();
    }
    if (disk.getMarks().hasMark(replica.getGroup(), Kind.UNVERIFIED)) {
      replica.getRaft().reportUnverifiedDisk();
      if (disk.getMarks().hasMark(replica.getGroup(), Kind.RELOCATED)) {
        replica.getRaft().reportRelocatedDisk();
      }
    }
    if (damage.isPresent() || disk.getMarks().hasMark(replica.getGroup(), Kind.DAMAGED)) {
      replica.getHealth().markDamaged(damage.orElse("damage was found before the node restarted"));
    } else if (!replica.getRaft().getStoreState().isErased()) {
      replica.restoreStateMachine();
    } else if (disk.getMarks().hasMark(replica.getGroup(), Kind.ERASED)) {
      replica.eraseStore(() -> {});
    } else {
      replica.getHealth().markDamaged("the store lacks entries that the log has released");
    }
  }

  private void reportIfLoaded() {
    if (loader.getGroups().isEmpty()) {
      host.reportLoaded();
    }
  }

  private boolean isListed(int group) {
    return context.getShardMap().hasGroup(group)
        && Sharding.getReplicaNodes(context.getMap(), group).contains(context.getNodeId());
  }

  private boolean isRetainedByMove(int group) {
    return Sharding.isRetainedByMove(context.getMap(), group, context.getNodeId());
  }
}
