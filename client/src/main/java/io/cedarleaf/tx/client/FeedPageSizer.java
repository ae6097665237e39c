package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ObjectSizes;
import io.cedarleaf.tx.api.proto.FeedPage;
import java.time.Duration;

/**
 * Chooses size_bytes for the reads of one consumer, and how many of them run at once. A page should
 * arrive within the request's timeout. One thread at a time.
 */
final class FeedPageSizer {
  private static final int MIN_PAGE_BYTES = 16 << 10;
  private static final int SHRINK_DIVISOR = 4;

  /** Only a larger page of transactions permits more than the default size. */
  private static final int BUSY_PAGE_BYTES = Limits.DEFAULT_FEED_PAGE_BYTES / 4;

  /** After a page within this part of the timeout, one of twice the size still has a margin. */
  private static final int TIMEOUT_DIVISOR = 3;

  private static final int MAX_READ_COUNT = 64;

  /** A read that is this much slower than the fastest has waited, as further ones would. */
  private static final long MAX_QUEUE_NANOS = 300_000_000;

  private final int requestedBytes;
  private final long maxGrowthNanos;

  /** For all parts of the feed together. */
  private final long maxBufferBytes;

  private int sizeBytes;
  private int readCount = 1;
  private long minElapsedNanos = Long.MAX_VALUE;

  FeedPageSizer(int requestedBytes, Duration timeout, long maxBufferBytes) {
    this.maxBufferBytes = maxBufferBytes;
    this.requestedBytes = requestedBytes;
    this.maxGrowthNanos = timeout.toNanos() / TIMEOUT_DIVISOR;
    this.sizeBytes = requestedBytes == 0 ? Limits.DEFAULT_FEED_PAGE_BYTES : requestedBytes;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns how many pages may be in flight or buffered. */
  int getReadCount() {
    return readCount;
  }

  /** Returns whether page indicates a high rate of changes. */
  boolean isBusy(FeedPage page) {
    return page.getTransactionsCount() > 0
        && page.getSerializedSize() > Math.min(BUSY_PAGE_BYTES, sizeBytes / 4);
  }

  /** Records that a read without max_timestamp has returned page after elapsedNanos. */
  void recordPage(FeedPage page, long elapsedNanos) {
    adjustSize(
        isBusy(page) ? Limits.MAX_FEED_PAGE_BYTES : Limits.DEFAULT_FEED_PAGE_BYTES, elapsedNanos);
  }

  /** Records a read with max_timestamp. Fast ones double the bytes in flight per round trip. */
  void recordInterval(FeedPage page, long elapsedNanos) {
    int previousBytes = sizeBytes;
    adjustSize(Limits.MAX_FEED_PAGE_BYTES, elapsedNanos);
    minElapsedNanos = Math.min(minElapsedNanos, elapsedNanos);
    if (elapsedNanos > Math.min(maxGrowthNanos, minElapsedNanos + MAX_QUEUE_NANOS)) {
      readCount = Math.max(1, readCount - 1);
    } else if (sizeBytes == previousBytes) {
      // mutation feed-parallel-reads: replace `readCount + 1` with `1`
      readCount = Math.min(readCount + 1, MAX_READ_COUNT);
    }
    long heapBytes =
        page.getSerializedSize()
            + ObjectSizes.estimateOverheadBytes(page.getTransactionsList(), page.getRecordsList());
    int partCount = FeedPosition.decodePosition(page.getPosition()).partCount();
    long maxCount = maxBufferBytes / partCount / Math.max(sizeBytes, heapBytes);
    readCount = (int) Math.max(1, Math.min(readCount, maxCount));
  }

  /** Records that the reads after a page were useless. */
  void resetReadCount() {
    readCount = 1;
  }

  private void adjustSize(int maxBytes, long elapsedNanos) {
    if (elapsedNanos > TIMEOUT_DIVISOR * maxGrowthNanos) {
      recordFailure();
      return;
    }
    sizeBytes =
        Math.min(
            elapsedNanos <= maxGrowthNanos ? 2 * sizeBytes : sizeBytes,
            requestedBytes == 0 ? maxBytes : requestedBytes);
  }

  /** Records that a read has ended as UNAVAILABLE, which includes a timeout, or as OVERLOADED. */
  void recordFailure() {
    // mutation feed-page-shrinks: delete statement
    sizeBytes = Math.max(sizeBytes / SHRINK_DIVISOR, Math.min(sizeBytes, MIN_PAGE_BYTES));
    readCount = Math.max(1, readCount / SHRINK_DIVISOR);
  }
}
