package io.cedarleaf.tx.server.loop.context;

import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.time.Duration;

/**
 * Settings of one event loop.
 *
 * @param maxStoreBacklogBytes no entry or snapshot chunk is applied while the store has this
 *     backlog
 * @param snapshotChunkBytes the size of one message of a snapshot
 */
public record LoopOptions(
    TransactionOptions transactions,
    RaftOptions raft,
    WriteAheadLog.Options log,
    Retention retention,
    long maxStoreBacklogBytes,
    int snapshotChunkBytes,
    Batching batching,
    ScrubOptions scrub) {
  public static final LoopOptions DEFAULT =
      new LoopOptions(
          TransactionOptions.DEFAULT,
          RaftOptions.DEFAULT,
          WriteAheadLog.Options.DEFAULT,
          new Retention(
              Duration.ofSeconds(30), 1L << 30, Duration.ofMinutes(2), 4L << 30, Erasure.DEFAULT),
          32 << 20,
          512 << 10,
          new Batching(1 << 20, 3_000),
          ScrubOptions.DEFAULT);

  public LoopOptions withMaxFrameRate(int maxFrameRate) {
    return new LoopOptions(
        transactions,
        raft,
        log,
        retention,
        maxStoreBacklogBytes,
        snapshotChunkBytes,
        new Batching(batching.frameBytes(), maxFrameRate),
        scrub);
  }

  public LoopOptions withScrub(ScrubOptions replacement) {
    return new LoopOptions(
        transactions,
        raft,
        log,
        retention,
        maxStoreBacklogBytes,
        snapshotChunkBytes,
        batching,
        replacement);
  }

  /**
   * How messages to other nodes are combined.
   *
   * @param frameBytes a frame is sent before the end of the turn once it has this size
   * @param maxFrameRate the frames per second, sent and received, above which messages wait to
   *     share a frame
   */
  public record Batching(int frameBytes, int maxFrameRate) {}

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
      Duration flushInterval,
      long flushBytes,
      Duration maxAge,
      long maxLogBytes,
      Erasure erasure) {}

  /**
   * When deleted data leaves the files. docs/deletion.md derives its bounds from the defaults.
   *
   * @param logInterval the time between two expiries of the log's newest segment and spare files
   * @param maxFileAge the age at which the store's files are rewritten; at least one second
   */
  public record Erasure(Duration logInterval, Duration maxFileAge) {
    public static final Erasure DEFAULT =
        new Erasure(Duration.ofHours(1), RocksResources.DEFAULT_MAX_FILE_AGE);
  }
}
