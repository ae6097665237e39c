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

/**
 * The home OTHER is slow to decide, and the keys of its intents fill the share on the shard
 * PARTICIPANT.
 */
class LeaderIntentLimitTest extends Scenario {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[4 << 20]);
  private static final int FITTING_INTENT_COUNT = 10;

  private final TestGroup slowHome = cluster.getGroup(OTHER);

  @Test
  @DetectsMutation(
      name = "memory-intent-quota",
      rule = "The leaders of a node hold a bounded size of validated intents.")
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
  void boundsTheIntentsOfSeveralHomesTogether() {
    slowHome.holdCommits();
    home.holdCommits();
    List<PendingResponse> commits =
        IntStream.range(0, 2 * FITTING_INTENT_COUNT)
            .mapToObj(
                index ->
                    startCommit(
                        index % 2 == 0 ? HOME : OTHER,
                        createLongKeyPuts(index + "/", VALUE.size())))
            .toList();

    assertThat(participant.getLeader().getStatus().getValidatedIntentCount())
        .isEqualTo(FITTING_INTENT_COUNT);

    slowHome.releaseCommits();
    home.releaseCommits();
    commits.subList(0, FITTING_INTENT_COUNT).forEach(PendingResponse::awaitCommit);
    commits
        .subList(FITTING_INTENT_COUNT, commits.size())
        .forEach(commit -> commit.awaitRefusal(RefusalCode.OVERLOADED));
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
      name = "memory-leadership-reservations",
      rule = "The reservations of a leadership end with it.")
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
      name = "memory-intent-values",
      rule = "The values of an applied intent do not count toward its leader's share.")
  void admitsALargeTransactionBesideTheUndecidedValuesOfOthers() {
    slowHome.holdCommits();
    for (int index = 0; index < FITTING_INTENT_COUNT; index++) {
      var _ = startCommit(OTHER, put(createKey(PARTICIPANT, "item" + index), VALUE, ANY));
    }

    assertThat(participant.getLeader().getStatus().getValidatedIntentCount())
        .isEqualTo(FITTING_INTENT_COUNT);
    commit(
        HOME,
        IntStream.range(0, 7)
            .mapToObj(index -> put(createKey(PARTICIPANT, "large" + index), VALUE, ANY))
            .toArray(Step[]::new));
  }

  private List<PendingResponse> fillQuota() {
    slowHome.holdCommits();
    List<PendingResponse> commits =
        IntStream.range(0, FITTING_INTENT_COUNT)
            .mapToObj(index -> startCommit(OTHER, createLongKeyPuts(index + "/", VALUE.size())))
            .toList();
    assertThat(participant.getLeader().getStatus().getValidatedIntentCount())
        .isEqualTo(FITTING_INTENT_COUNT);
    return commits;
  }
}
