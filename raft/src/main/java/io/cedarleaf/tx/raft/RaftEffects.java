package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.sbe.BodyType;
import org.agrona.MutableDirectBuffer;

/** The I/O that {@link RaftReplica#flush} requests. No method may call back into the replica. */
public interface RaftEffects {
  /**
   * Sends a rare message to its target at once. Any message may be lost, duplicated, reordered or
   * delayed.
   */
  void sendMessage(RaftMessage message);

  /** Sends an append request or response. Returns its length bytes, for the replica to fill. */
  MutableDirectBuffer reserveMessage(int targetId, BodyType bodyType, int length);

  /**
   * Returns whether a large append request waits for targetId, which a later one would overtake.
   * The replica must be flushed again when that ends.
   */
  default boolean isSending(int targetId) {
    return false;
  }

  /** Writes after all earlier writes, syncs, then calls {@link RaftReplica#reportDurable}. */
  void writeLog(LogWrite write);

  /**
   * Reads entries from the write-ahead log, then calls {@link RaftReplica#reportFetched}. A read
   * that starts after this call has returned needs {@link RaftReplica#confirmFetch}.
   */
  void fetchEntries(EntryFetch fetch);

  /**
   * Streams a checkpoint, at or above the log's base index, to targetId together with term and the
   * checkpoint's metadata. Must be followed by one {@link RaftReplica#reportSnapshotSent}, also
   * after a refusal or a timeout. The receiver calls {@link RaftReplica#beginSnapshotInstall}.
   */
  void sendSnapshot(int targetId, long term);
}
