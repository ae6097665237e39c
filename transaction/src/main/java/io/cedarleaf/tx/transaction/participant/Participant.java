package io.cedarleaf.tx.transaction.participant;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.transaction.intent.HotCounters;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.Stage;
import io.cedarleaf.tx.transaction.proto.StageBatch;
import io.cedarleaf.tx.transaction.proto.StagedStepQuery;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.IdTable;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.ValidateCallDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidatedReplyEncoder;
import io.cedarleaf.tx.transaction.state.DigestComputation;
import io.cedarleaf.tx.transaction.state.EffectList;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.Proposer;
import io.cedarleaf.tx.transaction.state.StagedTransaction;
import io.cedarleaf.tx.transaction.state.StagingTable;
import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** A leader's handling of transactions that a home shard coordinates. */
public final class Participant {
  private final Validator validator;
  private final Leadership leadership;
  private final OrphanCollector orphans;
  private final ValidateCallDecoder validateCall = new ValidateCallDecoder();
  private final ValidationRequest receivedRequest = new ValidationRequest();
  private final ValidatedReplyEncoder validatedReply = new ValidatedReplyEncoder();

  /** Validations that have neither made an intent nor reported a failure. */
  private final IdTable<RemoteValidation> validations = new IdTable<>();

  public Participant(Validator validator) {
    this.validator = validator;
    this.leadership = validator.leadership;
    this.orphans = new OrphanCollector(leadership, this::dropStagedIntents);
  }

  private final class RemoteValidation implements Validation.Listener {
    final long idHigh;
    final long idLow;
    final long attemptTerm;
    final long attemptSequence;
    final long priority;
    Responder responder;
    @Nullable Validation validation;
    boolean passed;

    /** Whether the latest send of the call has got a stall notice. */
    boolean isStalled;

    RemoteValidation(ValidationRequest request, Responder responder) {
      this.idHigh = request.idHigh;
      this.idLow = request.idLow;
      this.attemptTerm = request.attemptTerm;
      this.attemptSequence = request.attemptSequence;
      this.priority = request.priority;
      this.responder = responder;
    }

    @Override
    public void onPassed(EffectList effects) {
      // Only the effects have the size of staged values.
      MemoryReservation reservation = validator.claims.createReservation(effects.getLength());
      // If it waited, two transactions could each hold the room on one node that the other needs.
      // mutation memory-intent-quota: replace condition with `false`
      if (reservation != null && !reservation.tryResize(effects.getLength())) {
        leadership.context.countEvent(Event.OVERLOADED);
        onRefused(
            Messages.createRefusal(
                RefusalCode.OVERLOADED,
                "undecided transactions hold the memory that %d bytes of steps need on shard %d; retry later"
                    .formatted(effects.getLength(), leadership.shard)));
        return;
      }
      passed = true;
      finish();
      // A recent minimum lets counters fold past the intent.
      leadership.raiseFloor(leadership.timestampClient.getNewestTimestamp());
      long minTimestamp = leadership.getFloor() + 1;
      Intent intent =
          validator.claims.addIntent(
              idHigh,
              idLow,
              attemptTerm,
              attemptSequence,
              priority,
              minTimestamp,
              effects,
              effects.getLength(),
              reservation);
      intent.unreported = true;
      leadership
          .proposals
          .propose(intent)
          .writeValidation(
              idHigh, idLow, attemptTerm, attemptSequence, priority, minTimestamp, effects);
      replyWhenApplied(intent, responder);
    }

    /** Forgets this object, and cancels its validation if that is still running. */
    void finish() {
      if (equals(validations.get(idHigh, idLow))) {
        validations.remove(idHigh, idLow);
      }
      if (validation != null) {
        validation.finishValidation();
      }
    }

    /** Like finish, for a call that gets no reply. */
    void cancel() {
      finish();
      responder.abandonCall();
    }

    @Override
    public void onFailed(Outcome abort) {
      // mutation transaction-failure-confirmation: replace statement with
      // `responder.sendReply(Reply.newBuilder().setFailure(abort));`
      sendFailure(Reply.newBuilder().setFailure(abort));
    }

    @Override
    public void onRefused(Response refusal) {
      sendFailure(Reply.newBuilder().setResponse(refusal));
    }

    @Override
    public void onStalled() {
      if (!isStalled) {
        isStalled = true;
        responder.sendStallNotice();
      }
    }

    /** A deposed leader may know neither the expected version nor the staged step. */
    private void sendFailure(Reply.Builder reply) {
      leadership.confirmLeadership(
          () -> {
            finish();
            responder.sendReply(reply);
          });
    }
  }

  public void validate(TransactionMessage message, Responder responder) {
    validateCall.wrap(
        message.getBuffer(), message.getBodyOffset(), ValidateCallDecoder.BLOCK_LENGTH, 0);
    validate(
        receivedRequest.decode(validateCall, message.getBodyOffset() + message.getBodyLength()),
        responder);
  }

  private void validate(ValidationRequest request, Responder responder) {
    RemoteValidation running = validations.get(request.idHigh, request.idLow);
    if (running != null) {
      int order = request.compareAttempt(running.attemptTerm, running.attemptSequence);
      if (order <= 0) {
        running.responder = order == 0 ? responder : running.responder;
        running.isStalled = false;
        return;
      }
      running.cancel();
    }
    Intent existing = validator.claims.findIntent(request.idHigh, request.idLow);
    if (existing == null) {
      DiskShortage shortage = leadership.log.getDiskShortage();
      if (shortage != null
          && !shortage.permitsSteps(
              new StepReader().wrap(request.steps, request.stepsOffset, request.stepsLength),
              step -> leadership.hasStagedIntent(request.idHigh, request.idLow, step))) {
        leadership.sendRefusal(
            responder, RefusalCode.DISK_FULL, shortage.describeShortage(leadership.shard));
        return;
      }
      request.hasRemoteHome = responder.nodeId() != leadership.context.environment.getNodeId();
      var started = new RemoteValidation(request, responder);
      started.validation = validator.validate(request, started);
      if (!started.passed) {
        validations.put(started.idHigh, started.idLow, started);
      }
      return;
    }
    int order = request.compareAttempt(existing.attemptTerm, existing.attemptSequence);
    // mutation transaction-higher-attempt: replace `else if (order > 0)` with `else`
    // mutation transaction-same-attempt: replace `if (order == 0) {
    // leadership.context.countEvent(Event.VALIDATION_REPEATED); replyWhenApplied(existing,
    // responder); } else if (order > 0)` with `if (false) {
    // leadership.context.countEvent(Event.VALIDATION_REPEATED); replyWhenApplied(existing,
    // responder); } else if (order >= 0)`
    if (order == 0) {
      leadership.context.countEvent(Event.VALIDATION_REPEATED);
      replyWhenApplied(existing, responder);
    } else if (order > 0) {
      // The home starts an attempt only when all earlier ones are dead.
      leadership.context.countEvent(Event.INTENT_REPLACED);
      ValidationRequest copy = new ValidationRequest().assign(request).copySteps();
      existing.runWhenApplied(
          () -> validator.settler.dropIntent(existing, () -> validate(copy, responder)));
      leadership.proposals.flush();
    }
  }

  private void replyWhenApplied(Intent intent, Responder responder) {
    intent.runWhenApplied(() -> sendValidated(intent, responder));
  }

  private void sendValidated(Intent intent, Responder responder) {
    MutableDirectBuffer buffer =
        responder.reserveReply(MessageType.VALIDATED, ValidatedReplyEncoder.BLOCK_LENGTH);
    validatedReply
        .wrap(buffer, TransactionMessage.BODY_OFFSET)
        .minCommitTimestamp(reportMinTimestamp(intent))
        .awaitedNodeId(leadership.log.getLastAwaitedId())
        .logIndex(intent.logIndex)
        .hotSlot(
            HotCounters.findHotSlot(
                intent,
                leadership.timestampClient.getNewestTimestamp(),
                leadership.context.congestion))
        .watermark(validator.claims.getWatermark(intent.homeShard));
    validatedReply
        .flags()
        .clear()
        .isContended(intent.isContended())
        .hasDeletion(intent.hasDeletion);
  }

  /** Reads have passed over an unreported intent, so it must commit above the present floor. */
  private long reportMinTimestamp(Intent intent) {
    // A recent floor spares older reads from waiting for the intent.
    leadership.raiseFloor(leadership.timestampClient.getNewestTimestamp());
    if (intent.unreported) {
      intent.uncommittedSequence = validator.settler.allocateSequence();
    }
    return intent.recordReport(leadership.getFloor());
  }

  /** Drops whatever this shard holds of a transaction whose record is ABORTED. */
  public void resolveAbort(TransactionId transactionId) {
    RemoteValidation running = validations.get(transactionId.getHigh(), transactionId.getLow());
    if (running != null) {
      running.cancel();
    }
    Intent intent = validator.claims.findIntent(transactionId.getHigh(), transactionId.getLow());
    if (intent == null) {
      dropStagedIntents(transactionId);
    } else {
      intent.runWhenApplied(
          () -> validator.settler.proposeResolution(intent, 0, /* isFinal= */ true));
    }
  }

  /** The transaction must not be open. A validated intent has its own copy of the steps. */
  public void dropStagedIntents(TransactionId id) {
    if (leadership.state.stagedIntents.get(id) != null) {
      leadership
          .proposals
          .proposeLazily(Proposer.NONE)
          .writeResolution(id.getHigh(), id.getLow(), 0, 0, 0, 0, /* isFinal= */ true);
    }
  }

  /** Writes staged intents. They are part of the transaction only once its home lists them. */
  public void stage(StageBatch batch, Responder responder) {
    DigestComputation.computeDigests(
        leadership,
        batch.getStagesList().stream().map(stage -> stage.getStep().getStep()).toList(),
        digests -> proposeStages(batch, digests, responder));
  }

  /** digests are those that this leader has computed for the steps of batch. */
  private void proposeStages(StageBatch batch, List<ByteString> digests, Responder responder) {
    List<Stage> stages = batch.getStagesList();
    // mutation transaction-staged-step-checksum: replace condition with `false`
    if (!stages.stream().map(stage -> stage.getStep().getDigest()).toList().equals(digests)) {
      leadership.sendRefusal(responder, RefusalCode.UNAVAILABLE, leadership.reportAlteredRequest());
      return;
    }
    // mutation transaction-stage-repeat: replace `batch.getIsListed()` with `false`
    if (batch.getIsListed() && stages.stream().allMatch(this::hasStagedIntent)) {
      // A refusal would deny that the steps are staged.
      responder.sendDone();
      return;
    }
    // mutation memory-staged-intents: replace condition with `false`
    if (leadership.state.stagedIntents.isFull()) {
      leadership.sendRefusal(
          responder,
          RefusalCode.OVERLOADED,
          "the staged intents of shard %d have reached their limit of %d bytes of digests"
              .formatted(leadership.shard, StagingTable.MAX_SERIALIZED_BYTES));
      return;
    }
    DiskShortage shortage = leadership.log.getDiskShortage();
    if (shortage != null
        && !stages.stream()
            .allMatch(s -> shortage.permitsStep(s.getStep().getStep().getOperation()))) {
      leadership.sendRefusal(
          responder, RefusalCode.DISK_FULL, shortage.describeShortage(leadership.shard));
      return;
    }
    for (Stage stage : stages) {
      long stepSnapshot = stage.getConditionSnapshot();
      // mutation transaction-restore-foreign-staging: replace
      // `leadership.isForeignSnapshot(stepSnapshot)` with `false`
      if (stepSnapshot != Steps.NO_SNAPSHOT && leadership.isForeignSnapshot(stepSnapshot)) {
        leadership.sendRefusal(
            responder, RefusalCode.SNAPSHOT_EXPIRED, leadership.describeExpiry(stepSnapshot));
        return;
      }
    }
    TransactionId id = stages.getFirst().getId();
    long snapshot = stages.stream().mapToLong(Stage::getConditionSnapshot).min().orElseThrow();
    Runnable sendReply =
        () -> {
          if (leadership.state.isConditionRegistered(id, snapshot)) {
            responder.sendDone();
          } else {
            leadership.context.countEvent(Event.SNAPSHOT_EXPIRED);
            leadership.sendRefusal(
                responder, RefusalCode.SNAPSHOT_EXPIRED, leadership.describeExpiry(snapshot));
          }
        };
    if (snapshot < leadership.state.getHorizon()
        && !leadership.state.isConditionRegistered(id, snapshot)) {
      sendReply.run();
      return;
    }
    boolean isHomeNode = responder.nodeId() == leadership.context.environment.getNodeId();
    long heldBytes = isHomeNode ? batch.getHomeReservedBytes() : 0;
    MemoryReservation reservation;
    try {
      reservation =
          leadership.stagingAdmission.reserveSteps(stages.size(), /* keyBytes= */ 0, heldBytes);
    } catch (InvalidRequestException exception) {
      leadership.sendRefusal(responder, exception.getCode(), exception.toRefusal().getMessage());
      return;
    }
    orphans.recordStaging(id);
    for (Stage stage : stages.subList(0, stages.size() - 1)) {
      leadership.proposals.propose(
          Command.newBuilder().setStage(registerDeletion(stage)), Proposer.NONE);
    }
    leadership.proposals.propose(
        Command.newBuilder().setStage(registerDeletion(stages.getLast())),
        _ -> {
          reservation.release();
          sendReply.run();
        });
  }

  /**
   * A condition on the version of a deletion needs that tombstone. Such a version may also be that
   * of an old value, so one below the horizon is no reason for a refusal, and registers nothing.
   */
  private static Stage registerDeletion(Stage stage) {
    long version = stage.getStep().getStep().getExpectedVersion().getTimestamp();
    // mutation condition-deletion-registration: replace condition with `false`
    if (version > 1 && Timestamps.mayBeDeletion(version)) {
      return stage.toBuilder().setConditionSnapshot(version - 1).build();
    }
    return stage;
  }

  private boolean hasStagedIntent(Stage stage) {
    StagedTransaction staged = leadership.state.stagedIntents.get(stage.getId());
    return staged != null
        && staged.hasIntent(stage.getStep().getStepIndex(), stage.getStep().getDigest());
  }

  public void getStagedSteps(StagedStepQuery query, Responder responder) {
    // The home's charge covers the steps on its own node.
    if (responder.nodeId() != leadership.context.environment.getNodeId()) {
      leadership.confirmLeadership(
          () ->
              leadership.inspectStagedSteps(
                  query.getId(), query.getDigestsByIndexMap(), responder::sendResponse));
      return;
    }
    leadership.confirmLeadership(
        () ->
            leadership.loadStagedSteps(
                query.getId(),
                query.getDigestsByIndexMap(),
                /* refusalCallback= */ null,
                stepsByIndex -> {
                  var found = Outcome.newBuilder();
                  stepsByIndex.forEach(
                      (index, step) ->
                          found.addStagedSteps(
                              StagedStep.newBuilder().setStepIndex(index).setStep(step)));
                  responder.sendResponse(Messages.createResponse(found));
                }));
  }

  public void sweepStagedIntents() {
    orphans.sweepIntents();
  }

  /** See {@link Validation#failIfStalled}. */
  public void failStalledValidation(TransactionId id) {
    RemoteValidation running = validations.get(id.getHigh(), id.getLow());
    if (running != null && running.validation != null) {
      running.validation.failIfStalled();
    }
  }

  /** Frees the memory of large validations that wait for an intent of an unresponsive home. */
  public void failStalledValidations() {
    for (RemoteValidation running : validations.copyValues()) {
      if (running.validation != null && running.validation.isLarge()) {
        running.validation.failIfStalled();
      }
    }
  }

  /** Cancels the validations whose coordinators have given up. */
  public void removeExpiredValidations() {
    for (RemoteValidation running : validations.copyValues()) {
      if (running.validation != null
          && leadership.context.hasPassed(running.validation.getDeadlineNanos())) {
        running.finish();
      }
    }
  }
}
