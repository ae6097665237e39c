package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.HardState;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.StorageEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * The log of all Raft groups of one event loop. Only open and close block; call the other methods
 * on the loop. Callbacks run on the loop, in a later task. Changes are buffered until sync.
 */
public final class WriteAheadLog implements AutoCloseable {
  /** minSyncIntervalNanos is the least time between the starts of two syncs. */
  public record Options(long segmentBytes, long minSyncIntervalNanos) {
    public static final Options DEFAULT = new Options(64 << 20, 0);
  }

  /** Recovers the log. Throws CorruptLogException if it is damaged before its last batch. */
  public static WriteAheadLog open(
      LogDirectory directory, Options options, StorageEnvironment environment) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Returns the groups that have entries or a hard state, in ascending order. */
  public List<Integer> getGroups() {
    return List.of();
  }

  /**
   * Returns the state of group, given its store's checkpoint (the default instance if it has none).
   * Entries that do not connect to checkpoint, as after a crash during an install, are discarded.
   */
  public RecoveredLog recoverGroup(int group, SnapshotMetadata checkpoint) {
    throw new UnsupportedOperationException();
  }

  /** Appends contiguous entries, replacing all entries from the first one's index on. */
  public void appendEntries(int group, List<Entry> entries) {}

  public void saveHardState(int group, HardState hardState) {}

  /** Discards all entries of group, once the store holds a durable snapshot that replaces them. */
  public void resetGroup(int group) {}

  /** Discards the entries and the hard state of group. */
  public void removeGroup(int group) {}

  /**
   * Runs callback once all earlier changes are durable. Callbacks run in the order of the calls.
   */
  public void sync(Runnable callback) {}

  /**
   * Reads the entries from firstIndex to lastIndex, inclusive, as they are at this call. Stops
   * before maxBytes is exceeded, but returns at least one. The range must be retained.
   */
  public void readEntries(
      int group, long firstIndex, long lastIndex, long maxBytes, Consumer<List<Entry>> callback) {}

  /** Discards the entries up to and including index, which a flushed checkpoint must cover. */
  public void releaseEntries(int group, long index) {}

  /** Returns the size of all segments. Flush the store and release entries when it is large. */
  public long getSizeBytes() {
    return 0;
  }

  /** Returns the size of the changes that are not yet durable. */
  public long getBacklogBytes() {
    return 0;
  }

  /** Waits for running background tasks and closes the files. Does not sync. */
  @Override
  public void close() throws IOException {}
}
