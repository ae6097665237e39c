package io.cedarleaf.tx.transaction.runtime;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The state machine of one replica, as its event loop drives it. */
public interface GroupStateMachine {
  /**
   * Replaces the state in memory with the store's checkpoint, at start and after a snapshot is
   * installed. No other method may be called until callback has run.
   */
  void restore(Runnable callback);

  /**
   * Applies a committed entry that takeProposal returned on some replica. Its bytes need only be
   * valid during the call. logPosition is where this node's log holds the first of them, or 0.
   */
  void applyEntry(long index, DirectBuffer buffer, int offset, int length, long logPosition);

  /** Writes the changed state rows. The caller writes the applied index in the same batch. */
  void writeCheckpoint();

  /** Called once this replica leads in term and has applied an entry of that term. */
  void startLeading(long term);

  /** Called when leadership ends, before any further entry is applied. */
  void stopLeading();

  /** Returns the next entry, which the caller must copy to the log at once, or null. */
  @Nullable DirectBuffer takeProposal();

  /**
   * Verifies the checksums within entry, the result of takeProposal, once the checksum of the whole
   * entry is computed. If it returns false, entry is not appended, and leadership ends.
   */
  default boolean verifyProposal(DirectBuffer entry) {
    return true;
  }

  /** Returns the size of the intents in memory that {@link #evictIntents} would free. */
  default long getIntentBytes() {
    return 0;
  }

  /** Leaves the large intents to the store. Must directly follow a checkpoint. */
  default void evictIntents() {}

  /** Returns the keys of the evicted intents that must be loaded before entry is applied. */
  default List<ByteString> findEvictedIntents(DirectBuffer entry) {
    return List.of();
  }

  /** Loads a result of findEvictedIntents. No entry may be applied before callback. */
  default void loadIntents(List<ByteString> keys, Runnable callback) {
    callback.run();
  }

  /** Returns whether this is a new shard whose parent still serves its slots. */
  default boolean isPendingShard() {
    return false;
  }

  /** Sets serving, restoring, and the intent and transaction counts. */
  void fillStatus(ReplicaStatus.Builder status);
}
