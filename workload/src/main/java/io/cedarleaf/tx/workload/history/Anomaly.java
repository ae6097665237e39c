package io.cedarleaf.tx.workload.history;

/** The kinds of violation that the checker reports. */
public enum Anomaly {
  /** A put or delete committed although its condition did not hold. */
  LOST_UPDATE,
  /** A check committed although its condition did not hold. */
  WRITE_SKEW,
  /** A range check committed despite a write in its range, or a scan omitted an item. */
  PHANTOM,
  /** A step committed on a record of another kind, or overflowed a counter. */
  INVALID_WRITE,
  /** Transactions that do not commute have the same commit timestamp. */
  TIMESTAMP_COLLISION,
  /** A commit is ordered before a call that ended before it was sent. */
  REAL_TIME_INVERSION,
  /** A new snapshot or an inspection is older than a call that ended before it was sent. */
  STALE_READ,
  /** A read returned a version that no transaction committed at or below its snapshot. */
  DIRTY_READ,
  /** A read omitted a committed write: a fractured read or a lost commit. */
  MISSING_WRITE,
  /** A read has the expected version but other content, as after a write applied twice. */
  WRONG_CONTENT,
  /** One transaction ID has two final outcomes. */
  CHANGED_OUTCOME,
  /** A transaction committed although each of its commit requests was refused or incomplete. */
  UNREQUESTED_COMMIT,
  /** ID_REUSED was missing or had no cause, or two steps were staged at one index. */
  WRONG_DEDUPLICATION,
  /** An abort whose reason no committed state or request explains. */
  FALSE_ABORT,
  /** A value was deleted before its expires_at, or returned after its expiry. */
  WRONG_EXPIRY,
  /** A page of a change feed differs from the commits or the snapshot between its positions. */
  WRONG_FEED_PAGE,

  /** A response that does not fit its request. */
  MALFORMED_RESPONSE
}
