package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.workload.history.FinalPhase;
import io.cedarleaf.tx.workload.history.StrandedSaves;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More than 50,000 intents lose their client and their coordinator. */
class StrandedIntentsTest {
  private static final int SHARD_COUNT = 6;
  private static final int COORDINATOR_ID = 0;
  private static final Duration STAGED_LIFETIME = Duration.ofSeconds(20);
  private static final Duration MAX_SETTLEMENT_TIME = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Two homes and four participants. */
  private static final int SHARD_PAIR_COUNT = 2 * 4;

  private SimulatedCluster cluster;
  private StrandedSaves saves;
  private long firstDeadlineNanos;
  private long lastDeadlineNanos;
  private long newLeaderNanos;

  @Test
  void settlementRequestsDoNotGrowWithReaders() {
    long fewReadersCount = settleWithReaders(10);
    long manyReadersCount = settleWithReaders(1_000);

    assertThat(fewReadersCount).isBetween(1L, 3L * SHARD_PAIR_COUNT);
    // The timing of the elections can split the request of any pair of shards in two.
    assertThat(manyReadersCount).isBetween(1L, fewReadersCount + SHARD_PAIR_COUNT);
  }

  @Test
  void drainsWithoutReaders() {
    strandIntents();
    assertSettlesInTime();

    cluster.runFor(Duration.ofNanos(firstDeadlineNanos - getNowNanos()).minusMillis(100));
    assertThat(countIntents(ReplicaStatus::getStagedIntentCount))
        .isEqualTo(StrandedSaves.STAGED_INTENT_COUNT);
    cluster.runFor(Duration.ofNanos(lastDeadlineNanos - getNowNanos()).plusSeconds(4));
    assertThat(countIntents(ReplicaStatus::getStagedIntentCount)).isZero();
    assertThat(countIntents(ReplicaStatus::getOpenTransactionCount)).isZero();
    cluster.waitFor(saves.readSaves(cluster.createClient(), 1_000));
  }

  /** Returns the number of settlement requests. */
  private long settleWithReaders(int readerCount) {
    strandIntents();
    long initialCount = cluster.getEventCounts().get("settle_request");
    CedartxClient client = cluster.createClient();
    CompletableFuture<Void> reads = saves.readSaves(client, readerCount);
    assertSettlesInTime();
    long requestCount = cluster.getEventCounts().get("settle_request") - initialCount;

    for (int index = 0; index < 100; index++) {
      CompletableFuture<?> save = saves.commitUnrelatedSave(client, index);
      cluster.runUntil(save::isDone, Duration.ofMillis(100));
      assertThat(save).isCompleted();
    }
    cluster.waitFor(reads);
    cluster.waitFor(
        FinalPhase.completeHistory(cluster.getHistory(), client, cluster.getEvents()::schedule));
    assertThat(cluster.checkHistory().isValidAndComplete()).isTrue();
    return requestCount;
  }

  private void strandIntents() {
    cluster = new SimulatedCluster(ClusterConfig.create(3, SHARD_COUNT), 1);
    cluster.waitUntilReady();
    IntStream.rangeClosed(0, SHARD_COUNT).forEach(group -> cluster.moveLeader(group, group % 3));
    saves =
        new StrandedSaves(
            ShardMap.createInitial(SHARD_COUNT), shard -> shard % 3 == COORDINATOR_ID);
    CedartxClient client = cluster.createClient();
    MessageRule settlements =
        dropMessages(
            message ->
                message.hasType(MessageType.RESOLVE)
                    || message.getCall().hasDropIntents()
                    || message.hasType(MessageType.SETTLE));
    firstDeadlineNanos = getNowNanos() + STAGED_LIFETIME.toNanos();
    saves.sendSaves(client, STAGED_LIFETIME, cluster::waitFor);
    lastDeadlineNanos = getNowNanos() + Timestamps.addMargin(STAGED_LIFETIME).toNanos();
    MessageRule validations = dropMessages(message -> message.hasType(MessageType.VALIDATED));
    saves.startUndecidedSaves(client);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(countIntents(ReplicaStatus::getValidatedIntentCount))
        .isGreaterThan(StrandedSaves.VALIDATED_INTENT_COUNT + 2_000);

    client.close();
    cluster.getNode(COORDINATOR_ID).kill();
    validations.stop();
    cluster.waitUntil("a home has a new leader", () -> hasLeader(0) || hasLeader(3));
    newLeaderNanos = getNowNanos();
    // The first request to each new leader is lost too.
    cluster.waitUntil("both homes have new leaders", () -> hasLeader(0) && hasLeader(3));
    cluster.runFor(Duration.ofMillis(100));
    settlements.stop();
  }

  private void assertSettlesInTime() {
    long deadlineNanos = newLeaderNanos + MAX_SETTLEMENT_TIME.toNanos();
    while (countIntents(ReplicaStatus::getValidatedIntentCount) > 0) {
      assertThat(getNowNanos()).as("the time while intents remain").isLessThan(deadlineNanos);
      cluster.runFor(POLL_INTERVAL);
    }
  }

  private MessageRule dropMessages(Predicate<TransactionMessage> filter) {
    return cluster.getNetwork().dropMessages(Envelope.matching(TransactionMessage.class, filter));
  }

  private long countIntents(ToLongFunction<ReplicaStatus> counter) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToLong(
            shard -> cluster.getReplicaStatuses(shard).stream().mapToLong(counter).max().orElse(0))
        .sum();
  }

  private boolean hasLeader(int shard) {
    return cluster.findLeader(shard).isPresent();
  }

  private long getNowNanos() {
    return cluster.getEvents().getNowNanos();
  }
}
