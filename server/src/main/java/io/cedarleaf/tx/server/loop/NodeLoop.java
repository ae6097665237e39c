package io.cedarleaf.tx.server.loop;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Slowness;
import io.cedarleaf.tx.api.proto.UnresolvedList;
import io.cedarleaf.tx.api.proto.VersionStatus;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.LoopIdentity;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import io.cedarleaf.tx.server.loop.disk.IdleDiskProbe;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.lifecycle.AutomaticTrust;
import io.cedarleaf.tx.server.loop.lifecycle.LossHistoryGuard;
import io.cedarleaf.tx.server.loop.lifecycle.RecoveryHandler;
import io.cedarleaf.tx.server.loop.lifecycle.ReplicaSet;
import io.cedarleaf.tx.server.loop.lifecycle.UpgradeComponent;
import io.cedarleaf.tx.server.loop.maintenance.LogCompactor;
import io.cedarleaf.tx.server.loop.maintenance.ReplicaComparator;
import io.cedarleaf.tx.server.loop.maintenance.ScrubComponent;
import io.cedarleaf.tx.server.loop.messaging.ChunkAssembler;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.server.loop.messaging.FrameBudget;
import io.cedarleaf.tx.server.loop.messaging.FrameRouter;
import io.cedarleaf.tx.server.loop.messaging.LinkMonitor;
import io.cedarleaf.tx.server.loop.messaging.LoadGauge;
import io.cedarleaf.tx.server.loop.messaging.LocalFrames;
import io.cedarleaf.tx.server.loop.messaging.ReplicationPacer;
import io.cedarleaf.tx.server.loop.placement.HealthMonitor;
import io.cedarleaf.tx.server.loop.placement.LeaderAnnouncer;
import io.cedarleaf.tx.server.loop.placement.LeaderBalancer;
import io.cedarleaf.tx.server.loop.placement.MoveExecutor;
import io.cedarleaf.tx.server.loop.replica.IntentMemory;
import io.cedarleaf.tx.server.loop.replica.RaftComponent;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.server.loop.replica.ReplicaScheduler;
import io.cedarleaf.tx.server.loop.replica.TransferUrgency;
import io.cedarleaf.tx.server.loop.snapshot.ReplicaExporter;
import io.cedarleaf.tx.server.loop.snapshot.SnapshotReceiver;
import io.cedarleaf.tx.server.loop.snapshot.SnapshotSender;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.membership.MapAgent;
import io.cedarleaf.tx.server.membership.MetadataStateMachine;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.mvcc.ReplicaStore;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.scrub.FileScrubber;
import io.cedarleaf.tx.storage.wal.LogEnd;
import io.cedarleaf.tx.transaction.TransactionService;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.cedarleaf.tx.transaction.gateway.ResponseSink;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The deterministic core of one event loop. Except for the constructor and close, every method must
 * be called on the loop's thread, and every callback runs there. A violated invariant or a storage
 * failure silences the loop and goes to {@link LoopEnvironment#reportFatalError}.
 *
 * <p>A turn consists of all tasks that are ready, which only change state in memory, and one task
 * that ends it. That task applies committed entries, takes one batch of proposals per group, sends
 * one frame per node and starts one log sync. Batches therefore grow with the load.
 */
public final class NodeLoop implements AutoCloseable {
  /** How often local messages are delivered within one turn, so that their effects share it. */
  private static final int MAX_LOCAL_PASS_COUNT = 4;

  private final LoopIdentity identity;
  private final LoopContext context;
  private final LoopDisk disk;
  private final FrameBatcher frameBatcher;
  private final LinkMonitor linkMonitor;
  private final ReplicaScheduler scheduler;
  private final LocalFrames localFrames;
  private final TransactionService transactions;
  private final SnapshotSender snapshotSender;
  private final SnapshotReceiver snapshotReceiver;
  private final ScrubComponent scrubber;
  private final HealthMonitor health;
  private final LeaderBalancer balancer;
  private final MapAgent mapAgent;
  private final ReplicaSet replicaSet;
  private final RecoveryHandler recoveries;
  private final AutomaticTrust automaticTrust;
  private final FrameRouter router;
  private final RequestInbox inbox;
  private final IntentMemory intentMemory;
  private final MembershipComponent membership;
  private final List<LoopComponent> components;
  private final Map<Integer, ReplicaDriver> replicasByGroup = new TreeMap<>();

  private boolean started;

  /**
   * Recovers the log, which blocks. Takes ownership of store unless it throws. All loops of a node
   * share markDirectory, which must outlive the loss of their own directories.
   */
  public NodeLoop(
      LoopIdentity identity,
      ClusterMap map,
      LoopOptions options,
      LoopEnvironment environment,
      LogDirectory logDirectory,
      KeyValueStore store,
      LogDirectory markDirectory)
      throws IOException {
    this.identity = identity;
    context = new LoopContext(identity, map, options, environment, this::endTurn);
    var upgrades = new UpgradeComponent(context, markDirectory, replicasByGroup.values());
    disk =
        new LoopDisk(context, logDirectory, store, markDirectory, new IdleDiskProbe(environment));
    inbox = new RequestInbox(this, context);
    var frameBudget = new FrameBudget(context);
    frameBatcher = new FrameBatcher(context, environment, frameBudget);
    frameBatcher.getChunkSender().setRaftListener(this::resumeReplication);
    var assembler =
        new ChunkAssembler(
            context, frameBatcher, environment.getFrameAllocator(), this::routeAssembledFrame);
    var pacer = new ReplicationPacer(context, frameBudget);
    scheduler = new ReplicaScheduler(disk, pacer);
    localFrames = new LocalFrames(context, environment);
    linkMonitor =
        new LinkMonitor(context, frameBatcher, frameBudget, localFrames, this::handleNodeDown);
    health =
        new HealthMonitor(
            context, environment, disk, frameBatcher, frameBudget, replicasByGroup.values());
    var load = new LoadGauge(() -> environment.sumRequestCounts(getRequestCount()));
    var transactionEnvironment =
        new LoopTransactionEnvironment(
            context,
            environment,
            frameBatcher,
            assembler,
            localFrames,
            load,
            health,
            this::isAvoided);
    transactions = new TransactionService(transactionEnvironment, map, options.transactions());
    var announcer =
        new LeaderAnnouncer(
            context,
            frameBatcher,
            localFrames,
            replicasByGroup.values(),
            leader ->
                transactions.updateLeader(leader.getShard(), leader.getNodeId(), leader.getTerm()));
    snapshotSender = new SnapshotSender(context, frameBatcher);
    var exporter = new ReplicaExporter(context, disk);
    snapshotReceiver = new SnapshotReceiver(context, disk, frameBatcher, exporter, replicasByGroup);
    var compactor = new LogCompactor(context, disk, replicasByGroup.values());
    var comparator = new ReplicaComparator(context, frameBatcher, replicasByGroup);
    scrubber = new ScrubComponent(context, environment, disk);
    balancer =
        new LeaderBalancer(
            context,
            disk,
            health,
            frameBatcher,
            snapshotSender,
            transactions::pollCallCount,
            linkMonitor::listCutNodeIds,
            replicasByGroup.values());
    var membershipEnvironment =
        new LoopMembershipEnvironment(
            context, environment, frameBatcher, localFrames, disk.getMarks());
    mapAgent = new MapAgent(membershipEnvironment, map);
    var moves = new MoveExecutor(context, membershipEnvironment, replicasByGroup.values());
    intentMemory = new IntentMemory(context.getEntryMemory());
    replicaSet =
        new ReplicaSet(
            context, disk, snapshotReceiver, exporter, new ReplicaHost(), replicasByGroup);
    recoveries = new RecoveryHandler(context, replicaSet, replicasByGroup);
    automaticTrust = new AutomaticTrust(context, recoveries, replicasByGroup);
    var lossGuard = new LossHistoryGuard(context, frameBatcher, transactions);
    membership = new MembershipComponent(context, environment, disk, health, mapAgent, lossGuard);
    components =
        List.of(
            inbox,
            frameBatcher,
            frameBatcher.getChunkSender(),
            assembler,
            localFrames,
            scrubber,
            new RaftComponent(
                context.getTimer(),
                replicasByGroup,
                transactions,
                (replica, message) ->
                    lossGuard.blocksTerm(
                            message.getSourceId(), replica.getGroup(), message.getTerm())
                        || exporter.awaitsExport(replica, message)),
            new TransactionComponent(frameBatcher, transactions),
            frameBudget,
            linkMonitor,
            announcer,
            load,
            health,
            compactor,
            comparator,
            balancer,
            snapshotSender,
            snapshotReceiver,
            exporter,
            replicaSet,
            recoveries,
            automaticTrust,
            lossGuard,
            moves,
            upgrades,
            membership);
    var handlers = new RecordHandlers();
    components.forEach(component -> component.registerHandlers(handlers));
    router = new FrameRouter(context, environment, frameBatcher, handlers);
  }

  /** Loads the checkpoints and starts the timers. Until that is done, input is refused. */
  public void start() {
    context.runTask(replicaSet::startLoading);
    context.runTask(disk.getStore()::startBlobCollection);
  }

  /** Adopts a newer map, which the node has stored durably, and adds and deletes replicas. */
  public void updateMap(ClusterMap map) {
    context.runTask(
        () -> {
          context.setMap(map);
          transactions.updateMap(map);
          mapAgent.reportMapStored(map);
          replicaSet.followMap();
        });
  }

  /**
   * Passes command to the metadata group's leader, and calls callback exactly once. Only for the
   * loop that owns the metadata group's number.
   */
  public void changeMembership(MembershipCommand command, Consumer<CommandOutcome> callback) {
    context.runTask(() -> mapAgent.submitCommand(command, callback));
  }

  /** While draining is true, the loop moves its leaderships away and accepts none. */
  public void setDraining(boolean draining, long observedNanos) {
    context.runTask(() -> balancer.setDraining(draining, observedNanos));
  }

  /** While warm is false, the loop gets leadership only through an election. */
  public void setWarm(boolean warm) {
    context.setWarm(warm);
  }

  /** Returns the default instance unless this loop is far slower than its peers. Thread-safe. */
  public Slowness getSlowness() {
    return health.getSlowness();
  }

  /** Returns whether this loop gets no answer from the timestamp oracle. Thread-safe. */
  public boolean isIsolated() {
    return transactions.isIsolated();
  }

  /** Thread-safe, and valid after close. */
  public LogEnd getDurableLogEnd() {
    return disk.getLog().getDurableEnd();
  }

  /** Returns the bytes that this loop has written to its log in the last second. */
  public double getWriteRate() {
    return disk.getCatchUpPacer().getWriteRate();
  }

  public boolean isDraining() {
    return balancer.isDraining();
  }

  /** Handles a frame from another node or a sibling loop. Keeps no reference to its memory. */
  public void receive(ByteBuf frame) {
    context.runTask(
        () -> {
          context.getRelease().decodeFrame(frame);
          router.routeFrame(frame, started);
        });
  }

  /** Reports that nodeId has refused a connection, so that its groups need not wait for it. */
  public void reportNodeDown(int nodeId) {
    context.runTask(() -> linkMonitor.reportRefusal(nodeId));
  }

  /** Returns the nodes that this loop reaches only through another node. */
  public List<Integer> listCutNodeIds() {
    return linkMonitor.listCutNodeIds();
  }

  /** See {@link LinkMonitor#listRelayedNodeIds}. */
  public List<Integer> listRelayedNodeIds() {
    return linkMonitor.listRelayedNodeIds();
  }

  /** Submits the requests of batch after those of earlier batches, as the loop has time. */
  public void enqueueRequests(RequestInbox.Batch batch) {
    inbox.addBatch(batch);
    context.runTask(inbox::submitRequests);
  }

  /** Runs a client request. Calls sink exactly once, by the request's timeout. */
  public void submit(RequestView request, ResponseSink sink) {
    if (started) {
      context.runTask(() -> transactions.submit(request, sink));
      return;
    }
    sink.acceptResponse(
        ClientResponse.createRefusal(
            request, RefusalCode.UNAVAILABLE, "node %d is starting".formatted(identity.nodeId())));
  }

  public List<ReplicaStatus> getReplicaStatuses() {
    return replicasByGroup.values().stream()
        .map(
            replica ->
                replica.getStatus().toBuilder()
                    .addAllBlockedDiskIds(health.listBlockedDiskIds(replica))
                    .setOnlyLoadsBlocked(disk.areOnlyLoadsBlocked())
                    .build())
        .map(status -> isDiskBlocked() ? status.toBuilder().setDiskBlocked(true).build() : status)
        .toList();
  }

  public UnresolvedList listUnresolvedTransactions(Set<Integer> shards) {
    return transactions.listUnresolvedTransactions(shards);
  }

  public boolean isDiskBlocked() {
    return disk.isBlocked();
  }

  /** Returns the size of the log entries that are in memory, or are being read into it. */
  public long getEntryBytes() {
    return context.getEntryMemory().getReadingBytes()
        + replicasByGroup.values().stream().mapToLong(each -> each.getRaft().getEntryBytes()).sum();
  }

  /** Returns the size of the large intents in memory. */
  public long getIntentBytes() {
    return intentMemory.getTotalBytes();
  }

  /** Returns the state of the whole node, or nothing until all its loops have started. */
  public Optional<VersionStatus> findVersionStatus() {
    return context.findVersionStatus();
  }

  public int countShardsAwaitingSpace() {
    return mapAgent.countShardsAwaitingSpace();
  }

  public boolean isDecommissioned() {
    return membership.runsMapAgent() && mapAgent.isDecommissioned();
  }

  public boolean isMetadataLeaderSilent() {
    return membership.runsMapAgent() && mapAgent.isLeaderSilent();
  }

  /** Hashes the whole replicated state of a running replica at its current applied index. */
  public void computeDigest(int group, Consumer<ByteString> callback) {
    ReplicaDriver replica = requireNonNull(replicasByGroup.get(group));
    replica.writeCheckpoint();
    replica
        .getStore()
        .computeDigest(
            SlicePosition.getDefaultInstance(),
            Long.MAX_VALUE,
            digest -> callback.accept(digest.getHash()));
  }

  /** Adds this loop's counts of protocol events to counts. */
  public void addEventCounts(Map<String, Long> counts) {
    context.addEventCounts(counts);
    components.forEach(component -> component.addEventCounts(counts));
    disk.getStore().addEventCounts(counts);
  }

  public FileScrubber.Progress getScrubProgress() {
    return scrubber.getProgress();
  }

  /** Returns whether the map is current, and every replica has recovered and knows its leader. */
  public boolean isReady() {
    return started
        && replicaSet.isReady()
        && (!membership.runsMapAgent() || mapAgent.hasCurrentMap());
  }

  /** Recovers this loop's groups as admin.proto describes, and calls callback exactly once. */
  public void recoverGroups(
      RecoveryRequest request, long observedNanos, Consumer<List<GroupRecovery>> callback) {
    context.runTask(() -> recoveries.startRecovery(request, observedNanos, callback));
  }

  /** See {@link AutomaticTrust}. */
  public void enableAutomaticTrust(Duration delay) {
    automaticTrust.enableAfter(delay);
  }

  /** Starts a transfer of the leadership of group. Returns false if that is not possible now. */
  public boolean transferLeadership(int group, int nodeId) {
    ReplicaDriver replica = replicasByGroup.get(group);
    if (!started || replica == null || !replica.getRaft().transferLeadership(nodeId)) {
      return false;
    }
    replica.markRaftChanged();
    return true;
  }

  /**
   * Prepares for a stop: transfers every leadership away, and runs callback when that is done or
   * after about two seconds. The loop keeps running as a follower.
   */
  public void handOverLeadership(Runnable callback) {
    context.runTask(() -> balancer.handOverLeadership(callback));
  }

  /** Waits for running storage tasks and closes the files. The loop's thread must have stopped. */
  @Override
  public void close() throws IOException {
    context.stop();
    components.forEach(LoopComponent::close);
    disk.close();
  }

  private void handleNodeDown(int nodeId) {
    transactions.reportNodeDown(nodeId);
    for (ReplicaDriver replica : replicasByGroup.values()) {
      replica.getRaft().reportNodeDown(nodeId, replica.getSuccessorIndex());
      replica.markRaftChanged();
    }
  }

  private void resumeReplication(int group) {
    ReplicaDriver replica = replicasByGroup.get(group);
    if (replica != null) {
      replica.markRaftChanged();
    }
  }

  private void routeAssembledFrame(ByteBuf frame) {
    router.routeAssembledFrame(frame);
  }

  private void tick() {
    TickTimer timer = context.getTimer();
    context.schedule(timer.beginTick(context.getNowNanos()), this::tick);
    disk.publishWriteRate();
    context.getEntryMemory().updateReservation(disk.getLog().getBacklogBytes(), getIntentBytes());
    for (LoopComponent component : components) {
      component.tick(timer.getTickNumber());
    }
  }

  private void endTurn() {
    inbox.submitRequests();
    if (started) {
      snapshotReceiver.resumeInstalls();
      scheduler.unblockReplicas();
      long turnEndNanos = context.getNowNanos();
      int passCount = 0;
      do {
        deliverOwnFrame();
        scheduler.advanceReplicas(turnEndNanos);
        transactions.finishTurn();
      } while (localFrames.hasOwnFrame() && ++passCount < MAX_LOCAL_PASS_COUNT);
      scheduler.startRoundIfDue();
      scheduler.flushReplicas();
      context.getEntryMemory().startFetches();
      disk.submitFullBacklog();
      disk.syncLog();
      frameBatcher.flush();
      localFrames.sendSiblingFrames(identity.nodeId());
    }
    context.finishTurn();
    if (inbox.finishTurn() || (started && (scheduler.needsTurn() || localFrames.hasOwnFrame()))) {
      context.requestTurnEnd();
    }
  }

  /** Records that this loop sends to itself meanwhile wait for the next call. */
  private void deliverOwnFrame() {
    if (localFrames.hasOwnFrame()) {
      ByteBuf frame = localFrames.takeOwnFrame();
      router.routeFrame(frame, started);
      frame.release();
    }
  }

  private boolean isAvoided() {
    return balancer.isAvoided();
  }

  private int getRequestCount() {
    return transactions.getRequestCount();
  }

  private final class ReplicaHost implements ReplicaSet.Host {
    @Override
    public void handleSuperseded(ReplicaDriver replica) {
      replicaSet.closeSupersededReplica(replica);
    }

    @Override
    public GroupStateMachine addStateMachine(int group, ReplicatedLog log, ReplicaStore store) {
      GroupStateMachine stateMachine = transactions.addReplica(group, log, store);
      return group == context.getShardMap().getMetadataGroup()
          ? new MetadataStateMachine(stateMachine, mapAgent, log, store)
          : context.getRelease().adaptShard(stateMachine, identity, log, store);
    }

    @Override
    public void removeStateMachine(int group) {
      transactions.removeReplica(group);
    }

    @Override
    public void reportLoaded() {
      if (!started) {
        started = true;
        components.forEach(LoopComponent::start);
        tick();
      }
    }

    @Override
    public void markDirty(ReplicaDriver replica) {
      scheduler.addDirtyReplica(replica);
      context.requestTurnEnd();
    }

    @Override
    public FrameBatcher getFrameBatcher() {
      return frameBatcher;
    }

    @Override
    public IntentMemory getIntentMemory() {
      return intentMemory;
    }

    @Override
    public void sendSnapshot(ReplicaDriver replica, int targetId, long term) {
      snapshotSender.addRequest(replica, targetId, term);
    }

    @Override
    public Optional<Integer> chooseSuccessor(
        ReplicaDriver replica, TransferUrgency urgency, IntPredicate filter) {
      return balancer.chooseSuccessor(replica, urgency, filter);
    }
  }
}
