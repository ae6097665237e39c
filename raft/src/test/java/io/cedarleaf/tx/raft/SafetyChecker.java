package io.cedarleaf.tx.raft;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.raft.proto.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks the safety properties after every turn of every replica. */
final class SafetyChecker {
  private record Position(long index, long term) {}

  private record EntryHistory(Entry entry, long previousTerm) {}

  /** commitTerm is the term of the first replica that knew the entry to be committed. */
  private record Commit(long entryTerm, long commitTerm) {}

  final Map<String, Long> eventCounts = new TreeMap<>();
  private final TreeMap<Long, RaftReplica> leadersByTerm = new TreeMap<>();
  private final Map<Position, EntryHistory> writtenEntries = new HashMap<>();
  private final List<Commit> commits = new ArrayList<>();
  private final Map<Long, Long> stateHashes = new HashMap<>();

  void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
  }

  long getNewestLeaderTerm() {
    return leadersByTerm.isEmpty() ? 0 : leadersByTerm.lastKey();
  }

  long getCommitIndex() {
    return commits.size();
  }

  /** Permits the loss of the entries above index, as an operator can. */
  void forgetHistoryAbove(long index) {
    commits.subList(Math.min(commits.size(), (int) index), commits.size()).clear();
    stateHashes.keySet().removeIf(appliedIndex -> appliedIndex > index);
    writtenEntries.keySet().removeIf(position -> position.index() > index);
    leadersByTerm.clear();
  }

  /** The timestamp oracle's rule: the named processes without a higher term confirm a leader. */
  void checkTermQuorum(RaftReplica leader, List<TestNode> nodes) {
    long confirmingCount =
        nodes.stream()
            .filter(node -> node.isRunning() && node.replica.getTerm() <= leader.getTerm())
            .filter(
                node ->
                    leader.getMembership().getVoterNoncesList().contains(node.replica.getNonce()))
            .count();
    if (confirmingCount >= leader.getQuorumSize()) {
      verify(
          leader.getTerm() == getNewestLeaderTerm(),
          "a quorum has not left term=%s, although term=%s has a leader",
          leader.getTerm(),
          getNewestLeaderTerm());
    }
  }

  void checkReplica(RaftReplica replica) {
    long term = replica.getTerm();
    if (replica.isLeader()) {
      RaftReplica previousLeader = leadersByTerm.put(term, replica);
      verify(
          previousLeader == null || previousLeader.equals(replica), "two leaders in term=%s", term);
      if (previousLeader == null) {
        countEvent("election");
        checkLeaderCompleteness(replica);
      }
    }
    while (commits.size() < replica.getCommitIndex()) {
      commits.add(new Commit(replica.getTermAt(commits.size() + 1L), term));
    }
  }

  /** By induction, logs that share an index and a term are equal up to that index. */
  void checkLogMatching(Entry entry, RaftReplica replica) {
    var history = new EntryHistory(entry, replica.getTermAt(entry.getIndex() - 1));
    EntryHistory previous =
        writtenEntries.put(new Position(entry.getIndex(), entry.getTerm()), history);
    verify(previous == null || previous.equals(history), "%s differs from %s", history, previous);
    if (previous == null && entry.getMembership().getRequiresAllVoters()) {
      countEvent("all-voter membership");
    }
    if (previous == null && entry.getMembership().getDemotedIdsCount() > 0) {
      countEvent("membership with a demoted voter");
    }
  }

  void checkAppliedState(long index, long stateHash) {
    long expectedHash = stateHashes.computeIfAbsent(index, _ -> stateHash);
    verify(stateHash == expectedHash, "replicas have different states at index=%s", index);
  }

  void checkConfirmation(long term, long newestLeaderTerm) {
    countEvent("confirmation");
    verify(
        term >= newestLeaderTerm,
        "term=%s was confirmed although term=%s had a leader before the request",
        term,
        newestLeaderTerm);
  }

  private void checkLeaderCompleteness(RaftReplica leader) {
    for (int index = commits.size(); index > leader.getAppliedIndex(); index--) {
      Commit commit = commits.get(index - 1);
      verify(
          commit.commitTerm() > leader.getTerm()
              || (index <= leader.getLastIndex() && leader.getTermAt(index) == commit.entryTerm()),
          "the leader of term=%s lacks committed index=%s",
          leader.getTerm(),
          index);
    }
  }
}
