package io.cedarleaf.tx.transaction.timestamp;

import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.TickReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the replies of the oracle's replicas to one request, until they confirm a tick. */
final class TickQuorum {
  private record Answer(int nodeId, long nonce, long term) {}

  /** The answer with the lowest term from each process, by nonce. */
  private final Map<Long, Answer> answers = new LinkedHashMap<>();

  private Reply leaderReply = Reply.getDefaultInstance();
  private int leaderId;

  /** Returns the leader and the quorum that confirms {@link #getTick}, or else an empty list. */
  List<Integer> addReply(int sourceNodeId, Reply reply) {
    if (!reply.hasTick()) {
      return List.of();
    }
    var answer = new Answer(sourceNodeId, reply.getTick().getNonce(), reply.getTerm());
    answers.merge(
        answer.nonce(), answer, (first, second) -> first.term() <= second.term() ? first : second);
    // The newest tick names the newest voters; those of an earlier reply may since have left.
    if (reply.getTick().getTick() > getTick()) {
      leaderReply = reply;
      leaderId = sourceNodeId;
    }
    // A newer leader needs a majority at a higher term, so none existed when the request was sent.
    TickReply issued = leaderReply.getTick();
    List<Integer> confirmingIds = new ArrayList<>();
    for (Answer candidate : answers.values()) {
      if (issued.getVoterNoncesList().contains(candidate.nonce())
          && candidate.term() <= leaderReply.getTerm()) {
        confirmingIds.add(candidate.nodeId());
      }
    }
    if (getTick() == 0 || confirmingIds.size() < issued.getQuorumSize()) {
      return List.of();
    }
    if (!confirmingIds.contains(leaderId)) {
      confirmingIds.add(leaderId);
    }
    return confirmingIds;
  }

  long getTick() {
    return leaderReply.getTick().getTick();
  }
}
