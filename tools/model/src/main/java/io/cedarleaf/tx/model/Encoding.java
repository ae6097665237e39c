package io.cedarleaf.tx.model;

/** The special values in the fields of a state, and its hash function. */
final class Encoding {
  private Encoding() {}

  static final char NO_STEP = '-', PUT = 'P', ADD = 'A', CHECK = 'C';

  /** Values of a status record other than a commit timestamp. */
  static final int ABSENT = 0, ABORTED = -1;

  /** The participant list of a shrunk record. */
  static final int SHRUNK = -1;

  /**
   * The attempt of a staged intent. Any other attempt is term * ATTEMPTS_PER_TERM + sequence
   * number.
   */
  static final int STAGED = 0, ATTEMPTS_PER_TERM = 10;

  static final int NOT_DEPOSED = Integer.MAX_VALUE;

  /** The value of State.readTerm after the read has returned. It is 0 before the read is sent. */
  static final int READ_RETURNED = -1;

  /** Value of State.readTimestamp while the reader waits for an oracle timestamp. */
  static final int WAITING_FOR_TIMESTAMP = -1;

  static long mixHash(long hash, long value) {
    long mixed = (hash ^ value) * 0x9E3779B97F4A7C15L + 0x632BE59BD9B4E019L;
    mixed = (mixed ^ mixed >>> 32) * 0xBF58476D1CE4E5B9L;
    return mixed ^ mixed >>> 29;
  }

  static long mixHash(long hash, int[] values) {
    for (int value : values) hash = mixHash(hash, value);
    return hash;
  }
}
