package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Effects;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.Resolution;
import io.cedarleaf.tx.transaction.proto.Stage;
import io.cedarleaf.tx.transaction.proto.Validate;
import io.cedarleaf.tx.transaction.proto.Validated;
import io.cedarleaf.tx.transaction.proto.ValidatedIntent;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/** A leader's handling of transactions that a home shard coordinates. */
public final class Participant {
  private final Validator validator;
  private final Leadership leadership;

  /** Validations that have neither made an intent nor reported a failure. */
  private final Map<UUID, RemoteValidation> validations = new LinkedHashMap<>();

  public Participant(Validator validator) {
    this.validator = validator;
    this.leadership = validator.leadership;
  }

  private final class RemoteValidation implements Validation.Listener {
    final UUID id;
    final Validate request;
    final Validation validation;
    Responder responder;

    RemoteValidation(UUID id, Validate request, Responder responder) {
      this.id = id;
      this.request = request;
      this.responder = responder;
      this.validation = new Validation(validator, request, this);
    }

    @Override
    public void onPassed(Effects effects) {
      validations.remove(id, this);
      // A recent floor spares older reads from waiting for the intent.
      leadership.raiseFloor(leadership.ticks.getNewestTick());
      ValidatedIntent content =
          ValidatedIntent.newBuilder()
              .setId(request.getId())
              .setAttempt(request.getAttempt())
              .setPriority(request.getPriority())
              .setMinCommitTimestamp(leadership.getFloor() + 1)
              .setEffects(effects)
              .build();
      Intent intent = validator.claims.addIntent(content, false);
      leadership.proposals.propose(Command.newBuilder().setValidate(content), intent::markApplied);
      replyWhenApplied(intent, responder);
    }

    @Override
    public void onFailed(Outcome abort) {
      sendFailure(Reply.newBuilder().setFailure(abort));
    }

    @Override
    public void onStepMissing(int stepIndex) {
      sendFailure(Reply.newBuilder().setResponse(Messages.createStepMissing(stepIndex)));
    }

    /** A deposed leader may know neither the expected version nor the staged step. */
    private void sendFailure(Reply.Builder reply) {
      leadership.confirmLeadership(
          () -> {
            validations.remove(id, this);
            responder.sendReply(reply);
          });
    }
  }

  public void validate(Validate request, Responder responder) {
    UUID id = Messages.toUuid(request.getId());
    RemoteValidation running = validations.get(id);
    if (running != null) {
      int order =
          Messages.ATTEMPT_ORDER.compare(request.getAttempt(), running.request.getAttempt());
      if (order <= 0) {
        running.responder = order == 0 ? responder : running.responder;
        return;
      }
      running.validation.finishValidation();
    }
    Intent existing = validator.claims.findIntent(id);
    if (existing == null) {
      var started = new RemoteValidation(id, request, responder);
      validations.put(id, started);
      started.validation.start();
      return;
    }
    int order = Messages.ATTEMPT_ORDER.compare(request.getAttempt(), existing.content.getAttempt());
    if (order == 0) {
      leadership.context.countEvent(Event.VALIDATION_REPEATED);
      replyWhenApplied(existing, responder);
    } else if (order > 0) {
      // The home starts an attempt only when all earlier ones are dead.
      leadership.context.countEvent(Event.INTENT_REPLACED);
      existing.runWhenApplied(
          () ->
              validator.settler.proposeResolution(
                  existing.createResolution().build(), () -> validate(request, responder)));
      leadership.proposals.flush();
    }
  }

  private static void replyWhenApplied(Intent intent, Responder responder) {
    intent.runWhenApplied(
        () ->
            responder.sendReply(
                Reply.newBuilder()
                    .setValidated(
                        Validated.newBuilder()
                            .setMinCommitTimestamp(intent.content.getMinCommitTimestamp())
                            .setLogIndex(intent.logIndex)
                            .setIsContended(intent.isContended()))));
  }

  /**
   * Applies the outcome of a committed transaction, and replies once its intent is gone for good.
   */
  public void resolveCommit(Resolution resolution, long appliedIndex, Responder responder) {
    if (validator.settler.findIntent(resolution) == null
        && appliedIndex >= resolution.getLogIndex()) {
      responder.sendDoneLazily();
    } else {
      // If this leader is deposed and never saw the intent, this entry is never applied.
      validator.settler.proposeResolution(resolution, responder::sendDoneLazily);
    }
  }

  /** Drops whatever this shard holds of a transaction whose record is ABORTED. */
  public void resolveAbort(TransactionId transactionId) {
    UUID id = Messages.toUuid(transactionId);
    RemoteValidation running = validations.remove(id);
    if (running != null) {
      running.validation.finishValidation();
    }
    Intent intent = validator.claims.findIntent(id);
    if (intent != null) {
      intent.runWhenApplied(
          () ->
              validator.settler.proposeResolution(
                  intent.createResolution().setIsFinal(true).build(), () -> {}));
    } else {
      dropStagedIntents(transactionId);
    }
  }

  /** The transaction's record must be final. A validated intent has its own copy of the steps. */
  public void dropStagedIntents(TransactionId id) {
    if (leadership.state.stagedIntents.get(Messages.toUuid(id)) != null) {
      Resolution.Builder resolution = Resolution.newBuilder().setId(id).setIsFinal(true);
      leadership.proposals.proposeLazily(Command.newBuilder().setResolve(resolution), _ -> {});
    }
  }

  public void stage(Stage stage, Responder responder) {
    leadership.proposals.propose(
        Command.newBuilder().setStage(stage),
        _ -> {
          long snapshot = stage.getConditionSnapshot();
          if (leadership.state.isConditionRegistered(stage.getId(), snapshot)) {
            responder.sendDone();
          } else {
            responder.sendReply(
                Reply.newBuilder().setFailure(leadership.createExpiryAbort(snapshot)));
          }
        });
  }

  public void getStagedSteps(TransactionId id, Responder responder) {
    leadership.confirmLeadership(
        () ->
            leadership.loadStagedSteps(
                id,
                steps ->
                    responder.sendResponse(
                        Messages.createResponse(Outcome.newBuilder().addAllStagedSteps(steps)))));
  }

  /** Cancels the validations whose coordinators have given up. */
  public void removeExpiredValidations() {
    for (Iterator<RemoteValidation> iterator = validations.values().iterator();
        iterator.hasNext(); ) {
      Validation validation = iterator.next().validation;
      if (leadership.context.hasPassed(validation.getDeadlineNanos())) {
        iterator.remove();
        validation.finishValidation();
      }
    }
  }
}
