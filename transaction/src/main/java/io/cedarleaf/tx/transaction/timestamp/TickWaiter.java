package io.cedarleaf.tx.transaction.timestamp;

/** Waits for a tick from a {@link TickClient}. */
public interface TickWaiter {
  /** Returns false once the tick is of no use, in which case onTick is not called. */
  boolean isActive();

  void onTick(long tick);
}
