package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The home OTHER is slow to decide, so a checkpoint of the shard PARTICIPANT has its intents. */
class IntentEvictionTest extends Scenario {
  private static final ByteString VALUE = ByteString.copyFromUtf8("v".repeat(600 << 10));
  private static final int INTENT_COUNT = 6;

  private final TestGroup slowHome = cluster.getGroup(OTHER);
  private final TestReplica follower = participant.replicas.get(1);

  @Test
  @DetectsMutation(
      name = "intent-eviction-restore",
      rule = "A replica starts with its large intents evicted.")
  void restoresNoLargeIntent() {
    List<PendingResponse> commits = startUndecidedCommits();
    follower.writeCheckpoint();
    assertThat(follower.stateMachine.getIntentBytes())
        .isGreaterThan((long) INTENT_COUNT * VALUE.size());

    follower.restoreCheckpoint();

    assertThat(follower.stateMachine.getIntentBytes()).isZero();
    assertThat(follower.getStatus().getValidatedIntentCount()).isEqualTo(INTENT_COUNT);
    finishCommits(commits);
  }

  @Test
  @DetectsMutation(
      name = "intent-eviction-entry-size",
      rule = "The intents that an entry commits count toward its size.")
  void loadsFewIntentsForOneEntry() {
    List<PendingResponse> commits = startUndecidedCommits();
    follower.writeCheckpoint();
    follower.stateMachine.evictIntents();

    finishCommits(commits);

    assertThat(follower.maxLoadedIntentCount).isBetween(1, 2);
  }

  /** The stub of the intent has room for only the first key. */
  @Test
  @DetectsMutation(
      name = "intent-eviction-claims",
      rule = "A new leader claims all keys of its evicted intents.")
  void newLeaderSettlesAnEvictedIntentForAReader() {
    Key firstKey = createKey(PARTICIPANT, "a".repeat(600));
    Key lastKey = createKey(PARTICIPANT, "b".repeat(600));
    holdResolutions(PARTICIPANT);
    commit(OTHER, put(firstKey, VALUE, ANY), put(lastKey, VALUE, ANY));
    follower.writeCheckpoint();
    follower.stateMachine.evictIntents();
    assertThat(follower.getStatus().getValidatedIntentCount()).isOne();
    Filter settlements = network.hold(isCall(MessageType.SETTLE, OTHER));

    participant.replaceLeader();
    PendingResponse read = startRead(lastKey);
    settlements.release();

    assertThat(read.awaitRecord().getValue()).isEqualTo(VALUE);
  }

  private List<PendingResponse> startUndecidedCommits() {
    slowHome.holdCommits();
    return IntStream.range(0, INTENT_COUNT)
        .mapToObj(index -> startCommit(OTHER, put(createItemKey(index), VALUE, ANY)))
        .toList();
  }

  private void finishCommits(List<PendingResponse> commits) {
    slowHome.releaseCommits();
    commits.forEach(PendingResponse::awaitCommit);
    assertDrained();
    participant.replaceLeader();
    assertThat(participant.getLeader()).isSameAs(follower);
    for (int index = 0; index < INTENT_COUNT; index++) {
      assertThat(read(createItemKey(index)).getValue()).isEqualTo(VALUE);
    }
  }

  private Key createItemKey(int index) {
    return createKey(PARTICIPANT, "item" + index);
  }
}
