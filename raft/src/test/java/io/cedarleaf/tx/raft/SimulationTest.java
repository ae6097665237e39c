package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.Simulation.Variant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the seeds from raft.firstSeed on; raft.seedCount sets their number. */
final class SimulationTest {
  @Test
  void staysSafeUnderFaultsAndConvergesAfterThem() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    Map<String, Long> eventCounts = new ConcurrentHashMap<>();
    LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 2_000))
        .parallel()
        .forEach(
            seed -> {
              for (Variant variant : Variant.values()) {
                runSeed(seed, variant)
                    .forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
              }
            });

    System.out.println(new TreeMap<>(eventCounts));
    assertThat(eventCounts)
        .containsKeys(
            "all-voter membership",
            "confirmation",
            "cut link",
            "damaged store",
            "membership with a demoted voter",
            "superseded",
            "twin",
            "two old copies",
            "twin beside an empty disk",
            "fetch",
            "membership change",
            "power cut",
            "recovery",
            "recovery from a lost disk",
            "recovery with a possible loss",
            "snapshot aborted",
            "snapshot installed",
            "transfer",
            "trusted demoted voter");
    assertThat(eventCounts.get("commit under faults")).isPositive();
  }

  @Test
  void repeatsTheSameRunForTheSameSeed() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(runSeed(seed, Variant.RANDOM)).isEqualTo(runSeed(seed, Variant.RANDOM));
    }
  }

  private static Map<String, Long> runSeed(long seed, Variant variant) {
    try {
      return new Simulation(seed, variant).runPhases();
    } catch (RuntimeException e) {
      throw new AssertionError(
          "seed=%d variant=%s: %s".formatted(seed, variant, e.getMessage()), e);
    }
  }
}
