package io.cedarleaf.tx.server.loop.maintenance;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.loop.disk.LoopDisk;
import io.cedarleaf.tx.server.loop.replica.LogRetention;
import io.cedarleaf.tx.server.loop.replica.ReplicaDriver;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.Collection;

/**
 * Writes checkpoints, flushes the store and truncates the log.
 *
 * <p>Each replica, leader or not, keeps the flushed entries that another replica has not reported,
 * so that one which was down briefly needs no snapshot. It stops doing so when they are too old and
 * that replica does not respond, or when the log is too large. The entries that follow a snapshot
 * in transit have a higher limit; without them, a large snapshot would be obsolete on arrival,
 * every time.
 */
public final class LogCompactor implements LoopComponent {
  private static final int CHECKPOINT_INTERVAL_TICKS = 100;
  private static final int TRUNCATION_INTERVAL_TICKS = 25;
  private static final int MAINTENANCE_INTERVAL_TICKS = 100;

  /** Deleted data must leave the log within a day. See docs/deletion.md. */
  private static final Duration UNVERIFIED_MAX_AGE = Duration.ofHours(12);

  private final LoopContext context;
  private final LoopDisk disk;
  private final Collection<ReplicaDriver> replicas;
  private final LoopOptions.Retention options;
  private boolean flushing;
  private boolean ignoresHolds;
  private long lastFlushNanos;
  private long lastErasureNanos;
  private long lastFlushAppendedBytes;

  public LogCompactor(LoopContext context, LoopDisk disk, Collection<ReplicaDriver> replicas) {
    this.context = context;
    this.disk = disk;
    this.replicas = replicas;
    this.options = context.getOptions().retention();
    this.lastFlushNanos = context.getNowNanos();
    // An earlier process may have ended before its interval did, so the first one is short.
    long intervalNanos = options.erasure().logInterval().toNanos();
    long firstDelayNanos = Math.min(intervalNanos, 2 * options.flushInterval().toNanos());
    // mutation erasure-after-restart: delete `+ firstDelayNanos - intervalNanos`
    this.lastErasureNanos = lastFlushNanos + firstDelayNanos - intervalNanos;
  }

  @Override
  public void tick(long tickNumber) {
    for (ReplicaDriver replica : replicas) {
      // The offset spreads the work of the groups over the interval.
      if ((tickNumber + replica.getGroup()) % CHECKPOINT_INTERVAL_TICKS == 0) {
        writeCheckpoint(replica);
      }
    }
    if (tickNumber % MAINTENANCE_INTERVAL_TICKS == 0) {
      disk.getLog().maintainFiles(/* maxSpareBytes= */ computeMaxLogBytes() / 2);
    }
    if (tickNumber % TRUNCATION_INTERVAL_TICKS == 0) {
      if (!flushing
          && context.getNowNanos() - lastErasureNanos
              >= options.erasure().logInterval().toNanos()) {
        eraseObsoleteFiles();
      }
      if (!flushing && isFlushDue()) {
        flushStore();
      }
      truncateLog();
    }
  }

  /** Runs on a loop without writes, or without replicas, too. */
  private void eraseObsoleteFiles() {
    lastErasureNanos = context.getNowNanos();
    if (disk.getLog().expireSegments()) {
      context.countEvent(LoopEvent.LOG_REWRITTEN);
    }
    disk.getStore().forceNextFlush();
    flushStore();
  }

  private boolean isFlushDue() {
    // Unflushed entries cannot be truncated, so they must stay well below the limit.
    long flushBytes = Math.min(options.flushBytes(), computeMaxLogBytes() / 2);
    return (context.getNowNanos() - lastFlushNanos >= options.flushInterval().toNanos()
            || disk.getAppendedBytes() - lastFlushAppendedBytes >= flushBytes
            || replicas.stream()
                .anyMatch(replica -> replica.isRunning() && replica.getVersion().isUnflushed())
            || disk.getStore().isWriteBufferAlmostFull())
        && (disk.getStore().isCollectionPending()
            || replicas.stream().anyMatch(LogCompactor::hasUnflushedEntries));
  }

  private long computeMaxLogBytes() {
    return disk.getLogLimits().computeMaxBytes(disk.getLog().getAvailableBytes());
  }

  private static boolean hasUnflushedEntries(ReplicaDriver replica) {
    return replica.isRunning()
        && replica.getRaft().getAppliedIndex() > replica.getRetention().getFlushedIndex();
  }

  /** A new cluster has completed its first version before its groups have raised theirs. */
  private void writeCheckpoint(ReplicaDriver replica) {
    // mutation upgrade-first-checkpoint: replace condition with `true`
    if (replica.getCheckpointIndex() > 0 || !replica.getVersion().precedesCompletedVersion()) {
      replica.writeCheckpoint();
    }
  }

  private void flushStore() {
    flushing = true;
    lastFlushNanos = context.getNowNanos();
    lastFlushAppendedBytes = disk.getAppendedBytes();
    context.countEvent(LoopEvent.STORE_FLUSH);
    for (ReplicaDriver replica : replicas) {
      writeCheckpoint(replica);
      replica.getRetention().beginFlush(replica.getCheckpointIndex());
    }
    // A split leaves too little garbage for the collector to select the parents' files by itself.
    boolean followsSplit = !context.getMap().hasSplit() && disk.getStore().pollMovedRowDeletion();
    disk.getStore()
        .expireBlobFiles(
            MICROSECONDS.toSeconds(context.getEpochMicros()),
            followsSplit ? Duration.ZERO : options.erasure().maxFileAge());
    disk.getStore()
        .flush(
            () -> {
              flushing = false;
              replicas.forEach(
                  replica -> replica.getRetention().finishFlush(context.getNowNanos()));
            });
  }

  private void truncateLog() {
    WriteAheadLog log = disk.getLog();
    ignoresHolds = disk.getLogLimits().isHoldLimitExceededBy(log);
    long nowNanos = context.getNowNanos();
    for (ReplicaDriver replica : replicas) {
      LogRetention retention = replica.getRetention();
      // mutation scrub-copy-keeps-log: replace `getMaxAge(replica).toNanos()` with
      // `options.maxAge().toNanos()`
      long expiredIndex = retention.getIndexFlushedBy(nowNanos - getMaxAge(replica).toNanos());
      long index = Math.min(retention.getFlushedIndex(), getLowestReportedIndex(replica));
      if (expiredIndex > index) {
        index = Math.max(index, Math.min(expiredIndex, replica.getRaft().getReplicatedIndex()));
      }
      truncateGroup(replica, index, LoopEvent.LOG_TRUNCATED);
    }
    long maxBytes = disk.getLogLimits().computeRetainableBytes(log);
    if (log.getSizeBytes() > maxBytes) {
      for (ReplicaDriver replica : replicas) {
        long excessIndex = log.findLastExcessIndex(replica.getGroup(), maxBytes);
        long index = Math.min(excessIndex, replica.getRetention().getFlushedIndex());
        truncateGroup(replica, index, LoopEvent.LOG_TRUNCATED_BY_SIZE);
      }
    }
    // A replica that is damaged, erased or without a majority never releases its entries.
    // mutation log-limit-damaged-replica: replace condition with `false`
    if (log.getSizeBytes() > maxBytes && log.rewriteOldestEntries()) {
      context.countEvent(LoopEvent.LOG_REWRITTEN);
    }
  }

  /**
   * While a voter is an unverified copy, an absent replica may have the only rows that contradict
   * the copy's source. A snapshot would replace them before any comparison.
   */
  private Duration getMaxAge(ReplicaDriver replica) {
    return ReplicaComparator.hasUnverifiedVoter(replica) ? UNVERIFIED_MAX_AGE : options.maxAge();
  }

  private long getLowestReportedIndex(ReplicaDriver replica) {
    long index = Long.MAX_VALUE;
    for (int nodeId : replica.getMemberIds()) {
      if (nodeId != context.getNodeId()) {
        index = Math.min(index, replica.getPeerReports().getIndex(nodeId));
      }
    }
    return index;
  }

  private void truncateGroup(ReplicaDriver replica, long flushedIndex, LoopEvent event) {
    // An applied entry may not have reached the log yet.
    long index = Math.min(flushedIndex, replica.getCompletedIndex());
    // mutation log-limit-snapshot-hold: replace condition with `true`
    if (!ignoresHolds) {
      index = Math.min(index, replica.getRetention().getHeldIndex(context.getNowNanos()));
    }
    // The replica of a missing group runs until the next poll for damage.
    // mutation repair-missing-group-log: delete
    // `!disk.getStore().isGroupMissing(replica.getGroup()) &&`
    if (replica.isRunning()
        && !disk.getStore().isGroupMissing(replica.getGroup())
        && replica.getSalvager().mayReleaseEntries()
        && replica.getRetention().advanceTruncatedIndex(index)) {
      replica.getRaft().compactLog(index);
      disk.getLog().releaseEntries(replica.getGroup(), index);
      replica.markRaftChanged();
      context.countEvent(event);
    }
  }
}
