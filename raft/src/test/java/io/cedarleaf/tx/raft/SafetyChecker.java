package io.cedarleaf.tx.raft;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.api.proto.RecoveryRequest;
import io.cedarleaf.tx.raft.proto.DataLoss;
import io.cedarleaf.tx.raft.proto.Entry;
import io.cedarleaf.tx.raft.proto.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks the safety properties after every turn of every replica. */
final class SafetyChecker {
  private record Position(long index, long term) {}

  /** lossTerm identifies the entry's {@link Branch}. */
  private record EntryHistory(Entry entry, long previousTerm, long lossTerm) {}

  /** commitTerm is the term of the first replica that knew the entry to be committed. */
  private record Commit(long entryTerm, long commitTerm) {}

  /**
   * The history from one reported data loss on, or from the start. Raft's properties hold within
   * it, also across the recoveries that report no loss.
   */
  private static final class Branch {
    final List<Commit> commits = new ArrayList<>();
    long newestLeaderTerm;
  }

  final Map<String, Long> eventCounts = new TreeMap<>();
  private final List<TestNode> nodes;
  private final Map<Long, RaftReplica> leadersByTerm = new HashMap<>();
  private final Map<Position, EntryHistory> writtenEntries = new HashMap<>();
  private final TreeMap<Long, Branch> branchesByLossTerm = new TreeMap<>(Map.of(0L, new Branch()));
  private final Map<Position, Long> stateHashes = new HashMap<>();
  // The lost node IDs of each request in which an operator has accepted a loss.
  private final Set<List<Integer>> acceptedLosses = new HashSet<>();

  SafetyChecker(List<TestNode> nodes) {
    this.nodes = nodes;
  }

  void recordRequest(RecoveryRequest request) {
    if (request.getAcceptDataLoss() && !request.getDryRun()) {
      acceptedLosses.add(request.getLostNodeIdsList());
    }
  }

  void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
  }

  long getNewestLeaderTerm(RaftReplica leader) {
    return getBranch(leader).newestLeaderTerm;
  }

  long getCommitIndex() {
    return branchesByLossTerm.lastEntry().getValue().commits.size();
  }

  /** The timestamp oracle's rule: the named processes without a higher term confirm a leader. */
  void checkTermQuorum(RaftReplica leader) {
    long confirmingCount =
        nodes.stream()
            .filter(node -> node.isRunning() && node.replica.getTerm() <= leader.getTerm())
            .filter(
                node ->
                    leader.getMembership().getVoterNoncesList().contains(node.replica.getNonce()))
            .count();
    if (confirmingCount >= leader.getQuorumSize()) {
      verify(
          leader.getTerm() == getNewestLeaderTerm(leader),
          "a quorum has not left term=%s, although term=%s has a leader",
          leader.getTerm(),
          getNewestLeaderTerm(leader));
    }
  }

  void checkReplica(RaftReplica replica) {
    long term = replica.getTerm();
    if (replica.isLeader()) {
      RaftReplica previousLeader = leadersByTerm.put(term, replica);
      verify(
          previousLeader == null || previousLeader.equals(replica), "two leaders in term=%s", term);
      if (previousLeader == null) {
        checkNewLeader(replica);
      }
    }
    if (isBetweenBranches(replica)) {
      return;
    }
    Position position = getCommitPosition(replica);
    List<Commit> commits = branchesByLossTerm.get(getLossTerm(position)).commits;
    for (int knownCount = commits.size(); position.index() > knownCount; ) {
      commits.add(knownCount, new Commit(position.term(), term));
      position = getPredecessor(position);
    }
  }

  /** By induction, logs that share an index and a term are equal up to that index. */
  void checkLogMatching(Entry entry, RaftReplica replica) {
    long previousTerm = replica.getTermAt(entry.getIndex() - 1);
    long previousLossTerm = getLossTerm(new Position(entry.getIndex() - 1, previousTerm));
    long lossTerm =
        entry.hasMembership() ? entry.getMembership().getLastLoss().getTerm() : previousLossTerm;
    verify(
        lossTerm == previousLossTerm || lossTerm == entry.getTerm(),
        "%s does not repeat the loss of term=%s",
        entry,
        previousLossTerm);
    var history = new EntryHistory(entry, previousTerm, lossTerm);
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

  void checkAppliedState(RaftReplica replica, long stateHash) {
    if (isBetweenBranches(replica)) {
      // The hash of each later entry covers this one.
      return;
    }
    long index = replica.getAppliedIndex();
    var key = new Position(index, getLossTerm(getCommitPosition(replica)));
    long expectedHash = stateHashes.computeIfAbsent(key, _ -> stateHash);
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

  private void checkNewLeader(RaftReplica leader) {
    countEvent("election");
    Branch branch = getBranch(leader);
    branch.newestLeaderTerm = Math.max(branch.newestLeaderTerm, leader.getTerm());
    for (int index = branch.commits.size(); index > leader.getAppliedIndex(); index--) {
      Commit commit = branch.commits.get(index - 1);
      verify(
          commit.commitTerm() > leader.getTerm()
              || (index <= leader.getLastIndex() && leader.getTermAt(index) == commit.entryTerm()),
          "the leader of term=%s lacks committed index=%s",
          leader.getTerm(),
          index);
    }
    long keptIndex = leader.getLastIndex() - 1;
    if (Generations.isEarlier(leader.getTermAt(keptIndex), leader.getTerm())) {
      checkRecovery(leader, new Position(keptIndex, leader.getTermAt(keptIndex)));
    }
  }

  /** Only a node that the operator has listed as lost may hold a commit after logEnd. */
  private void checkRecovery(RaftReplica leader, Position logEnd) {
    DataLoss loss = leader.getMembership().getLastLoss();
    boolean reportsLoss = loss.getTerm() == leader.getTerm();
    verify(
        !reportsLoss || acceptedLosses.contains(loss.getLostNodeIdsList()),
        "no operator has accepted the loss %s",
        loss);
    branchesByLossTerm
        .subMap(loss.getTerm(), false, leader.getTerm(), true)
        .forEach(
            (lossTerm, branch) ->
                verify(
                    branch.commits.isEmpty(),
                    "term=%s reports no loss, but discards the commits since lossTerm=%s",
                    leader.getTerm(),
                    lossTerm));
    countEvent(reportsLoss ? "recovery with a possible loss" : "recovery");
    for (TestNode node : nodes) {
      LogPosition end = node.disk.getLastPosition();
      var commit = new Position(end.getIndex(), end.getTerm());
      while (commit.index() > 0 && !(commit.term() < leader.getTerm() && isCommitted(commit))) {
        commit = getPredecessor(commit);
      }
      verify(
          commit.term() < logEnd.term()
              || (commit.term() == logEnd.term() && commit.index() <= logEnd.index())
              || (reportsLoss && loss.getLostNodeIdsList().contains(node.id)),
          "the recovery from %s discards the commit at %s of nodeId=%s",
          logEnd,
          commit,
          node.id);
    }
  }

  /** Returns whether only a later branch may have committed the last commit of replica. */
  private boolean isBetweenBranches(RaftReplica replica) {
    return branchesByLossTerm.floorKey(replica.getTerm()) > getCommitPosition(replica).term();
  }

  private boolean isCommitted(Position position) {
    List<Commit> commits = branchesByLossTerm.get(getLossTerm(position)).commits;
    return position.index() <= commits.size()
        && commits.get((int) position.index() - 1).entryTerm() == position.term();
  }

  private Branch getBranch(RaftReplica leader) {
    return branchesByLossTerm.computeIfAbsent(
        leader.getMembership().getLastLoss().getTerm(), _ -> new Branch());
  }

  private static Position getCommitPosition(RaftReplica replica) {
    return new Position(replica.getCommitIndex(), replica.getTermAt(replica.getCommitIndex()));
  }

  private long getLossTerm(Position position) {
    return getHistory(position).lossTerm();
  }

  private Position getPredecessor(Position position) {
    return new Position(position.index() - 1, getHistory(position).previousTerm());
  }

  /** No replica has written the start of the log, or the entries of a disk that a test prepares. */
  private EntryHistory getHistory(Position position) {
    return writtenEntries.getOrDefault(
        position, new EntryHistory(Entry.getDefaultInstance(), position.term(), 0));
  }
}
