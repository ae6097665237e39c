package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.proto.ComparisonMessage;
import io.cedarleaf.tx.simulation.MeteredLoad.Phase;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitSimulationTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("right");

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          ClusterConfig.create(/* nodeCount= */ 3, /* shardCount= */ 1)
              .withMoves(
                  /* spareCount= */ 1,
                  MoveSettings.newBuilder()
                      .setRebuildDelayMillis(300_000)
                      .setMaxMoveCount(4)
                      .setBytesPerSecond(32 << 20)
                      .build()),
          1);
  private final SimulatedOperator operator = new SimulatedOperator(cluster);
  private final CedartxClient client = cluster.createClient();

  @Test
  void addedNodeLeadsShardsAfterThreeSplits() {
    List<Key> keys = IntStream.range(0, 4).mapToObj(shard -> createKey(4, shard)).toList();
    keys.forEach(this::putValue);
    splitShards(2);
    splitShards(4);
    splitShards(8);
    operator.joinSpareNodes();
    operator.waitUntilSettled();

    cluster.waitUntil(
        "each node leads a shard",
        () ->
            IntStream.range(0, 8)
                    .map(shard -> cluster.waitForLeader(cluster.getShardMap().getGroup(shard)))
                    .distinct()
                    .count()
                == 4);
    assertThat(cluster.waitFor(client.read(keys)).getRecordsList())
        .allMatch(record -> record.getValue().equals(VALUE));
  }

  @Test
  @DetectsMutation(
      name = "split-compare-parent",
      rule = "A parent's voters agree before its leader's rows are handed over.")
  void wrongRowOfLeaderDoesNotReachTheNewShard() {
    Key key = createKey(2, 1);
    putValue(key);
    cluster.runFor(Duration.ofSeconds(40));
    StoredRows.overwriteRow(cluster.getNode(0), /* rowIndex= */ 0, "wrong");
    cluster.waitUntilReady();
    cluster.moveLeader(/* group= */ 0, /* nodeId= */ 0);
    Request.Builder read = Request.newBuilder();
    read.getReadBuilder().addKeys(key);
    assertThat(
            cluster
                .waitFor(cluster.sendRequest(0, read.build()))
                .getReadResult()
                .getRecords(0)
                .getValue()
                .toStringUtf8())
        .isEqualTo("wrong");
    MessageRule comparisons =
        cluster.getNetwork().dropMessages(Envelope.matching(ComparisonMessage.class, _ -> true));
    cluster.getEvents().schedule(Duration.ofSeconds(5), comparisons::stop);
    splitShards(2);

    assertThat(cluster.waitFor(client.read(List.of(key))).getRecords(0).getValue())
        .isEqualTo(VALUE);
  }

  @Test
  void noRequestFailsOrWaitsLongDuringTwoSplits() {
    cluster.waitUntilReady();
    var load = new MeteredLoad(cluster, /* readsPerSave= */ 2, /* seed= */ 1);
    for (int shardCount : List.of(2, 4)) {
      operator.sendCommand(MembershipCommand.newBuilder().setSplitShardCount(shardCount), _ -> {});
      Phase phase = load.runPhase(/* saveRate= */ 1_000, /* durationMillis= */ 4_000);
      assertThat(cluster.getMap().getShardsCount()).isEqualTo(shardCount);
      assertThat(cluster.getMap().hasSplit()).isFalse();
      load.waitUntilIdle();

      assertThat(phase.getSaves().maxMillis()).isLessThan(200);
      assertThat(phase.getFailedCount()).isZero();
    }
    cluster.checkHistory();
    assertThat(cluster.getEventCounts().get("split_handed_over")).isEqualTo(3);
    assertThat(cluster.getEventCounts().get("call_moved")).isPositive();
  }

  private static Key createKey(int shardCount, int shard) {
    return Steps.key(ShardMap.createInitial(shardCount).findPartition("p", shard), "");
  }

  private void putValue(Key key) {
    cluster.waitUntilReady();
    cluster.waitFor(
        client.commit(
            client.generateId(key.getPartition()), List.of(Steps.put(key, VALUE, Versions.ANY))));
  }

  private void splitShards(int shardCount) {
    operator.runCommand(MembershipCommand.newBuilder().setSplitShardCount(shardCount));
    cluster.waitUntil(
        "the split has ended",
        () -> cluster.getMap().getShardsCount() == shardCount && !cluster.getMap().hasSplit());
  }
}
