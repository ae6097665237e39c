package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.client.Transaction;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated handlers whose requests resemble further steps. */
class StagingRepeatTest extends ScriptedTest {
  private TransactionId id;
  private Key counter;

  @BeforeEach
  void stageFirstStep() {
    startCluster(3, 3);
    counter = getKey(1, "counter");
    Transaction transaction = client.begin();
    transaction.add(getKey(0, "progress"), 1);
    id = cluster.waitFor(transaction.stage());
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-boundary",
      rule = "A staging request with boundary indexes does not extend another handler's steps.")
  void longerConcurrentHandlerStagesNothing() {
    Transaction first = cluster.waitFor(client.resume(id, 1));
    Transaction longer = cluster.waitFor(client.resume(id, 1));
    first.add(counter, 1);
    cluster.waitFor(first.stage());
    longer.add(counter, 1);
    longer.add(counter, 10);
    for (int attemptIndex = 0; attemptIndex < 3; attemptIndex++) {
      var refused = longer.stage();
      waitUntilDone(refused);
      assertThat(refused).isCompletedExceptionally();
      assertThat(refused.exceptionNow()).hasMessageContaining("another handler staged 2 steps");
      if (attemptIndex == 1) {
        longer.add(counter, 100);
      }
    }

    int stepCount = cluster.waitFor(client.inspect(id, false)).getStagedStepsCount();
    assertThat(stepCount).isEqualTo(2);
    cluster.waitFor(first.commit());
    assertThat(readRecord(1, "counter").getCounter()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "transaction-commit-boundary",
      rule = "A commit with boundary indexes does not extend another handler's steps.")
  void longerConcurrentHandlerCommitsNothing(boolean triesStaging) {
    Transaction first = cluster.waitFor(client.resume(id, 1));
    Transaction longer = cluster.waitFor(client.resume(id, 1));
    first.add(counter, 1);
    cluster.waitFor(first.stage());
    longer.add(counter, 1);
    longer.add(counter, 10);
    if (triesStaging) {
      waitUntilDone(longer.stage());
    }
    var refused = longer.commit();
    waitUntilDone(refused);

    assertThat(readRecord(1, "counter").getCounter()).isZero();
    assertThat(refused.exceptionNow()).hasMessageContaining("another handler staged 2 steps");
    cluster.waitFor(first.commit());
    assertThat(readRecord(1, "counter").getCounter()).isEqualTo(1);
  }

  @Test
  void equalConcurrentHandlerCommitsWithoutStaging() {
    Transaction first = cluster.waitFor(client.resume(id, 1));
    Transaction repeated = cluster.waitFor(client.resume(id, 1));
    for (Transaction handler : List.of(first, repeated)) {
      handler.add(counter, 1);
      handler.add(counter, 10);
    }
    cluster.waitFor(first.stage());
    cluster.waitFor(repeated.commit());
    cluster.waitFor(first.commit());
    assertThat(readRecord(1, "counter").getCounter()).isEqualTo(11);
  }

  @Test
  void handlerCommitsAfterItsOwnUnansweredRequest() {
    Transaction handler = cluster.waitFor(client.resume(id, 1));
    cluster.waitFor(client.stage(id, 1, Steps.add(counter, 1)));
    handler.add(counter, 1);
    var staging = handler.stage();
    handler.add(counter, 10);
    cluster.waitFor(handler.commit());
    waitUntilDone(staging);
    assertThat(readRecord(1, "counter").getCounter()).isEqualTo(11);
  }

  @Test
  void handlerExtendsItsOwnUnansweredRequests() {
    Transaction handler = cluster.waitFor(client.resume(id, 1));
    var stagings = new ArrayList<CompletableFuture<TransactionId>>();
    for (int count = 0; count < 3; count++) {
      handler.add(counter, 1);
      handler.add(counter, 10);
      stagings.add(handler.stage());
    }
    stagings.forEach(cluster::waitFor);
    cluster.waitFor(handler.commit());
    assertThat(readRecord(1, "counter").getCounter()).isEqualTo(33);
  }

  private void waitUntilDone(CompletableFuture<?> future) {
    cluster.waitUntil("the call completes", future::isDone);
  }
}
