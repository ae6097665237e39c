package io.cedarleaf.tx.workload.history.random;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.Scheduler;
import io.cedarleaf.tx.client.Transaction;
import io.cedarleaf.tx.workload.history.AsyncLoops;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Stages a new key and commits after the longest stall. Half the time, a rival puts and deletes the
 * key in between, so that only its tombstone shows the conflict. A contended key is written too
 * often for that.
 */
record StalledWriter(
    CedartxClient client, Scheduler scheduler, StepGenerator generator, Duration stall) {
  CompletableFuture<?> runTransaction() {
    String partition = generator.getKeySpace().drawKey(generator.getRandom()).getPartition();
    Key key = Steps.key(partition + "/stalled", Long.toHexString(generator.getRandom().nextLong()));
    boolean hasRival = generator.drawPercent(50);
    Transaction transaction = client.begin();
    CompletableFuture<?> read =
        generator.drawPercent(50)
            ? transaction.read(key)
            : transaction.scan(key.getPartition(), key.getItem());
    return read.thenCompose(
            _ -> {
              transaction.put(key, generator.drawValue(), Versions.ABSENT);
              return transaction.stage();
            })
        .thenCompose(
            _ -> hasRival ? putAndDeleteKey(key) : completedFuture(Outcome.getDefaultInstance()))
        .thenCompose(_ -> AsyncLoops.createDelay(scheduler, stall.toNanos()))
        .thenCompose(_ -> transaction.commit());
  }

  private CompletableFuture<Outcome> putAndDeleteKey(Key key) {
    return commitStep(Steps.put(key, generator.drawValue(), Versions.ANY))
        .thenCompose(_ -> commitStep(Steps.delete(key, Versions.ANY)));
  }

  private CompletableFuture<Outcome> commitStep(Step step) {
    return client.commit(client.generateId(List.of(step)), List.of(step));
  }
}
