package io.cedarleaf.tx.storage.shard;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.SlotSet;
import java.util.function.Consumer;

/** The part of a {@link ShardStore} that copies and deletes the rows of some slots, for a split. */
public interface SplitStore {
  /**
   * Follows the rows of some slots while they change. It scans them once, and reads each again that
   * is written or deleted after it was opened. It omits state rows.
   */
  interface RowCopy {
    /**
     * Reads changed rows until they have maxBytes, and then up to scanBytes of the scan. Either may
     * be exceeded by one row. One read at a time.
     */
    void readChunk(int maxBytes, int scanBytes, Consumer<Chunk> callback);

    /** Returns whether the changed keys have outgrown their limit, which makes the copy useless. */
    boolean hasOverflowed();

    void close();
  }

  /**
   * With isComplete, the chunks so far amount to the rows as they were at the call of readChunk.
   */
  record Chunk(ByteString rows, boolean isComplete) {}

  /** Later digests, pages and loads from indexes skip the rows of all other slots. */
  void setOwnedSlots(SlotSet slots);

  /** Deletes the skipped rows in the background, unless that is running or has been done. */
  void deleteMovedRows();

  RowCopy openCopy(SlotSet slots);

  /**
   * Reads the deletions of about sizeBytes of the copied rows, as rows for {@link
   * #applyCopiedRows}. They follow those of previousRows, which is the previous result or empty. An
   * empty result ends.
   */
  void readDeletions(ByteString previousRows, int sizeBytes, Consumer<ByteString> callback);

  /** Returns whether rows from another node have their checksum. */
  boolean verifyCopiedRows(ByteString rows);

  /** Writes the rows of a chunk from any group. Garbage must not have been collected here yet. */
  void applyCopiedRows(ByteString rows);
}
