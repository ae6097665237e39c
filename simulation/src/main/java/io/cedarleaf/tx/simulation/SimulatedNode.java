package io.cedarleaf.tx.simulation;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.MemberState;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Slowness;
import io.cedarleaf.tx.api.proto.VersionStatus;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.server.frame.FrameCopy;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.cedarleaf.tx.server.loop.context.Release;
import io.cedarleaf.tx.server.loop.context.SupersededException;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.membership.UnsupportedVersionException;
import io.cedarleaf.tx.storage.wal.CorruptLogException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One machine: a disk, a wall clock, and at most one running process. */
public final class SimulatedNode {
  private final SimulatedCluster cluster;
  private final int id;
  private final RandomGenerator random;
  private final Map<String, Long> endedProcessCounts = new TreeMap<>();
  private NodeDisk disk;
  private @Nullable SimulatedProcess process;
  private Runnable exitListener = () -> {};
  private Supplier<Release> releaseFactory;
  private long clockOffsetMicros;
  private double cpuCostFactor;
  private double stealShare;
  private @Nullable Duration packetCost;
  private final Map<Integer, Long> requestPacketNanos = new TreeMap<>();
  private final Set<Integer> respondingClientIds = new HashSet<>();
  private long clientPacketCount;
  private @Nullable Duration automaticTrustDelay;
  private @Nullable Duration participationRecordDelay;
  private boolean diskStalled;
  private long diskDelayNanos;
  private boolean diskFull;
  private boolean destroyed;
  private IntPredicate reachableHosts = _ -> true;
  private int startNumber;
  private boolean logDamaged;
  private boolean refusedStart;
  // This process has run while another machine had the same node ID.
  private boolean overlappedTwin;
  // An injected fault of this process may cause an I/O error.
  private boolean diskFaultInjected;

  SimulatedNode(SimulatedCluster cluster, int id, RandomGenerator random) {
    this.cluster = cluster;
    releaseFactory = cluster.getUpgradePath().oldRelease();
    this.id = id;
    this.random = random;
    this.disk = NodeDisk.createEmpty(cluster.getConfig().loopCounts().get(id));
    try {
      ReplicaMarks.markNewReplicas(disk.marks(), cluster.getMap(), id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int getId() {
    return id;
  }

  /** Returns whether a process exists. It may be paused. */
  public boolean isRunning() {
    return process != null;
  }

  /** Returns whether every replica has recovered and knows its leader. */
  public boolean isReady() {
    return process != null && process.getLoops().stream().allMatch(NodeLoop::isReady);
  }

  /** Returns whether the node has joined, and is neither destroyed nor decommissioned. */
  public boolean isMember() {
    return !destroyed && isListedIn(cluster.getMap()) && !isDecommissionedIn(cluster.getMap());
  }

  public ClusterMap getStoredMap() {
    return disk.map();
  }

  /** Ends the process, and never starts one again. */
  public void destroy() {
    kill();
    cluster.logEvent("node " + id + " is destroyed");
    destroyed = true;
  }

  /** Sends command once. callback is not called if the process ends first. */
  public void changeMembership(MembershipCommand command, Consumer<CommandOutcome> callback) {
    runOnProcess(
        current ->
            current
                .getLoopOf(cluster.getConfig().getShardMap().getMetadataGroup())
                .changeMembership(command, callback));
  }

  /** Selects the binary of the later starts. */
  public void installRelease(Supplier<Release> factory) {
    releaseFactory = factory;
  }

  /** Returns the state of the upgrade, or nothing unless all loops have started. */
  public Optional<VersionStatus> findVersionStatus() {
    return process == null ? Optional.empty() : process.getLoops().getFirst().findVersionStatus();
  }

  /** Makes each lost replica wait for delay before its first vote or answer to a leader. */
  void setParticipationRecordDelay(Duration delay) {
    participationRecordDelay = delay;
  }

  @Nullable Duration getParticipationRecordDelay() {
    return participationRecordDelay;
  }

  Release createRelease() {
    return releaseFactory.get();
  }

  public void setDraining(boolean draining) {
    prepareDraining(draining).run();
  }

  /** Returns the delivery of a request whose sender has seen this node's status now. */
  public Runnable prepareDraining(boolean draining) {
    return prepareRequest((loop, observedNanos) -> loop.setDraining(draining, observedNanos));
  }

  /** Like {@link #prepareDraining}. callback gets the results of each loop. */
  public Runnable prepareRecovery(RecoveryRequest request, Consumer<List<GroupRecovery>> callback) {
    return prepareRequest(
        (loop, observedNanos) -> loop.recoverGroups(request, observedNanos, callback));
  }

  private Runnable prepareRequest(ObjLongConsumer<NodeLoop> request) {
    SimulatedProcess observed = process;
    if (observed == null) {
      return () -> {};
    }
    long observedNanos = observed.getNowNanos();
    return () ->
        runOnProcess(
            current -> {
              if (current.equals(observed)) {
                current.getLoops().forEach(loop -> request.accept(loop, observedNanos));
              }
            });
  }

  /** Tells this node that nodeId has refused a connection. */
  public void reportNodeDown(int nodeId) {
    runOnProcess(current -> current.getLoops().forEach(loop -> loop.reportNodeDown(nodeId)));
  }

  /**
   * Starts a process unless one exists or the node cannot start. An empty disk gets the map of a
   * random node, however stale. On a full disk the start may fail.
   */
  public void start() {
    if (process != null || !canStart()) {
      return;
    }
    if (disk.map().getVersion() == 0) {
      List<ClusterMap> maps =
          cluster.getNodes().stream()
              .map(SimulatedNode::getStoredMap)
              .filter(this::isListedIn)
              .toList();
      disk =
          disk.withMap(maps.isEmpty() ? cluster.getMap() : maps.get(random.nextInt(maps.size())));
      start();
      return;
    }
    cluster.logEvent("node " + id + " starts");
    diskFaultInjected = diskFull;
    overlappedTwin = cluster.hasTwin(id);
    boolean isFirstStart = startNumber == 0 && !overlappedTwin;
    startNumber = cluster.countStart();
    process = new SimulatedProcess(cluster, this, random);
    try {
      process.start(disk, isFirstStart);
      applyPacketCost();
      applyAutomaticTrust();
    } catch (IOException | UnsupportedVersionException exception) {
      handleFatalError("Node " + id + " cannot start", exception);
      cutPower();
      if (exception instanceof CorruptLogException) {
        // No repair ends this refusal, so time must pass between the starts.
        cluster.getEvents().schedule(0, () -> exitListener.run());
      } else {
        exitListener.run();
      }
    }
  }

  /** Kills the process. Unflushed store writes are lost; unsynced log writes stay in memory. */
  public void kill() {
    if (process == null) {
      return;
    }
    cluster.logEvent("node " + id + " ends");
    process.getLoops().forEach(loop -> loop.addEventCounts(endedProcessCounts));
    process.stopLoops(disk);
    cancelSyncFailure();
    process = null;
    disk.stores().forEach(store -> store.crash(random));
    cluster.disconnectClients(id);
  }

  /** Kills the process, and loses or tears unsynced log writes. */
  public void cutPower() {
    kill();
    disk.logs().forEach(log -> log.crash(random));
    disk.marks().crash(random);
  }

  /** Hands leadership over, and then ends the process. */
  public void stopGracefully() {
    runOnProcess(
        current -> {
          var remainingCount = new AtomicInteger(current.getLoops().size());
          Runnable callback =
              () -> {
                if (remainingCount.decrementAndGet() == 0) {
                  scheduleExit(current, this::kill);
                }
              };
          current.getLoops().forEach(loop -> loop.handOverLeadership(callback));
        });
  }

  /** Freezes or wakes the process. Its input and its timers wait meanwhile. */
  public void setPaused(boolean paused) {
    if (process != null) {
      process.setPaused(paused);
    }
  }

  /** Moves the wall clock, forward or backward. */
  public void shiftClock(Duration offset) {
    clockOffsetMicros += offset.toNanos() / 1_000;
  }

  /**
   * Makes each task, frame and message occupy its event loop for factor times the cost in {@link
   * SimulatedCpu}. At the default of 0, they take no time.
   */
  public void setCpuCostFactor(double factor) {
    cpuCostFactor = factor;
  }

  /** From now on, pauses the node for the fraction share of each period, as a hypervisor would. */
  void startStealingCpu(double share, Duration period) {
    stealShare = share;
    setPaused(true);
    cluster.getEvents().schedule(Math.round(share * period.toNanos()), () -> setPaused(false));
    cluster.getEvents().schedule(period, () -> startStealingCpu(share, period));
  }

  /** Replaces the cost of a frame, and charges it for each packet of a client too. */
  void setPacketCost(Duration cost) {
    packetCost = cost;
    applyPacketCost();
  }

  /** Replaces the cost of a client request, until the process ends. */
  void setRequestCost(Duration cost) {
    runOnProcess(
        current ->
            current
                .getLoops()
                .forEach(loop -> current.getCpu(loop).setRequestNanos(cost.toNanos())));
  }

  /** Returns the packets from and to clients since {@link #setPacketCost}. */
  long getClientPacketCount() {
    return clientPacketCount;
  }

  /** Charges a packet, unless the message is part of the last one of its client and direction. */
  void chargeClientMessage(int clientId, boolean isRequest) {
    SimulatedProcess current = process;
    if (packetCost == null || current == null) {
      return;
    }
    // A request is in the last batch if it arrives with it, and a response until the loop is free.
    long nowNanos = cluster.getEvents().getNowNanos();
    if (isRequest
        ? !Objects.equals(requestPacketNanos.put(clientId, nowNanos), nowNanos)
        : respondingClientIds.add(clientId)) {
      clientPacketCount++;
      SimulatedCpu cpu = current.getCpu(current.getLoopOf(clientId));
      cpu.submitTask(
          () -> {
            cpu.chargeFrame();
            if (!isRequest) {
              respondingClientIds.remove(clientId);
            }
          });
    }
  }

  private void applyPacketCost() {
    respondingClientIds.clear();
    if (process != null && packetCost != null) {
      for (NodeLoop loop : process.getLoops()) {
        process.getCpu(loop).setPacketNanos(packetCost.toNanos());
      }
    }
  }

  /** Returns the time for which the loops of the running process have been occupied, in total. */
  public long getBusyNanos() {
    SimulatedProcess current = process;
    return current == null
        ? 0
        : current.getLoops().stream().mapToLong(loop -> current.getCpu(loop).getBusyNanos()).sum();
  }

  /** While stalled is true, no storage task completes. */
  public void setDiskStalled(boolean stalled) {
    diskStalled = stalled;
    if (!stalled && process != null) {
      process.resumeBackgroundTasks();
    }
  }

  /** Adds delay to every later storage task. */
  public void setDiskDelay(Duration delay) {
    diskDelayNanos = delay.toNanos();
  }

  /** Returns the resource in which a loop is slow, or NONE. */
  public Slowness.Resource getSlowResource() {
    return process == null
        ? Slowness.Resource.NONE
        : process.getLoops().stream()
            .map(loop -> loop.getSlowness().getResource())
            .max(Comparator.naturalOrder())
            .orElseThrow();
  }

  /** While full is true, writes fail, which ends the process. */
  public void setDiskFull(boolean full) {
    diskFull = full;
    diskFaultInjected |= full;
    disk.setFull(full);
  }

  /** Makes the next sync of one log fail, which ends the process. */
  public void failNextSync() {
    if (process != null) {
      diskFaultInjected = true;
      disk.logs().get(random.nextInt(disk.logs().size())).failNextSync();
    }
  }

  /** Flips a bit in the log of one loop. */
  public void corruptLog(int loopIndex) {
    logDamaged = true;
    disk.logs().get(loopIndex).corruptBlock(random);
  }

  /** Permits later starts to refuse a log that a test has damaged. */
  void reportLogDamage() {
    logDamaged = true;
  }

  /** Returns the disk itself, so that a test can damage a chosen part. */
  NodeDisk getDisk() {
    return disk;
  }

  /** Returns a copy of the disk as it is now, for {@link #replaceDisk}. */
  public NodeDisk copyDisk() {
    return disk.copy();
  }

  /** Rolls the disk back to image. The node must not be running. */
  public void replaceDisk(NodeDisk image) {
    Preconditions.checkState(process == null, "node %s is running", id);
    disk = image.copy();
    disk.stores().forEach(store -> store.crash(random));
    disk.setFull(diskFull);
  }

  /** Empties the disk. The node must not be running. */
  public void wipeDisk() {
    logDamaged = true;
    NodeDisk emptyDisk = NodeDisk.createEmpty(disk.logs().size());
    try {
      ReplicaMarks.markUnconfirmedMap(emptyDisk.marks());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    replaceDisk(emptyDisk);
  }

  /** Rolls the disk back to image, and marks it as an outside counter would at the next start. */
  void replaceDiskWithDetectedCopy(NodeDisk image) {
    replaceDisk(image);
    try {
      ReplicaMarks.markOutdatedReplicas(disk.marks(), disk.map(), id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Applies to this process and all later ones. */
  void enableAutomaticTrust(Duration delay) {
    automaticTrustDelay = delay;
    applyAutomaticTrust();
  }

  private void applyAutomaticTrust() {
    Duration delay = automaticTrustDelay;
    if (delay != null) {
      runOnProcess(current -> current.getLoops().forEach(loop -> loop.enableAutomaticTrust(delay)));
    }
  }

  public void trustDisk() {
    startRecovery(RecoveryRequest.getDefaultInstance());
  }

  /** If the replicas of a group differ, this keeps the rows of this node. */
  public Map<Integer, GroupRecovery> acceptDataLoss(Integer... lostNodeIds) {
    return startRecovery(
        RecoveryRequest.newBuilder()
            .setAcceptDataLoss(true)
            .addAllLostNodeIds(List.of(lostNodeIds))
            .setKeepNodeId(id)
            .build());
  }

  /** Returns the results by group. Those of each loop are added once that loop has finished. */
  public Map<Integer, GroupRecovery> startRecovery(RecoveryRequest request) {
    Map<Integer, GroupRecovery> resultsByGroup = new TreeMap<>();
    Consumer<List<GroupRecovery>> callback =
        results -> results.forEach(result -> resultsByGroup.put(result.getGroup(), result));
    prepareRecovery(request, callback).run();
    return resultsByGroup;
  }

  /** Returns the statuses in group order, or none if the node is not running. */
  public List<ReplicaStatus> getReplicaStatuses() {
    return process == null
        ? List.of()
        : process.getLoops().stream()
            .flatMap(loop -> loop.getReplicaStatuses().stream())
            .sorted(Comparator.comparingInt(ReplicaStatus::getGroup))
            .toList();
  }

  /** Returns the size of the large intents in this node's memory. */
  long getIntentBytes() {
    return process == null
        ? 0
        : process.getLoops().stream().mapToLong(NodeLoop::getIntentBytes).sum();
  }

  /** Returns the size of the log entries in this node's memory. */
  long getEntryBytes() {
    return process == null
        ? 0
        : process.getLoops().stream().mapToLong(NodeLoop::getEntryBytes).sum();
  }

  /** Returns whether the node's status says that it is about to stop. */
  boolean isDraining() {
    return process != null && process.getLoops().stream().anyMatch(NodeLoop::isDraining);
  }

  /** Returns the nodes to which this one sends through another node now. */
  List<Integer> listRelayedNodeIds() {
    return process == null
        ? List.of()
        : process.getLoops().stream()
            .flatMap(loop -> loop.listRelayedNodeIds().stream())
            .distinct()
            .toList();
  }

  /** Returns the nodes that this one reaches only through another node, in ascending order. */
  public List<Integer> listCutNodeIds() {
    return process == null
        ? List.of()
        : process.getLoops().stream()
            .flatMap(loop -> loop.listCutNodeIds().stream())
            .distinct()
            .sorted()
            .toList();
  }

  /** Adds the event counts of all processes that this node has run to counts. */
  public void addEventCounts(Map<String, Long> counts) {
    endedProcessCounts.forEach((name, count) -> counts.merge(name, count, Long::sum));
    if (process != null) {
      process.getLoops().forEach(loop -> loop.addEventCounts(counts));
    }
  }

  /** Sets what runs after a graceful stop, or after a disk error has ended the process. */
  void setExitListener(Runnable listener) {
    exitListener = listener;
  }

  /** A decommissioned node can start as long as its own map does not say so. */
  boolean canStart() {
    return !destroyed && isListedIn(cluster.getMap()) && !isDecommissionedIn(disk.map());
  }

  /** Returns the position of this node's last start among all starts in the cluster, from 1. */
  int getStartNumber() {
    return startNumber;
  }

  /** Returns whether a start has failed because the only log of a group is damaged. */
  boolean hasRefusedStart() {
    return refusedStart;
  }

  /** Returns whether the replica of group has a damaged row, or is marked as damaged or lost. */
  boolean hasDamage(int group) {
    return disk.getStore(group).hasDamagedRow(group)
        || !Collections.disjoint(
            disk.marks().listFiles(), List.of(group + ".damaged", group + ".lost"))
        || getReplicaStatuses().stream()
            .anyMatch(status -> status.getGroup() == group && !status.getDamage().isEmpty());
  }

  /** Permits the current process to exit as superseded. */
  void reportTwin() {
    overlappedTwin = true;
  }

  /** Limits the hosts with which this machine exchanges packets. */
  void setReachableHosts(IntPredicate hostIds) {
    reachableHosts = hostIds;
  }

  boolean reachesHost(int hostId) {
    return reachableHosts.test(hostId);
  }

  void sendPacket(int targetId, Object packet) {
    if (reachesHost(targetId)) {
      cluster.getNetwork().sendPacket(id, targetId, packet);
    }
  }

  void computeDigest(int group, Consumer<ByteString> callback) {
    runOnProcess(current -> current.getLoopOf(group).computeDigest(group, callback));
  }

  boolean isDestroyed() {
    return destroyed;
  }

  void storeMap(ClusterMap map) {
    disk = disk.withMap(map);
    cluster.recordMap(map);
    if (isDecommissionedIn(map) && process != null) {
      scheduleExit(process, this::kill);
    }
  }

  void cancelSyncFailure() {
    disk.logs().forEach(log -> log.failSyncAfter(-1));
  }

  boolean transferLeadership(int group, int targetId) {
    return process != null
        && !process.isPaused()
        && process.getLoopOf(group).transferLeadership(group, targetId);
  }

  void receiveFrame(FrameCopy frame) {
    runOnProcess(current -> current.receiveFrame(chooseLoop(current), frame));
  }

  void submitRequest(Request request, Consumer<Response> callback) {
    runOnProcess(
        current -> {
          RequestView view = new RequestView().wrap(request);
          // Any loop must be able to serve any request.
          NodeLoop loop =
              random.nextInt(4) == 0
                  ? chooseLoop(current)
                  : current.getLoopOf(
                      cluster
                          .getShardMap()
                          .getGroup(view.getPreferredShard(cluster.getShardMap())));
          new SimulatedRequest(view, current.getCpu(loop), callback).sendTo(loop);
        });
  }

  double getStealShare() {
    return stealShare;
  }

  double getCpuCostFactor() {
    return cpuCostFactor;
  }

  long getEpochMicros() {
    return cluster.getEpochMicros() + clockOffsetMicros;
  }

  long getDiskDelayNanos() {
    return diskDelayNanos;
  }

  boolean isDiskStalled() {
    return diskStalled;
  }

  void handleFatalError(String message, Throwable error) {
    if (overlappedTwin && hasCause(error, SupersededException.class)) {
      cluster.logEvent("node " + id + " is superseded");
    } else if (hasCause(error, UnsupportedVersionException.class)) {
      cluster.logEvent("node " + id + " has the wrong release: " + Throwables.getRootCause(error));
      cluster.countEvent("release_refused");
      // The operator follows the message.
      installRelease(cluster.getUpgradePath().newRelease());
    } else if (logDamaged && hasCause(error, CorruptLogException.class)) {
      cluster.logEvent("node " + id + " refuses to start: " + error);
      refusedStart = true;
    } else if (diskFaultInjected && hasCause(error, IOException.class)) {
      cluster.countEvent("node_stopped_by_disk_error");
    } else {
      cluster.reportFailure(new SimulationFailure(message + ": " + error, error));
      return;
    }
    // After a failed sync, the kernel may have discarded the unsynced pages.
    runOnProcess(current -> scheduleExit(current, this::cutPower));
  }

  private static boolean hasCause(Throwable error, Class<? extends Throwable> type) {
    return Throwables.getCausalChain(error).stream().anyMatch(type::isInstance);
  }

  private boolean isListedIn(ClusterMap map) {
    return id < map.getNodesCount();
  }

  private boolean isDecommissionedIn(ClusterMap map) {
    return isListedIn(map) && map.getNodes(id).getState() == MemberState.DECOMMISSIONED;
  }

  private void scheduleExit(SimulatedProcess current, Runnable stop) {
    Runnable exit =
        () -> {
          stop.run();
          exitListener.run();
        };
    cluster.getEvents().schedule(0, () -> current.runTask(exit));
  }

  private NodeLoop chooseLoop(SimulatedProcess current) {
    return current.getLoops().get(random.nextInt(current.getLoops().size()));
  }

  private void runOnProcess(Consumer<SimulatedProcess> action) {
    SimulatedProcess current = process;
    if (current != null) {
      current.runTask(() -> action.accept(current));
    }
  }
}
