package io.cedarleaf.tx.simulation;

import java.util.List;
import java.util.random.RandomGenerator;

/** Uniform choices from a seeded generator. */
final class RandomValues {
  private RandomValues() {}

  static <T> T chooseValue(RandomGenerator random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  static int chooseValue(RandomGenerator random, int... values) {
    return values[random.nextInt(values.length)];
  }
}
