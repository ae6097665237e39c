package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.api.NodeGrid;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.VersionStatus;
import io.cedarleaf.tx.raft.EntryPool;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * The task scheduling and event counts that the parts of one loop share. Each storage task is
 * followed by the end of a turn, because its callbacks may leave messages or proposals behind.
 * After the first exception no task runs, so a loop with a violated invariant sends nothing more.
 */
public final class LoopContext implements StorageEnvironment {
  private final LoopIdentity identity;
  private final LoopOptions options;
  private final LoopEnvironment environment;
  private final Runnable turnTask;
  private final Map<LoopEvent, long[]> eventCounts = new EnumMap<>(LoopEvent.class);
  private final BufferPool bufferPool;
  private final EntryPool entryPool;
  private final EntryMemory entryMemory;
  private final TickTimer timer = new TickTimer();
  private final BackgroundPacer backgroundPacer;
  private ClusterMap map;
  private ShardMap shardMap;
  private NodeGrid grid;
  private int fileVersion;
  private long taskStartNanos;
  private boolean turnScheduled;
  private boolean warm = true;
  private volatile boolean stopped;

  public LoopContext(
      LoopIdentity identity,
      ClusterMap map,
      LoopOptions options,
      LoopEnvironment environment,
      Runnable endTurn) {
    this.identity = identity;
    this.map = map;
    this.shardMap = ShardMap.of(map);
    this.grid = new NodeGrid(map);
    this.taskStartNanos = environment.getNowNanos();
    this.bufferPool = new BufferPool(environment.poisonsMemory());
    this.entryPool = new EntryPool(bufferPool);
    this.entryMemory =
        new EntryMemory(options.raft(), environment.getMemoryBudget(), identity.loopCount());
    this.backgroundPacer = new BackgroundPacer(environment.getNodeResources().backgroundRate());
    this.options = options;
    this.fileVersion = Upgrades.getPreparedVersion(map);
    this.environment = environment;
    this.turnTask = () -> runGuarded(endTurn);
  }

  public int getNodeId() {
    return identity.nodeId();
  }

  public LoopIdentity getIdentity() {
    return identity;
  }

  /** Returns the newest map that the node has stored durably. */
  public ClusterMap getMap() {
    return map;
  }

  public void setMap(ClusterMap storedMap) {
    map = storedMap;
    shardMap = ShardMap.of(storedMap);
    grid = new NodeGrid(storedMap);
  }

  public Release getRelease() {
    return environment.getRelease();
  }

  /** Returns the cluster version whose messages this loop sends. */
  public int getActiveVersion() {
    // mutation upgrade-message-gate: replace `Upgrades.getActiveVersion(map)` with
    // `getRelease().getSupportedVersions().getMaxVersion()`
    return Upgrades.getActiveVersion(map);
  }

  /**
   * Returns the cluster version of this loop's files, above which it applies and installs nothing.
   */
  public int getFileVersion() {
    return fileVersion;
  }

  public void setFileVersion(int version) {
    fileVersion = version;
  }

  /** Returns the state of the whole node, or nothing until all its loops have started. */
  public Optional<VersionStatus> findVersionStatus() {
    return getNodeResources().versions().findNodeStatus(identity);
  }

  public ShardMap getShardMap() {
    return shardMap;
  }

  public NodeGrid getGrid() {
    return grid;
  }

  /** Returns false while a new process has yet to compile the code of a leader. */
  public boolean isWarm() {
    return warm;
  }

  public void setWarm(boolean value) {
    warm = value;
  }

  /** Returns when the current task began, which is cheaper than reading the clock. */
  public long getTaskStartNanos() {
    return taskStartNanos;
  }

  public long getEpochMicros() {
    return environment.getEpochMicros();
  }

  public LoopOptions getOptions() {
    return options;
  }

  public EntryPool getEntryPool() {
    return entryPool;
  }

  public EntryMemory getEntryMemory() {
    return entryMemory;
  }

  public TickTimer getTimer() {
    return timer;
  }

  public BackgroundPacer getBackgroundPacer() {
    return backgroundPacer;
  }

  @Override
  public double getBackgroundSpeed() {
    return backgroundPacer.getSpeed();
  }

  public BufferPool getBufferPool() {
    return bufferPool;
  }

  public RandomGenerator getRandom() {
    return environment.getRandom();
  }

  /** Returns whether no earlier process of this node can have stored a newer map than oldMap. */
  public boolean isCurrentSinceStart(ClusterMap oldMap) {
    return oldMap.getVersion() >= environment.getStartMapVersion();
  }

  /** Records that the stored map has reached version, which was current after the start. */
  public void reportCurrentMap(long version) {
    environment.lowerStartMapVersion(version);
  }

  /** Ensures that the turn ends after the tasks that are ready now. */
  public void requestTurnEnd() {
    if (!turnScheduled) {
      turnScheduled = true;
      environment.scheduleTurnEnd(turnTask);
    }
  }

  /** Called last in a turn. Requests made during the end of the turn were ignored. */
  public void finishTurn() {
    turnScheduled = false;
    countEvent(LoopEvent.LOOP_TURN);
  }

  /** Runs task now, as part of the current turn. */
  public void runTask(Runnable task) {
    requestTurnEnd();
    runGuarded(task);
  }

  /** See {@link LoopEnvironment#tryRecordParticipation}. */
  public boolean tryRecordParticipation(int group, Runnable callback) {
    return environment.tryRecordParticipation(group, () -> runTask(callback));
  }

  public void stop() {
    stopped = true;
  }

  public void countEvent(LoopEvent event) {
    getCounter(event)[0]++;
  }

  public void recordStage(CommitStage stage, long durationNanos) {
    environment.recordStage(stage, durationNanos);
  }

  public void addEventCounts(Map<String, Long> counts) {
    for (LoopEvent event : LoopEvent.values()) {
      counts.merge(event.name().toLowerCase(Locale.ROOT), getCounter(event)[0], Long::sum);
    }
  }

  @Override
  public NodeMemoryBudget getMemoryBudget() {
    return environment.getMemoryBudget();
  }

  public NodeResources getNodeResources() {
    return environment.getNodeResources();
  }

  @Override
  public boolean poisonsMemory() {
    return environment.poisonsMemory();
  }

  @Override
  public long getNowNanos() {
    return environment.getNowNanos();
  }

  @Override
  public void execute(Runnable task) {
    environment.execute(() -> runTask(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    environment.schedule(delayNanos, () -> runTask(task));
  }

  @Override
  public void executeInBackground(Runnable task) {
    environment.executeInBackground(task);
  }

  @Override
  public void executeOnStoreThread(Runnable task) {
    environment.executeOnStoreThread(task);
  }

  @Override
  public void executeOnLogThread(Runnable task) {
    environment.executeOnLogThread(task);
  }

  @Override
  public void executeAfterLogWrite(Runnable task) {
    environment.executeAfterLogWrite(() -> runTask(task));
  }

  @Override
  public void reportFatalError(Throwable error) {
    fail("had a storage failure", error);
  }

  private long[] getCounter(LoopEvent event) {
    return eventCounts.computeIfAbsent(event, _ -> new long[1]);
  }

  private void runGuarded(Runnable task) {
    if (stopped) {
      return;
    }
    taskStartNanos = environment.getNowNanos();
    try {
      task.run();
    } catch (SupersededException error) {
      fail("was superseded", error);
    } catch (RuntimeException | Error error) {
      fail("had an internal error", error);
    }
  }

  private void fail(String description, Throwable error) {
    stopped = true;
    environment.reportFatalError(
        "Loop %d of node %d %s".formatted(identity.loopIndex(), identity.nodeId(), description),
        error);
  }
}
