package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.Resolution;
import io.cedarleaf.tx.transaction.proto.Settle;
import io.cedarleaf.tx.transaction.proto.SettleQuery;
import io.cedarleaf.tx.transaction.proto.Settled;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.ParticipantList;
import java.util.UUID;

/** A home leader's answer to one settle request. It needs nothing from the store. */
public final class SettleAnswer {
  private final Leadership leadership;
  private final StatusTable records;
  private final Settle request;
  private final Responder responder;
  private final Settled.Builder answer = Settled.newBuilder();
  private int pendingCount;

  public SettleAnswer(
      Leadership leadership, StatusTable records, Settle request, Responder responder) {
    this.leadership = leadership;
    this.records = records;
    this.request = request;
    this.responder = responder;
  }

  public void start() {
    for (SettleQuery query : request.getQueriesList()) {
      if (query.getAttempt().getTerm() > leadership.term) {
        responder.sendNotLeader(-1);
        return;
      }
    }
    // Pushes every live attempt above the waiting reads.
    leadership.raiseFloor(request.getReadTimestamp());
    pendingCount = request.getQueriesCount();
    request.getQueriesList().forEach(this::answerQuery);
  }

  private void answerQuery(SettleQuery query) {
    UUID id = Messages.toUuid(query.getId());
    StatusRecord status = records.findRecord(id);
    if (status != null
        && status.proposedFinish != null
        && namesIntent(status.proposedFinish, query)) {
      leadership.context.countEvent(Event.SETTLE_WAITED_FOR_FLIP);
      long deadlineNanos = leadership.context.getDeadlineNanos(Limits.DEFAULT_TIMEOUT_MILLIS);
      records.waitForChange(status, deadlineNanos, _ -> answerQuery(query));
      return;
    }
    boolean live = status != null && status.commit != null && status.commit.keepAttempt(query);
    if (!live) {
      var resolution =
          Resolution.newBuilder()
              .setId(query.getId())
              .setAttempt(query.getAttempt())
              .setLogIndex(query.getLogIndex());
      // A participant list is dropped only when all its intents are gone, so any other is dead.
      long commitTimestamp =
          leadership.state.unresolvedCommits.findCommitTimestamp(
              request.getShard(),
              query.getId().getHigh(),
              query.getId().getLow(),
              query.getAttempt().getTerm(),
              query.getAttempt().getSequenceNumber(),
              query.getLogIndex());
      resolution.setCommitTimestamp(commitTimestamp).setIsFinal(commitTimestamp != 0);
      answer.addResolutions(resolution);
    }
    if (--pendingCount == 0) {
      responder.sendReply(Reply.newBuilder().setSettled(answer));
    }
  }

  private boolean namesIntent(ParticipantList participants, SettleQuery query) {
    return participants.namesIntent(
        request.getShard(),
        query.getAttempt().getTerm(),
        query.getAttempt().getSequenceNumber(),
        query.getLogIndex());
  }
}
