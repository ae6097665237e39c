package io.cedarleaf.tx.harness.paths;

import com.google.common.base.Verify;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.BlockingClient;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Adds to one counter. */
final class Adds implements Operation {
  private static final int CONCURRENT_ADD_COUNT = 1_000;
  private static final int QUOTA = 50;

  private final BlockingClient client;
  private final CounterBounds bounds;
  private final Key key = createKey();
  private final LongAdder commitCount = new LongAdder();

  Adds(BlockingClient client, CounterBounds bounds) {
    this.client = client;
    this.bounds = bounds;
  }

  /** Each request sends 1,000 adds at once against a new bound of 50, and expects no conflict. */
  static Operation createQuotaRace(BlockingClient client) {
    return _ -> {
      Key quota = createKey();
      List<Step> steps = List.of(Steps.add(quota, 1, new CounterBounds(0, QUOTA)));
      // Each ID has another home, so that the adds are intents on the counter's shard.
      List<CompletableFuture<Response>> responses =
          IntStream.range(0, CONCURRENT_ADD_COUNT)
              .mapToObj(
                  index ->
                      CommitRequest.newBuilder()
                          .setId(client.generateId("home/" + index))
                          .addAllSteps(steps))
              .map(
                  commit ->
                      client.asAsync().execute(Request.newBuilder().setCommit(commit).build()))
              .toList();
      List<Outcome> outcomes =
          responses.stream().map(response -> response.join().getOutcome()).toList();
      long committedCount =
          outcomes.stream()
              .filter(outcome -> outcome.getStatus() == TransactionStatus.COMMITTED)
              .count();
      long exceededCount =
          outcomes.stream()
              .filter(outcome -> outcome.getReason() == AbortReason.ABORT_REASON_BOUND_EXCEEDED)
              .count();
      Verify.verify(
          committedCount == QUOTA && exceededCount == CONCURRENT_ADD_COUNT - QUOTA,
          "committedCount=%s, exceededCount=%s",
          committedCount,
          exceededCount);
      verifyTotal(client, quota, QUOTA);
    };
  }

  @Override
  public void execute(int clientIndex) {
    client.commit(client.generateId("home/" + clientIndex), List.of(Steps.add(key, 1, bounds)));
    commitCount.increment();
  }

  @Override
  public void verifyRecords() {
    verifyTotal(client, key, commitCount.sum());
  }

  private static void verifyTotal(BlockingClient client, Key counter, long expected) {
    long total = client.read(List.of(counter)).getRecords(0).getCounter();
    Verify.verify(total == expected, "total=%s, expected %s", total, expected);
  }

  private static Key createKey() {
    return Steps.key("counter/" + UUID.randomUUID(), "");
  }
}
