package io.cedarleaf.tx.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 450);
  private static final int REPEATED_SEED_COUNT = 12;

  /** A prime, so that splits meet each other kind of run. */
  private static final int SEEDS_PER_SPLIT_RUN = 41;

  /**
   * The first is too rare for the sample. The second needs a digest that no reply returned. The
   * third fails a seed. The fourth needs a larger cluster, as in AggregationTest. The fifth needs a
   * faulty peer, as in MalformedRecordTest. Only AutomaticTrustTest enables automatic trust. Only
   * SeparateRecoveryTest accepts two conflicting losses. CommitTraceTest asserts slow commits, and
   * SplitHandoverTest a cancelled handover. A feed expires only in DeadConsumerTest, and FeedTest
   * delays a page. The last two need larger values, as in ChunkTest, and an old copy with an old
   * release, as in UpgradeTest.
   */
  private static final List<String> EXEMPT_EVENTS =
      List.of(
          "tick_offset_overflowed",
          "step_missing",
          "replica_mismatch_found",
          "tick_aggregated",
          "altered_index_cleared",
          "altered_request_refused",
          "malformed_record_dropped",
          "disk_trusted_automatically",
          "loss_conflict_found",
          "slow_commit",
          "split_handover_cancelled",
          "feed_expired",
          "pin_expired",
          "bulk_read_delayed",
          "large_record_dropped",
          "unknown_record_dropped");

  /** Unlike the events of a node, these have no count until they occur. */
  private static final List<String> SIMULATOR_EVENTS =
      List.of(
          "backup_checked",
          "feed_checked",
          "backup_page_read",
          "demoted_disk_trusted",
          "fault_decommission",
          "fault_destroy",
          "fault_join",
          "fault_recommission",
          "fault_rollback",
          "fault_upgrade",
          "finalization_refused",
          "release_refused",
          "upgrade_completed",
          "upgrade_prepared_under_faults",
          "final_digests_compared",
          "grown_from_one_node",
          "long_fault_phase",
          "node_stopped_by_disk_error",
          "restart_during_outage_checked",
          "restore_checked",
          "service_refused_after_data_loss",
          "several_nodes_damaged",
          "stop_during_cut_link_checked",
          "twins_partitioned");

  /** Prints the digests of the repeated seeds, for the comparison between two JVMs. */
  public static void main(String[] arguments) {
    System.out.print(computeDigests());
  }

  @Test
  void passesSampleOfSeedsAndReachesEveryRarePath() {
    List<SimulationResult> results =
        LongStream.rangeClosed(1, SEED_COUNT).parallel().mapToObj(SimulationTest::runSeed).toList();
    Map<String, Long> counts = new TreeMap<>();
    for (SimulationResult result : results) {
      assertThat(result.failure()).as("seed %d", result.seed()).isNull();
      result.eventCounts().forEach((name, count) -> counts.merge(name, count, Long::sum));
    }
    assertThat(counts.keySet())
        .containsAll(
            Arrays.stream(Fault.values())
                .map(fault -> "fault_" + fault.name().toLowerCase(Locale.ROOT))
                .toList())
        .containsAll(SIMULATOR_EVENTS);
    assertThat(counts.keySet().stream().filter(name -> counts.get(name) == 0))
        .as("events that never occurred")
        .isSubsetOf(EXEMPT_EVENTS);
  }

  /** The other JVM has other identity hash codes and another salt for immutable collections. */
  @Test
  void repeatsEachTraceInAnotherJvm() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SimulationTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<Long> digests = computeDigests();
    assertThat(digests).doesNotHaveDuplicates();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .endsWith(digests.toString());
    assertThat(process.waitFor()).isZero();
  }

  private static SimulationResult runSeed(long seed) {
    return seed % SEEDS_PER_SPLIT_RUN == 1
        ? Simulation.runSeedWithSplits(seed)
        : Simulation.runSeed(seed);
  }

  private static List<Long> computeDigests() {
    return LongStream.rangeClosed(1, REPEATED_SEED_COUNT)
        .parallel()
        .mapToObj(seed -> runSeed(seed).traceDigest())
        .toList();
  }
}
