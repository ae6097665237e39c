package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.client.CedartxClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * The transactions of a client that is about to be killed. Each adds to one shared counter and puts
 * values on other shards. IDs and keys follow from runId, so another process can check them.
 *
 * @param intentCount the staged intents that must remain after the kill
 * @param deadline when they expire, up to a second later because lifetimes are whole seconds
 * @param partitions those of the values, each on a different shard
 */
public record StrandedTransactions(
    String runId, int intentCount, Instant deadline, List<String> partitions) {
  private static final String COUNTER_PARTITION = "stranded/counter";
  private static final int STEP_COUNT = 10;
  static final ByteString VALUE = ByteString.copyFrom(new byte[100]);

  /** Staged in addition, and being committed when the client is killed. */
  private static final int COMMITTING_COUNT = 500;

  private static final int CONCURRENCY = 128;
  private static final int MAX_INTENT_COUNT = 1_000_000;

  public StrandedTransactions {
    checkArgument(
        intentCount > 0 && intentCount <= MAX_INTENT_COUNT,
        "intent count is %s; expected 1 to %s",
        intentCount,
        MAX_INTENT_COUNT);
  }

  /** Nodes count a transaction's steps on one shard as one intent, so the steps are kept apart. */
  public static StrandedTransactions create(int intentCount, Instant deadline, ShardMap shardMap) {
    int counterShard = shardMap.getShard(COUNTER_PARTITION);
    List<String> partitions =
        IntStream.range(0, shardMap.getShardCount())
            .filter(shard -> shard != counterShard || shardMap.getShardCount() == 1)
            .mapToObj(shard -> shardMap.findPartition("stranded/", shard))
            .toList();
    return new StrandedTransactions("strand-" + deadline, intentCount, deadline, partitions);
  }

  /** Stages every step, then commits a few transactions. Runs onReady in the middle of that. */
  public void sendTransactions(CedartxClient client, Runnable onReady) {
    var requester = new Requester(client, WorkloadOptions.DEFAULT_VERIFICATION_TIMEOUT);
    Batches.runBatches(
        getTransactionCount(), 1, CONCURRENCY, (index, _) -> stageSteps(requester, index));
    var commitCount = new AtomicInteger();
    Batches.runBatches(
        COMMITTING_COUNT,
        1,
        CONCURRENCY,
        (index, _) -> {
          var commit = CommitRequest.newBuilder().setId(getId(index)).addAllSteps(getSteps(index));
          var _ = requester.requestFinalOutcome(Request.newBuilder().setCommit(commit).build());
          if (commitCount.incrementAndGet() == CONCURRENCY) {
            onReady.run();
          }
        });
  }

  int getTransactionCount() {
    return Math.ceilDiv(intentCount, STEP_COUNT) + COMMITTING_COUNT;
  }

  TransactionId getId(int index) {
    return TransactionIds.parseId(runId + "/" + index);
  }

  Key getCounterKey() {
    return Steps.key(COUNTER_PARTITION, runId);
  }

  /** The first step is the add. */
  List<Step> getSteps(int index) {
    return IntStream.range(0, STEP_COUNT)
        .mapToObj(
            stepIndex ->
                stepIndex == 0
                    ? Steps.add(getCounterKey(), 1)
                    : Steps.put(
                        getValueKey(index * STEP_COUNT + stepIndex), VALUE, Versions.ABSENT))
        .toList();
  }

  private Key getValueKey(int position) {
    return Steps.key(partitions.get(position % partitions.size()), runId + "/" + position);
  }

  private void stageSteps(Requester requester, int index) {
    List<Step> steps = getSteps(index);
    for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
      long remainingMillis = Duration.between(Instant.now(), deadline).toMillis();
      checkState(
          remainingMillis > 0,
          "the lifetime ended at %s, while transaction %s of %s was being staged",
          deadline,
          index,
          getTransactionCount());
      var stage =
          StageRequest.newBuilder()
              .setId(getId(index))
              .setStepIndex(stepIndex)
              .setStep(steps.get(stepIndex))
              .setLifetimeSeconds((int) Math.ceilDiv(remainingMillis, 1_000));
      Response response =
          requester.sendUntil(
              Request.newBuilder().setStage(stage).build(),
              reply -> reply.hasDigest() || Replies.isFinal(reply.getOutcome()));
      checkState(response.hasDigest(), "staging failed: %s", Replies.describeResponse(response));
    }
  }
}
