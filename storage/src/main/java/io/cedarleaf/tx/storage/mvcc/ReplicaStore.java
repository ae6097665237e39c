package io.cedarleaf.tx.storage.mvcc;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.SnapshotMetadata;
import io.cedarleaf.tx.storage.proto.SliceDigest;
import io.cedarleaf.tx.storage.proto.SlicePosition;
import io.cedarleaf.tx.storage.shard.ShardStore;
import java.util.Optional;
import java.util.function.Consumer;

/** A {@link ShardStore} with the operations that the event-loop driver needs. */
public interface ReplicaStore extends ShardStore {
  /** The rows of one group at one point. Holds a storage snapshot until it is closed. */
  interface Export {
    /** One read at a time. A chunk exceeds maxBytes by at most one row; an empty chunk ends. */
    void readChunk(int maxBytes, Consumer<ByteString> callback);

    /** May be called during a read, whose callback is then dropped. */
    void close();
  }

  /**
   * One pass over the rows of a group, which may omit those written after its start. Between its
   * steps it holds no view, and retains no file.
   */
  interface Verification {
    /**
     * Reads about maxBytes of further rows, and passes their size to callback, which is 0 at the
     * end. One call at a time. If a row is damaged, callback never runs.
     */
    void verifyRows(int maxBytes, Consumer<Long> callback);
  }

  /**
   * Must complete before the first write. Without a checkpoint the group is empty: the rows of an
   * interrupted install, or of entries applied before the first checkpoint, are deleted.
   */
  void loadCheckpoint(Consumer<Optional<SnapshotMetadata>> callback);

  /** Atomic with all writes of the same loop task. Durable after {@link LoopStore#flush}. */
  void writeCheckpoint(SnapshotMetadata checkpoint);

  /** Captures the writes made so far. Call it directly after writeCheckpoint. */
  Export openExport();

  Verification startVerification();

  /**
   * Hashes about maxBytes of the replicated rows from start on, as they are at this call. Call it
   * directly after writeCheckpoint if start is in the metadata table.
   */
  void computeDigest(SlicePosition start, long maxBytes, Consumer<SliceDigest> callback);

  /**
   * Deletes all rows and the checkpoint, which also begins an install. Callbacks of earlier loads
   * are dropped.
   */
  void deleteAllRows();

  LostValueTable getLostValues();

  /**
   * Writes a chunk of an export of the same group. Returns false, and writes nothing, if it fails
   * its checksum. Watch {@link LoopStore#getBacklogBytes}.
   */
  boolean installChunk(ByteString chunk);

  /** Writes checkpoint and runs callback once it is durable. Reset the log after that. */
  void finishInstall(SnapshotMetadata checkpoint, Runnable callback);
}
