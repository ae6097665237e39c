package io.cedarleaf.tx.workload;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Creates the note of every user of one generator, in transactions of one shard each. */
final class Preloader {
  /** Receives the users whose notes one transaction wrote. */
  interface Listener {
    void onCommitted(int[] userIndexes, long commitTimestamp);
  }

  private static final int BATCH_SIZE = 64;
  private static final int CONCURRENCY = 128;
  private static final int PROGRESS_INTERVAL_NOTES = 500_000;

  private final DataSet dataSet;
  private final List<Requester> requesters;
  private final ShardMap shardMap;

  /** Each shard's requests go through one of requesters. */
  Preloader(DataSet dataSet, List<Requester> requesters, ShardMap shardMap) {
    this.dataSet = dataSet;
    this.requesters = requesters;
    this.shardMap = shardMap;
  }

  /** Blocks until every note is written, and returns the total size of their values in bytes. */
  long writeNotes(Version expectedVersion, Listener listener, Consumer<String> progress) {
    progress.accept("Loading %,d notes".formatted(dataSet.getUserCount()));
    List<int[]> batches = groupUsers();
    var noteCount = new AtomicLong();
    var sizeBytes = new AtomicLong();
    Batches.runBatches(
        batches.size(),
        1,
        CONCURRENCY,
        (index, _) -> {
          int[] users = batches.get(index);
          List<Step> steps =
              Arrays.stream(users).mapToObj(user -> createPut(user, expectedVersion)).toList();
          Requester requester = requesters.get(getShard(users[0]) % requesters.size());
          listener.onCommitted(users, requester.commitSteps(steps));
          sizeBytes.addAndGet(steps.stream().mapToLong(step -> step.getValue().size()).sum());
          long total = noteCount.addAndGet(users.length);
          if (total % PROGRESS_INTERVAL_NOTES < users.length) {
            progress.accept("Loaded %,d notes".formatted(total));
          }
        });
    return sizeBytes.get();
  }

  private Step createPut(int userIndex, Version expectedVersion) {
    return Steps.put(
        dataSet.getNoteKey(userIndex),
        dataSet.generateNote(userIndex, DataSet.PRELOAD_SAVE_INDEX),
        expectedVersion);
  }

  /** Returns the users in batches of one shard each. Consecutive batches vary in their shard. */
  private List<int[]> groupUsers() {
    List<int[]> batches = new ArrayList<>();
    int[][] openBatches = new int[shardMap.getShardCount()][BATCH_SIZE];
    int[] sizes = new int[shardMap.getShardCount()];
    for (int userIndex = 0; userIndex < dataSet.getUserCount(); userIndex++) {
      int shard = getShard(userIndex);
      openBatches[shard][sizes[shard]++] = userIndex;
      if (sizes[shard] == BATCH_SIZE) {
        batches.add(openBatches[shard].clone());
        sizes[shard] = 0;
      }
    }
    IntStream.range(0, shardMap.getShardCount())
        .filter(shard -> sizes[shard] > 0)
        .forEach(shard -> batches.add(Arrays.copyOf(openBatches[shard], sizes[shard])));
    return batches;
  }

  private int getShard(int userIndex) {
    return shardMap.getShard(dataSet.getNotePartition(userIndex));
  }
}
