package io.cedarleaf.tx.workload;

import java.util.Arrays;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The traffic patterns. docs/workloads.md describes them. */
public enum Profile {
  CEDARLEAF,
  CEDARLEAF_TEXT,
  UNIFORM,
  ZIPF,
  VIRAL,
  HOT_COUNTER,
  CONTENDED;

  /** The counters of one set. Set s has the indexes from s * COUNTER_COUNT. */
  static final int COUNTER_COUNT = 100_000;

  static final int HOT_COUNTER_INDEX = COUNTER_COUNT - 1;

  private static final double VIRAL_FRACTION = 0.125;
  private static final double ZIPF_EXPONENT = 0.99;
  private static final double[] ZIPF_CUMULATIVE_WEIGHTS = computeZipfCumulativeWeights();

  /** Returns the profile whose toString() is name. */
  public static Profile parseProfile(String name) {
    return Arrays.stream(values())
        .filter(profile -> profile.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "profile is \"%s\"; expected one of %s"
                        .formatted(name, Arrays.toString(values()))));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  int getDefaultUserCount() {
    return isCedarleaf() ? 2_000_000 : 200_000;
  }

  /** The comparison profiles overwrite existing notes, as the peer benchmarks do. */
  boolean isPreloadedByDefault() {
    return this == UNIFORM || this == ZIPF || this == VIRAL;
  }

  /** Returns the fraction of saves that stage the note and stall. */
  double getStagedFraction() {
    return isCedarleaf() ? 0.05 : 0;
  }

  double getDuplicatedFraction() {
    return isCedarleaf() ? 0.01 : 0;
  }

  double getRacedFraction() {
    return isCedarleaf() ? 0.005 : 0;
  }

  int getReadsPerSave() {
    return isCedarleaf() ? 2 : 0;
  }

  /** Returns the fraction of saves that add to a hot counter. */
  double getHotFraction() {
    return switch (this) {
      case UNIFORM, ZIPF, CONTENDED -> 0;
      case CEDARLEAF, CEDARLEAF_TEXT, VIRAL -> VIRAL_FRACTION;
      case HOT_COUNTER -> 1;
    };
  }

  static int getHotCounterIndex(int counterSet) {
    return counterSet * COUNTER_COUNT + HOT_COUNTER_INDEX;
  }

  /** Returns an index within a set. */
  int sampleCounterIndex(RandomGenerator random) {
    return switch (this) {
      case UNIFORM -> random.nextInt(COUNTER_COUNT);
      case ZIPF -> sampleZipf(random);
      case CEDARLEAF, CEDARLEAF_TEXT, VIRAL ->
          random.nextDouble() < VIRAL_FRACTION ? HOT_COUNTER_INDEX : sampleZipf(random);
      case HOT_COUNTER, CONTENDED -> HOT_COUNTER_INDEX;
    };
  }

  /** For Cedarleaf: log-normal with sigma 1 and a mean of 2 KiB, from 32 bytes to 256 KiB. */
  int sampleNoteBytes(RandomGenerator random) {
    return isCedarleaf()
        ? Math.clamp(Math.round(2048 * Math.exp(random.nextGaussian() - 0.5)), 32, 256 << 10)
        : 1024;
  }

  private boolean isCedarleaf() {
    return this == CEDARLEAF || this == CEDARLEAF_TEXT;
  }

  private static int sampleZipf(RandomGenerator random) {
    double weight = random.nextDouble(ZIPF_CUMULATIVE_WEIGHTS[COUNTER_COUNT - 1]);
    int index = Arrays.binarySearch(ZIPF_CUMULATIVE_WEIGHTS, weight);
    return index >= 0 ? index : -index - 1;
  }

  private static double[] computeZipfCumulativeWeights() {
    double[] weights =
        IntStream.rangeClosed(1, COUNTER_COUNT)
            .mapToDouble(rank -> Math.pow(rank, -ZIPF_EXPONENT))
            .toArray();
    for (int index = 1; index < weights.length; index++) {
      weights[index] += weights[index - 1];
    }
    return weights;
  }
}
