package io.cedarleaf.tx.transaction.timestamp;

/** Waits for a timestamp from a {@link TimestampClient}. */
public interface TimestampWaiter {
  /** Returns false once the timestamp is of no use, in which case onTimestamp is not called. */
  boolean isActive();

  void onTimestamp(long oracleTimestamp);
}
