package io.cedarleaf.tx.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.cedarleaf.tx.api.FeedPosition;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.ChangeBatch;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.FeedPage;
import io.cedarleaf.tx.api.proto.FeedTransaction;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StandbyStart;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.transaction.maintenance.ChangeWindow;
import io.cedarleaf.tx.workload.history.AsyncLoops;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.FinalPhase;
import io.cedarleaf.tx.workload.history.random.RandomWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Fences a primary under load and faults. Then two followers and two promotions race on a standby
 * under faults, which must equal a backup of the primary that the history checker has accepted.
 */
class StandbySimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("standby.seedCount", 24);
  private static final int FIRST_SEED = Integer.getInteger("standby.firstSeed", 1);

  @Test
  void promotedStandbyEqualsThePrimary() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> runSeed(seed)).as("seed %d", seed).doesNotThrowAnyException());
  }

  private static void runSeed(long seed) {
    var random = new SplittableRandom(seed);
    var primary = new PrimaryRun(random.split());
    primary.runUntilSwitchover();
    var cluster = new SimulatedCluster(ClusterConfig.createRandom(random), random.nextLong());
    var standby = new StandbyRun(cluster, primary, random.split());
    new RestoreRun(cluster, primary.backups.getFirst(), random.split())
        .restoreAndCompare(standby::followAndPromote);
    new ReplicaChecker(cluster).checkScrubberFindings();
  }

  /** Produces what an archive would hold, and backups to compare with. */
  private static final class PrimaryRun {
    private static final Duration FAULT_GAP = Duration.ofMillis(400);

    /** The smallest limit of requests in a random cluster is 4. */
    private static final int FINAL_CONCURRENCY = 3;

    /** At the start, under load, and after the fence. */
    final List<Backup> backups = new ArrayList<>();

    final List<FeedTransaction> transactions = new ArrayList<>();

    private final SplittableRandom random;
    private final SimulatedCluster cluster;
    private final MaintenanceClient client;
    private final CreateFeedRequest.Builder feed = CreateFeedRequest.newBuilder().setName("feed");

    PrimaryRun(SplittableRandom random) {
      this.random = random;
      cluster = new SimulatedCluster(ClusterConfig.createRandom(random), random.nextLong());
      client = new MaintenanceClient(cluster);
      feed.setPartCount(random.nextInt(1, 4)).setMaxLagSeconds(Limits.MAX_FEED_LAG_SECONDS);
    }

    void runUntilSwitchover() {
      cluster.waitUntilReady();
      CedartxClient application = cluster.createClient();
      var options =
          new RandomWorkload.Options(
              "run",
              random.nextLong(),
              8,
              random.nextInt(1, 6),
              Duration.ofMillis(40),
              Duration.ofSeconds(1));
      var workload =
          new RandomWorkload(List.of(application), cluster.getEvents()::schedule, options);
      CompletableFuture<Void> sessions = workload.start();
      executeRequest(Request.newBuilder().setCreateFeed(feed));
      cluster.runFor(FAULT_GAP);
      addBackup();
      var faults =
          new FaultInjector(cluster, random.split(), FAULT_GAP, new DataLossBudget(cluster, false));
      faults.start();
      cluster.runFor(FAULT_GAP.multipliedBy(3));
      CompletableFuture<?> abandonedSwitchover =
          raiseFenceEpoch(1).thenCompose(_ -> raiseFenceEpoch(2));
      cluster.runFor(FAULT_GAP.multipliedBy(5));
      faults.repairAll();
      cluster.waitFor(abandonedSwitchover);
      cluster.waitUntilReady();
      addBackup();
      cluster.runFor(FAULT_GAP);

      cluster.waitFor(raiseFenceEpoch(3));
      long fenceTimestamp = cluster.waitFor(client.fetchTimestamp());
      cluster.runFor(FAULT_GAP.multipliedBy(3));
      addBackup();
      readFeed(backups.getLast().snapshot());
      assertThat(transactions)
          .isNotEmpty()
          .allMatch(read -> read.getCommitTimestamp() <= fenceTimestamp);

      workload.stop();
      cluster.waitFor(raiseFenceEpoch(4));
      cluster.waitFor(sessions);
      cluster.waitFor(
          FinalPhase.completeHistory(
              cluster.getHistory(), application, cluster.getEvents()::schedule, FINAL_CONCURRENCY));
      backups.forEach(new BackupWorkload(cluster, random)::checkBackup);
      CheckResult result = cluster.checkHistory();
      assertThat(result.isValidAndComplete()).as(result::formatReport).isTrue();
    }

    /** A backup under load also has some later aborts, which a standby at its snapshot lacks. */
    Backup getExpectedContent(long timestamp) {
      Backup backup =
          backups.stream().filter(other -> other.snapshot() == timestamp).findFirst().orElseThrow();
      if (timestamp == backups.getLast().snapshot()) {
        return backup;
      }
      List<StoredOutcome> outcomes =
          backup.outcomes().stream()
              .filter(
                  outcome ->
                      outcome.getAbortTimestamp() <= timestamp
                          || backups.getFirst().outcomes().contains(outcome))
              .toList();
      return new Backup(0, timestamp, backup.parts(), backup.records(), outcomes);
    }

    private CompletableFuture<?> raiseFenceEpoch(long epoch) {
      return client.sendToAllShards(MaintenanceRequest.newBuilder().setRaiseFenceEpoch(epoch));
    }

    private void addBackup() {
      backups.add(
          cluster.waitFor(new BackupReader(cluster, client, random, Duration.ZERO).readBackup()));
    }

    private void readFeed(long endTimestamp) {
      for (int part = 0; part < feed.getPartCount(); part++) {
        var read = ReadFeedRequest.newBuilder().setName(feed.getName()).setPart(part);
        FeedPage page;
        do {
          page =
              executeRequest(Request.newBuilder().setReadFeed(read.setIncludeOutcomes(true)))
                  .getFeedPage();
          transactions.addAll(page.getTransactionsList());
          read.setPosition(page.getPosition());
        } while (page.getResolvedTimestamp() < endTimestamp);
      }
    }

    private Response executeRequest(Request.Builder request) {
      return MaintenanceClient.requireAccepted(
          cluster.waitFor(client.executeRequest(request.build())));
    }
  }

  /** Sends the requests of the standby commands, with tiny windows. */
  private static final class StandbyRun {
    private static final long MAX_DELAY_NANOS = 30_000_000;

    private final SimulatedCluster cluster;
    private final PrimaryRun primary;
    private final SplittableRandom random;
    private final MaintenanceClient client;

    StandbyRun(SimulatedCluster cluster, PrimaryRun primary, SplittableRandom random) {
      this.cluster = cluster;
      this.primary = primary;
      this.random = random;
      client = new MaintenanceClient(cluster);
    }

    CompletableFuture<Backup> followAndPromote() {
      var start = StandbyStart.newBuilder().setTimestamp(getSnapshot(0));
      return sendToAllShards(RestoreRequest.newBuilder().setFollow(start))
          .thenCompose(
              states -> {
                CompletableFuture<?> followers =
                    CompletableFuture.allOf(
                        Stream.generate(() -> applyUpTo(getSnapshot(1), states))
                            .limit(2)
                            .toArray(CompletableFuture<?>[]::new));
                List<CompletableFuture<Long>> promotions =
                    Stream.of(getSnapshot(1), getSnapshot(2)).map(this::promoteCluster).toList();
                return followers
                    .thenCompose(_ -> promotions.getFirst())
                    .thenCombine(
                        promotions.getLast(),
                        (first, second) -> {
                          assertThat(first).isEqualTo(second);
                          return primary.getExpectedContent(first);
                        });
              });
    }

    private CompletableFuture<Long> promoteCluster(long end) {
      return client
          .createDelay(Duration.ofMillis(random.nextInt(1_500)))
          .thenCompose(_ -> sendToAllShards(createPromotion(0)))
          .thenCompose(
              states ->
                  sendToShard(
                      0, createPromotion(Math.max(end, ChangeWindow.findHighestTimestamp(states)))))
          .thenApply(MaintenanceState::getPromotionTimestamp)
          .thenCompose(
              timestamp ->
                  sendToAllShards(createPromotion(timestamp))
                      .thenCompose(states -> applyUpTo(timestamp, states))
                      .thenApply(_ -> timestamp));
    }

    private CompletableFuture<Void> applyUpTo(long end, List<MaintenanceState> firstStates) {
      var states = new AtomicReference<>(firstStates);
      return AsyncLoops.runLoops(
          cluster.getEvents()::schedule,
          1,
          _ -> {
            long start =
                states.get().stream()
                    .mapToLong(state -> state.getStandbyPosition().getCommitTimestamp() - 1)
                    .min()
                    .orElseThrow();
            if (start >= end) {
              return null;
            }
            var window =
                new ChangeWindow(
                    cluster.getConfig().getShardMap(), start, end, random.nextInt(1, 100_000));
            primary.transactions.forEach(window::addTransaction);
            return client
                .runOnAllShards(shard -> applyBatch(shard, window, states.get().get(shard)))
                .thenAccept(states::set);
          });
    }

    /** Sometimes ends the batch early, also between two transactions with one timestamp. */
    private CompletableFuture<MaintenanceState> applyBatch(
        int shard, ChangeWindow window, MaintenanceState state) {
      ChangeBatch batch = window.createBatch(shard, state.getStandbyPosition());
      if (batch == null) {
        return completedFuture(state);
      }
      if (batch.getTransactionsCount() > 0 && random.nextInt(4) == 0) {
        int count = random.nextInt(batch.getTransactionsCount()) + 1;
        List<FeedTransaction> prefix = batch.getTransactionsList().subList(0, count);
        EntryPosition end = FeedPosition.createBoundAfter(prefix.getLast());
        batch =
            batch.toBuilder().clearTransactions().addAllTransactions(prefix).setEnd(end).build();
      }
      return sendToShard(shard, RestoreRequest.newBuilder().setApply(batch));
    }

    private long getSnapshot(int backupIndex) {
      return primary.backups.get(backupIndex).snapshot();
    }

    private static RestoreRequest.Builder createPromotion(long timestamp) {
      return RestoreRequest.newBuilder().setPromoteTimestamp(timestamp);
    }

    private CompletableFuture<List<MaintenanceState>> sendToAllShards(
        RestoreRequest.Builder restore) {
      return client.runOnAllShards(shard -> sendToShard(shard, restore));
    }

    private CompletableFuture<MaintenanceState> sendToShard(
        int shard, RestoreRequest.Builder restore) {
      var request =
          MaintenanceRequest.newBuilder().setRestore(restore.setBackupId(RestoreRun.BACKUP_ID));
      return client
          .createDelay(Duration.ofNanos(random.nextLong(MAX_DELAY_NANOS)))
          .thenCompose(_ -> client.sendToShard(shard, request))
          .thenApply(response -> MaintenanceClient.requireAccepted(response).getMaintenanceState());
    }
  }
}
