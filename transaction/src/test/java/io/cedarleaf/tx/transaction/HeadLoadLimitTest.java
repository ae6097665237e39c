package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.runtime.Event;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of PARTICIPANT has a slow disk, and its head loads outlive their requests. */
class HeadLoadLimitTest extends Scenario {
  private static final int FITTING_REQUEST_COUNT = 5;

  private final TestReplica leader = participant.getLeader();

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "memory-head-loads-commit",
      rule = "A commit with many keys starts no loads while the loop has too many.")
  void refusesALargeCommitUntilTheLoadsFinish(int homeShard) {
    fillLoadQueue();
    long loadCount = cluster.getEventCount(Event.HEAD_LOADED);
    Request.Builder request = createCommit(createId(homeShard), createSteps("refused", 100));

    submit(request).awaitRefusal(RefusalCode.OVERLOADED);
    assertThat(cluster.getEventCount(Event.HEAD_LOADED)).isEqualTo(loadCount);

    PendingResponse save = startCommit(homeShard, add(KEY, 1));
    leader.releaseLoads();
    save.awaitCommit();
    submit(request).awaitCommit();
  }

  @Test
  @DetectsMutation(
      name = "memory-head-loads-read",
      rule = "A stale read of many keys starts no loads while the loop has too many.")
  void refusesALargeStaleReadBelowTheHorizon() {
    home.holdCommits();
    var _ = startCommit(id, add(KEY, 1));
    network.hold(TestNetwork.isTo(home.getLeader()));
    cluster.advanceMillis(30_000);
    leader.holdLoads("loadHead");
    for (int index = 0; index < FITTING_REQUEST_COUNT; index++) {
      startStaleRead("batch" + index).awaitRefusal(RefusalCode.UNAVAILABLE);
    }

    startStaleRead("refused").awaitRefusal(RefusalCode.OVERLOADED);
  }

  @Test
  void countsNoLoadsOfAnEarlierTerm() {
    fillLoadQueue();
    do {
      participant.replaceLeader();
    } while (!participant.getLeader().equals(leader));
    leader.releaseLoads();

    startCommit(HOME, createSteps("accepted", 100)).awaitCommit();
  }

  private void fillLoadQueue() {
    leader.holdLoads("loadHead");
    for (int index = 0; index < FITTING_REQUEST_COUNT; index++) {
      Request.Builder request = createCommit(createId(HOME), createSteps("batch" + index, 10_000));
      assertThat(submit(request.setTimeoutMillis(100)).awaitResponse().hasRefusal()).isFalse();
    }
  }

  private PendingResponse startStaleRead(String prefix) {
    Request.Builder request = createRead(0, createKeys(prefix, 9_999).toArray(Key[]::new));
    request.getReadBuilder().addKeys(KEY).setAllowStale(true);
    return submit(request.setTimeoutMillis(500));
  }

  private static Step[] createSteps(String prefix, int stepCount) {
    return createKeys(prefix, stepCount).map(key -> add(key, 1)).toArray(Step[]::new);
  }

  private static Stream<Key> createKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount)
        .mapToObj(index -> createKey(PARTICIPANT, prefix + "/" + index));
  }
}
