package peers;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The distribution of saves over citation counters. */
enum Profile {
  UNIFORM,
  /** Zipf with exponent 0.99: counter 0 receives 7.8% of saves. */
  ZIPF,
  /** 12.5% of saves go to one counter (the last), and the remainder follow ZIPF. */
  VIRAL;

  private static final double[] CUMULATIVE_WEIGHTS = new double[Peer.COUNTER_COUNT];

  static {
    Arrays.setAll(CUMULATIVE_WEIGHTS, index -> Math.pow(index + 1, -0.99));
    Arrays.parallelPrefix(CUMULATIVE_WEIGHTS, Double::sum);
  }

  int sampleCounterId(RandomGenerator random) {
    if (this == UNIFORM) return random.nextInt(Peer.COUNTER_COUNT);
    if (this == VIRAL && random.nextDouble() < 0.125) return Peer.COUNTER_COUNT - 1;
    int index =
        Arrays.binarySearch(
            CUMULATIVE_WEIGHTS, random.nextDouble(CUMULATIVE_WEIGHTS[Peer.COUNTER_COUNT - 1]));
    return index >= 0 ? index : -index - 1;
  }
}
