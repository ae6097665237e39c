package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each leader stays within its limit, but every node has a replica of each shard. */
class FollowerIntentTest extends ScriptedTest {
  private static final int SHARD_COUNT = 3;
  private static final int STEP_COUNT = 3;
  private static final int VALUE_BYTES = 8 << 20;
  private static final long MAX_INTENT_BYTES = 32 << 20;

  private final List<CompletableFuture<Response>> commits = new ArrayList<>();
  private MessageRule replies;

  @BeforeEach
  void startUndecidedCommits() {
    startCluster(3, SHARD_COUNT);
    replies =
        cluster
            .getNetwork()
            .holdMessages(
                Envelope.matching(
                    TransactionMessage.class, message -> message.hasType(MessageType.VALIDATED)));
    for (int home = 0; home < SHARD_COUNT; home++) {
      int shard = (home + 1) % SHARD_COUNT;
      Step[] steps =
          IntStream.range(0, STEP_COUNT)
              .mapToObj(
                  index ->
                      Steps.put(
                          getKey(shard, "item" + index), createValue(shard, index), Versions.ANY))
              .toArray(Step[]::new);
      commits.add(
          cluster.sendRequest(
              home, createCommit(home, steps).toBuilder().setTimeoutMillis(30_000).build()));
    }
    cluster.runFor(SECOND);
  }

  @Test
  @DetectsMutation(
      name = "intent-eviction",
      rule = "Above its loop's limit, a replica leaves its large intents to the store.")
  void boundsTheIntentsThatSeveralLeadersReplicateToOneNode() {
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(countIntents(node)).isEqualTo(SHARD_COUNT);
      assertThat(node.getIntentBytes()).isLessThanOrEqualTo(MAX_INTENT_BYTES);
    }

    finishCommits();
  }

  @Test
  void startsWithoutLoadingLargeIntents() {
    cluster.runFor(SECOND);
    cluster.getNodes().forEach(node -> assertThat(countIntents(node)).isEqualTo(SHARD_COUNT));
    cluster.getNode(0).kill();
    cluster.getNode(0).start();

    cluster.runUntil(
        () -> {
          assertThat(cluster.getNode(0).getIntentBytes()).isLessThanOrEqualTo(MAX_INTENT_BYTES);
          return false;
        },
        SECOND);

    replies.stop();
    assertCommitted(cluster.waitFor(commits.get(1)));
    assertValuesOnEachReplica(2);
  }

  /** The history's final read of all values would exceed the limit of a result. */
  @AfterEach
  void deleteValues() {
    // The first commit gets no response if its node is killed.
    commits.subList(1, SHARD_COUNT).forEach(cluster::waitFor);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (int index = 0; index < STEP_COUNT; index++) {
        Step deletion = Steps.delete(getKey(shard, "item" + index), Versions.ANY);
        assertCommitted(execute(createCommit(shard, deletion)));
      }
    }
  }

  private void finishCommits() {
    replies.stop();
    commits.forEach(commit -> assertCommitted(cluster.waitFor(commit)));
    IntStream.range(0, SHARD_COUNT).forEach(this::assertValuesOnEachReplica);
    assertThat(cluster.getNodes()).allMatch(node -> node.getIntentBytes() == 0);
  }

  private void assertValuesOnEachReplica(int shard) {
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.moveLeader(shard, node.getId());
      for (int index = 0; index < STEP_COUNT; index++) {
        assertThat(readRecord(shard, "item" + index).getValue())
            .isEqualTo(createValue(shard, index));
      }
    }
  }

  private static long countIntents(SimulatedNode node) {
    return node.getReplicaStatuses().stream()
        .mapToLong(ReplicaStatus::getValidatedIntentCount)
        .sum();
  }

  private static ByteString createValue(int shard, int index) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) (shard * STEP_COUNT + index));
    return ByteString.copyFrom(value);
  }
}
