package io.cedarleaf.tx.client;

/** The client's source of time. */
public interface ClientClock {
  /** Returns monotonic time, for deadlines. */
  long getNanoTime();

  /** Returns wall time, which is only embedded in generated IDs. */
  long getEpochMillis();
}
