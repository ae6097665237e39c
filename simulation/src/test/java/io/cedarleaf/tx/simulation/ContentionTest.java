package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.OverloadedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Future.State;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Read-modify-write by many clients on one value. */
class ContentionTest extends ScriptedTest {
  private static final Duration WARM_UP = Duration.ofSeconds(4);
  private static final Duration DURATION = Duration.ofSeconds(12);

  @Test
  void manyClientsKeepTheRateOfOneAndNoneStarves() {
    startCluster(3, 3);
    IntSummaryStatistics one = runClients(1, getKey(1, "uncontended"));
    IntSummaryStatistics many = runClients(500, getKey(1, "contended"));

    assertThat(many.getSum()).isGreaterThanOrEqualTo(one.getSum() * 7 / 10);
    assertThat(many.getMin()).isPositive().isGreaterThanOrEqualTo(many.getMax() / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void openLoopAtTwentyTimesTheRateOfOneClientKeepsThatRate(int timeoutSeconds) {
    startCluster(3, 3);
    long oneRate = runClients(1, getKey(1, "uncontended")).getSum() / DURATION.toSeconds();
    CedartxClient timedClient =
        cluster.createClient(options -> options.withTimeout(Duration.ofSeconds(timeoutSeconds)));
    Key key = getKey(1, "contended");
    List<CompletableFuture<Void>> updates = new ArrayList<>();
    int seconds = 4;
    for (long count = 0; count < 20 * oneRate * seconds; count++) {
      updates.add(incrementOnce(timedClient, key));
      cluster.runFor(SECOND.dividedBy(20 * oneRate));
    }
    long committedCount = updates.stream().filter(each -> each.state() == State.SUCCESS).count();
    cluster.waitUntil("every update has ended", () -> updates.stream().allMatch(Future::isDone));

    assertThat(committedCount).isGreaterThanOrEqualTo(oneRate * seconds * 8 / 10);
    assertThat(updates.stream().filter(each -> each.state() == State.FAILED))
        .hasSizeGreaterThan(updates.size() * 3 / 4)
        .extracting(Future::exceptionNow)
        .allMatch(
            error ->
                error instanceof OverloadedException && error.toString().contains("contended"));
    assertThat(cluster.getEventCounts().get("aborted_conflict"))
        .isLessThan(updates.size() * 2L / 3);
  }

  /** Returns the distribution of the clients' commit counts. */
  private IntSummaryStatistics runClients(int clientCount, Key key) {
    long startNanos = getNowNanos() + WARM_UP.toNanos();
    List<CompletableFuture<Integer>> counts =
        Stream.generate(() -> incrementRepeatedly(key, startNanos, 0)).limit(clientCount).toList();
    return counts.stream().mapToInt(cluster::waitFor).summaryStatistics();
  }

  private CompletableFuture<Integer> incrementRepeatedly(Key key, long startNanos, int count) {
    return incrementOnce(client, key)
        .thenComposeAsync(
            _ ->
                getNowNanos() > startNanos + DURATION.toNanos()
                    ? CompletableFuture.completedFuture(count)
                    : incrementRepeatedly(
                        key, startNanos, count + (getNowNanos() > startNanos ? 1 : 0)),
            task -> cluster.getEvents().schedule(0, task));
  }

  private static CompletableFuture<Void> incrementOnce(CedartxClient updater, Key key) {
    return updater.run(
        transaction ->
            transaction
                .read(key)
                .thenAccept(record -> transaction.put(key, incrementValue(record))));
  }

  private static ByteString incrementValue(KeyRecord record) {
    int value =
        record.getValue().isEmpty() ? 0 : Integer.parseInt(record.getValue().toStringUtf8());
    return ByteString.copyFromUtf8(Integer.toString(value + 1));
  }
}
