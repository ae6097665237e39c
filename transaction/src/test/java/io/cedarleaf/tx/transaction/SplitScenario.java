package io.cedarleaf.tx.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.proto.SplitCommand;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Splits the shard PARTICIPANT. Until the end, nodes learn of the handover only from replies. */
abstract class SplitScenario extends Scenario {
  static final int NEW_SHARD = PARTICIPANT + TestCluster.SHARD_COUNT;
  static final ShardMap DOUBLED = ShardMap.createInitial(2 * TestCluster.SHARD_COUNT);
  static final Key KEPT_KEY = Steps.key(DOUBLED.findPartition("kept", PARTICIPANT), "");
  static final Key MOVED_KEY = Steps.key(DOUBLED.findPartition("moved", NEW_SHARD), "");

  private final Random random = new Random(2);

  TransactionId createId(Key key) {
    return TransactionIds.generateId(key.getPartition(), 1, random);
  }

  TestGroup getNewGroup() {
    return cluster.getGroup(NEW_SHARD + 1);
  }

  void startSplit(TestNode... uninformedNodes) {
    if (!cluster.getMap().hasSplit()) {
      cluster.addPendingShards(OPTIONS, uninformedNodes);
    }
    ClusterMap.Builder map = cluster.getMap().toBuilder();
    map.getSplitBuilder().addCopyingShards(NEW_SHARD);
    cluster.publishMap(map, uninformedNodes);
  }

  void waitForActivation() {
    waitUntil(
        "the new shard is active", () -> !getNewGroup().getLeader().stateMachine.isPendingShard());
    cluster.advanceMillis(50);
  }

  /** Waits for the activation, and then tells every node. */
  void finishSplit() {
    waitForActivation();
    ClusterMap.Builder map = cluster.getMap().toBuilder();
    map.getSplitBuilder().clear().addPendingShards(NEW_SHARD - 1).addPendingShards(NEW_SHARD + 1);
    cluster.publishMap(map);
  }

  void splitShard() {
    startSplit();
    finishSplit();
  }

  Filter holdCommands(Predicate<SplitCommand> filter) {
    return network.hold(envelope -> filter.test(envelope.message().getCall().getSplit()));
  }

  /** Starts the split, and returns once the parent is frozen and has sent its last chunk. */
  Filter startSplitAndHoldFinalChunk() {
    Filter finalChunks = holdCommands(command -> command.getChunk().getStateRowsCount() > 0);
    startSplit();
    waitForMessage(finalChunks);
    return finalChunks;
  }

  void waitForMessage(Filter filter) {
    waitUntil("a message is held", () -> filter.getMessageCount() > 0);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    for (int millis = 0; millis < 5_000 && !condition.getAsBoolean(); millis += 10) {
      cluster.advanceMillis(10);
    }
    assertThat(condition.getAsBoolean()).as(description).isTrue();
  }
}
