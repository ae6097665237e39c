package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.transaction.intent.Settler;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.SettleCallDecoder;
import io.cedarleaf.tx.transaction.sbe.SettleCallDecoder.QueriesDecoder;
import io.cedarleaf.tx.transaction.sbe.SettledReplyEncoder;
import io.cedarleaf.tx.transaction.sbe.SettledReplyEncoder.ResultsEncoder;
import io.cedarleaf.tx.transaction.state.Leadership;

/** Answers the settle requests of a home leader. It needs nothing from the store. */
public final class SettleRequestHandler {
  private final Leadership leadership;
  private final StatusTable records;
  private final SettleCallDecoder request = new SettleCallDecoder();
  private final SettledReplyEncoder reply = new SettledReplyEncoder();

  public SettleRequestHandler(Leadership leadership, StatusTable records) {
    this.leadership = leadership;
    this.records = records;
  }

  /** Collects the results of one request, and replies when it has all of them. */
  private final class Answer {
    private final Responder responder;
    private final long[] results;
    private int pendingCount;

    Answer(Responder responder, int queryCount) {
      this.responder = responder;
      this.results = new long[queryCount];
      this.pendingCount = queryCount;
    }

    void setResult(int queryIndex, long result) {
      results[queryIndex] = result;
      if (--pendingCount > 0) {
        return;
      }
      int bodyLength =
          ResultsEncoder.sbeHeaderSize() + results.length * ResultsEncoder.sbeBlockLength();
      reply.wrap(
          responder.reserveReply(MessageType.SETTLED, bodyLength), TransactionMessage.BODY_OFFSET);
      ResultsEncoder encoder = reply.resultsCount(results.length);
      for (long commitTimestamp : results) {
        encoder.next().commitTimestamp(commitTimestamp);
      }
    }
  }

  public void handleRequest(TransactionMessage message, Responder responder) {
    request.wrap(message.getBuffer(), message.getBodyOffset(), SettleCallDecoder.BLOCK_LENGTH, 0);
    for (QueriesDecoder query : request.queries()) {
      // mutation transaction-settle-term: replace condition with `false`
      if (query.attemptTerm() > leadership.term) {
        responder.sendNotLeader(-1);
        return;
      }
    }
    // Pushes every live attempt above the waiting reads.
    // mutation transaction-push-floor: delete statement
    leadership.raiseFloor(request.readTimestamp());
    QueriesDecoder queries = request.sbeRewind().queries();
    var answer = new Answer(responder, queries.count());
    for (int queryIndex = 0; queries.hasNext(); queryIndex++) {
      answerQuery(request.shard(), queries.next(), answer, queryIndex);
    }
  }

  private void answerQuery(int shard, QueriesDecoder query, Answer answer, int queryIndex) {
    StatusRecord status = records.findRecord(query.idHigh(), query.idLow());
    if (status != null && status.commit != null) {
      // mutation transaction-settle-proposed-flip: replace condition with `false`
      if (status.commit.isProposedFor(shard, query)) {
        leadership.context.countEvent(Event.SETTLE_WAITED_FOR_COMMIT_RECORD);
        long deadlineNanos = leadership.context.getDeadlineNanos(Limits.DEFAULT_TIMEOUT_MILLIS);
        records.waitForChange(status, new WaitingQuery(deadlineNanos, answer, queryIndex));
        return;
      }
      status.commit.endAttemptIfBlocking(query);
      if (status.commit.isAttemptLive(query)) {
        answer.setResult(queryIndex, Settler.ATTEMPT_LIVE);
        return;
      }
    }
    // A committed intent is listed until its shard has resolved it, so any other is dead.
    answer.setResult(
        queryIndex,
        leadership.state.unresolvedCommits.findCommitTimestamp(
            shard,
            query.idHigh(),
            query.idLow(),
            query.attemptTerm(),
            query.attemptSequence(),
            query.logIndex()));
  }

  /** A query for an intent that a proposed COMMITTED record names. */
  private final class WaitingQuery extends RecordRequest {
    private final Answer answer;
    private final int queryIndex;

    WaitingQuery(long deadlineNanos, Answer answer, int queryIndex) {
      super(deadlineNanos);
      this.answer = answer;
      this.queryIndex = queryIndex;
    }

    /** The end of a staging request resumes this too, while the record is still only proposed. */
    @Override
    void resume(StatusRecord status) {
      // mutation transaction-settle-still-proposed: replace condition with `false`
      if (status.state == StatusRecord.State.PROPOSED) {
        records.waitForChange(status, this);
      } else {
        answer.setResult(queryIndex, status.commitTimestamp);
      }
    }
  }
}
