package io.cedarleaf.tx.transaction.timestamp;

import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.TickReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the replies of the oracle's replicas to one request, until they confirm a tick. */
final class TickQuorum {
  /** The lowest term that each replica that is not recovering has reported. */
  private final Map<Integer, Long> terms = new HashMap<>();

  private Reply leaderReply = Reply.getDefaultInstance();

  /** Returns the majority that confirms {@link #getTick}, or an empty list if there is none yet. */
  List<Integer> addReply(int sourceNodeId, Reply reply) {
    if (!reply.hasTick() || reply.getTick().getRecovering()) {
      return List.of();
    }
    terms.merge(sourceNodeId, reply.getTerm(), Math::min);
    // The newest tick names the newest voters; those of an earlier reply may since have left.
    if (reply.getTick().getTick() > getTick()) {
      leaderReply = reply;
    }
    // A newer leader needs a majority at a higher term, so none existed when the request was sent.
    TickReply issued = leaderReply.getTick();
    List<Integer> confirmingIds = new ArrayList<>();
    for (int voterId : issued.getVoterIdsList()) {
      if (terms.getOrDefault(voterId, Long.MAX_VALUE) <= leaderReply.getTerm()) {
        confirmingIds.add(voterId);
      }
    }
    if (confirmingIds.size() <= issued.getVoterIdsCount() / 2) {
      return List.of();
    }
    return confirmingIds;
  }

  long getTick() {
    return leaderReply.getTick().getTick();
  }
}
