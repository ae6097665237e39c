package io.cedarleaf.tx.transaction.coordinator;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TraceStage;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.transaction.intent.ClaimTable;
import io.cedarleaf.tx.transaction.participant.Validator;
import io.cedarleaf.tx.transaction.rpc.EncodedCommit;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Attempts;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.ProtocolContext;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.runtime.TraceBuilder;
import io.cedarleaf.tx.transaction.state.DigestComputation;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.StagedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's handling of the transactions whose home is its shard. */
public final class Coordinator {
  /** How long a status query lets a running commit continue before it aborts it. */
  private static final long STATUS_WAIT_MILLIS = 500;

  private static final Outcome REQUESTED_ABORT =
      Messages.createAbort(AbortReason.ABORT_REASON_REQUESTED).build();

  private final Leadership leadership;
  private final ProtocolContext context;
  private final StatusTable records;
  private final Validator validator;
  private final ClaimTable claims;
  private final ParticipantResolver resolver;
  private final CommitContext commitContext;

  /** The commits that may have a reservation of the use COMMITS. */
  private final List<Commit> runningCommits = new ArrayList<>();

  public Coordinator(
      Leadership leadership,
      StatusTable records,
      Validator validator,
      ClaimTable claims,
      ParticipantResolver resolver) {
    this.leadership = leadership;
    this.context = leadership.context;
    this.records = records;
    this.validator = validator;
    this.claims = claims;
    this.resolver = resolver;
    this.commitContext =
        new CommitContext(
            Attempts.getInitialSequence(
                leadership.state.splits.getSplitCount(),
                leadership.state.maintenance.getState().getBeginCount()));
  }

  /** Takes over one reference to commit. */
  public void commit(EncodedCommit commit, int timeoutMillis, Responder responder) {
    // mutation transaction-commit-checksum: replace condition with `false`
    if (!readSteps(commit).verifyChecksums()) {
      // A refusal would deny that an intact copy of this call may have committed.
      commit.release();
      responder.sendResponse(
          Messages.createResponse(
              Outcome.newBuilder()
                  .setStatus(TransactionStatus.UNKNOWN)
                  .setMessage(leadership.reportAlteredRequest())));
      return;
    }
    var request =
        new CommitRequestState(commit, timeoutMillis, responder, context.getNowNanos()) {
          // mutation transaction-deduplicate-after-wait: replace statement with `@Override void
          // resume(StatusRecord status) { if (!waited || !startCommit(status, this)) {
          // advanceCommitRequest(status, this); } waited = true; } boolean waited;`
          @Override
          void resume(StatusRecord status) {
            advanceCommitRequest(status, this);
          }
        };
    for (StepReader step = readSteps(commit); step.next(); request.stepCount++) {
      request.clientTimestamp = Math.max(request.clientTimestamp, step.getConditionTimestamp());
    }
    request.fingerprint = commit.fingerprint;
    records.loadRecord(commit.idHigh, commit.idLow, request);
  }

  /**
   * Starts to digest the steps that request has inline although they are staged, if that is too
   * much for the loop. Returns whether it has; request then starts over.
   */
  private boolean tryDigestRepeatedSteps(CommitRequestState request, StagedTransaction open) {
    if (open.getSizeBytes() < DigestComputation.MAX_TASK_BYTES) {
      return false;
    }
    List<Integer> indexes = new ArrayList<>();
    List<Step> steps = new ArrayList<>();
    for (StepReader step = readSteps(request.commit); step.next(); ) {
      if (open.findStep(step.getStepIndex()) != null
          && !request.digestsByIndex.containsKey(step.getStepIndex())) {
        indexes.add(step.getStepIndex());
        steps.add(step.decodeStep());
      }
    }
    if (!DigestComputation.needsBackground(steps)) {
      return false;
    }
    DigestComputation.computeDigests(
        leadership,
        steps,
        digests -> {
          request.digestsByIndex = new HashMap<>(request.digestsByIndex);
          for (int index = 0; index < digests.size(); index++) {
            request.digestsByIndex.put(indexes.get(index), digests.get(index));
          }
          records.loadRecord(request.commit.idHigh, request.commit.idLow, request);
        });
    return true;
  }

  private ByteString getDigest(CommitRequestState request, StepReader step) {
    ByteString digest = request.digestsByIndex.get(step.getStepIndex());
    return digest != null ? digest : context.digester.computeDigest(step.decodeStep());
  }

  public void tick() {
    // mutation memory-waiting-commits: delete statement
    runningCommits.removeIf(Commit::updateReservation);
    if (leadership.rpcClient.hasExcessCalls()) {
      // mutation memory-awaited-shard-calls: delete statement
      forEachCommit(Commit::refuseIfInExcess);
    }
  }

  /** Frees the memory of large commits that wait for an unresponsive shard. */
  public void abortStalledCommits() {
    // mutation memory-stalled-staged-commit: delete statement
    forEachCommit(Commit::abortIfStalled);
  }

  private void forEachCommit(Consumer<Commit> action) {
    for (StatusRecord status : records.copyRecords()) {
      if (status.commit != null) {
        action.accept(status.commit);
      }
    }
  }

  public void releaseScratchMemory() {
    commitContext.stepReader.clear();
    BufferViews.clearView(commitContext.homeSteps);
  }

  private StepReader readSteps(EncodedCommit commit) {
    return commitContext.stepReader.wrap(commit.getSteps(), 0, commit.getSteps().capacity());
  }

  private int getShard(StepReader step) {
    return step.getKey().getShard(context.shardMap);
  }

  /**
   * Deduplicates before any other check, and again after every wait. A request also waits for the
   * commit that it starts, so this method sends every outcome.
   */
  private void advanceCommitRequest(StatusRecord status, CommitRequestState request) {
    // mutation transaction-deduplicate-first: replace `status.isFinal()` with `status.isFinal() &&
    // (request.started || !readSteps(request.commit).next() ||
    // commitContext.stepReader.getOperation() != Operation.STAGED)`
    if (status.isOutcomeHeld) {
      records.waitForChange(status, request);
    } else if (status.isFinal()) {
      // No attempt reads the steps once the record is final.
      request.commit.release();
      sendOutcome(status, request);
    } else if (records.isExpired(status)) {
      request.responder.sendResponse(Messages.EXPIRED);
    } else if (status.isBusy() || status.proposedStagingCount > 0 || startCommit(status, request)) {
      if (!request.started && status.commit != null && status.commit.isStalled()) {
        request.responder.sendStallNotice();
      }
      records.waitForChange(status, request);
    }
  }

  private void sendOutcome(StatusRecord status, CommitRequestState request) {
    if (!request.started) {
      context.countEvent(Event.COMMIT_DEDUPLICATED);
    }
    // mutation transaction-fingerprint-comparison: replace condition with `false`
    if (status.fingerprint != 0 && status.fingerprint != request.fingerprint) {
      leadership.sendRefusal(
          request.responder,
          RefusalCode.ID_REUSED,
          "the transaction ID was already used with different steps; use a new ID for a new transaction");
    } else if (needsTrace(request)) {
      request.responder.sendResponse(createTracedResponse(status, request));
    } else if (status.abort == null) {
      request.responder.sendCommitted(status.commitTimestamp, status.hotSlot);
    } else {
      request.responder.sendResponse(status.createResponse());
    }
  }

  /** The entry node adds its own stages, so a commit may be slow below the threshold here. */
  private boolean needsTrace(CommitRequestState request) {
    return request.commit.isTraced
        || (request.computeAgeMicros(context.getNowNanos()) * 1_000L
                >= context.environment.getSlowCommitLog().getThresholdNanos() / 4 * 3
            && context.homeTraceQuota.tryAcquire());
  }

  private Response createTracedResponse(StatusRecord status, CommitRequestState request) {
    int nodeId = context.environment.getNodeId();
    int ageMicros = request.computeAgeMicros(context.getNowNanos());
    var trace =
        new TraceBuilder()
            .addStage(TraceStage.Type.FORWARD_AND_HOME, nodeId, leadership.shard, ageMicros);
    if (request.startedCommit == null) {
      trace.addStage(TraceStage.Type.LOOKUP, nodeId, leadership.shard, ageMicros);
    } else {
      request.startedCommit.addStages(trace);
    }
    Response.Builder response = status.createResponse().toBuilder();
    response.getOutcomeBuilder().addAllTrace(trace.getStages());
    if (status.abort == null && status.hotSlot != Sharding.NO_SLOT) {
      response.setHotSlot(status.hotSlot);
    }
    return response.build();
  }

  /** Returns false if the request has been answered instead. */
  private boolean startCommit(StatusRecord status, CommitRequestState request) {
    // mutation transaction-fence-commit: replace condition with `request.started`
    if (request.started || leadership.redirectIfFenced(request.responder)) {
      return false;
    }
    if (!leadership.log.hasRecentMajorityContact()) {
      request.responder.sendNotLeader(-1);
      return false;
    }
    // mutation standby-fence-commit: replace condition with `false`
    if (leadership.state.maintenance.isFenced()) {
      leadership.sendRefusal(
          request.responder, RefusalCode.UNAVAILABLE, leadership.describeFence());
      return false;
    }
    try {
      StagedTransaction open = records.findOpenRecord(status);
      DiskShortage shortage = leadership.log.getDiskShortage();
      if (shortage != null
          && !shortage.permitsCommit(
              readSteps(request.commit),
              step -> open != null && open.findStep(step.getStepIndex()) != null)) {
        throw new InvalidRequestException(
            RefusalCode.DISK_FULL, shortage.describeShortage(leadership.shard));
      }
      // mutation size-repeated-step-digests: replace condition with `false`
      if (open != null && tryDigestRepeatedSteps(request, open)) {
        return false;
      }
      StepGroups steps = groupSteps(request, open);
      // mutation budget-staged-values: replace `open.getSizeBytes()` with `0`
      request.reservation =
          open == null
              ? null
              : StagedValueAdmission.reserveValues(leadership, steps, open.getSizeBytes());
      request.started = true;
      var commit =
          new Commit(
              leadership,
              records,
              validator,
              claims,
              resolver,
              commitContext,
              status,
              request,
              steps);
      request.startedCommit = commit;
      if (request.reservation != null) {
        runningCommits.add(commit);
      }
      records.startCommit(status, commit);
      return true;
    } catch (InvalidRequestException exception) {
      leadership.sendRefusal(
          request.responder, exception.getCode(), exception.toRefusal().getMessage());
      return false;
    }
  }

  /** Checks the request's steps against the staged ones, and returns them by shard. */
  private StepGroups groupSteps(CommitRequestState request, @Nullable StagedTransaction open) {
    List<StagedStep> stagedSteps = open == null ? List.of() : checkStagedSteps(request, open);
    var groups = new StepGroups(request.commit.getSteps(), request.stepCount);
    long sizeBytes = open == null ? 0 : open.getSizeBytes();
    int stagedCount = 0;
    for (StepReader step = readSteps(request.commit); step.next(); ) {
      int index = step.getStepIndex();
      int shard;
      if (stagedCount < stagedSteps.size()
          && stagedSteps.get(stagedCount).getStepIndex() == index) {
        shard = context.getShard(stagedSteps.get(stagedCount++).getKey().getPartition());
      } else if (step.getOperation() == Operation.STAGED) {
        throw new InvalidRequestException(
            RefusalCode.STEP_MISSING, Messages.createStepMissing(index).getRefusal().getMessage());
      } else {
        shard = getShard(step);
        // mutation envelope-transaction-limit: replace `getPlainValueLength` with `getValueLength`
        sizeBytes +=
            step.getKey().getLength() - EncodedKey.OVERHEAD_BYTES + step.getPlainValueLength();
        // mutation size-range-bounds: replace condition with `false`
        if (step.getType().hasRange()) {
          sizeBytes += Steps.getSizeBytes(step.decodeParameters());
        }
      }
      groups.setStep(index, step.getOffset(), shard);
    }
    Limits.checkLimit(
        "transaction size in bytes, staged steps included,",
        sizeBytes,
        Limits.MAX_TRANSACTION_BYTES);
    request.sizeBytes = sizeBytes;
    groups.sortSteps();
    return groups;
  }

  /**
   * Returns the staged steps in index order, or throws if the request omits one, or extends those
   * of another caller.
   */
  private List<StagedStep> checkStagedSteps(CommitRequestState request, StagedTransaction open) {
    List<StagedStep> stagedSteps = List.copyOf(open.getSteps());
    StepReader step = readSteps(request.commit);
    for (StagedStep staged : stagedSteps) {
      boolean found = false;
      while (!found && step.next()) {
        found = step.getStepIndex() == staged.getStepIndex();
      }
      // mutation transaction-stage-digest: replace condition with `!found`
      if (!found || !getDigest(request, step).equals(staged.getDigest())) {
        throw new InvalidRequestException(
            RefusalCode.STEP_MISSING,
            "steps[%d] must be the step that was staged at that index, inline or as its digest"
                .formatted(staged.getStepIndex()));
      }
    }
    // A gap remains only from an interrupted staging of an earlier release.
    // mutation transaction-commit-boundary: replace `step.followsNoBoundary()` with `false`
    if (step.next() && step.getStepIndex() == stagedSteps.size() && step.followsNoBoundary()) {
      throw new InvalidRequestException(
          RefusalCode.STEP_MISSING,
          "another handler staged %d steps, but this one has %d"
              .formatted(stagedSteps.size(), request.stepCount));
    }
    return stagedSteps;
  }

  public void getStatus(TransactionId id, int timeoutMillis, Responder responder) {
    long abortNanos = context.getDeadlineNanos(Math.min(STATUS_WAIT_MILLIS, timeoutMillis / 2));
    long deadlineNanos = context.getDeadlineNanos(timeoutMillis);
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
    long deadlineNanos = context.getDeadlineNanos(timeoutMillis);
    records.loadRecord(
        id,
        deadlineNanos,
        status ->
            records.abortUnlessFinal(
                status, Messages.createAbort(reason).build(), deadlineNanos, callback));
  }
}
