package io.cedarleaf.tx.transaction.coordinator;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Sets;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.transaction.intent.ClaimTable;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.participant.Validation;
import io.cedarleaf.tx.transaction.participant.ValidationRequest;
import io.cedarleaf.tx.transaction.proto.Attempt;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.IndexedStep;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.SettleQuery;
import io.cedarleaf.tx.transaction.proto.Validate;
import io.cedarleaf.tx.transaction.proto.Validated;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.EffectList;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.ParticipantList;
import io.cedarleaf.tx.transaction.state.Proposer;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One commit request at its home leader: attempts, until one flips the record or it is aborted. */
final class Commit implements Validation.Listener {
  /**
   * Any writer may end an attempt this old. Later attempts get longer, so a large one can finish.
   */
  private static final long ATTEMPT_GRACE_NANOS = MILLISECONDS.toNanos(50);

  /** A reader can push an attempt, so it ends only one that seems to be stuck. */
  private static final int READER_GRACE_FACTOR = 10;

  private final Coordinator coordinator;
  private final Leadership leadership;
  private final StatusRecord status;
  private final long fingerprint;
  private final long priority;
  private final boolean isRerun;

  /** The highest version, snapshot or priority in the request. */
  private final long clientTimestamp;

  private final List<IndexedStep> homeSteps;
  private final SortedMap<Integer, List<IndexedStep>> participantSteps;
  private final Responder responder;

  private long deadlineNanos;
  private boolean requestedAbort;
  private boolean finished;
  private long tick;

  private int attemptCount;
  private long attemptStartNanos;
  private Attempt attempt = Attempt.getDefaultInstance();
  private boolean attemptLive;
  private final SortedMap<Integer, Validated> replies = new TreeMap<>();
  private @Nullable Validation homeValidation;

  /** A participant's failure that counts once a tick has shown that clientTimestamp was issued. */
  private @Nullable Outcome deferredFailure;

  /** stepsByShard is taken over. responder gets a refusal; outcomes go to the record's requests. */
  Commit(
      Coordinator coordinator,
      StatusRecord status,
      Request request,
      long fingerprint,
      SortedMap<Integer, List<IndexedStep>> stepsByShard,
      Responder responder) {
    this.coordinator = coordinator;
    this.leadership = coordinator.leadership;
    this.status = status;
    this.fingerprint = fingerprint;
    this.isRerun = request.getCommit().getPriority() != 0;
    this.clientTimestamp = findHighestTimestamp(request.getCommit());
    this.priority = isRerun ? request.getCommit().getPriority() : coordinator.allocatePriority();
    this.homeSteps = requireNonNullElse(stepsByShard.remove(leadership.shard), List.of());
    this.participantSteps = stepsByShard;
    this.responder = responder;
    this.deadlineNanos = leadership.context.getDeadlineNanos(request.getTimeoutMillis());
  }

  private static long findHighestTimestamp(CommitRequest request) {
    long timestamp = request.getPriority();
    for (Step step : request.getStepsList()) {
      timestamp = Math.max(timestamp, Steps.getConditionTimestamp(step));
    }
    return timestamp;
  }

  Set<Integer> getParticipantShards() {
    return participantSteps.keySet();
  }

  private boolean isActive() {
    return !finished && leadership.isActive();
  }

  void start() {
    fetchTick();
    startAttempt();
  }

  private void fetchTick() {
    tick = 0;
    leadership.ticks.fetchTick(this::isActive, this::receiveTick);
  }

  private void receiveTick(long fetched) {
    if (clientTimestamp > fetched) {
      // Every write up to now would pass "no write since" such a snapshot.
      confirmRefusal(
          Messages.createRefusal(
              RefusalCode.INVALID_ARGUMENT,
              Messages.describeUnissuedTimestamp(
                  "version, snapshot or priority", clientTimestamp, fetched)));
      return;
    }
    tick = fetched;
    if (deferredFailure != null) {
      onFailed(deferredFailure);
    } else {
      advanceAttempt();
    }
  }

  private void startAttempt() {
    leadership.context.countEvent(Event.ATTEMPT_STARTED);
    attemptCount++;
    attemptStartNanos = leadership.context.getNowNanos();
    attempt = coordinator.allocateAttempt();
    attemptLive = true;
    replies.clear();
    participantSteps.forEach(
        (shard, steps) ->
            leadership.router.call(
                shard,
                Call.newBuilder().setValidate(createValidate(steps)).build(),
                this::isActive,
                reply -> receiveReply(shard, reply)));
  }

  private Validate createValidate(List<IndexedStep> steps) {
    return Validate.newBuilder()
        .setId(status.id)
        .setAttempt(attempt)
        .setPriority(priority)
        .setIsRerun(isRerun)
        .setTimeoutMillis(leadership.context.getRemainingMillis(deadlineNanos))
        .addAllSteps(steps)
        .build();
  }

  private void receiveReply(int shard, Reply reply) {
    if (reply.hasValidated()) {
      replies.put(shard, reply.getValidated());
      coordinator.resolver.recordWatermark(shard, reply.getValidated().getWatermark());
      advanceAttempt();
    } else if (reply.hasFailure() && clientTimestamp > leadership.ticks.getNewestTick()) {
      deferredFailure = reply.getFailure();
    } else if (reply.hasFailure()) {
      onFailed(reply.getFailure());
    } else {
      confirmRefusal(reply.getResponse());
    }
  }

  /** An ended attempt is replaced only when every participant has answered, so it cannot spin. */
  private void advanceAttempt() {
    if (!isActive() || replies.size() < participantSteps.size()) {
      return;
    }
    if (!attemptLive) {
      startAttempt();
    } else if (tick != 0 && homeValidation == null) {
      homeValidation =
          coordinator.validator.validate(
              ValidationRequest.convert(createValidate(homeSteps)), this);
    }
  }

  @Override
  public void onPassed(EffectList effects) {
    homeValidation = null;
    long commitTimestamp = Math.max(tick, leadership.getFloor() + 1);
    for (Validated reply : replies.values()) {
      commitTimestamp = Math.max(commitTimestamp, reply.getMinCommitTimestamp());
    }
    if (commitTimestamp > tick && commitTimestamp % Timestamps.TICK_SPACING == 0) {
      // The oracle may still issue this value as a tick, after the commit is acknowledged.
      leadership.context.countEvent(Event.TICK_OFFSET_OVERFLOWED);
      fetchTick();
    } else {
      proposeFlip(effects, commitTimestamp);
    }
  }

  private void proposeFlip(EffectList effects, long commitTimestamp) {
    finished = true;
    var participants = new ParticipantList().reset(attempt.getTerm(), attempt.getSequenceNumber());
    replies.forEach((shard, reply) -> participants.addParticipant(shard, reply.getLogIndex()));
    ClaimTable claims = coordinator.validator.claims;
    Intent flip =
        claims.addFlip(status.id.getHigh(), status.id.getLow(), priority, commitTimestamp, effects);
    Proposer proposer =
        coordinator.records.beginFinish(
            status,
            FinalRecord.newBuilder()
                .setFingerprint(fingerprint)
                .setCommitTimestamp(commitTimestamp)
                .build(),
            participants,
            () -> {
              leadership.context.countEvent(Event.COMMITTED);
              claims.commitIntent(flip, commitTimestamp);
              replies.forEach(
                  (shard, reply) ->
                      coordinator
                          .resolver
                          .reserveResolution(shard, !reply.getIsContended())
                          .idHigh(status.id.getHigh())
                          .idLow(status.id.getLow())
                          .attemptTerm(attempt.getTerm())
                          .attemptSequence(attempt.getSequenceNumber())
                          .logIndex(reply.getLogIndex())
                          .commitTimestamp(commitTimestamp));
            },
            () -> claims.releaseClaim(flip));
    leadership
        .proposals
        .propose(proposer)
        .writeCommit(
            status.id.getHigh(),
            status.id.getLow(),
            fingerprint,
            commitTimestamp,
            participants,
            effects);
  }

  @Override
  public void onFailed(Outcome abort) {
    // For home steps, committing the ABORTED entry is the confirmation of leadership.
    if (isActive()) {
      coordinator.records.proposeAbort(status, fingerprint, abort);
    }
  }

  @Override
  public void onStepMissing(int stepIndex) {
    confirmRefusal(Messages.createStepMissing(stepIndex));
  }

  /** Staged intents are also missing once a later leader has finished the transaction. */
  private void confirmRefusal(Response refusal) {
    leadership.confirmLeadership(() -> refuseCommit(refusal));
  }

  private void refuseCommit(Response refusal) {
    if (isActive()) {
      if (refusal.getRefusal().getCode() == RefusalCode.STEP_MISSING) {
        leadership.context.countEvent(Event.STEP_MISSING);
      }
      cancel();
      status.commit = null;
      coordinator.refuseCommit(status, responder, refusal);
    }
  }

  /**
   * Returns whether the attempt that query names may still commit, after ending it if query can.
   */
  boolean keepAttempt(SettleQuery query) {
    if (!attemptLive || !attempt.equals(query.getAttempt())) {
      return false;
    }
    long graceNanos =
        ATTEMPT_GRACE_NANOS * attemptCount * (query.getBlocksWriter() ? 1 : READER_GRACE_FACTOR);
    if (!query.getBlocksOlderWriter()
        && !leadership.context.hasPassed(attemptStartNanos + graceNanos)) {
      return true;
    }
    leadership.context.countEvent(Event.ATTEMPT_ENDED);
    // A failed home validation has yet to be reported. Another would only queue the rerun twice.
    if (homeValidation == null || homeValidation.isActive()) {
      leadership.context.deferTask(this::advanceAttempt);
    }
    endAttempt();
    return false;
  }

  private void endAttempt() {
    attemptLive = false;
    if (homeValidation != null) {
      homeValidation.finishValidation();
      homeValidation = null;
    }
  }

  void cancel() {
    finished = true;
    endAttempt();
  }

  /** Aborts the transaction on request if it has not finished by abortNanos. */
  void requestAbort(long abortNanos) {
    if (abortNanos - deadlineNanos < 0) {
      deadlineNanos = abortNanos;
      requestedAbort = true;
    }
  }

  void checkDeadline() {
    if (!leadership.context.hasPassed(deadlineNanos)) {
      return;
    }
    if (requestedAbort) {
      onFailed(Messages.createAbort(AbortReason.ABORT_REASON_REQUESTED).build());
      return;
    }
    Set<Integer> silentShards = Sets.difference(participantSteps.keySet(), replies.keySet());
    String cause =
        !silentShards.isEmpty()
            ? "shards " + silentShards
            : tick == 0 ? "the timestamp oracle" : "an intent of another transaction";
    onFailed(
        Messages.createAbort(AbortReason.ABORT_REASON_UNAVAILABLE)
            .setMessage(
                "the commit timed out waiting for " + cause + leadership.context.describeDataLoss())
            .build());
  }
}
