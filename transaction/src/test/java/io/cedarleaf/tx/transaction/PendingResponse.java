package io.cedarleaf.tx.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.wire.RequestView;
import java.util.ArrayList;
import java.util.List;

/**
 * A submitted request. The await methods advance time until it is answered, and check the answer.
 */
final class PendingResponse {
  private final TestCluster cluster;
  private final List<Response> responses = new ArrayList<>();

  PendingResponse(TestCluster cluster, TestNode gateway, Request request) {
    this.cluster = cluster;
    gateway.service.submit(
        new RequestView().wrap(request), response -> responses.add(response.decode()));
  }

  boolean isDone() {
    return !responses.isEmpty();
  }

  Response awaitResponse() {
    cluster.runUntilIdle();
    for (int millis = 0; !isDone() && millis <= Limits.DEFAULT_TIMEOUT_MILLIS; millis += 10) {
      cluster.advanceMillis(10);
    }
    assertThat(responses).as("responses by the deadline").hasSize(1);
    return responses.getFirst();
  }

  Outcome awaitOutcome(TransactionStatus expected) {
    Response response = awaitResponse();
    assertThat(response.hasOutcome()).as("%s", response).isTrue();
    assertThat(response.getOutcome().getStatus()).as("%s", response).isEqualTo(expected);
    return response.getOutcome();
  }

  /** Returns the commit timestamp. */
  long awaitCommit() {
    return awaitOutcome(TransactionStatus.COMMITTED).getCommitTimestamp();
  }

  Outcome awaitAbort(AbortReason expected) {
    Outcome outcome = awaitOutcome(TransactionStatus.ABORTED);
    assertThat(outcome.getReason()).as("%s", outcome).isEqualTo(expected);
    return outcome;
  }

  Outcome awaitConflict() {
    return awaitAbort(AbortReason.ABORT_REASON_CONFLICT);
  }

  void awaitRefusal(RefusalCode expected) {
    Response response = awaitResponse();
    assertThat(response.getRefusal().getCode()).as("%s", response).isEqualTo(expected);
  }

  ReadResult awaitRead() {
    Response response = awaitResponse();
    assertThat(response.hasReadResult()).as("%s", response).isTrue();
    return response.getReadResult();
  }

  KeyRecord awaitRecord() {
    return awaitRead().getRecords(0);
  }
}
