package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.transaction.proto.TransactionMessage;

/** The clock and network of one event loop. */
public interface Environment {
  /** How long {@link #sendLazily} may hold a message, not counting the wait for a tick. */
  long MAX_LAZY_DELAY_NANOS = 40_000_000;

  int getNodeId();

  int getLoopIndex();

  /** Returns whether this is the loop of its node that gets the calls for group. */
  boolean ownsGroup(int group);

  /** Makes the loop run a turn after delayNanos, even if it has no input. */
  void requestTurn(long delayNanos);

  /** Returns a random number that differs between starts of the process. */
  long getIncarnation();

  /** Returns monotonic time. Called often; a value cached at the start of the task suffices. */
  long getNowNanos();

  /** Returns wall time, which may jump. */
  long getEpochMicros();

  /**
   * Sends a message, which may be lost, delayed or duplicated. A call goes to the loop that owns
   * its group on nodeId, and a reply to the loop that it names. nodeId may be this node; delivery
   * then also happens after this method returns, and without serialization.
   */
  void send(int nodeId, TransactionMessage message);

  /** Like {@link #send}, but the message may wait to share a packet with a later one. */
  default void sendLazily(int nodeId, TransactionMessage message) {
    send(nodeId, message);
  }
}
