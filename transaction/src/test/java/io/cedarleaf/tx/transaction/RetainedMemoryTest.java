package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.Environment;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After each test, no leader, follower or gateway holds memory in proportion to its requests. */
final class RetainedMemoryTest extends Scenario {

  private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[2 << 20]);

  /** For a loop with one replica. The buffer pool has a bound of its own. */
  private static final long MAX_RETAINED_BYTES = 512 << 10;

  @AfterEach
  void checkRetainedMemory() throws IllegalAccessException {
    assertDrained();
    assertLittleMemoryRetained();
  }

  private void assertLittleMemoryRetained() throws IllegalAccessException {
    for (TestNode node : cluster.getNodes()) {
      long retainedBytes =
          ReachableBytes.measureGraph(
              node.service,
              List.of(Environment.class, ReplicatedLog.class, ShardStore.class, BufferPool.class));
      assertThat(retainedBytes).as("nodeId=%d", node.getNodeId()).isLessThan(MAX_RETAINED_BYTES);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "memory-leader-scratch",
      rule = "A leader releases the scratch memory of a large request at its next tick.")
  void releasesLargeValues(int homeShard) {
    commit(homeShard, put(KEY, LARGE_VALUE, Versions.ANY));

    assertThat(read(KEY).getValue()).isEqualTo(LARGE_VALUE);
    assertThat(startRead(KEY, HOME_KEY).awaitRead().getRecordsCount()).isEqualTo(2);
  }

  @Test
  @DetectsMutation(
      name = "memory-message-body",
      rule = "A loop keeps no message after it has handled it.")
  void releasesAStagedValue() {
    Step reference = stage(0, put(KEY, LARGE_VALUE, Versions.ANY));
    startInspect().awaitResponse();

    startCommit(id, reference).awaitCommit();
  }

  @Test
  void keepsOnlyTheSmallStepOfALargeStagingRequest() throws IllegalAccessException {
    startStage(0, List.of(put(KEY, NEW, Versions.ANY), put(KEY, LARGE_VALUE, Versions.ANY)))
        .awaitResponse();
    cluster.advanceMillis(10);

    assertLittleMemoryRetained();
    startAbort().awaitResponse();
  }

  @Test
  void releasesACommitForTheGatewaysOwnLoop() {
    submit(home.getLeader().node, createCommit(id, put(HOME_KEY, LARGE_VALUE, Versions.ANY)))
        .awaitCommit();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2_000})
  void releasesManyKeys(int itemLength) {
    Key[] keys = createKeys(itemLength);

    commit(HOME, List.of(keys).stream().map(key -> add(key, 1)).toArray(Step[]::new));

    assertThat(startRead(keys).awaitRead().getRecordsCount()).isEqualTo(keys.length);
    keys[0] = HOME_KEY;
    assertThat(startRead(keys).awaitRead().getRecordsCount()).isEqualTo(keys.length);
  }

  @Test
  void releasesTheResultsOfConcurrentReads() {
    commit(HOME, put(HOME_KEY, LARGE_VALUE.substring(0, 20 << 10), Versions.ANY));
    TestNode gateway = home.getLeader().node;
    TestNetwork.Filter replies =
        network.hold(TestNetwork.isReply(MessageType.READ_RESULT, PARTICIPANT));
    List<PendingResponse> reads =
        Stream.generate(() -> submit(gateway, createRead(0, HOME_KEY, KEY))).limit(600).toList();
    cluster.advanceMillis(1_000);
    replies.release();

    reads.forEach(PendingResponse::awaitRead);
  }

  @Test
  void releasesTheBytesAndViewsOfARequest() throws IllegalAccessException {
    var view = new RequestView();
    for (Request.Builder request :
        List.of(
            createCommit(id, put(KEY, LARGE_VALUE, Versions.ANY)), createRead(0, createKeys(1)))) {
      view.wrap(request.build()).releaseBytes();

      assertThat(ReachableBytes.measureGraph(view, List.of())).isLessThan(32 << 10);
    }
  }

  private static Key[] createKeys(int itemLength) {
    return IntStream.range(0, 10_000)
        .mapToObj(index -> KEY.toBuilder().setItem(index + "k".repeat(itemLength)).build())
        .toArray(Key[]::new);
  }
}
