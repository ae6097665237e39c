package io.cedarleaf.tx.transaction.coordinator;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.transaction.participant.Validator;
import io.cedarleaf.tx.transaction.proto.Attempt;
import io.cedarleaf.tx.transaction.proto.IndexedStep;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.StepDigester;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A leader's handling of the transactions whose home is its shard. */
public final class Coordinator {
  /** How long a status query lets a running commit continue before it aborts it. */
  private static final long STATUS_WAIT_MILLIS = 500;

  private static final Outcome REQUESTED_ABORT =
      Messages.createAbort(AbortReason.ABORT_REASON_REQUESTED).build();

  public final Validator validator;
  public final Leadership leadership;
  final StatusTable records;
  final ParticipantResolver resolver;

  /** One counter numbers all attempts of this term, so that none is ever reused. */
  private long sequenceNumber;

  public Coordinator(Validator validator, StatusTable records, ParticipantResolver resolver) {
    this.resolver = resolver;
    this.validator = validator;
    this.leadership = validator.leadership;
    this.records = records;
    // The start of a restore replaces this object within a term.
    this.sequenceNumber = leadership.state.maintenance.getState().getBeginCount() << 40;
  }

  Attempt allocateAttempt() {
    return Attempt.newBuilder()
        .setTerm(leadership.term)
        .setSequenceNumber(++sequenceNumber)
        .build();
  }

  /** Returns the age of a new transaction. The offset tells apart the reruns of different ones. */
  long allocatePriority() {
    return leadership.ticks.getNewestTick() + sequenceNumber % Timestamps.TICK_SPACING;
  }

  /** A commit request, with what is computed from it only once. */
  private final class CommitCall {
    final Request request;
    final Responder responder;
    final List<ByteString> digests = new ArrayList<>();
    final long fingerprint;
    final long deadlineNanos;
    boolean started;

    CommitCall(Request request, Responder responder) {
      this.request = request;
      this.responder = responder;
      StepDigester digester = leadership.context.digester;
      request.getCommit().getStepsList().forEach(step -> digests.add(digester.computeDigest(step)));
      this.fingerprint = digester.computeFingerprint(digests);
      // Outlasts the commit, so that the abort at its deadline is still reported.
      this.deadlineNanos =
          leadership.context.getDeadlineNanos(2L * request.getTimeoutMillis() + 1_000);
    }
  }

  public void commit(Request request, Responder responder) {
    for (Step step : request.getCommit().getStepsList()) {
      if (step.hasKey()
          && step.getOperation() != Operation.CHECK_RANGE
          && leadership.context.getShard(step.getKey().getPartition()) == leadership.shard) {
        validator.keys.prefetchHead(validator.keys.getKey(EncodedKey.encodeKey(step.getKey())));
      }
    }
    var call = new CommitCall(request, responder);
    records.loadRecord(
        request.getCommit().getId(), call.deadlineNanos, status -> deduplicateCommit(status, call));
  }

  /** Runs before any other check, and again after every wait. */
  private void deduplicateCommit(StatusRecord status, CommitCall call) {
    if (status.finalRecord != null) {
      sendFinalRecord(status.finalRecord, call);
      return;
    }
    if (leadership.state.isExpired(status.id)) {
      call.responder.sendResponse(Messages.EXPIRED);
      return;
    }
    if (!status.isBusy() && status.proposedSteps.isEmpty() && !startCommit(status, call)) {
      return;
    }
    records.waitForChange(status, call.deadlineNanos, changed -> deduplicateCommit(changed, call));
  }

  private void sendFinalRecord(FinalRecord finalRecord, CommitCall call) {
    if (!call.started) {
      leadership.context.countEvent(Event.COMMIT_DEDUPLICATED);
    }
    if (finalRecord.getFingerprint() == 0 || finalRecord.getFingerprint() == call.fingerprint) {
      call.responder.sendResponse(Messages.createResponse(finalRecord));
    } else {
      leadership.sendRefusal(
          call.responder,
          RefusalCode.ID_REUSED,
          "the transaction ID was already used with different steps; use a new ID for a new transaction");
    }
  }

  /** Returns false if the call has been answered instead. */
  private boolean startCommit(StatusRecord status, CommitCall call) {
    if (call.started) {
      return false;
    }
    if (!leadership.log.hasRecentMajorityContact()) {
      call.responder.sendNotLeader(-1);
      return false;
    }
    try {
      OpenRecord open = leadership.state.openRecords.get(status.id);
      var stepsByShard =
          groupSteps(call, requireNonNullElse(open, OpenRecord.getDefaultInstance()));
      call.started = true;
      status.commit =
          new Commit(this, status, call.request, call.fingerprint, stepsByShard, call.responder);
      status.commit.start();
      return true;
    } catch (InvalidRequestException exception) {
      leadership.sendRefusal(
          call.responder, exception.getCode(), exception.toRefusal().getMessage());
      return false;
    }
  }

  void refuseCommit(StatusRecord status, Responder responder, Response refusal) {
    responder.sendResponse(refusal);
    records.resumeRequests(status);
  }

  /** Checks the request's steps against the staged ones, and returns them by shard. */
  private SortedMap<Integer, List<IndexedStep>> groupSteps(CommitCall call, OpenRecord open) {
    List<Step> steps = call.request.getCommit().getStepsList();
    Map<Integer, Key> stagedKeys = new HashMap<>();
    for (StagedStep staged : open.getStepsList()) {
      int index = staged.getStepIndex();
      if (index >= steps.size() || !call.digests.get(index).equals(staged.getDigest())) {
        throw new InvalidRequestException(
            RefusalCode.STEP_MISSING,
            "steps[%d] must be the step that was staged at that index, inline or as its digest"
                .formatted(index));
      }
      stagedKeys.put(index, staged.getKey());
    }
    SortedMap<Integer, List<IndexedStep>> stepsByShard = new TreeMap<>();
    long sizeBytes = open.getSizeBytes();
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      Key key = stagedKeys.get(index);
      if (key == null) {
        if (step.getOperation() == Operation.STAGED) {
          throw new InvalidRequestException(
              RefusalCode.STEP_MISSING,
              Messages.createStepMissing(index).getRefusal().getMessage());
        }
        key = step.getKey();
        sizeBytes += Steps.getSizeBytes(step);
      }
      stepsByShard
          .computeIfAbsent(leadership.context.getShard(key.getPartition()), _ -> new ArrayList<>(1))
          .add(IndexedStep.newBuilder().setStepIndex(index).setStep(step).build());
    }
    Limits.checkLimit(
        "transaction size in bytes, staged steps included,",
        sizeBytes,
        Limits.MAX_TRANSACTION_BYTES);
    return stepsByShard;
  }

  public void getStatus(TransactionId id, int timeoutMillis, Responder responder) {
    long abortNanos =
        leadership.context.getDeadlineNanos(Math.min(STATUS_WAIT_MILLIS, timeoutMillis / 2));
    long deadlineNanos = leadership.context.getDeadlineNanos(timeoutMillis);
    records.loadRecord(
        id,
        deadlineNanos,
        status -> {
          if (status.commit == null) {
            records.abortUnlessFinal(
                status, REQUESTED_ABORT, deadlineNanos, responder::sendResponse);
            return;
          }
          status.commit.requestAbort(abortNanos);
          records.waitForChange(
              status,
              deadlineNanos,
              changed ->
                  records.abortUnlessFinal(
                      changed, REQUESTED_ABORT, deadlineNanos, responder::sendResponse));
        });
  }

  /** Calls back with the final outcome, which is ABORTED unless another was proposed first. */
  public void abort(
      TransactionId id, AbortReason reason, int timeoutMillis, Consumer<Response> callback) {
    long deadlineNanos = leadership.context.getDeadlineNanos(timeoutMillis);
    records.loadRecord(
        id,
        deadlineNanos,
        status ->
            records.abortUnlessFinal(
                status, Messages.createAbort(reason).build(), deadlineNanos, callback));
  }
}
