package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

/** Fetched entries count toward a limit that all groups of a loop share. Node 0 leads. */
final class FetchTest {
  private final TestCluster cluster = TestCluster.startCluster(3);
  private final TestNode leader = cluster.getNode(0);
  private final TestNode follower = cluster.getNode(2);

  @Test
  void keepsNoFetchedEntryThatAwaitsItsCommit() {
    long committedIndex = cluster.commitValue();
    cluster.blockedMessages = RaftMessage::hasAppendResponse;
    leader.propose();
    cluster.drainIo();

    follower.restartWith(follower.disk);
    cluster.runTicks(20);

    assertThat(follower.replica.getAppliedIndex()).isEqualTo(committedIndex);
    assertThat(follower.replica.getLastIndex()).isGreaterThan(committedIndex);
    assertThat(follower.replica.getApplyFetchBytes()).isZero();
  }

  @Test
  @DetectsMutation(
      name = "memory-unusable-fetch",
      rule = "A replica keeps no fetched entry that it cannot apply.")
  void keepsNoFetchedEntryForDamagedStore() {
    cluster.commitValue();
    follower.stop();
    follower.diskStalled = true;
    follower.start();
    cluster.runUntil(() -> follower.replica.getCommitIndex() > 0);

    follower.runTurn(raft -> raft.reportStoreDamaged("injected"));

    assertThat(follower.completeFetch()).isTrue();
    assertThat(follower.replica.getApplyFetchBytes()).isZero();
  }

  /** With less for each read, a follower that has fallen behind a busy leader never catches up. */
  @Test
  void appliesWithOneFetchWhatOneRoundTripDelivers() {
    var options = new RaftOptions(10, 50, 80, 100, 2_500, 1, 256, 4 << 20, 16 << 20, 2 << 20);
    var smallMessageCluster = new TestCluster(3, 3, options, 1);
    smallMessageCluster.runTicks(20);
    long index = 0;
    for (int i = 0; i < 10; i++) {
      index = smallMessageCluster.commitValue();
    }
    smallMessageCluster.awaitConvergence(index);
    TestNode node = smallMessageCluster.getNode((smallMessageCluster.getLeader().id + 1) % 3);
    node.stop();
    node.diskStalled = true;
    node.start();
    smallMessageCluster.runUntil(() -> node.replica.getCommitIndex() > 0);

    assertThat(node.completeFetch()).isTrue();

    assertThat(node.replica.getAppliedIndex()).isGreaterThanOrEqualTo(index);
  }

  @Test
  @DetectsMutation(
      name = "memory-obsolete-fetch",
      rule = "A delayed fetch of a compacted entry is cancelled.")
  void cancelsDelayedFetchOfCompactedEntry() {
    follower.stop();
    long index = cluster.commitValue();
    cluster.runTicks(100);
    leader.diskStalled = true;
    leader.runTurn(raft -> raft.evictEntries(0));
    follower.start();
    cluster.runTicks(20);
    var fetch = new EntryFetch(follower.id, index, index, 1);
    assertThat(leader.replica.confirmFetch(fetch)).isTrue();

    leader.replica.compactLog(index);

    assertThat(leader.replica.confirmFetch(fetch)).isFalse();
  }
}
