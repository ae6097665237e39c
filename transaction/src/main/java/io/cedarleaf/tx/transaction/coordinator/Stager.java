package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.MessageValues;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.proto.Stage;
import io.cedarleaf.tx.transaction.proto.StageBatch;
import io.cedarleaf.tx.transaction.proto.TransactionIdList;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.DigestComputation;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.StagedTransaction;
import io.cedarleaf.tx.transaction.state.StagingTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A home leader's handling of staging requests. It writes a request's intents first, and then lists
 * all of its steps in the OPEN record with one command. An intent that is not listed has no effect.
 */
public final class Stager {
  private static final int MAX_OPEN_RECORD_COUNT = 100_000;

  private final Leadership leadership;
  private final StatusTable records;

  public Stager(Leadership leadership, StatusTable records) {
    this.leadership = leadership;
    this.records = records;
  }

  public void stage(StageRequest request, int timeoutMillis, Responder responder) {
    long deadlineNanos = leadership.context.getDeadlineNanos(timeoutMillis);
    DigestComputation.computeDigests(
        leadership,
        Steps.listSteps(request),
        digests -> loadStatus(new Staging(request, digests, deadlineNanos, responder)));
  }

  private void loadStatus(Staging staging) {
    StageRequest request = staging.request;
    long deadlineNanos = staging.deadlineNanos;
    Runnable loadRecord =
        () ->
            records.loadRecord(
                request.getId(), deadlineNanos, status -> startStaging(status, staging));
    if (leadership.state.openRecords.get(request.getId()) != null
        && staging.findNewestTimestamp() <= leadership.timestampClient.getNewestTimestamp()) {
      loadRecord.run();
    } else {
      // The lifetime and the condition need the newest oracle timestamp, which on an idle shard may
      // be old.
      leadership.timestampClient.fetchTimestamp(
          () -> leadership.isActiveBefore(deadlineNanos), _ -> loadRecord.run());
    }
  }

  private void startStaging(StatusRecord status, Staging staging) {
    Response finalResponse = findFinalResponse(status);
    if (finalResponse != null) {
      staging.responder.sendResponse(finalResponse);
      return;
    }
    // mutation transaction-stage-overlap: replace `status.stagings.overlapsStaging(staging)` with
    // `false`
    if (status.isBusy() || (status.stagings != null && status.stagings.overlapsStaging(staging))) {
      records.waitForChange(
          status, staging.deadlineNanos, changed -> startStaging(changed, staging));
      return;
    }
    // mutation transaction-fence-staging: replace condition with `false`
    if (leadership.redirectIfFenced(staging.responder)) {
      return;
    }
    StagedTransaction open = records.findOpenRecord(status);
    try {
      selectNewSteps(open, staging);
      if (!staging.newSteps.isEmpty()) {
        checkConditions(open, staging);
        checkLimits(status, open, staging);
        staging.reservation =
            leadership.stagingAdmission.reserveSteps(
                staging.newSteps.size(), staging.computeNewKeyBytes(), /* heldBytes= */ 0);
      }
    } catch (InvalidRequestException exception) {
      leadership.sendRefusal(
          staging.responder, exception.getCode(), exception.toRefusal().getMessage());
      return;
    }
    staging.transactionDeadline =
        open != null ? open.getDeadline() : computeDeadline(staging.request);
    staging.transactionStartTimestamp =
        open != null
            ? open.getStartTimestamp()
            : leadership.encodeLifetimeStart(leadership.timestampClient.getNewestTimestamp());
    records.startStaging(status, staging);
    writeIntents(status, staging, staging.steps);
  }

  /** Returns null if the transaction can still take steps. */
  private @Nullable Response findFinalResponse(StatusRecord status) {
    if (status.isFinal()) {
      return status.createResponse();
    }
    return records.isExpired(status) ? Messages.EXPIRED : null;
  }

  /** Throws ID_REUSED if an index holds another step, or staging extends another caller's steps. */
  private static void selectNewSteps(@Nullable StagedTransaction open, Staging staging) {
    List<StagedStep> newSteps = new ArrayList<>(staging.steps.size());
    Set<Integer> boundaryIndexes = Set.copyOf(staging.request.getBoundaryIndexesList());
    // A step above the missing ones remains from an interrupted staging of an earlier release.
    boolean checksBoundaries =
        !boundaryIndexes.isEmpty() && open != null && open.findStep(staging.getLastIndex()) == null;
    boolean followsListedStep = false;
    for (StagedStep step : staging.steps) {
      StagedStep listed = open == null ? null : open.findStep(step.getStepIndex());
      // mutation transaction-stage-index: replace `!listed.getDigest().equals(step.getDigest())`
      // with `false`
      if (listed == null) {
        if (checksBoundaries
            && followsListedStep
            && !boundaryIndexes.contains(step.getStepIndex())) {
          throw new InvalidRequestException(
              RefusalCode.ID_REUSED,
              "another handler staged %d steps, but this one has %d"
                  .formatted(step.getStepIndex(), staging.getLastIndex() + 1));
        }
        newSteps.add(step);
        staging.additionBytes +=
            Steps.getSizeBytes(step.getStep()) + MessageValues.measureExpansion(step.getStep());
      } else if (!listed.getDigest().equals(step.getDigest())) {
        throw new InvalidRequestException(
            RefusalCode.ID_REUSED,
            "a different step is already staged at step index %d".formatted(step.getStepIndex()));
      }
      // mutation transaction-stage-boundary: replace `listed != null` with `false`
      followsListedStep = listed != null;
    }
    staging.newSteps = newSteps;
  }

  private void checkConditions(@Nullable StagedTransaction open, Staging staging) {
    long timestamp = staging.findNewestTimestamp();
    long oracleTimestamp = leadership.timestampClient.getNewestTimestamp();
    // mutation condition-unissued-stage: replace condition with `false`
    if (timestamp > oracleTimestamp) {
      throw InvalidRequestException.createInvalid(
          Messages.describeUnissuedTimestamp("version or snapshot", timestamp, oracleTimestamp));
    }
    // Only a step's shard knows whether an earlier step has registered the snapshot there.
    long snapshot = staging.findOldestSnapshot();
    if (snapshot < leadership.state.getHorizon()
        && (open == null || snapshot < open.getConditionSnapshot())) {
      leadership.context.countEvent(Event.SNAPSHOT_EXPIRED);
      throw new InvalidRequestException(
          RefusalCode.SNAPSHOT_EXPIRED, leadership.describeExpiry(snapshot));
    }
  }

  private void checkLimits(StatusRecord status, @Nullable StagedTransaction open, Staging staging) {
    long totalBytes =
        staging.additionBytes
            + (open == null ? 0 : open.getSizeBytes())
            + (status.stagings == null ? 0 : status.stagings.getSizeBytes());
    if (totalBytes > Limits.MAX_TRANSACTION_BYTES) {
      throw new InvalidRequestException(
          RefusalCode.LIMIT_EXCEEDED,
          "the staged steps would total %d bytes; the limit is %d"
              .formatted(totalBytes, Limits.MAX_TRANSACTION_BYTES));
    }
    if (open == null && leadership.state.openRecords.size() >= MAX_OPEN_RECORD_COUNT) {
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED,
          "shard %d has reached its limit of %d open transactions"
              .formatted(leadership.shard, MAX_OPEN_RECORD_COUNT));
    }
    DiskShortage shortage = leadership.log.getDiskShortage();
    if (shortage != null
        && !staging.newSteps.stream()
            .allMatch(s -> shortage.permitsStep(s.getStep().getOperation()))) {
      throw new InvalidRequestException(
          RefusalCode.DISK_FULL, shortage.describeShortage(leadership.shard));
    }
    if (leadership.state.openRecords.isFull()) {
      throw new InvalidRequestException(
          RefusalCode.OVERLOADED,
          "the open transactions of shard %d have reached their limit of %d bytes of keys"
              .formatted(leadership.shard, StagingTable.MAX_SERIALIZED_BYTES));
    }
  }

  private long computeDeadline(StageRequest request) {
    int lifetimeSeconds =
        request.getLifetimeSeconds() == 0
            ? Limits.DEFAULT_LIFETIME_SECONDS
            : request.getLifetimeSeconds();
    return leadership.timestampClient.estimateTimestamp()
        + Timestamps.toInterval(Timestamps.addMargin(Duration.ofSeconds(lifetimeSeconds)));
  }

  /** Includes the listed steps, because earlier releases listed a step before its intent. */
  private void writeIntents(StatusRecord status, Staging staging, List<StagedStep> steps) {
    Map<Integer, StageBatch.Builder> batches = new TreeMap<>();
    for (StagedStep step : steps) {
      int shard = leadership.context.getShard(step.getStep().getKey().getPartition());
      staging.shards.set(shard);
      staging.pendingShards.set(shard);
      batches
          .computeIfAbsent(
              shard,
              _ ->
                  StageBatch.newBuilder()
                      .setIsListed(staging.newSteps.isEmpty())
                      .setHomeReservedBytes(
                          staging.reservation == null ? 0 : staging.reservation.getSizeBytes()))
          .addStages(
              Stage.newBuilder()
                  .setId(staging.request.getId())
                  .setDeadline(staging.transactionDeadline)
                  .setConditionSnapshot(Steps.getConditionSnapshot(step.getStep()))
                  .setStep(step));
    }

    batches.forEach(
        (shard, batch) ->
            leadership.rpcClient.callSlots(
                leadership.context.shardMap,
                shard,
                Call.newBuilder().setStage(batch)::build,
                () ->
                    staging.pendingShards.get(shard)
                        && leadership.isActiveBefore(staging.deadlineNanos),
                reply -> receiveReply(status, staging, shard, reply),
                () -> {
                  staging.pendingShards.clear(shard);
                  writeIntents(
                      status, staging, batch.getStagesList().stream().map(Stage::getStep).toList());
                },
                staging.responder::sendStallNotice));
  }

  private void receiveReply(StatusRecord status, Staging staging, int shard, Reply reply) {
    // mutation transaction-stage-shard-refusal: replace condition with `false`
    if (reply.hasResponse()) {
      staging.refusal = reply.getResponse();
    }
    staging.pendingShards.clear(shard);
    // mutation transaction-stage-intents-first: replace condition with `true`
    if (staging.pendingShards.isEmpty()) {
      listSteps(status, staging);
    }
  }

  /** Frees the memory of large requests that wait for an unresponsive shard. */
  public void refuseStalledStagings() {
    for (StatusRecord status : records.copyRecords()) {
      if (status.stagings != null) {
        status.stagings.copyStagings().forEach(staging -> refuseIfStalled(status, staging));
      }
    }
  }

  private void refuseIfStalled(StatusRecord status, Staging staging) {
    if (staging.request.getSerializedSize() > NodeMemoryBudget.MAX_SMALL_BYTES
        && staging.pendingShards.stream().anyMatch(leadership.rpcClient::isUnresponsive)) {
      staging.refusal =
          Messages.createRefusal(
              RefusalCode.UNAVAILABLE,
              "other requests needed this one's memory while it was waiting for shards %s; stage the steps again"
                  .formatted(staging.pendingShards));
      staging.pendingShards.clear();
      listSteps(status, staging);
    }
  }

  private void listSteps(StatusRecord status, Staging staging) {
    if (staging.state != Staging.State.WRITING_INTENTS) {
      return;
    }
    Response finalResponse = findFinalResponse(status);
    Response refusal = staging.refusal;
    // mutation transaction-stage-waits: replace `status.isBusy()` with `false`
    if (finalResponse != null) {
      discardIntents(status, staging, finalResponse);
    } else if (status.isBusy()) {
      // A running commit has fixed its list of steps, and would leave these out.
      records.waitForChange(status, staging.deadlineNanos, changed -> listSteps(changed, staging));
    } else if (refusal != null || staging.newSteps.isEmpty()) {
      if (refusal != null) {
        staging.responder.fenceCall();
      }
      // A deposed leader must not answer for a transaction that has since finished.
      leadership.confirmLeadership(
          refusal == null ? staging::sendDigests : () -> staging.responder.sendResponse(refusal));
      records.finishStaging(status, staging);
    } else {
      proposeSteps(status, staging);
    }
  }

  /** The final record does not know of these intents, so their shards may not have heard of it. */
  private void discardIntents(StatusRecord status, Staging staging, Response response) {
    records.notifyShards(
        Call.newBuilder().setDropStagedIntents(staging.request.getId()).build(), staging.shards);
    staging.responder.sendResponse(response);
    records.finishStaging(status, staging);
  }

  private void proposeSteps(StatusRecord status, Staging staging) {
    OpenRecord.Builder addition =
        OpenRecord.newBuilder()
            .setId(staging.request.getId())
            .setDeadline(staging.transactionDeadline)
            .setStartTimestamp(staging.transactionStartTimestamp)
            .setSizeBytes(staging.additionBytes)
            .setConditionSnapshot(staging.findOldestSnapshot());
    for (StagedStep step : staging.newSteps) {
      // mutation client-resume-flag: replace `staging.request.getIndexInferred()` with `false`
      addition.addSteps(
          step.toBuilder()
              .clearStep()
              .setKey(step.getStep().getKey())
              .setIndexInferred(staging.request.getIndexInferred()));
    }
    staging.state = Staging.State.PROPOSED;
    records.proposeSteps(
        status,
        addition.build(),
        () -> {
          staging.newSteps.forEach(_ -> leadership.context.countEvent(Event.STEP_STAGED));
          staging.sendDigests();
          records.finishStaging(status, staging);
        },
        () -> discardIntents(status, staging, Messages.EXPIRED));
  }

  /** Answers with those of ids whose staged intents no record lists, and none is about to list. */
  public void findOrphanedIntents(List<TransactionId> ids, Responder responder) {
    if (ids.stream().noneMatch(this::isOrphaned)) {
      responder.sendDone();
      return;
    }
    // A deposed leader does not know of its successor's records.
    // mutation transaction-orphan-confirmation: replace `leadership.confirmLeadership` with
    // `leadership.context.deferTask`
    leadership.confirmLeadership(
        () ->
            responder.sendReply(
                Reply.newBuilder()
                    .setOrphanedIds(
                        TransactionIdList.newBuilder()
                            .addAllIds(ids.stream().filter(this::isOrphaned).toList()))));
  }

  private boolean isOrphaned(TransactionId id) {
    StatusRecord status = records.findRecord(id.getHigh(), id.getLow());
    // mutation transaction-orphan-running-request: replace `(status == null || status.stagings ==
    // null)` with `true`
    // mutation transaction-sweep-final: replace `leadership.state.openRecords.get(id) == null` with
    // `true`
    return leadership.state.openRecords.get(id) == null
        && (status == null || status.stagings == null);
  }
}
