package io.cedarleaf.tx.transaction.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TraceStage;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.intent.ClaimTable;
import io.cedarleaf.tx.transaction.intent.HotCounters;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.participant.Validation;
import io.cedarleaf.tx.transaction.participant.ValidationRequest;
import io.cedarleaf.tx.transaction.participant.Validator;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.rpc.PendingCall;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.runtime.TraceBuilder;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import io.cedarleaf.tx.transaction.sbe.SettleCallDecoder.QueriesDecoder;
import io.cedarleaf.tx.transaction.sbe.ValidateCallEncoder;
import io.cedarleaf.tx.transaction.sbe.ValidatedReplyDecoder;
import io.cedarleaf.tx.transaction.state.EffectList;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.ParticipantList;
import io.cedarleaf.tx.transaction.state.Proposer;
import io.cedarleaf.tx.transaction.timestamp.TimestampWaiter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One commit at its home leader: attempts, until one proposes the COMMITTED record or the commit is
 * aborted or refused. It sends only refusals; the requests that wait for the record send outcomes.
 */
final class Commit implements Validation.Listener, Proposer, TimestampWaiter {
  /**
   * Any writer may end an attempt this old. Later attempts get longer, so a large one can finish.
   */
  private static final long ATTEMPT_GRACE_NANOS = MILLISECONDS.toNanos(50);

  /** A reader can push an attempt, so it ends only one that seems to be stuck. */
  private static final int READER_GRACE_FACTOR = 10;

  /** The time between the requests to fail this commit's stalled validations. */
  private static final long STALL_CHECK_MILLIS = 250;

  private static final int NO_GROUP = -1;
  private static final int NOT_YET = Integer.MAX_VALUE;

  private enum State {
    /** The attempt is live, and waits for its participants or for an oracle timestamp. */
    WAITING,
    /** The attempt is live, and validates the steps on the home shard. */
    VALIDATING_HOME,
    /** The next attempt starts only when every participant has answered, so it cannot spin. */
    ATTEMPT_ENDED,
    /** The COMMITTED record is proposed. */
    PROPOSED,
    /** The commit was refused, or ABORTED is proposed. */
    CANCELLED
  }

  /** The validation of one participant's steps, and its result in the current attempt. */
  private final class ParticipantCall extends PendingCall {
    final int groupStart;
    final @Nullable ParticipantCall nextParticipant;
    long logIndex;
    boolean isContended;
    int replyMicros = NOT_YET;
    int awaitedNodeId = TraceBuilder.NONE;

    ParticipantCall(int groupStart, @Nullable ParticipantCall nextParticipant) {
      this.groupStart = groupStart;
      this.nextParticipant = nextParticipant;
    }

    int getShard() {
      return steps.getShard(groupStart);
    }

    @Override
    protected boolean isActive() {
      return Commit.this.isActive();
    }

    @Override
    protected long getHeldBytes() {
      return request.reservation == null ? 0 : request.reservation.getSizeBytes();
    }

    @Override
    protected void send() {
      int bodyLength = ValidateCallEncoder.BLOCK_LENGTH + steps.computeLength(groupStart);
      MutableDirectBuffer buffer = reserveCall(MessageType.VALIDATE, bodyLength);
      ValidateCallEncoder call =
          shared
              .validateEncoder
              .wrap(buffer, TransactionMessage.BODY_OFFSET)
              .idHigh(status.idHigh)
              .idLow(status.idLow)
              .attemptTerm(leadership.term)
              .attemptSequence(attemptSequence)
              .priority(priority)
              .timeoutMillis(leadership.context.getRemainingMillis(deadlineNanos));
      call.flags().clear().isRerun(request.isRerun());
      steps.copyGroup(groupStart, buffer, call.limit());
    }

    @Override
    protected void onStalled() {
      Commit.this.onStalled();
    }

    /** The waiting request starts a new commit, which groups the steps again. */
    @Override
    protected void onMoved() {
      cancel();
      request.started = false;
      records.markUndecided(status);
    }

    @Override
    protected void onReply(TransactionMessage reply) {
      replyMicros = getAgeMicros();
      if (reply.getType() != MessageType.VALIDATED) {
        receiveFailure(reply.getReply());
        return;
      }
      ValidatedReplyDecoder validated =
          shared.validatedDecoder.wrap(
              reply.getBuffer(), reply.getBodyOffset(), ValidatedReplyDecoder.BLOCK_LENGTH, 0);
      logIndex = validated.logIndex();
      awaitedNodeId = validated.awaitedNodeId();
      status.hotSlot = Math.max(status.hotSlot, validated.hotSlot());
      isContended = validated.flags().isContended();
      // mutation condition-participant-deletion: delete statement
      hasParticipantDeletion |= validated.flags().hasDeletion();
      minCommitTimestamp = Math.max(minCommitTimestamp, validated.minCommitTimestamp());
      resolver.recordWatermark(getShard(), validated.watermark());
      if (--pendingReplyCount == 0) {
        finishStage(CommitStage.VALIDATION);
      }
      advanceAttempt();
    }
  }

  private final Leadership leadership;
  private final StatusTable records;
  private final Validator validator;
  private final ClaimTable claims;
  private final ParticipantResolver resolver;
  private final CommitContext shared;
  private final StatusRecord status;
  private final CommitRequestState request;
  private final StepGroups steps;

  /** The one that has grouped the steps. */
  private final ShardMap shardMap;

  private final long priority;
  private final List<KeyState> homeKeys = new ArrayList<>(1);

  private State state = State.WAITING;
  private @Nullable ParticipantCall firstParticipant;
  private int homeGroupStart = NO_GROUP;
  private long deadlineNanos;
  private boolean requestedAbort;
  private boolean isStalled;

  /** 0 while an oracle timestamp is being fetched. */
  private long oracleTimestamp;

  private int attemptCount;
  private long attemptStartNanos;

  /** The longest time from the start of one attempt to the start of the next. */
  private long maxAttemptNanos;

  private long nextStallCheckNanos;
  private long stageStartNanos;

  // For the trace. Each time is from the request's arrival.
  private final int startMicros;
  private int timestampMicros = NOT_YET;
  private int timestampNodeId = TraceBuilder.NONE;
  private int proposalMicros = NOT_YET;

  private long attemptSequence;
  private long attemptLossVersion;
  private int pendingReplyCount;
  private long minCommitTimestamp;
  private boolean hasParticipantDeletion;
  private @Nullable Validation homeValidation;

  /** Claims the keys of the home steps while the COMMITTED record is proposed. */
  private @Nullable Intent homeIntent;

  /**
   * A participant's failure that counts once an oracle timestamp has shown that the request is
   * valid.
   */
  private @Nullable Outcome deferredFailure;

  Commit(
      Leadership leadership,
      StatusTable records,
      Validator validator,
      ClaimTable claims,
      ParticipantResolver resolver,
      CommitContext shared,
      StatusRecord status,
      CommitRequestState request,
      StepGroups steps) {
    this.leadership = leadership;
    this.records = records;
    this.validator = validator;
    this.claims = claims;
    this.resolver = resolver;
    this.shared = shared;
    this.status = status;
    this.request = request;
    this.steps = steps;
    this.startMicros = getAgeMicros();
    this.shardMap = leadership.context.shardMap;
    this.priority =
        request.isRerun()
            ? request.commit.priority
            : shared.computePriority(leadership.timestampClient.getNewestTimestamp());
    this.deadlineNanos = leadership.context.getDeadlineNanos(request.timeoutMillis);
    for (int start = 0; start < steps.getStepCount(); start = steps.findGroupEnd(start)) {
      if (steps.getShard(start) == leadership.shard) {
        homeGroupStart = start;
      } else {
        firstParticipant = new ParticipantCall(start, firstParticipant);
      }
    }
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  void addParticipantShards(BitSet shards) {
    for (ParticipantCall call = firstParticipant; call != null; call = call.nextParticipant) {
      shards.set(call.getShard());
    }
  }

  @Override
  public boolean isActive() {
    return state != State.PROPOSED && state != State.CANCELLED && leadership.isActive();
  }

  void start() {
    fetchTimestamp();
    startAttempt();
    if (homeGroupStart != NO_GROUP && !leadership.headLoads.isFull()) {
      retainHomeKeys();
    }
  }

  /** Loads the keys of the home steps while the participants validate theirs. */
  private void retainHomeKeys() {
    for (int position = homeGroupStart, end = steps.findGroupEnd(homeGroupStart);
        position < end;
        position++) {
      StepReader step = steps.readStep(position, shared.stepReader);
      if (step.getType().hasItem()) {
        KeyState key = validator.keys.getKey(step.getKey());
        validator.keys.retainKey(key);
        validator.keys.prefetchHead(key);
        homeKeys.add(key);
      }
    }
  }

  private void releaseHomeKeys() {
    while (!homeKeys.isEmpty()) {
      validator.keys.releaseKey(homeKeys.removeLast());
    }
  }

  private void fetchTimestamp() {
    oracleTimestamp = 0;
    leadership.timestampClient.fetchTimestamp(this);
  }

  @Override
  public void onTimestamp(long fetched) {
    // mutation condition-unissued-commit: replace condition with `false`
    if (request.clientTimestamp > fetched) {
      // Every write up to now would pass "no write since" such a snapshot.
      confirmRefusal(
          Messages.createRefusal(
              RefusalCode.INVALID_ARGUMENT,
              Messages.describeUnissuedTimestamp(
                  "version, snapshot or priority", request.clientTimestamp, fetched)));
      return;
    }
    oracleTimestamp = fetched;
    timestampMicros = getAgeMicros();
    timestampNodeId = leadership.timestampClient.getLastSourceNodeId();
    if (deferredFailure != null) {
      onFailed(deferredFailure);
    } else {
      advanceAttempt();
    }
  }

  private void startAttempt() {
    leadership.context.countEvent(Event.ATTEMPT_STARTED);
    state = State.WAITING;
    if (attemptCount++ > 0) {
      maxAttemptNanos =
          Math.max(maxAttemptNanos, leadership.context.getNowNanos() - attemptStartNanos);
    }
    attemptStartNanos = leadership.context.getNowNanos();
    stageStartNanos = attemptStartNanos;
    nextStallCheckNanos = leadership.context.getDeadlineNanos(STALL_CHECK_MILLIS);
    // mutation transaction-attempt-numbers: replace `shared.allocateAttemptSequence()` with
    // `attemptCount`
    attemptSequence = shared.allocateAttemptSequence();
    attemptLossVersion = leadership.context.map.getLossVersion();
    minCommitTimestamp = 0;
    hasParticipantDeletion = false;
    for (ParticipantCall call = firstParticipant; call != null; call = call.nextParticipant) {
      call.logIndex = 0;
      call.replyMicros = NOT_YET;
      pendingReplyCount++;
      leadership.rpcClient.startCall(shardMap, call.getShard(), call);
    }
  }

  private void finishStage(CommitStage stage) {
    long nowNanos = leadership.context.getNowNanos();
    leadership.context.environment.recordStage(stage, nowNanos - stageStartNanos);
    stageStartNanos = nowNanos;
  }

  private int getAgeMicros() {
    return request.computeAgeMicros(leadership.context.getNowNanos());
  }

  /** A stage that has not ended counts until now. */
  void addStages(TraceBuilder trace) {
    int nodeId = leadership.context.environment.getNodeId();
    int nowMicros = getAgeMicros();
    int attemptMicros = request.computeAgeMicros(attemptStartNanos);
    trace.addStage(TraceStage.Type.LOOKUP, nodeId, leadership.shard, startMicros);
    if (attemptCount > 1) {
      trace.addStage(
          TraceStage.Type.EARLIER_ATTEMPTS, nodeId, leadership.shard, attemptMicros - startMicros);
    }
    int readyMicros = Math.max(attemptMicros, Math.min(timestampMicros, nowMicros));
    trace.addStage(
        TraceStage.Type.TIMESTAMP,
        timestampNodeId,
        TraceBuilder.NONE,
        Math.min(timestampMicros, nowMicros) - startMicros);
    for (ParticipantCall call = firstParticipant; call != null; call = call.nextParticipant) {
      int endMicros = Math.min(call.replyMicros, nowMicros);
      readyMicros = Math.max(readyMicros, endMicros);
      trace.addReplicatedStage(
          TraceStage.Type.VALIDATION,
          call.getTargetNodeId(),
          call.getShard(),
          call.awaitedNodeId,
          endMicros - attemptMicros);
    }
    trace.addStage(
        TraceStage.Type.HOME,
        nodeId,
        leadership.shard,
        Math.min(proposalMicros, nowMicros) - readyMicros);
    if (proposalMicros != NOT_YET) {
      trace.addReplicatedStage(
          TraceStage.Type.REPLICATION,
          nodeId,
          leadership.shard,
          leadership.log.getLastAwaitedId(),
          nowMicros - proposalMicros);
    }
  }

  private void receiveFailure(Reply reply) {
    if (!reply.hasFailure()) {
      Refusal refusal = reply.getResponse().getRefusal();
      if (refusal.getCode() == RefusalCode.OVERLOADED && !refusal.hasContendedKey()) {
        // mutation memory-stalled-participant-refusal: delete statement
        leadership.context.environment.getMemoryBudget().countRefusal(Use.COMMITS);
      }
      confirmRefusal(reply.getResponse());
    } else if (request.clientTimestamp > leadership.timestampClient.getNewestTimestamp()) {
      // mutation condition-unissued-failure: replace statement with `onFailed(reply.getFailure());`
      deferredFailure = reply.getFailure();
    } else {
      onFailed(reply.getFailure());
    }
  }

  private void advanceAttempt() {
    if (!isActive() || pendingReplyCount > 0) {
      return;
    }
    if (state == State.ATTEMPT_ENDED) {
      startAttempt();
    } else if (state == State.WAITING && oracleTimestamp != 0) {
      validateHomeSteps();
    }
  }

  private void validateHomeSteps() {
    state = State.VALIDATING_HOME;
    ValidationRequest homeRequest = shared.homeRequest;
    homeRequest.idHigh = status.idHigh;
    homeRequest.idLow = status.idLow;
    homeRequest.priority = priority;
    homeRequest.isRerun = request.isRerun();
    homeRequest.timeoutMillis = leadership.context.getRemainingMillis(deadlineNanos);
    homeRequest.steps = shared.homeSteps;
    homeRequest.stepsLength = 0;
    if (homeGroupStart != NO_GROUP) {
      steps.wrapGroup(homeGroupStart, shared.homeSteps, validator.scratch.steps);
      homeRequest.stepsLength = shared.homeSteps.capacity();
    }
    homeValidation = validator.validate(homeRequest, this);
  }

  @Override
  public void onPassed(EffectList effects) {
    homeValidation = null;
    // mutation loss-repeat-attempt: replace condition with `false`
    if (attemptLossVersion != leadership.context.map.getLossVersion() && firstParticipant != null) {
      // A recovery may have discarded the intents of this attempt.
      startAttempt();
      return;
    }
    long lowerBound =
        Math.max(Math.max(oracleTimestamp, minCommitTimestamp), leadership.getFloor() + 1);
    long commitTimestamp =
        Timestamps.roundUpCommitTimestamp(
            lowerBound, hasParticipantDeletion || effects.hasDeletion());
    // mutation transaction-offset-overflow: replace condition with `false`
    if (hasOffsetOverflow(lowerBound) || hasOffsetOverflow(commitTimestamp)) {
      // The oracle may still issue this value as a timestamp, after the commit is acknowledged.
      leadership.context.countEvent(Event.TIMESTAMP_OFFSET_OVERFLOWED);
      state = State.WAITING;
      fetchTimestamp();
    } else {
      proposeCommitRecord(effects, commitTimestamp);
    }
  }

  private boolean hasOffsetOverflow(long timestamp) {
    return timestamp > oracleTimestamp && timestamp % Timestamps.ORACLE_SPACING == 0;
  }

  private void proposeCommitRecord(EffectList effects, long commitTimestamp) {
    finishStage(CommitStage.HOME);
    proposalMicros = getAgeMicros();
    state = State.PROPOSED;
    // mutation transaction-commit-point: replace statement with `records.markFinal(status,
    // request.fingerprint, commitTimestamp, null);`
    records.markProposed(status);
    homeIntent =
        claims.addHomeIntent(status.idHigh, status.idLow, priority, commitTimestamp, effects);
    releaseHomeKeys();
    leadership
        .proposals
        .propose(this)
        .writeCommit(
            status.idHigh,
            status.idLow,
            request.fingerprint,
            commitTimestamp,
            listParticipants(),
            effects);
  }

  private ParticipantList listParticipants() {
    ParticipantList participants = shared.participantList.reset(leadership.term, attemptSequence);
    for (ParticipantCall call = firstParticipant; call != null; call = call.nextParticipant) {
      participants.addParticipant(call.getShard(), call.logIndex);
    }
    return participants;
  }

  @Override
  public void onApplied(long index) {
    finishStage(CommitStage.REPLICATION);
    releaseReservation();
    leadership.context.countEvent(Event.COMMITTED);
    long commitTimestamp = requireNonNull(homeIntent).minCommitTimestamp;
    claims.commitIntent(homeIntent, commitTimestamp);
    for (ParticipantCall call = firstParticipant; call != null; call = call.nextParticipant) {
      resolver
          .reserveResolution(call.getShard(), /* isLazy= */ !call.isContended)
          .idHigh(status.idHigh)
          .idLow(status.idLow)
          .attemptTerm(leadership.term)
          .attemptSequence(attemptSequence)
          .logIndex(call.logIndex)
          .commitTimestamp(commitTimestamp);
    }
    status.hotSlot =
        Math.max(
            status.hotSlot,
            HotCounters.findHotSlot(
                homeIntent,
                leadership.timestampClient.getNewestTimestamp(),
                leadership.context.congestion));
    records.markFinal(status, request.fingerprint, commitTimestamp, null);
  }

  @Override
  public void onExpired() {
    claims.releaseClaim(requireNonNull(homeIntent));
    releaseReservation();
    records.markUndecided(status);
  }

  @Override
  public void onFailed(Outcome abort) {
    // For home steps, committing the ABORTED entry is the confirmation of leadership.
    if (isActive()) {
      records.proposeAbort(status, request.fingerprint, abort);
    }
  }

  /** Replicates the abort during the wait, so that the rerun's turn need not include that. */
  @Override
  public Runnable deferConflict(Outcome abort) {
    records.holdOutcome(status);
    onFailed(abort);
    return () -> records.releaseOutcome(status);
  }

  @Override
  public void onRefused(Response refusal) {
    confirmRefusal(refusal);
  }

  @Override
  public void onStalled() {
    if (!isStalled) {
      isStalled = true;
      request.responder.sendStallNotice();
    }
  }

  boolean isStalled() {
    return isStalled && isActive();
  }

  /** Staged intents are also missing once a later leader has finished the transaction. */
  private void confirmRefusal(Response refusal) {
    // mutation transaction-step-missing-confirmation: replace statement with
    // `refuseCommit(refusal);`
    leadership.confirmLeadership(() -> refuseCommit(refusal));
  }

  private void refuseCommit(Response refusal) {
    if (isActive()) {
      if (refusal.getRefusal().getCode() == RefusalCode.STEP_MISSING) {
        leadership.context.countEvent(Event.STEP_MISSING);
      }
      cancel();
      request.responder.fenceCall();
      request.responder.sendResponse(refusal);
      records.markUndecided(status);
    }
  }

  /** Returns whether a COMMITTED record is proposed that names the queried intent of shard. */
  boolean isProposedFor(int shard, QueriesDecoder query) {
    return state == State.PROPOSED
        && listParticipants()
            .namesIntent(shard, query.attemptTerm(), query.attemptSequence(), query.logIndex());
  }

  /** Returns whether the queried attempt may still propose the COMMITTED record. */
  boolean isAttemptLive(QueriesDecoder query) {
    return (state == State.WAITING || state == State.VALIDATING_HOME)
        && query.attemptTerm() == leadership.term
        && query.attemptSequence() == attemptSequence;
  }

  /** Ends the queried attempt if it blocks an older writer, or has blocked anyone for too long. */
  void endAttemptIfBlocking(QueriesDecoder query) {
    if (!query.flags().blocksWriter() && !query.flags().blocksReader()) {
      return;
    }
    long graceNanos =
        Math.max(ATTEMPT_GRACE_NANOS * attemptCount, 2 * maxAttemptNanos)
            * (query.flags().blocksWriter() ? 1 : READER_GRACE_FACTOR);
    if (!isAttemptLive(query)
        || !(query.flags().blocksOlderWriter()
            || leadership.context.hasPassed(attemptStartNanos + graceNanos))) {
      return;
    }
    leadership.context.countEvent(Event.ATTEMPT_ENDED);
    leadership.context.deferTask(this::advanceAttempt);
    endAttempt(State.ATTEMPT_ENDED);
  }

  private void endAttempt(State nextState) {
    state = nextState;
    if (homeValidation != null) {
      homeValidation.finishValidation();
      homeValidation = null;
    }
  }

  void cancel() {
    endAttempt(State.CANCELLED);
    releaseHomeKeys();
    releaseReservation();
  }

  private void releaseReservation() {
    if (request.reservation != null) {
      request.reservation.release();
      request.reservation = null;
    }
  }

  /**
   * Tells the budget whether this commit waits for a silent shard. Returns true once it has ended.
   */
  boolean updateReservation() {
    if (request.reservation == null) {
      return true;
    }
    boolean isWaiting = findAwaitedCall(leadership.rpcClient::isSilent) != null;
    request.reservation.changeUse(isWaiting ? Use.WAITING_COMMITS : Use.COMMITS);
    return false;
  }

  private @Nullable ParticipantCall findAwaitedCall(IntPredicate shardFilter) {
    ParticipantCall call = firstParticipant;
    while (call != null && !(call.isPending() && shardFilter.test(call.getShard()))) {
      call = call.nextParticipant;
    }
    return call;
  }

  /**
   * A digest names no shard, so the entry node cannot limit the commits that wait for the shards of
   * their staged steps. They would hold all credits of their other shards.
   */
  void refuseIfInExcess() {
    ParticipantCall call = findAwaitedCall(leadership.rpcClient::hasExcessCalls);
    if (call != null && isActive() && !hasInlineStep(call.groupStart)) {
      leadership.rpcClient.cancelCall(call);
      confirmRefusal(
          Messages.createRefusal(
              RefusalCode.UNAVAILABLE,
              "shard %d is not answering; the transaction stays open, retry later%s"
                  .formatted(call.getShard(), leadership.context.describeDataLoss())));
    }
  }

  private boolean hasInlineStep(int groupStart) {
    return IntStream.range(groupStart, steps.findGroupEnd(groupStart))
        .anyMatch(
            position ->
                steps.readStep(position, shared.stepReader).getOperation() != Operation.STAGED);
  }

  /** Aborts the transaction on request if it has not finished by abortNanos. */
  void requestAbort(long abortNanos) {
    if (abortNanos - deadlineNanos < 0) {
      deadlineNanos = abortNanos;
      requestedAbort = true;
      records.addDeadline(abortNanos);
    }
  }

  void checkDeadline() {
    if (!leadership.context.hasPassed(deadlineNanos)) {
      records.addDeadline(deadlineNanos);
    } else if (requestedAbort) {
      onFailed(Messages.createAbort(AbortReason.ABORT_REASON_REQUESTED).build());
    } else {
      String cause = describeWait() + leadership.context.describeDataLoss();
      onFailed(
          Messages.createAbort(AbortReason.ABORT_REASON_UNAVAILABLE)
              .setMessage("the commit timed out waiting for " + cause)
              .build());
    }
  }

  /** Aborts a large commit that waits out an outage. */
  void abortIfStalled() {
    if (Math.max(request.sizeBytes, request.commit.getSteps().capacity())
        <= NodeMemoryBudget.MAX_SMALL_BYTES) {
      return;
    }
    if (findAwaitedCall(leadership.rpcClient::isUnresponsive) != null) {
      onFailed(
          Messages.createAbort(AbortReason.ABORT_REASON_UNAVAILABLE)
              .setMessage(
                  "other requests needed the commit's memory while it was waiting for "
                      + describeWait()
                      + leadership.context.describeDataLoss())
              .build());
      return;
    }
    if (isActive() && leadership.context.hasPassed(nextStallCheckNanos)) {
      nextStallCheckNanos = leadership.context.getDeadlineNanos(STALL_CHECK_MILLIS);
      // mutation memory-stalled-home-steps: delete statement
      failStalledValidations();
    }
  }

  /** Only a validation's own shard knows whether it waits for an unresponsive home. */
  private void failStalledValidations() {
    Call request = Call.newBuilder().setFailStalledValidation(status.createId()).build();
    for (ParticipantCall call = firstParticipant; call != null; call = call.nextParticipant) {
      if (call.isPending()) {
        leadership.rpcClient.messenger.sendCall(
            leadership.rpcClient.getLeaderId(call.getShard()),
            shardMap.getGroup(call.getShard()),
            leadership.context.allocateCallId(),
            request);
      }
    }
    if (homeValidation != null) {
      homeValidation.failIfStalled();
    }
  }

  private String describeWait() {
    Set<Integer> silentShards = new TreeSet<>();
    for (ParticipantCall call = firstParticipant; call != null; call = call.nextParticipant) {
      if (call.logIndex == 0) {
        silentShards.add(call.getShard());
      }
    }
    if (!silentShards.isEmpty()) {
      return "shards " + silentShards;
    }
    if (oracleTimestamp == 0) {
      return "the timestamp oracle";
    }
    return (homeValidation != null && homeValidation.isLoading())
        ? "a read or a range search on shard " + leadership.shard
        : "an intent of another transaction";
  }
}
