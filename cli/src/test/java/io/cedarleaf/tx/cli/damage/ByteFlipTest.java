package io.cedarleaf.tx.cli.damage;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.google.common.base.Throwables;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cedarleaf.tx.cli.operator.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.slf4j.LoggerFactory;

/**
 * Flips bytes in the files of one, two and three nodes. A seed fixes the data and the choices, but
 * not the timing of the nodes. -Dflip.firstSeed=N -Dflip.seedCount=1 runs one, with the nodes' log.
 */
class ByteFlipTest {
  private static final int FIRST_SEED = Integer.getInteger("flip.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("flip.seedCount", 204);

  /** For each number of damaged nodes. */
  private static final int MIN_REPAIR_COUNT = SEED_COUNT / 12;

  /** Timing decides whether a seed leaves two intact replicas, so further seeds may be needed. */
  private static final int MAX_SEED_COUNT = 4 * SEED_COUNT;

  /** A seed mostly waits for elections and timers. */
  private static final int WORKER_COUNT =
      Math.min(16, 2 * Runtime.getRuntime().availableProcessors());

  @TempDir Path directory;

  private final AtomicInteger nextSeed = new AtomicInteger(FIRST_SEED);
  private final Map<Integer, String> failuresBySeed = new ConcurrentSkipListMap<>();
  private final Multiset<Integer> repairedNodeCounts = ConcurrentHashMultiset.create();

  @Test
  @Timeout(1_800)
  void answersRightOrRefusesAndHealsFromTwoIntactReplicas() {
    RocksDB.loadLibrary();
    var logger = (Logger) LoggerFactory.getLogger("io.cedarleaf.tx");
    Level level = logger.getLevel();
    logger.setLevel(SEED_COUNT == 1 ? level : Level.OFF);
    int firstPort = Ports.findFreeRange(WORKER_COUNT * InProcessCluster.PORT_COUNT);
    try (var executor = Executors.newCachedThreadPool()) {
      IntStream.range(0, WORKER_COUNT)
          .forEach(
              index ->
                  executor.execute(
                      () -> runSeeds(firstPort + index * InProcessCluster.PORT_COUNT)));
    }
    logger.setLevel(level);

    System.out.println("Complete repairs, by the number of damaged nodes: " + repairedNodeCounts);
    assertThat(String.join("\n", failuresBySeed.values())).isEmpty();
    for (int nodeCount = 1; nodeCount <= 3; nodeCount++) {
      assertThat(repairedNodeCounts.count(nodeCount)).isGreaterThanOrEqualTo(MIN_REPAIR_COUNT);
    }
  }

  private void runSeeds(int firstPort) {
    for (int seed = nextSeed.getAndIncrement();
        seed < FIRST_SEED + MAX_SEED_COUNT && failuresBySeed.size() < 5;
        seed = nextSeed.getAndIncrement()) {
      if (seed >= FIRST_SEED + SEED_COUNT
          && repairedNodeCounts.count(ByteFlipRun.getDamagedNodeCount(seed)) >= MIN_REPAIR_COUNT) {
        continue;
      }
      Path seedDirectory = directory.resolve("seed-" + seed);
      try {
        runSeed(seed, seedDirectory, firstPort);
        MoreFiles.deleteRecursively(seedDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
      } catch (IOException | RuntimeException | Error error) {
        failuresBySeed.put(
            seed, "seed=%d: %s".formatted(seed, Throwables.getStackTraceAsString(error)));
      }
    }
  }

  private void runSeed(int seed, Path seedDirectory, int firstPort) throws IOException {
    try (var run = new ByteFlipRun(seed, seedDirectory, firstPort)) {
      try {
        if (run.runScenario()) {
          repairedNodeCounts.add(ByteFlipRun.getDamagedNodeCount(seed));
        }
      } catch (Exception | AssertionError error) {
        throw new AssertionError(run.toString(), error);
      }
    }
  }
}
