package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.frame.FrameCopy;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.LoopIdentity;
import io.cedarleaf.tx.server.loop.context.NodeResources;
import io.cedarleaf.tx.server.loop.context.Release;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One start of a node: its production event loops, and the threads that they would run on. */
final class SimulatedProcess {
  private static final long MAX_TASK_DELAY_NANOS = 100_000;
  private static final long HEAP_BYTES = 1L << 30;
  private static final long MAX_CLOCK_ORIGIN_NANOS = 1L << 50;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final EventQueue events;
  private final RandomGenerator random;
  private final long clockOriginNanos;
  private final Release release;
  private final NodeResources nodeResources = new NodeResources();
  private final NodeMemoryBudget budget = NodeMemoryBudget.createForProcess(HEAP_BYTES, HEAP_BYTES);
  private final List<NodeLoop> loops = new ArrayList<>();
  private final List<Environment> environments = new ArrayList<>();
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private final Set<BackgroundTask> backgroundTasks = new LinkedHashSet<>();
  private boolean paused;
  private boolean ended;
  private long startMapVersion;

  SimulatedProcess(SimulatedCluster cluster, SimulatedNode node, RandomGenerator random) {
    this.cluster = cluster;
    this.node = node;
    this.events = cluster.getEvents();
    this.random = random;
    this.release = node.createRelease();
    this.clockOriginNanos = random.nextLong(MAX_CLOCK_ORIGIN_NANOS);
  }

  /** Returns the monotonic clock of this process. That of a busy loop can be ahead of it. */
  long getNowNanos() {
    return clockOriginNanos + events.getNowNanos();
  }

  void start(NodeDisk disk, boolean isFirstStart) throws IOException {
    startMapVersion = isFirstStart ? 0 : Long.MAX_VALUE;
    int loopCount = disk.logs().size();
    long incarnation = random.nextLong();
    for (int index = 0; index < loopCount; index++) {
      var environment = new Environment(new SplittableRandom(random.nextLong()));
      environments.add(environment);
      loops.add(
          new NodeLoop(
              new LoopIdentity(node.getId(), index, loopCount, incarnation),
              disk.map(),
              cluster.getConfig().options(),
              environment,
              disk.logs().get(index),
              disk.stores().get(index),
              disk.marks()));
    }
    if (release.getSupportedVersions().getMaxVersion() < TestRelease.VERSION
        && disk.marks().listFiles().stream()
            .anyMatch(name -> name.endsWith(TestRelease.FILE_SUFFIX))) {
      cluster.reportFailure(
          new SimulationFailure(
              "node %d has opened files of a later version".formatted(node.getId())));
    }
    loops.forEach(NodeLoop::start);
  }

  List<NodeLoop> getLoops() {
    return loops;
  }

  NodeLoop getLoopOf(int group) {
    return loops.get(group % loops.size());
  }

  SimulatedCpu getCpu(NodeLoop loop) {
    return environments.get(loops.indexOf(loop)).cpu;
  }

  void receiveFrame(NodeLoop loop, FrameCopy frame) {
    SimulatedCpu cpu = getCpu(loop);
    cpu.submitFrame(
        () -> {
          checkRecordVersions(frame);
          cpu.chargeFrame();
          deliverFrame(loop, frame.encodeFrame(PoisoningAllocator.INSTANCE));
        });
  }

  private void checkRecordVersions(FrameCopy frame) {
    if (Upgrades.getActiveVersion(cluster.getMap()) < TestRelease.VERSION
        && frame.records().stream().anyMatch(record -> record.kind() == RecordKind.UNKNOWN)) {
      cluster.reportFailure(
          new SimulationFailure(
              "node %d has sent a record of an inactive version".formatted(frame.sourceNodeId())));
    }
  }

  private void deliverFrame(NodeLoop loop, ByteBuf frame) {
    SimulatedCpu cpu = getCpu(loop);
    if (cpu.isMetered()) {
      cpu.chargeMessages(FrameCopy.decodeFrame(frame).records().size(), frame.readableBytes());
    }
    loop.receive(frame);
    frame.release();
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean value) {
    paused = value;
    while (!paused && !pausedTasks.isEmpty()) {
      List<Runnable> tasks = List.copyOf(pausedTasks);
      pausedTasks.clear();
      tasks.forEach(this::runTask);
    }
  }

  /** Runs task now, or after a pause, or never if the process has ended. */
  void runTask(Runnable task) {
    if (ended) {
      return;
    }
    if (paused) {
      pausedTasks.add(task);
    } else {
      task.run();
    }
  }

  /** Reschedules the storage tasks that a stalled disk has held. */
  void resumeBackgroundTasks() {
    backgroundTasks.stream().filter(task -> task.stalled).forEach(BackgroundTask::schedule);
  }

  /** Ends the process in the middle of its storage tasks: some write, but none of them syncs. */
  void stopLoops(NodeDisk disk) {
    ended = true;
    for (BackgroundTask task : backgroundTasks) {
      if (random.nextInt(4) != 0) {
        disk.logs().forEach(log -> log.failSyncAfter(random.nextInt(4) == 0 ? 1 : 0));
        task.body.run();
      }
    }
  }

  private final class BackgroundTask {
    private final Runnable body;
    private boolean stalled;

    BackgroundTask(Runnable body) {
      this.body = body;
    }

    void schedule() {
      stalled = false;
      long latencyNanos = cluster.getConfig().diskLatency().toNanos();
      long minLatencyNanos = cluster.isJitterEnabled() ? latencyNanos / 20 : latencyNanos - 1;
      events.schedule(
          node.getDiskDelayNanos() + random.nextLong(minLatencyNanos, latencyNanos),
          () -> runTask(this::run));
    }

    private void run() {
      stalled = node.isDiskStalled();
      if (!stalled) {
        backgroundTasks.remove(this);
        body.run();
      }
    }
  }

  private final class Environment implements LoopEnvironment {
    private final RandomGenerator loopRandom;
    private final SimulatedCpu cpu =
        new SimulatedCpu(
            events,
            (task, delayNanos) -> events.schedule(delayNanos, () -> runTask(task)),
            node::getCpuCostFactor);
    private long lastTaskNanos;
    private long pollNanos = events.getNowNanos();
    private long polledBusyNanos;
    private int publishedRequestCount;
    private long publishedStoredBytes;

    Environment(RandomGenerator loopRandom) {
      this.loopRandom = loopRandom;
    }

    @Override
    public long getNowNanos() {
      return clockOriginNanos + cpu.getNowNanos();
    }

    @Override
    public long getEpochMicros() {
      return node.getEpochMicros();
    }

    @Override
    public double pollCpuUtilization() {
      double utilization =
          (double) (cpu.getBusyNanos() - polledBusyNanos) / (events.getNowNanos() - pollNanos);
      polledBusyNanos = cpu.getBusyNanos();
      pollNanos = events.getNowNanos();
      return Math.min(1, utilization);
    }

    @Override
    public boolean tryRecordParticipation(int group, Runnable callback) {
      Duration delay = node.getParticipationRecordDelay();
      if (delay != null) {
        schedule(delay.toNanos(), callback);
      }
      return delay != null;
    }

    @Override
    public double getStealShare() {
      return node.getStealShare();
    }

    @Override
    public RandomGenerator getRandom() {
      return loopRandom;
    }

    @Override
    public Release getRelease() {
      return release;
    }

    @Override
    public void scheduleTurnEnd(Runnable task) {
      if (cpu.isMetered()) {
        cpu.submitTurnEnd(task);
      } else {
        execute(task);
      }
    }

    @Override
    public long sumStoredBytes(long storedBytes) {
      publishedStoredBytes = storedBytes;
      return environments.stream().mapToLong(each -> each.publishedStoredBytes).sum();
    }

    @Override
    public int sumRequestCounts(int requestCount) {
      publishedRequestCount = requestCount;
      return environments.stream().mapToInt(each -> each.publishedRequestCount).sum();
    }

    /** Keeps the order of tasks. The delay lets input arrive in between, so that batches form. */
    @Override
    public void execute(Runnable task) {
      long nowNanos = events.getNowNanos();
      lastTaskNanos = Math.max(lastTaskNanos, nowNanos + random.nextLong(MAX_TASK_DELAY_NANOS));
      schedule(lastTaskNanos - nowNanos, task);
    }

    @Override
    public void executeInBackground(Runnable body) {
      if (!ended) {
        var task = new BackgroundTask(body);
        backgroundTasks.add(task);
        task.schedule();
      }
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      events.schedule(delayNanos, () -> runTask(() -> cpu.submitTask(task)));
    }

    /** Draws no random number, and schedules no event unless the disk is stalled. */
    @Override
    public void probeDisk(Runnable callback) {
      if (node.isDiskStalled()) {
        schedule(Duration.ofMillis(10).toNanos(), () -> probeDisk(callback));
      } else {
        callback.run();
      }
    }

    @Override
    public boolean poisonsMemory() {
      return true;
    }

    @Override
    public NodeMemoryBudget getMemoryBudget() {
      return budget;
    }

    @Override
    public NodeResources getNodeResources() {
      return nodeResources;
    }

    @Override
    public ByteBufAllocator getFrameAllocator() {
      return PoisoningAllocator.INSTANCE;
    }

    @Override
    public void sendToNode(int nodeId, ByteBuf frame) {
      cpu.chargeFrame();
      // A node knows only the addresses in its stored map.
      if (!ended && nodeId < node.getStoredMap().getNodesCount()) {
        node.sendPacket(nodeId, FrameCopy.decodeFrame(frame));
      }
      frame.release();
    }

    @Override
    public long getStartMapVersion() {
      return startMapVersion;
    }

    @Override
    public void lowerStartMapVersion(long version) {
      startMapVersion = Math.min(startMapVersion, version);
    }

    @Override
    public void storeMap(ClusterMap map) {
      executeInBackground(
          () -> {
            node.storeMap(map);
            for (int index = 0; index < loops.size(); index++) {
              NodeLoop loop = loops.get(index);
              environments.get(index).execute(() -> loop.updateMap(map));
            }
          });
    }

    @Override
    public void sendToLoop(int loopIndex, ByteBuf frame) {
      environments.get(loopIndex).execute(() -> deliverFrame(loops.get(loopIndex), frame));
    }

    @Override
    public void reportFatalError(String message, Throwable cause) {
      if (!ended) {
        node.handleFatalError(message, cause);
      }
    }
  }
}
