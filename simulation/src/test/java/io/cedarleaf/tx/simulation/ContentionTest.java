package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

  /** Returns the distribution of the clients' commit counts. */
  private IntSummaryStatistics runClients(int clientCount, Key key) {
    long startNanos = getNowNanos() + WARM_UP.toNanos();
    List<CompletableFuture<Integer>> counts =
        Stream.generate(() -> incrementRepeatedly(key, startNanos, 0)).limit(clientCount).toList();
    return counts.stream().mapToInt(cluster::waitFor).summaryStatistics();
  }

  private CompletableFuture<Integer> incrementRepeatedly(Key key, long startNanos, int count) {
    return client
        .run(
            transaction ->
                transaction
                    .read(key)
                    .thenAccept(record -> transaction.put(key, incrementValue(record))))
        .thenComposeAsync(
            _ ->
                getNowNanos() > startNanos + DURATION.toNanos()
                    ? CompletableFuture.completedFuture(count)
                    : incrementRepeatedly(
                        key, startNanos, count + (getNowNanos() > startNanos ? 1 : 0)),
            task -> cluster.getEvents().schedule(0, task));
  }

  private static ByteString incrementValue(KeyRecord record) {
    int value =
        record.getValue().isEmpty() ? 0 : Integer.parseInt(record.getValue().toStringUtf8());
    return ByteString.copyFromUtf8(Integer.toString(value + 1));
  }
}
