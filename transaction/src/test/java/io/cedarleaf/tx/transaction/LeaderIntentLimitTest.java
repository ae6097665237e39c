package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The home OTHER is slow to decide, and its intents fill the quota of the shard PARTICIPANT. */
class LeaderIntentLimitTest extends Scenario {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[4 << 20]);
  private static final int FITTING_INTENT_COUNT = 11;

  private final TestGroup slowHome = cluster.getGroup(OTHER);

  @Test
  void refusesALargeIntentUntilOthersAreResolved() {
    List<PendingResponse> commits = fillQuota();

    startCommit(id, put(KEY, VALUE, ANY)).awaitRefusal(RefusalCode.OVERLOADED);
    assertThat(read(KEY).getKind()).isEqualTo(RecordKind.ABSENT);

    slowHome.releaseCommits();
    commits.forEach(PendingResponse::awaitCommit);
    assertDrained();
    startCommit(id, put(KEY, VALUE, ANY)).awaitCommit();
  }

  @Test
  void countsStagedValuesAndLeavesTheirTransactionOpen() {
    Step reference = stage(0, put(KEY, VALUE, ANY));
    List<PendingResponse> commits = fillQuota();

    startCommit(id, reference).awaitRefusal(RefusalCode.OVERLOADED);

    slowHome.releaseCommits();
    commits.forEach(PendingResponse::awaitCommit);
    cluster.advanceMillis(1_000);
    startCommit(id, reference).awaitCommit();
    assertThat(read(KEY).getValue()).isEqualTo(VALUE);
  }

  @Test
  void leavesRoomForSmallerIntents() {
    fillQuota();

    commit(HOME, put(KEY, VALUE.substring(0, 200_000), ANY));
  }

  @Test
  @DetectsMutation(
      name = "memory-intent-quota-release",
      rule = "The intents of an ended leadership leave the quota.")
  void countsInheritedIntentsOnce() {
    List<PendingResponse> commits = fillQuota();
    TestReplica leader = participant.getLeader();
    do {
      participant.replaceLeader();
    } while (!participant.getLeader().equals(leader));

    startCommit(HOME, put(KEY, VALUE, ANY)).awaitRefusal(RefusalCode.OVERLOADED);

    slowHome.releaseCommits();
    commits.forEach(PendingResponse::awaitCommit);
    assertDrained();
    commit(HOME, put(KEY, VALUE, ANY));
    commit(OTHER, put(KEY, VALUE, ANY));
  }

  @Test
  @DetectsMutation(
      name = "memory-intent-quota-stalled",
      rule = "The stalled intents of one home leave room for other homes.")
  void admitsALargeTransactionBesideTheStalledIntentsOfAnotherHome() {
    fillQuota();
    cluster.advanceMillis(2_100);

    commit(
        HOME,
        IntStream.range(0, 7)
            .mapToObj(index -> put(createKey(PARTICIPANT, "large" + index), VALUE, ANY))
            .toArray(Step[]::new));

    assertThat(participant.getLeader().getStatus().getValidatedIntentCount())
        .isGreaterThanOrEqualTo(FITTING_INTENT_COUNT);
  }

  @Test
  @DetectsMutation(
      name = "memory-intent-quota-same-home",
      rule = "The stalled intents of a home count toward its own quota.")
  void countsTheStalledIntentsOfTheSameHome() {
    fillQuota();
    cluster.advanceMillis(2_100);

    // The home would drop a further large call from another node.
    var _ = submit(slowHome.getLeader().node, createCommit(createId(OTHER), put(KEY, VALUE, ANY)));

    assertThat(participant.getLeader().getStatus().getValidatedIntentCount())
        .isEqualTo(FITTING_INTENT_COUNT);
  }

  private List<PendingResponse> fillQuota() {
    slowHome.holdCommits();
    List<PendingResponse> commits =
        IntStream.range(0, FITTING_INTENT_COUNT)
            .mapToObj(
                index ->
                    startCommit(OTHER, put(createKey(PARTICIPANT, "item" + index), VALUE, ANY)))
            .toList();
    assertThat(participant.getLeader().getStatus().getValidatedIntentCount())
        .isEqualTo(FITTING_INTENT_COUNT);
    return commits;
  }
}
