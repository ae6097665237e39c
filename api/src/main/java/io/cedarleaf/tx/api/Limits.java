package io.cedarleaf.tx.api;

import io.cedarleaf.tx.api.proto.RefusalCode;

/** The limits and defaults of requests. */
public final class Limits {
  public static final int MAX_ID_BYTES = 128;

  /** Partition and item together. */
  public static final int MAX_KEY_BYTES = 4 << 10;

  public static final int MAX_VALUE_BYTES = 8 << 20;
  public static final int MAX_STEP_COUNT = 10_000;

  /** Keys and values of all steps, staged ones included. */
  public static final int MAX_TRANSACTION_BYTES = 32 << 20;

  public static final int MAX_READ_KEY_COUNT = 10_000;

  /** Keys and values in the result of one read or scan. */
  public static final int MAX_RESULT_BYTES = 32 << 20;

  /** What each log entry counts toward MAX_RESULT_BYTES besides its value. */
  public static final int LOG_ENTRY_OVERHEAD_BYTES = 48;

  /** One encoded request or response, or a batch of them. */
  public static final int MAX_MESSAGE_BYTES = 48 << 20;

  /**
   * A page of a feed, as a response or in an archive. A range deletion has its prefix twice there,
   * and so has the key of each of its other steps at cluster version 1.
   */
  public static final int MAX_FEED_MESSAGE_BYTES = MAX_MESSAGE_BYTES + MAX_TRANSACTION_BYTES;

  /** The requests of one batch in an ExecuteStream call. */
  public static final int MAX_BATCH_REQUEST_COUNT = 65_536;

  /** Records of a scan, or entries of a log. */
  public static final int DEFAULT_PAGE_SIZE = 1_000;

  public static final int MAX_PAGE_SIZE = 10_000;

  /** A trim counts the entries that it keeps, while appends to the log wait. */
  public static final int MAX_KEPT_ENTRY_COUNT = 100_000;

  public static final int MAX_CURSOR_BYTES = 2 * MAX_KEY_BYTES;
  public static final int DEFAULT_TIMEOUT_MILLIS = 5_000;
  public static final int MAX_TIMEOUT_MILLIS = 60_000;
  public static final int MAX_WAIT_MILLIS = 30_000;
  public static final int MAX_TTL_SECONDS = 3_650 * 24 * 60 * 60;

  /** For one transaction on one shard. */
  public static final int MAX_DELETED_RANGE_COUNT = 100;

  public static final int DEFAULT_LIFETIME_SECONDS = 10 * 60;
  public static final int MAX_LIFETIME_SECONDS = 24 * 60 * 60;
  public static final int DIGEST_BYTES = 16;

  public static final int MAX_BACKUP_PAGE_BYTES = 4 << 20;
  public static final int MAX_INHERITED_JUMP_COUNT = 128;
  public static final int MAX_PIN_SECONDS = 60 * 60;
  public static final int MAX_FEED_COUNT = 32;
  public static final int MAX_FEED_PART_COUNT = 64;
  public static final int MIN_FEED_LAG_SECONDS = 60;
  public static final int DEFAULT_FEED_LAG_SECONDS = 60 * 60;
  public static final int MAX_FEED_LAG_SECONDS = 24 * 60 * 60;
  public static final int DEFAULT_FEED_PAGE_BYTES = 1 << 20;
  public static final int MAX_FEED_PAGE_BYTES = 4 << 20;

  public static final long MIN_RETENTION_SECONDS = 60;
  public static final long MAX_RETENTION_SECONDS = 100L * 365 * 24 * 60 * 60;

  private Limits() {}

  /** Throws LIMIT_EXCEEDED if value, which is described by name, exceeds limit. */
  public static void checkLimit(String name, long value, long limit) {
    if (value > limit) {
      throw new InvalidRequestException(
          RefusalCode.LIMIT_EXCEEDED, "%s is %d; the limit is %d".formatted(name, value, limit));
    }
  }
}
