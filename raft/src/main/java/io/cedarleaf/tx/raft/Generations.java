package io.cedarleaf.tx.raft;

import java.time.Instant;

/**
 * The generation in a term's high bits. A group starts in generation 0, and each recovery begins a
 * higher one, so terms keep their order. Log indexes of different generations are not comparable.
 *
 * <p>From its highest bit on, a positive term has a sequence number of 30 bits, 3 bits that
 * identify the recovery's source, and 30 bits that count elections.
 */
public final class Generations {
  private static final int ELECTION_BITS = 30;
  private static final int SOURCE_BITS = 3;
  private static final long CLOCK_ORIGIN_SECONDS =
      Instant.parse("2025-01-01T00:00:00Z").getEpochSecond();

  /** Leaves a million sequence numbers above any value of the clock. */
  private static final long MAX_CLOCK_SEQUENCE = (1L << 30) - (1L << 20);

  private Generations() {}

  public static long getGeneration(long term) {
    return term >> ELECTION_BITS;
  }

  /** Returns whether term belongs to an earlier generation than otherTerm. */
  public static boolean isEarlier(long term, long otherTerm) {
    return getGeneration(term) < getGeneration(otherTerm);
  }

  static boolean isSame(long term, long otherTerm) {
    return getGeneration(term) == getGeneration(otherTerm);
  }

  /**
   * Returns the first term of a generation above that of highestTerm. epochSeconds orders it after
   * the generations that only lost replicas have seen, and sourceRank separates it from a
   * simultaneous recovery by other replicas.
   */
  static long chooseFirstTerm(long highestTerm, long epochSeconds, int sourceRank) {
    long sequence =
        Math.max(
            (getGeneration(highestTerm) >> SOURCE_BITS) + 1,
            Math.min(epochSeconds - CLOCK_ORIGIN_SECONDS, MAX_CLOCK_SEQUENCE));
    return ((sequence << SOURCE_BITS) + sourceRank % (1 << SOURCE_BITS)) << ELECTION_BITS;
  }
}
