package io.cedarleaf.tx.raft;

import java.time.Instant;

/**
 * The generation in a term's high bits. A group starts in generation 0, and each recovery begins a
 * higher one, so terms keep their order. Log indexes of different generations are not comparable.
 *
 * <p>From its highest bit on, a positive term has the sequence number of the last recovery with a
 * possible loss (30 bits), the rank of its source (3 bits), a count of the later recoveries (4
 * bits), and a count of elections (26 bits). A count that overflows carries into the next field.
 */
public final class Generations {
  private static final int ELECTION_BITS = 26;
  private static final int LOSSLESS_BITS = 4;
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

  /** Returns a number below 2^33 that orders the first terms of recoveries with a possible loss. */
  public static long getLossOrdinal(long term) {
    return getGeneration(term) >> LOSSLESS_BITS;
  }

  /**
   * Returns the first term of a recovery that loses nothing. It stays below any loss that the
   * replicas have missed, so nodes that were declared lost cannot replace the recovered history.
   */
  static long chooseLosslessTerm(long highestTerm) {
    return (getGeneration(highestTerm) + 1) << ELECTION_BITS;
  }

  /**
   * Returns the first term of a recovery with a possible loss. epochSeconds orders it after the
   * generations that only lost replicas have seen, and sourceRank separates it from a simultaneous
   * recovery by other replicas.
   */
  static long chooseLossTerm(long highestTerm, long epochSeconds, int sourceRank) {
    long sequence =
        Math.max(
            (getLossOrdinal(highestTerm) >> SOURCE_BITS) + 1,
            Math.min(epochSeconds - CLOCK_ORIGIN_SECONDS, MAX_CLOCK_SEQUENCE));
    long ordinal = (sequence << SOURCE_BITS) + sourceRank % (1 << SOURCE_BITS);
    return ordinal << (LOSSLESS_BITS + ELECTION_BITS);
  }
}
