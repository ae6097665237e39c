package io.cedarleaf.tx.workload.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ConflictException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Saves that leave at least 50,000 intents behind, if the caller's network loses resolutions and
 * settlement requests. Each has its note on a shard of the coordinator node, and adds to one hot
 * counter and appends to its own log on other shards. Uses no thread or clock of its own.
 */
public final class StrandedSaves {
  public static final int STAGED_INTENT_COUNT = 16_000;

  /** Half belong to committed saves, and half to aborted ones. Undecided saves add to this. */
  public static final int VALIDATED_INTENT_COUNT = 34_000;

  private static final int COMMITTED_COUNT = VALIDATED_INTENT_COUNT / 4;
  private static final int DECIDED_COUNT = 2 * COMMITTED_COUNT;
  private static final int UNDECIDED_COUNT = 2_000;
  private static final int SAVE_COUNT = DECIDED_COUNT + STAGED_INTENT_COUNT + UNDECIDED_COUNT;
  private static final int BATCH_SIZE = 500;
  private static final ByteString VALUE = ByteString.copyFrom(new byte[100]);
  private static final Version STALE_VERSION = Version.newBuilder().setTimestamp(2).build();

  private final List<String> homePartitions = new ArrayList<>();
  private final List<String> participantPartitions = new ArrayList<>();

  /** isHome selects the shards that the coordinator leads. At least two others must exist. */
  public StrandedSaves(ShardMap shardMap, IntPredicate isHome) {
    for (int shard = 0; shard < shardMap.getShardCount(); shard++) {
      (isHome.test(shard) ? homePartitions : participantPartitions)
          .add(shardMap.findPartition("stranded/", shard));
    }
  }

  /** Commits saves, fails as many with a conflict, and stages others. waiter joins a future. */
  public void sendSaves(
      CedartxClient client, Duration stagedLifetime, Consumer<CompletableFuture<?>> waiter) {
    runBatches(0, COMMITTED_COUNT, waiter, index -> commitSave(client, index, Versions.ABSENT));
    runBatches(
        COMMITTED_COUNT,
        DECIDED_COUNT,
        waiter,
        index ->
            commitSave(client, index, STALE_VERSION)
                .handle(
                    (_, failure) -> {
                      checkState(
                          failure != null && failure.getCause() instanceof ConflictException,
                          "save %s ended with %s; expected a conflict",
                          index,
                          failure);
                      return null;
                    }));
    runBatches(
        DECIDED_COUNT,
        DECIDED_COUNT + STAGED_INTENT_COUNT,
        waiter,
        index ->
            client.stage(
                generateId(client, index), 0, Steps.append(getLog(index), VALUE), stagedLifetime));
  }

  /** Starts commits that never get a status record, if the network loses validation replies. */
  public void startUndecidedSaves(CedartxClient client) {
    for (int index = SAVE_COUNT - UNDECIDED_COUNT; index < SAVE_COUNT; index++) {
      var _ = commitSave(client, index, Versions.ABSENT);
    }
  }

  /**
   * Reads the keys of every save, one save a request, with readerCount requests at a time. Fails
   * unless each read shows exactly the committed saves.
   */
  public CompletableFuture<Void> readSaves(CedartxClient client, int readerCount) {
    return joinFutures(
        IntStream.range(0, readerCount).boxed().toList(),
        reader -> {
          CompletableFuture<Void> reads = CompletableFuture.completedFuture(null);
          for (int next = reader; next < SAVE_COUNT; next += readerCount) {
            // The multiplier is coprime to SAVE_COUNT, and mixes the kinds of saves.
            int index = (int) (next * 7_919L % SAVE_COUNT);
            reads =
                reads
                    .thenCompose(
                        _ -> client.read(List.of(getNote(index), getLog(index), getCounter())))
                    .thenAccept(result -> checkRead(index, result));
          }
          return reads;
        });
  }

  /** Commits a save on the same shards that shares no key with any other. */
  public CompletableFuture<?> commitUnrelatedSave(CedartxClient client, int index) {
    List<Step> steps =
        List.of(
            Steps.put(getNote(SAVE_COUNT + index), VALUE, Versions.ABSENT),
            Steps.add(Steps.key(participantPartitions.getFirst(), "counter" + index), 1),
            Steps.append(getLog(SAVE_COUNT + index), VALUE));
    return client.commit(client.generateId(steps), steps);
  }

  private static void checkRead(int index, ReadResult result) {
    boolean committed = index < COMMITTED_COUNT;
    List<KeyRecord> records = result.getRecordsList();
    checkState(
        records.get(0).getKind() == (committed ? RecordKind.VALUE : RecordKind.ABSENT)
            && records.get(1).getEntriesCount() == (committed ? 1 : 0)
            && records.get(2).getCounter() == COMMITTED_COUNT,
        "the read of save %s contradicts committed=%s: %s",
        index,
        committed,
        result);
  }

  private CompletableFuture<?> commitSave(CedartxClient client, int index, Version noteVersion) {
    return client.commit(
        generateId(client, index),
        List.of(
            Steps.put(getNote(index), VALUE, noteVersion),
            Steps.add(getCounter(), 1),
            Steps.append(getLog(index), VALUE)));
  }

  private TransactionId generateId(CedartxClient client, int index) {
    return client.generateId(getNote(index).getPartition());
  }

  private Key getNote(int index) {
    return Steps.key(homePartitions.get(index % homePartitions.size()), "note" + index);
  }

  private Key getCounter() {
    return Steps.key(participantPartitions.getFirst(), "counter");
  }

  /** Every home has logs on every participant but that of the counter. */
  private Key getLog(int index) {
    int position = 1 + index / homePartitions.size() % (participantPartitions.size() - 1);
    return Steps.key(participantPartitions.get(position), "log" + index);
  }

  private static void runBatches(
      int startIndex,
      int endIndex,
      Consumer<CompletableFuture<?>> waiter,
      IntFunction<CompletableFuture<?>> action) {
    Lists.partition(IntStream.range(startIndex, endIndex).boxed().toList(), BATCH_SIZE)
        .forEach(batch -> waiter.accept(joinFutures(batch, action)));
  }

  private static CompletableFuture<Void> joinFutures(
      List<Integer> indexes, IntFunction<CompletableFuture<?>> action) {
    return CompletableFuture.allOf(
        indexes.stream().map(action::apply).toArray(CompletableFuture<?>[]::new));
  }
}
