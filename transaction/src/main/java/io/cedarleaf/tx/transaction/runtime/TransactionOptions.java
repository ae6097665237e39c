package io.cedarleaf.tx.transaction.runtime;

import java.time.Duration;

/**
 * Settings of the transaction protocol on one event loop.
 *
 * @param snapshotLifetime how far timestamps advance before a snapshot expires
 * @param maxRequestCount client requests waiting or in progress, beyond which new ones get
 *     OVERLOADED
 * @param maxRequestBytes the total size of those requests
 * @param foldDeltaCount adds to a counter between folds
 * @param maxDirectTimestampNodeCount the largest cluster in which every node asks the oracle for
 *     timestamps itself; in a larger one most nodes ask a relay
 * @param batchKeyCount the most keys that one step of a background deletion handles
 */
public record TransactionOptions(
    Duration snapshotLifetime,
    int maxRequestCount,
    long maxRequestBytes,
    int foldDeltaCount,
    int maxDirectTimestampNodeCount,
    int batchKeyCount) {
  private static final int DEFAULT_BATCH_KEY_COUNT = 1_000;

  public static final TransactionOptions DEFAULT =
      new TransactionOptions(
          Timestamps.addMargin(Duration.ofSeconds(60)), 131_072, 256 << 20, 128, 72);

  public TransactionOptions(
      Duration snapshotLifetime,
      int maxRequestCount,
      long maxRequestBytes,
      int foldDeltaCount,
      int maxDirectTimestampNodeCount) {
    this(
        snapshotLifetime,
        maxRequestCount,
        maxRequestBytes,
        foldDeltaCount,
        maxDirectTimestampNodeCount,
        DEFAULT_BATCH_KEY_COUNT);
  }
}
