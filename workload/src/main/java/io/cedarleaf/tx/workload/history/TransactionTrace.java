package io.cedarleaf.tx.workload.history;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Everything that clients sent and got back under one transaction ID. */
final class TransactionTrace {
  /** The commit requests that have one list of steps. */
  static final class Body {
    /** Serialized, because a history holds millions. */
    private final ByteString encodedSteps;

    /** The start of the first request that was not refused, or {@link Call#UNANSWERED}. */
    private long sendNanos = Call.UNANSWERED;

    private boolean receivedFinalOutcome;
    private boolean receivedIdReused;

    private Body(ByteString encodedSteps) {
      this.encodedSteps = encodedSteps;
    }

    long getSendNanos() {
      return sendNanos;
    }

    List<Step> getSteps() {
      try {
        return CommitRequest.parseFrom(encodedSteps).getStepsList();
      } catch (InvalidProtocolBufferException e) {
        throw new VerifyException(e);
      }
    }

    private void mergeFrom(Body other) {
      sendNanos = Math.min(sendNanos, other.sendNanos);
      receivedFinalOutcome |= other.receivedFinalOutcome;
      receivedIdReused |= other.receivedIdReused;
    }
  }

  private final TransactionId id;
  private List<Body> bodies = new ArrayList<>(1);
  private @Nullable StagedSteps stagedSteps;
  private int historyIndex;
  private boolean abortRequested;
  private long firstCallNanos = Call.UNANSWERED;
  private Outcome outcome = Outcome.getDefaultInstance();
  private long acknowledgmentNanos = Call.UNANSWERED;

  /** The last inspection to start that found no final record. */
  private @Nullable Call lastOpenInspection;

  TransactionTrace(TransactionId id, int historyIndex) {
    this.id = id;
    this.historyIndex = historyIndex;
  }

  TransactionId getId() {
    return id;
  }

  /** Returns the history of all its calls, or {@link RealTimeOrder#ANY_HISTORY}. */
  int getHistoryIndex() {
    return historyIndex;
  }

  /** Returns the first final outcome, or one with the status UNKNOWN. */
  Outcome getOutcome() {
    return outcome;
  }

  /** Returns when a client first received the final outcome, or {@link Call#UNANSWERED}. */
  long getAcknowledgmentNanos() {
    return acknowledgmentNanos;
  }

  /** Returns when the first commit request that was not refused was sent. */
  long getSendNanos() {
    return bodies.stream().mapToLong(Body::getSendNanos).min().orElse(Call.UNANSWERED);
  }

  long getFirstCallNanos() {
    return firstCallNanos;
  }

  boolean isAbortRequested() {
    return abortRequested;
  }

  /** Returns whether a condition can expire, which it cannot once its staging is acknowledged. */
  boolean hasUnregisteredCondition() {
    return Objects.requireNonNullElseGet(stagedSteps, StagedSteps::new)
        .hasUnregisteredCondition(bodies.stream().flatMap(body -> body.getSteps().stream()));
  }

  void addCall(int callHistoryIndex, Call call, Findings findings) {
    if (callHistoryIndex != historyIndex) {
      historyIndex = RealTimeOrder.ANY_HISTORY;
    }
    firstCallNanos = Math.min(firstCallNanos, call.startNanos());
    abortRequested |= call.request().hasAbort() || call.request().hasGetStatus();
    Response response = call.response();
    TransactionStatus status = response.getOutcome().getStatus();
    boolean isFinal = status == TransactionStatus.COMMITTED || status == TransactionStatus.ABORTED;
    if (isFinal) {
      addFinalOutcome(call, findings);
    } else if (status != TransactionStatus.UNKNOWN) {
      addOpenInspection(call, findings);
    }
    if (call.request().hasCommit()) {
      var steps = CommitRequest.newBuilder().addAllSteps(call.request().getCommit().getStepsList());
      var body = new Body(steps.build().toByteString());
      body.sendNanos = response.hasRefusal() ? Call.UNANSWERED : call.startNanos();
      body.receivedFinalOutcome = isFinal;
      body.receivedIdReused = response.getRefusal().getCode() == RefusalCode.ID_REUSED;
      addBody(body);
    } else if (call.request().hasStage() || (!isFinal && status != TransactionStatus.UNKNOWN)) {
      if (stagedSteps == null) {
        stagedSteps = new StagedSteps();
      }
      stagedSteps.addCall(call, findings);
    }
  }

  /**
   * Checks the calls against each other, once all have been added. Returns the bodies, with staged
   * steps substituted, that caused the outcome or may have.
   */
  List<Body> findCandidateBodies(RealTimeOrder order, Findings findings) {
    if (lastOpenInspection != null
        && order.isBefore(acknowledgmentNanos, lastOpenInspection.startNanos())) {
      findings.reportViolation(
          Anomaly.STALE_READ, "an inspection missed the final outcome", lastOpenInspection, this);
    }
    if (stagedSteps != null) {
      stagedSteps.checkInspections(order, findings);
      substituteStagedSteps(stagedSteps);
    }
    boolean committed = outcome.getStatus() == TransactionStatus.COMMITTED;
    List<Body> confirmed = bodies.stream().filter(body -> body.receivedFinalOutcome).toList();
    if (committed && confirmed.size() > 1) {
      findings.reportViolation(
          Anomaly.WRONG_DEDUPLICATION, "different steps under one ID were acknowledged", this);
    }
    for (Body body : bodies) {
      // A body that contradicts a staged step still matches a later abort, which has no steps.
      boolean hasNoCause =
          stagedSteps == null
              ? body.receivedFinalOutcome || bodies.size() == 1
              : body.receivedFinalOutcome && committed;
      if (body.receivedIdReused && hasNoCause) {
        findings.reportViolation(Anomaly.WRONG_DEDUPLICATION, "ID_REUSED has no cause", this);
      }
    }
    List<Body> candidates =
        (committed && !confirmed.isEmpty() ? confirmed : bodies)
            .stream()
                .filter(body -> body.sendNanos != Call.UNANSWERED && !body.receivedIdReused)
                .filter(
                    body -> !committed || stagedSteps == null || stagedSteps.permitsCommit(body))
                .toList();
    if (committed && candidates.isEmpty()) {
      findings.reportViolation(
          Anomaly.UNREQUESTED_COMMIT,
          "no accepted commit request lists the transaction's steps, staged ones included",
          this);
    }
    return candidates;
  }

  private void addFinalOutcome(Call call, Findings findings) {
    Outcome received = call.response().getOutcome();
    if (acknowledgmentNanos == Call.UNANSWERED) {
      outcome = received;
    } else if (received.getStatus() != outcome.getStatus()
        || received.getCommitTimestamp() != outcome.getCommitTimestamp()
        || received.getReason() != outcome.getReason()) {
      findings.reportViolation(Anomaly.CHANGED_OUTCOME, "two final outcomes", this, call);
    }
    acknowledgmentNanos = Math.min(acknowledgmentNanos, call.endNanos());
  }

  private void addOpenInspection(Call call, Findings findings) {
    if (!call.request().hasInspect()) {
      findings.reportViolation(Anomaly.MALFORMED_RESPONSE, "the status is not final", call);
    } else if (lastOpenInspection == null || call.startNanos() > lastOpenInspection.startNanos()) {
      lastOpenInspection = call;
    }
  }

  private void addBody(Body body) {
    for (Body existing : bodies) {
      if (existing.encodedSteps.equals(body.encodedSteps)) {
        existing.mergeFrom(body);
        return;
      }
    }
    bodies.add(body);
  }

  /**
   * Merges bodies that differ only in whether a step is inline, as the server's fingerprint does.
   */
  private void substituteStagedSteps(StagedSteps staged) {
    List<Body> originals = bodies;
    bodies = new ArrayList<>(1);
    for (Body original : originals) {
      var steps =
          CommitRequest.newBuilder().addAllSteps(staged.substituteSteps(original.getSteps()));
      var body = new Body(steps.build().toByteString());
      body.mergeFrom(original);
      addBody(body);
    }
  }

  @Override
  public String toString() {
    return "transaction %s, %s at %d ns, %s"
        .formatted(
            TransactionIds.formatId(id),
            Findings.formatMessage(outcome),
            acknowledgmentNanos,
            bodies.stream().map(TransactionTrace::formatBody).collect(Collectors.joining("; ")));
  }

  private static String formatBody(Body body) {
    return (body.sendNanos == Call.UNANSWERED ? "refused" : "sent at " + body.sendNanos + " ns")
        + (body.receivedIdReused ? " (ID_REUSED): " : ": ")
        + body.getSteps().stream().map(Findings::formatMessage).collect(Collectors.joining(" "));
  }
}
