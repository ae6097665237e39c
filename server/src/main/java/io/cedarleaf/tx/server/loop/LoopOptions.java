package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.transaction.TransactionOptions;
import java.time.Duration;

/**
 * Settings of one event loop.
 *
 * @param maxStoreBacklogBytes no entry or snapshot chunk is applied while the store has this
 *     backlog
 * @param snapshotChunkBytes the size of one message of a snapshot
 * @param frameBytes a frame is sent before the end of the turn once it has this size
 */
public record LoopOptions(
    TransactionOptions transactions,
    RaftOptions raft,
    WriteAheadLog.Options log,
    Retention retention,
    long maxStoreBacklogBytes,
    int snapshotChunkBytes,
    int frameBytes) {
  public static final LoopOptions DEFAULT =
      new LoopOptions(
          TransactionOptions.DEFAULT,
          RaftOptions.DEFAULT,
          WriteAheadLog.Options.DEFAULT,
          new Retention(Duration.ofSeconds(30), 256L << 20, Duration.ofMinutes(2), 4L << 30),
          32 << 20,
          512 << 10,
          1 << 20);

  /**
   * When the store is flushed and the log is truncated.
   *
   * @param flushInterval the longest time between an applied entry and the start of its flush
   * @param flushBytes the amount of log after which a flush starts; bounds the replay at a restart
   * @param maxAge how long flushed entries are kept for a replica that does not respond
   * @param maxLogBytes above this log size, flushed entries are deleted even if a replica needs
   *     them
   */
  public record Retention(
      Duration flushInterval, long flushBytes, Duration maxAge, long maxLogBytes) {}
}
