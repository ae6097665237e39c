package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import org.agrona.MutableDirectBuffer;

/** The clock and network of one event loop. */
public interface Environment {
  /** How long a lazy message may be held, not counting the wait for a tick. */
  long MAX_LAZY_DELAY_NANOS = 40_000_000;

  int getNodeId();

  int getLoopIndex();

  /** Returns whether this is the loop of its node that gets the calls for group. */
  boolean ownsGroup(int group);

  /** Returns the value for Response.avoided. */
  default boolean isAvoided() {
    return false;
  }

  /** Returns whether this loop is far slower than its peers, so that none should wait for it. */
  default boolean isSlow() {
    return false;
  }

  /** Returns whether a large message is on its way to or from nodeId, which delays others. */
  default boolean isTransferring(int nodeId) {
    return false;
  }

  /** Makes the loop run a turn after delayNanos, even if it has no input. */
  void requestTurn(long delayNanos);

  /** Returns the pool that all replicas of the loop share. */
  BufferPool getBufferPool();

  /** Returns the budget that all loops of the node share. */
  NodeMemoryBudget getMemoryBudget();

  /** Returns a random number that differs between starts of the process. */
  long getIncarnation();

  /** Returns monotonic time. Called often; a value cached at the start of the task suffices. */
  long getNowNanos();

  /** Reports, for monitoring only, that a commit has spent durationNanos in stage. */
  default void recordStage(CommitStage stage, long durationNanos) {}

  default SlowCommitLog getSlowCommitLog() {
    return SlowCommitLog.NONE;
  }

  /** Returns the least time that the loop asks for between the packets of one sender. */
  default int getBatchDelayMicros() {
    return 0;
  }

  /** Returns wall time, which may jump. */
  long getEpochMicros();

  /**
   * Sends a message, which may be lost, delayed or duplicated, to loop {@code loopSelector %
   * loopCount} of nodeId. Returns its length uninitialized bytes, which the caller must fill before
   * it reserves another message. nodeId may be this node; delivery then also happens later.
   */
  MutableDirectBuffer reserveMessage(int nodeId, int loopSelector, int length, Urgency urgency);
}
