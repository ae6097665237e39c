package io.cedarleaf.tx.server.loop.disk;

import io.cedarleaf.tx.raft.LogEntry;
import io.cedarleaf.tx.raft.LogWrite;
import io.cedarleaf.tx.raft.StoredState;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.kv.KeyValueStore;
import io.cedarleaf.tx.storage.mvcc.LoopStore;
import io.cedarleaf.tx.storage.wal.RecoveredLog;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.LongArrayQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log and the store of one loop: one log sync per turn, and their delays. */
public final class LoopDisk implements AutoCloseable {
  public static final long PROGRESS_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Logger logger = LoggerFactory.getLogger(LoopDisk.class);

  private final LoopContext context;
  private final WriteAheadLog log;
  private final LoopStore store;
  private final ReplicaMarks marks;
  private final ExportFiles exportFiles;
  private final InstallSpace installSpace;
  private final LogLimits logLimits;
  private final CatchUpPacer catchUpPacer;
  private final DiskSpaceMonitor spaceMonitor;
  private final IdleDiskProbe idleProbe;
  private final Queue<Runnable> durabilityCallbacks = new ArrayDeque<>();
  private final Runnable finishSyncTask = this::finishSync;

  // For each turn that awaits its sync: its time, and its number of durabilityCallbacks.
  private final LongArrayQueue syncStartNanos = new LongArrayQueue();
  private final IntArrayQueue syncWriteCounts = new IntArrayQueue();

  private int turnWriteCount;
  private long reportedSyncCount;
  private long appendedBytes;
  private long storeAvailableNanos;
  private long maxSyncNanos;
  private long syncDelayNanos;
  private long loadWaitTicks;
  private long storeProgressNanos;
  private long polledBacklogBytes;
  private boolean writesBlocked;
  private boolean loadsBlocked;

  /** Blocks while the log is recovered. */
  public LoopDisk(
      LoopContext context,
      LogDirectory directory,
      KeyValueStore keyValueStore,
      LogDirectory markDirectory,
      IdleDiskProbe idleProbe)
      throws IOException {
    this.context = context;
    this.idleProbe = idleProbe;
    marks = new ReplicaMarks(context, markDirectory, directory);
    exportFiles = new ExportFiles(context, directory);
    catchUpPacer = new CatchUpPacer(context);
    logLimits =
        new LogLimits(
            context.getOptions().retention().maxLogBytes(),
            directory.getCapacityBytes(),
            context.getIdentity().loopCount());
    log =
        WriteAheadLog.open(
            directory,
            logLimits.limitOptions(context.getOptions().log()),
            context,
            new SoleReplicaCheck(context, marks, keyValueStore));
    log.getRecoveryProblem().ifPresent(this::reportLogDamage);
    store = new LoopStore(keyValueStore, context);
    store.attachLog(log);
    store.setStoreCount(context.getIdentity().loopCount());
    spaceMonitor = new DiskSpaceMonitor(context, directory, log, keyValueStore, marks);
    installSpace = new InstallSpace(context, spaceMonitor, store, keyValueStore);
    storeAvailableNanos = context.getNowNanos();
    storeProgressNanos = storeAvailableNanos;
  }

  public WriteAheadLog getLog() {
    return log;
  }

  public LoopStore getStore() {
    return store;
  }

  public ReplicaMarks getMarks() {
    return marks;
  }

  public ExportFiles getExportFiles() {
    return exportFiles;
  }

  public DiskSpaceMonitor getSpaceMonitor() {
    return spaceMonitor;
  }

  public InstallSpace getInstallSpace() {
    return installSpace;
  }

  public void reportLogDamage(String problem) {
    logger.warn("Found damage in the log: {}", problem);
    context.countEvent(LoopEvent.LOG_CORRUPTION_FOUND);
  }

  public CatchUpPacer getCatchUpPacer() {
    return catchUpPacer;
  }

  /** Must be called once per tick. */
  public void publishWriteRate() {
    double bytesPerSecond =
        context
            .getNodeResources()
            .writeRate()
            .updateRate(context.getIdentity(), catchUpPacer.getWriteRate());
    spaceMonitor.recordWriteRate(bytesPerSecond);
    context
        .getBackgroundPacer()
        .recordTick(
            context.getTimer().getLagNanos(),
            catchUpPacer.isActive() ? bytesPerSecond : 0,
            spaceMonitor.getRemainingSeconds());
  }

  public LogLimits getLogLimits() {
    return logLimits;
  }

  /** Returns the size of the entry data that was appended since the start. */
  public long getAppendedBytes() {
    return appendedBytes;
  }

  /** The log does not know the term before its first entry, which may have to serve as the base. */
  public StoredState recoverGroup(int group, SnapshotMetadata checkpoint) {
    RecoveredLog recovered = log.recoverGroup(group, checkpoint);
    List<Entry> entries = recovered.entries();
    LogPosition start = recovered.start();
    if (entries.isEmpty() || entries.getFirst().getIndex() > start.getIndex()) {
      return new StoredState(
          recovered.hardState(), checkpoint, start.getIndex(), start.getTerm(), entries);
    }
    Entry first = entries.getFirst();
    return first.getIndex() == 1
        ? new StoredState(recovered.hardState(), checkpoint, 0, 0, entries)
        : new StoredState(
            recovered.hardState(),
            checkpoint,
            first.getIndex(),
            first.getTerm(),
            entries.subList(1, entries.size()));
  }

  /** Buffers write, and runs callback once the sync of this turn has made it durable. */
  public void writeLog(int group, LogWrite write, Runnable callback) {
    if (write.hardState() != null) {
      log.saveHardState(group, write.hardState());
    }
    if (write.reset() != null) {
      log.resetGroup(group, write.reset().getIndex(), write.reset().getTerm());
    }
    for (LogEntry entry : write.entries()) {
      if (entry.hasData()) {
        log.appendEntry(
            group, entry.getIndex(), entry.getTerm(), entry.getChecksum(), entry.getBody());
        appendedBytes += entry.getBody().capacity();
      } else {
        log.appendEntries(group, List.of(entry.toProto()));
      }
    }
    durabilityCallbacks.add(callback);
    turnWriteCount++;
  }

  /** Starts the sync of this turn's writes. */
  public void syncLog() {
    catchUpPacer.updateWriteRate(appendedBytes);
    if (turnWriteCount > 0) {
      syncStartNanos.addLong(context.getNowNanos());
      syncWriteCounts.addInt(turnWriteCount);
      turnWriteCount = 0;
      log.sync(finishSyncTask);
    }
  }

  /** No entry is applied while the backlog is full, so its batch cannot grow by waiting. */
  public void submitFullBacklog() {
    if (isStoreBacklogFull()) {
      store.submitBacklog();
    }
  }

  public boolean isStoreBacklogFull() {
    return store.getBacklogBytes() >= context.getOptions().maxStoreBacklogBytes();
  }

  /**
   * Returns the longest wait for a sync, for store backlog capacity or for any point load to end,
   * including waits in progress, or 0 if there was none. The wait of a single load or of the idle
   * probe counts only from PROGRESS_TIMEOUT_NANOS on, because peers have no comparable sample. Must
   * be called once per tick.
   */
  public long pollDelayNanos() {
    long nowNanos = context.getTaskStartNanos();
    if (!isStoreBacklogFull()) {
      storeAvailableNanos = nowNanos;
    }
    // A commit that waits for a load proposes nothing, so no log sync would reveal this delay.
    loadWaitTicks = store.pollLoadProgress() ? 0 : loadWaitTicks + 1;
    long loadNanos = Math.max(0, loadWaitTicks - 1) * TickTimer.TICK_NANOS;
    long storeNanos = Math.max(nowNanos - storeAvailableNanos, loadNanos);
    long pendingNanos = syncStartNanos.isEmpty() ? 0 : nowNanos - syncStartNanos.peekLong();
    syncDelayNanos = Math.max(maxSyncNanos, pendingNanos);
    maxSyncNanos = 0;
    // An overloaded store makes progress, although its backlog may be full at every tick.
    long backlogBytes = store.getBacklogBytes();
    if (storeAvailableNanos == nowNanos || backlogBytes < polledBacklogBytes) {
      storeProgressNanos = nowNanos;
    }
    polledBacklogBytes = backlogBytes;
    long singleLoadNanos = store.pollStalledLoadTicks() * TickTimer.TICK_NANOS;
    long probeNanos = idleProbe.pollStalledTicks() * TickTimer.TICK_NANOS;
    loadsBlocked = Math.max(loadNanos, singleLoadNanos) >= PROGRESS_TIMEOUT_NANOS;
    writesBlocked =
        Math.max(Math.max(pendingNanos, probeNanos), nowNanos - storeProgressNanos)
            >= PROGRESS_TIMEOUT_NANOS;
    long stalledNanos = Math.max(singleLoadNanos, probeNanos);
    if (stalledNanos >= PROGRESS_TIMEOUT_NANOS) {
      return Math.max(stalledNanos, Math.max(storeNanos, syncDelayNanos));
    }
    return Math.max(storeNanos, syncDelayNanos);
  }

  /** Returns the longest wait for a sync that the last pollDelayNanos has covered. */
  public long getSyncDelayNanos() {
    return syncDelayNanos;
  }

  /** Returns whether a wait had exceeded PROGRESS_TIMEOUT_NANOS at the last pollDelayNanos. */
  public boolean isBlocked() {
    // mutation operator-blocked-disk-report: replace statement with `return false;`
    return writesBlocked || loadsBlocked;
  }

  /** Returns whether isBlocked holds only because of loads, which a follower does not need. */
  public boolean areOnlyLoadsBlocked() {
    return loadsBlocked && !writesBlocked;
  }

  @Override
  public void close() throws IOException {
    marks.close();
    exportFiles.close();
    try (log) {
      store.close();
    }
  }

  private void finishSync() {
    idleProbe.recordSync();
    for (; reportedSyncCount < log.getSyncCount(); reportedSyncCount++) {
      context.countEvent(LoopEvent.LOG_SYNC);
    }
    long syncNanos = context.getTaskStartNanos() - syncStartNanos.removeLong();
    maxSyncNanos = Math.max(maxSyncNanos, syncNanos);
    context.recordStage(CommitStage.SYNC, syncNanos);
    for (int count = syncWriteCounts.removeInt(); count > 0; count--) {
      durabilityCallbacks.remove().run();
    }
  }
}
