package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
              for (boolean forcesTrust : List.of(false, true)) {
                runSeed(seed, forcesTrust)
                    .forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
              }
            });

    System.out.println(new TreeMap<>(eventCounts));
    assertThat(eventCounts)
        .containsKeys(
            "all-voter membership",
            "confirmation",
            "damaged store",
            "membership with a demoted voter",
            "superseded",
            "twin",
            "fetch",
            "membership change",
            "power cut",
            "recovery from a lost disk",
            "snapshot aborted",
            "snapshot installed",
            "transfer");
    assertThat(eventCounts.get("commit under faults")).isPositive();
  }

  @Test
  void repeatsTheSameRunForTheSameSeed() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(runSeed(seed, /* forcesTrust= */ false))
          .isEqualTo(runSeed(seed, /* forcesTrust= */ false));
    }
  }

  private static Map<String, Long> runSeed(long seed, boolean forcesTrust) {
    try {
      return new Simulation(seed, forcesTrust).runPhases();
    } catch (RuntimeException e) {
      throw new AssertionError(
          "seed=%d forcesTrust=%s: %s".formatted(seed, forcesTrust, e.getMessage()), e);
    }
  }
}
