package io.cedarleaf.tx.raft;

import io.cedarleaf.tx.raft.proto.RaftMessage;
import io.cedarleaf.tx.raft.proto.TermRequest;
import io.cedarleaf.tx.raft.proto.TermResponse;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Collects the other voters' terms for a recovering replica.
 *
 * <p>It takes all voters rather than a majority, because a candidate may be the only replica that
 * knows of a term in which an earlier start of this replica voted.
 */
final class TermDiscovery {
  private final ReplicaState state;
  private final Set<Integer> answeredIds = new TreeSet<>();
  private final Set<Integer> reciprocatedIds = new TreeSet<>();

  TermDiscovery(ReplicaState state) {
    this.state = state;
    answeredIds.add(state.nodeId);
  }

  boolean hasAnswersFrom(List<Integer> voterIds) {
    return answeredIds.containsAll(voterIds);
  }

  List<Integer> getAwaitedIds() {
    return state.getVoterIds().stream().filter(id -> !answeredIds.contains(id)).toList();
  }

  void requestTerms(List<Integer> voterIds) {
    for (int voterId : voterIds) {
      if (state.recovering && !answeredIds.contains(voterId)) {
        state.queueMessage(
            state.createMessage(voterId).setTermRequest(TermRequest.getDefaultInstance()));
      }
    }
  }

  void handleRequest(RaftMessage message) {
    var response = TermResponse.newBuilder().setRequestNonce(message.getNonce());
    state.queueMessage(state.createMessage(message.getSourceId()).setTermResponse(response));
    // The sender may have been down when this replica asked it. Once is enough to avoid a cycle.
    if (reciprocatedIds.add(message.getSourceId())) {
      requestTerms(List.of(message.getSourceId()));
    }
  }

  /** Returns whether message is a new answer. The caller has already adopted its term. */
  boolean handleResponse(RaftMessage message) {
    return message.getTermResponse().getRequestNonce() == state.nonce
        && answeredIds.add(message.getSourceId());
  }
}
