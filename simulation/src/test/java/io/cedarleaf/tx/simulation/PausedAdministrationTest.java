package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pauses a random node at a random moment of a change, and resumes it after the reversal. */
class PausedAdministrationTest extends AdministrationTest {
  private static final int ROUND_COUNT = 6;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("late.firstSeed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("late.seedCount", 10));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsTheReversalAfterTheNodeResumes(int seed) {
    var random = new SplittableRandom(seed);
    startRecordedCluster(ClusterConfig.create(3, 4));
    List<List<Runnable>> pairs =
        List.of(
            List.of(
                () -> executeAccepted(createFeedCreation(FEED_NAME)),
                () -> executeAccepted(createFeedDeletion(FEED_NAME))),
            List.of(() -> setRetention(3_600), () -> setRetention(0)),
            List.of(
                () -> runCommand(createConfiguration(0)),
                () -> runCommand(createConfiguration(8))));
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Runnable> pair = pairs.get(random.nextInt(pairs.size()));
      int firstIndex = random.nextInt(2);
      pair.get(1 - firstIndex).run();
      long durationNanos = measureNanos(pair.get(firstIndex));
      pair.get(1 - firstIndex).run();
      SimulatedNode node = cluster.getNode(random.nextInt(3));
      var pause = new CompletableFuture<Boolean>();
      cluster
          .getEvents()
          .schedule(
              Duration.ofNanos(random.nextLong(durationNanos)),
              () -> {
                node.setPaused(true);
                pause.complete(true);
              });

      pair.get(firstIndex).run();
      cluster.waitFor(pause);
      pair.get(1 - firstIndex).run();
      List<Object> expectedState = describeState();
      node.setPaused(false);
      cluster.runFor(Duration.ofSeconds(3));
      cluster.waitUntilReady();

      assertThat(describeState()).as("round=%d", round).isEqualTo(expectedState);
    }
  }

  /** At cluster version 1, no request may have an observed_timestamp. */
  @Test
  void keepsARestoreCancelledBeforeTheUpgradeIsFinalized() {
    startUnfinalizedCluster(ClusterConfig.create(3, 1));
    var beginning =
        MaintenanceRequest.newBuilder()
            .setRestore(
                RestoreRequest.newBuilder()
                    .setBackupId("backup")
                    .setBeginSnapshot(fetchTimestamp()));
    var cancellation =
        MaintenanceRequest.newBuilder()
            .setRestore(RestoreRequest.newBuilder().setBackupId("backup").setCancel(true));
    SimulatedNode node = cluster.getNode(2);
    node.setPaused(true);
    node.submitRequest(Request.newBuilder().setMaintenance(beginning).build(), _ -> {});
    broadcastRequest(cancellation);

    node.setPaused(false);
    cluster.runFor(Duration.ofSeconds(3));

    MaintenanceState state =
        broadcastRequest(MaintenanceRequest.newBuilder().setDescribe(true)).getFirst();
    KnownBug.expectFailure(
        "H314", "restoring", () -> assertThat(state.getRestoring()).as("restoring").isFalse());
  }

  private long measureNanos(Runnable change) {
    long startNanos = getNowNanos();
    change.run();
    return getNowNanos() - startNanos;
  }
}
