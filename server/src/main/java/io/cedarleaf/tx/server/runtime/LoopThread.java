package io.cedarleaf.tx.server.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.Slowness;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.server.bootstrap.LogEndWitness;
import io.cedarleaf.tx.server.bootstrap.RollbackDetector;
import io.cedarleaf.tx.server.cpu.CoreUsage;
import io.cedarleaf.tx.server.cpu.ThreadPinner;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.LoopIdentity;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.loop.context.NodeResources;
import io.cedarleaf.tx.server.monitoring.StageMetrics;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.transport.FrameChannel;
import io.cedarleaf.tx.server.transport.LinkTimeouts;
import io.cedarleaf.tx.server.transport.PeerLink;
import io.cedarleaf.tx.server.transport.PeerSecurity;
import io.cedarleaf.tx.server.transport.PeerServer;
import io.cedarleaf.tx.server.transport.Sockets;
import io.cedarleaf.tx.server.transport.TurnEventLoop;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.kv.RepairableStore;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.os.VmGeneration;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.storage.wal.CorruptLogException;
import io.cedarleaf.tx.storage.wal.LogEnd;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import io.cedarleaf.tx.transaction.runtime.SlowCommitLog;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs one NodeLoop on a Netty event loop, with the real clock, sockets and disk. */
public final class LoopThread
    implements LoopEnvironment, StorageEnvironment, PeerServer.FrameReceiver {
  private static final VmGeneration VM_GENERATION =
      new VmGeneration(Path.of(System.getProperty("cedartx.vmclockFile", "/dev/vmclock0")));
  private static final int MAX_QUEUED_SIBLING_FRAME_COUNT = 16_384;
  private static final int MAX_QUEUED_SIBLING_BYTES = 128 << 20;
  private static final long WITNESS_CHECK_INTERVAL_NANOS = 500_000_000;
  private static final Duration MAX_PARTICIPATION_DELAY = Duration.ofSeconds(1);

  private final LoopIdentity identity;
  private final LoopOptions options;
  private final MapStore maps;
  private final IntFunction<LoopThread> siblings;
  private final PeerSecurity security;
  private final StageMetrics stageMetrics;

  /** Only that of loop 0 is used. */
  private final NodeResources nodeResources = new NodeResources();

  private final NodeMemoryBudget budget;
  private final Consumer<Throwable> fatalErrorHandler;
  private final TurnEventLoop eventLoop;
  private final ExecutorService diskThreads;
  private final ExecutorService storeThreads;
  private final ExecutorService logThread;
  private final CpuMeter cpuMeter = new CpuMeter();
  private final DiskProbe diskProbe = new DiskProbe();
  private volatile CoreUsage coreUsage = CoreUsage.IDLE;
  private final RandomGenerator random = new SplittableRandom();
  private final Map<Integer, PeerLink> links = new ConcurrentHashMap<>();
  private final Function<Integer, PeerLink> linkFactory = this::createLink;
  private final AtomicInteger queuedSiblingFrameCount = new AtomicInteger();
  private final AtomicLong queuedSiblingBytes = new AtomicLong();
  private final LongAdder droppedFrameCount = new LongAdder();
  private final LongAdder sentByteCount = new LongAdder();
  private final LongAdder receivedFrameCount = new LongAdder();
  private final LongAdder receivedByteCount = new LongAdder();
  private volatile @Nullable NodeLoop loop;
  private volatile @Nullable LogEndWitness logEndWitness;
  private volatile @Nullable RollbackDetector rollbackDetector;
  private @Nullable InProcessNetwork inProcessNetwork;
  private @Nullable Path loopDirectory;
  private volatile int publishedRequestCount;
  private volatile long publishedStoredBytes;
  private volatile boolean stopped;

  LoopThread(
      LoopIdentity identity,
      LoopOptions options,
      MapStore maps,
      IntFunction<LoopThread> siblings,
      PeerSecurity security,
      StageMetrics stageMetrics,
      NodeMemoryBudget budget,
      Consumer<Throwable> fatalErrorHandler) {
    this.identity = identity;
    this.options = options;
    this.maps = maps;
    this.siblings = siblings;
    this.security = security;
    this.stageMetrics = stageMetrics;
    this.budget = budget;
    this.fatalErrorHandler = fatalErrorHandler;
    eventLoop = Sockets.createTurnEventLoop("loop-" + identity.loopIndex());
    logThread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("log-" + identity.loopIndex()).factory());
    diskThreads = ThreadPinner.createPool("disk-" + identity.loopIndex() + "-");
    storeThreads = ThreadPinner.createPool("store-" + identity.loopIndex() + "-");
  }

  /** Makes the loop send its frames through network, and not through sockets. Call before start. */
  void setInProcessNetwork(@Nullable InProcessNetwork network) {
    inProcessNetwork = network;
  }

  /** Recovers the log and the store in directory, and starts the loop. Call close on a failure. */
  CompletableFuture<Void> start(Path directory, Path markDirectory, RocksResources resources) {
    loopDirectory = directory;
    var result = new CompletableFuture<Void>();
    eventLoop.execute(
        () -> {
          try {
            loop = openLoop(directory, markDirectory, resources);
            loop.start();
            result.complete(null);
          } catch (CorruptLogException e) {
            reportFatalError("the node refuses to start", e);
            result.completeExceptionally(e);
          } catch (IOException | RuntimeException | Error e) {
            stopped = true;
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  /** Runs action on the loop's thread. Called from any thread. */
  public void runOnLoop(Consumer<NodeLoop> action) {
    execute(() -> action.accept(requireNonNull(loop)));
  }

  /** Like runOnLoop, and then releases buffer, also if a stopped loop skips action. */
  void runAndRelease(Consumer<NodeLoop> action, ByteBuf buffer) {
    executeAndRelease(() -> action.accept(requireNonNull(loop)), buffer);
  }

  private void executeAndRelease(Runnable task, ByteBuf buffer) {
    try {
      eventLoop.execute(
          () -> {
            runGuarded(task);
            buffer.release();
          });
    } catch (RejectedExecutionException e) {
      buffer.release();
      reportFatalError(e);
    }
  }

  <T> CompletableFuture<T> queryLoop(Function<NodeLoop, T> query) {
    var result = new CompletableFuture<T>();
    runOnLoop(target -> result.complete(query.apply(target)));
    return result;
  }

  /** Thread-safe. */
  public Slowness getSlowness() {
    NodeLoop current = loop;
    return current == null ? Slowness.getDefaultInstance() : current.getSlowness();
  }

  /** Thread-safe. */
  public boolean isIsolated() {
    NodeLoop current = loop;
    return current != null && current.isIsolated();
  }

  /** Thread-safe. Requires a successful start. */
  public LogEnd getDurableLogEnd() {
    return requireNonNull(loop).getDurableLogEnd();
  }

  /** Makes the log store its end in witness before each acknowledgment. Requires a start. */
  public void attachLogEndWitness(LogEndWitness witness) {
    logEndWitness = witness;
    execute(() -> checkForWitnessStalls(witness));
  }

  /** Makes lost replicas wait for detector, which must be counting. */
  public void attachRollbackDetector(RollbackDetector detector) {
    rollbackDetector = detector;
  }

  @Override
  public boolean tryRecordParticipation(int group, Runnable callback) {
    RollbackDetector detector = rollbackDetector;
    if (detector != null) {
      var _ =
          detector
              .recordParticipation(group, MAX_PARTICIPATION_DELAY)
              .thenRun(() -> execute(callback));
    }
    return detector != null;
  }

  private void checkForWitnessStalls(LogEndWitness witness) {
    witness.checkForStall();
    schedule(WITNESS_CHECK_INTERVAL_NANOS, () -> checkForWitnessStalls(witness));
  }

  /** Thread-safe. */
  public String getDiskProbeError() {
    return diskProbe.getError();
  }

  public long getSentByteCount() {
    return sentByteCount.sum();
  }

  public long getReceivedFrameCount() {
    return receivedFrameCount.sum();
  }

  public long getReceivedByteCount() {
    return receivedByteCount.sum();
  }

  public int getConnectionCount() {
    return (int) links.values().stream().filter(PeerLink::isConnected).count();
  }

  public long getDroppedFrameCount() {
    return droppedFrameCount.sum();
  }

  /** Stops the thread and closes the files. What was not yet durable is lost, as in a crash. */
  void close() throws IOException {
    stopped = true;
    eventLoop.parent().shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
    if (loop != null) {
      loop.close();
    }
    diskThreads.shutdown();
    storeThreads.shutdown();
    logThread.shutdown();
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public void receiveFrame(ByteBuf frame) {
    receivedFrameCount.increment();
    receivedByteCount.add(frame.readableBytes());
    deliverFrame(frame);
  }

  @Override
  public void reportNodeDown(int nodeId) {
    runOnLoop(target -> target.reportNodeDown(nodeId));
  }

  private void deliverFrame(ByteBuf frame) {
    runGuarded(
        () -> {
          if (loop != null) {
            loop.receive(frame);
          }
        });
  }

  @Override
  public void adoptChannel(int nodeId, FrameChannel channel) {
    if (nodeId < maps.getMap().getNodesCount()) {
      links.computeIfAbsent(nodeId, linkFactory).adoptChannel(channel);
    }
  }

  @Override
  public long getNowNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public NodeMemoryBudget getMemoryBudget() {
    return budget;
  }

  @Override
  public boolean poisonsMemory() {
    return false;
  }

  @Override
  public void recordStage(CommitStage stage, long durationNanos) {
    stageMetrics.recordStage(stage, durationNanos);
  }

  @Override
  public SlowCommitLog getSlowCommitLog() {
    return stageMetrics.getSlowCommitLogger();
  }

  @Override
  public boolean pollPacketLoss(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link != null && link.pollPacketLoss();
  }

  @Override
  public double pollCpuUtilization() {
    return cpuMeter.pollUtilization();
  }

  @Override
  public double getCoreUtilization() {
    return Math.max(cpuMeter.getProcessUtilization(), coreUsage.utilization());
  }

  @Override
  public double getStealShare() {
    return coreUsage.stealShare();
  }

  /** Thread-safe. */
  public void setCoreUsage(CoreUsage usage) {
    coreUsage = usage;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void scheduleTurnEnd(Runnable task) {
    eventLoop.scheduleTurnEnd(() -> runGuarded(task));
  }

  @Override
  public long sumStoredBytes(long storedBytes) {
    publishedStoredBytes = storedBytes;
    long totalBytes = 0;
    for (int loopIndex = 0; loopIndex < identity.loopCount(); loopIndex++) {
      totalBytes += siblings.apply(loopIndex).publishedStoredBytes;
    }
    return totalBytes;
  }

  @Override
  public int sumRequestCounts(int requestCount) {
    publishedRequestCount = requestCount;
    int sum = 0;
    for (int loopIndex = 0; loopIndex < identity.loopCount(); loopIndex++) {
      sum += siblings.apply(loopIndex).publishedRequestCount;
    }
    return sum;
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      reportFatalError(e);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    try {
      var _ = eventLoop.schedule(() -> runGuarded(task), delayNanos, NANOSECONDS);
    } catch (RejectedExecutionException e) {
      reportFatalError(e);
    }
  }

  @Override
  public void executeInBackground(Runnable task) {
    executeOnPool(diskThreads, task);
  }

  @Override
  public void executeOnStoreThread(Runnable task) {
    executeOnPool(storeThreads, task);
  }

  private void executeOnPool(ExecutorService pool, Runnable task) {
    pool.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            reportFatalError(e);
          }
        });
  }

  @Override
  public void probeDisk(Runnable callback) {
    Path directory = requireNonNull(loopDirectory);
    executeInBackground(
        () -> {
          try {
            diskProbe.probeDirectory(directory);
          } catch (IOException e) {
            // mutation halt-idle-probe-sync: delete statement
            reportFatalError("cannot sync " + directory, e);
          }
          execute(callback);
        });
  }

  @Override
  public void executeOnLogThread(Runnable task) {
    LogEndWitness witness = logEndWitness;
    // The previous frame was acknowledged, so a write that still runs is stalled on its thread.
    (witness != null && witness.isWriting() ? diskThreads : logThread).execute(task);
  }

  @Override
  public void executeAfterLogWrite(Runnable task) {
    LogEndWitness witness = logEndWitness;
    if (witness == null) {
      execute(task);
    } else {
      witness.storeEnd(getDurableLogEnd(), () -> execute(task));
    }
  }

  @Override
  public void reportFatalError(Throwable error) {
    reportFatalError("a task of the event loop failed", error);
  }

  @Override
  public void reportFatalError(String message, Throwable cause) {
    if (!stopped) {
      stopped = true;
      fatalErrorHandler.accept(new IllegalStateException(message + ": " + cause, cause));
    }
  }

  @Override
  public NodeResources getNodeResources() {
    return siblings.apply(0).nodeResources;
  }

  @Override
  public ByteBufAllocator getFrameAllocator() {
    return ByteBufAllocator.DEFAULT;
  }

  @Override
  public void sendToNode(int nodeId, ByteBuf frame) {
    int sizeBytes = frame.readableBytes();
    if (VM_GENERATION.hasChanged()) {
      // Its votes and acknowledgments would count, although it lacks those since the snapshot.
      dropFrame(frame);
      reportFatalError(
          "this process must restart",
          new IllegalStateException("a snapshot of its virtual machine was resumed"));
    } else if (inProcessNetwork != null) {
      passFrame(
          inProcessNetwork.findReceiver(identity.nodeId(), identity.loopIndex(), nodeId), frame);
    } else if (nodeId >= maps.getMap().getNodesCount()) {
      // A node that joined after the stored map has no known address yet.
      dropFrame(frame);
    } else if (links.computeIfAbsent(nodeId, linkFactory).sendFrame(frame)) {
      sentByteCount.add(sizeBytes);
    } else {
      droppedFrameCount.increment();
    }
  }

  @Override
  public void storeMap(ClusterMap map) {
    executeInBackground(() -> maps.storeMap(map));
  }

  @Override
  public long getStartMapVersion() {
    return maps.getStartVersion();
  }

  @Override
  public void lowerStartMapVersion(long version) {
    maps.lowerStartVersion(version);
  }

  @Override
  public void listFileChecks(Consumer<List<FileCheck>> callback) {
    callback.accept(identity.loopIndex() == 0 ? List.of(maps.createFileCheck()) : List.of());
  }

  @Override
  public void sendToLoop(int loopIndex, ByteBuf frame) {
    passFrame(siblings.apply(loopIndex), frame);
  }

  private void passFrame(@Nullable LoopThread sibling, ByteBuf frame) {
    if (sibling == null
        || sibling.stopped
        || sibling.queuedSiblingFrameCount.get() > MAX_QUEUED_SIBLING_FRAME_COUNT) {
      dropFrame(frame);
      return;
    }
    int sizeBytes = frame.readableBytes();
    if (sibling.queuedSiblingBytes.getAndAdd(sizeBytes) > MAX_QUEUED_SIBLING_BYTES) {
      sibling.queuedSiblingBytes.addAndGet(-sizeBytes);
      dropFrame(frame);
      return;
    }
    sibling.queuedSiblingFrameCount.incrementAndGet();
    sibling.executeAndRelease(
        () -> {
          sibling.queuedSiblingFrameCount.decrementAndGet();
          sibling.queuedSiblingBytes.addAndGet(-sizeBytes);
          sibling.deliverFrame(frame);
        },
        frame);
  }

  private void dropFrame(ByteBuf frame) {
    frame.release();
    droppedFrameCount.increment();
  }

  private NodeLoop openLoop(Path directory, Path markDirectory, RocksResources resources)
      throws IOException {
    var logDirectory =
        DiskDirectory.openWithCompanion(
            directory.resolve(DataDirectory.LOG_DIRECTORY), directory.resolve("store"));
    List<Integer> groups =
        ShardMap.of(maps.getMap()).listGroups().filter(identity::ownsGroup).boxed().toList();
    var store = new RepairableStore(directory.resolve("store"), resources, groups);
    try {
      return new NodeLoop(
          identity,
          maps.getMap(),
          options,
          this,
          logDirectory,
          store,
          new DiskDirectory(markDirectory));
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
  }

  private PeerLink createLink(int nodeId) {
    ClusterMap map = maps.getMap();
    Hello hello =
        Hello.newBuilder()
            .setClusterId(map.getClusterId())
            .setSourceNodeId(identity.nodeId())
            .setSourcePeerAddress(map.getNodes(identity.nodeId()).getPeerAddress())
            .setSourceLoopIndex(identity.loopIndex())
            .setTargetNodeId(nodeId)
            .build();
    return new PeerLink(
        eventLoop,
        map.getNodes(nodeId).getPeerAddress(),
        security,
        hello,
        () -> LinkTimeouts.computeForCluster(maps.getMap().getNodesCount()),
        budget,
        this);
  }

  /** Netty would log an exception and continue, with the replicas in an undefined state. */
  private void runGuarded(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      reportFatalError(e);
    }
  }
}
