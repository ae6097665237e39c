package io.cedarleaf.tx.transaction.runtime;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/** The state machine of one replica, as its event loop drives it. */
public interface GroupStateMachine {
  /**
   * Replaces the state in memory with the store's checkpoint, at start and after a snapshot is
   * installed. No other method may be called until callback has run.
   */
  void restore(Runnable callback);

  /** Applies a committed entry that takeProposal returned on some replica. */
  void applyEntry(long index, ByteString data);

  /** Writes the changed state rows. The caller writes the applied index in the same batch. */
  void writeCheckpoint();

  /** Called once this replica leads in term and has applied an entry of that term. */
  void startLeading(long term);

  /** Called when leadership ends, before any further entry is applied. */
  void stopLeading();

  /** Returns the next entry, which the caller must append to the log at once, or null. */
  @Nullable ByteString takeProposal();

  /** Sets serving, restoring, and the intent and transaction counts. */
  void fillStatus(ReplicaStatus.Builder status);
}
