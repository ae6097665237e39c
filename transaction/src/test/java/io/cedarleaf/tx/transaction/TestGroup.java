package io.cedarleaf.tx.transaction;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.raft.proto.DataLoss;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A fake replicated log. The leader's entries commit, and its confirmations complete, at once
 * unless a test holds them. Leadership moves through the replicas in order.
 */
final class TestGroup {
  final List<TestReplica> replicas;

  private final Runnable runUntilIdle;

  /** An empty entry starts each term. */
  private final List<ByteString> committedEntries = new ArrayList<>();

  /** Former leaders that still act as leaders, and hear nothing from the group. */
  private final List<TestReplica> deposedLeaders = new ArrayList<>();

  /** The leader that a recovery took for lost. It still commits, as if it had kept a majority. */
  private TestReplica lostLeader;

  /** The number of entries that the followers store. */
  private int followerEntryLimit = Integer.MAX_VALUE;

  private long term = 1;
  private boolean commitsHeld;
  private boolean confirmationsHeld;

  TestGroup(List<TestReplica> replicas, Runnable runUntilIdle) {
    this.replicas = replicas;
    this.runUntilIdle = runUntilIdle;
    startTerm();
  }

  TestReplica getLeader() {
    return replicas.get((int) ((term - 1) % replicas.size()));
  }

  void holdCommits() {
    commitsHeld = true;
  }

  void releaseCommits() {
    commitsHeld = false;
    runUntilIdle.run();
  }

  /** Commits the entries that wait now, and holds those that follow from them. */
  void commitOnce() {
    commitsHeld = false;
    advanceLog();
    commitsHeld = true;
    runUntilIdle.run();
  }

  void holdConfirmations() {
    confirmationsHeld = true;
  }

  void releaseConfirmations() {
    confirmationsHeld = false;
    runUntilIdle.run();
  }

  /** Elects the next replica. The old leader steps down, and its uncommitted entries are lost. */
  void replaceLeader() {
    stepDown(getLeader());
    electNextLeader();
  }

  /** Like replaceLeader, but the same replica wins, after successors that proposed nothing. */
  void reelectLeader() {
    stepDown(getLeader());
    term += replicas.size() - 1;
    electNextLeader();
  }

  /** Like replaceLeader, but the new leader has the uncommitted entries and commits them. */
  void replaceLeaderKeepingEntries() {
    committedEntries.addAll(getLeader().uncommittedEntries);
    replaceLeader();
  }

  /** Elects the next replica without the knowledge of the old leader, which it returns. */
  TestReplica deposeLeader() {
    deposedLeaders.add(getLeader());
    electNextLeader();
    return deposedLeaders.getLast();
  }

  /** Like deposeLeader, but the new leader has the uncommitted entries and commits them. */
  void deposeLeaderKeepingEntries() {
    committedEntries.addAll(getLeader().uncommittedEntries);
    deposeLeader();
  }

  /** Later entries commit, but reach no follower. */
  void detachFollowers() {
    followerEntryLimit = committedEntries.size();
  }

  /** Starts a new generation from the next replica's log, and returns the lost leader. */
  TestReplica recoverWithLoss(DataLoss.Builder loss) {
    lostLeader = getLeader();
    committedEntries.subList(followerEntryLimit, committedEntries.size()).clear();
    followerEntryLimit = Integer.MAX_VALUE;
    term += (long) replicas.size() << 40;
    loss.setTerm(term + 1);
    replicas.stream().filter(r -> r != lostLeader).forEach(r -> r.lastLoss = loss.build());
    return deposeLeader();
  }

  private boolean advanceLostLeader() {
    if (lostLeader == null
        || (lostLeader.uncommittedEntries.isEmpty() && lostLeader.confirmations.isEmpty())) {
      return false;
    }
    lostLeader.uncommittedEntries.forEach(entry -> applyEntry(lostLeader, entry));
    lostLeader.uncommittedEntries.clear();
    lostLeader.confirmations.forEach(lostLeader.node::execute);
    lostLeader.confirmations.clear();
    return true;
  }

  /** Commits and confirms what it may, and returns whether there was anything. */
  boolean advanceLog() {
    replicas.forEach(TestReplica::takeProposals);
    TestReplica leader = getLeader();
    boolean commits = !commitsHeld && !leader.uncommittedEntries.isEmpty();
    if (commits) {
      committedEntries.addAll(leader.uncommittedEntries);
      leader.uncommittedEntries.clear();
      updateReplicas();
    }
    boolean confirms = !confirmationsHeld && !leader.confirmations.isEmpty();
    if (confirms) {
      leader.confirmations.forEach(leader.node::execute);
      leader.confirmations.clear();
    }
    return advanceLostLeader() || commits || confirms;
  }

  private static void stepDown(TestReplica leader) {
    leader.stateMachine.stopLeading();
    leader.uncommittedEntries.clear();
    leader.confirmations.clear();
  }

  private void electNextLeader() {
    term++;
    commitsHeld = false;
    confirmationsHeld = false;
    if (deposedLeaders.remove(getLeader())) {
      stepDown(getLeader());
    }
    startTerm();
    runUntilIdle.run();
  }

  private void startTerm() {
    committedEntries.add(ByteString.EMPTY);
    updateReplicas();
    getLeader().stateMachine.startLeading(term);
  }

  private void updateReplicas() {
    for (TestReplica replica : replicas) {
      if (deposedLeaders.contains(replica) || replica.recovering) {
        continue;
      }
      replica.term = term;
      replica.leaderId = getLeader().node.getNodeId();
      int entryLimit = replica == getLeader() ? Integer.MAX_VALUE : followerEntryLimit;
      while (replica.appliedIndex < Math.min(entryLimit, committedEntries.size())) {
        applyEntry(replica, committedEntries.get(replica.appliedIndex));
      }
    }
  }

  private static void applyEntry(TestReplica replica, ByteString entry) {
    replica.appliedIndex++;
    if (!entry.isEmpty()) {
      var buffer = new UnsafeBuffer(entry.toByteArray());
      replica.loadEvictedIntents(buffer);
      replica.stateMachine.applyEntry(replica.appliedIndex, buffer, 0, entry.size(), 0);
      // A state machine must not refer to the entry after the call.
      buffer.setMemory(0, entry.size(), (byte) 0x55);
    }
  }
}
