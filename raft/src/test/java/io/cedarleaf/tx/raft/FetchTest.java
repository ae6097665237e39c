package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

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

  @Test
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
