package io.cedarleaf.tx.transaction.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.proto.Stage;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** A home leader's handling of OPEN records: staging and inspection. */
public final class Stager {
  private static final int MAX_OPEN_RECORD_COUNT = 100_000;
  private static final long MAX_OPEN_BYTES = 48 << 20;
  private static final long MEASUREMENT_INTERVAL_MILLIS = 1_000;

  private final Leadership leadership;
  private final StatusTable records;

  /** The size of the OPEN records when last measured, plus the steps added since. */
  private long openBytes;

  private long nextMeasurementNanos;

  public Stager(Leadership leadership, StatusTable records) {
    this.leadership = leadership;
    this.records = records;
    this.nextMeasurementNanos = leadership.context.getNowNanos();
  }

  private record StageCall(
      StageRequest request, StagedStep step, long deadlineNanos, Responder responder) {
    long getConditionSnapshot() {
      return Steps.getConditionSnapshot(request.getStep());
    }
  }

  public void stage(StageRequest request, int timeoutMillis, Responder responder) {
    StagedStep step =
        StagedStep.newBuilder()
            .setStepIndex(request.getStepIndex())
            .setDigest(leadership.context.digester.computeDigest(request.getStep()))
            .setKey(request.getStep().getKey())
            .setIndexInferred(request.getIndexInferred())
            .build();
    var call =
        new StageCall(request, step, leadership.context.getDeadlineNanos(timeoutMillis), responder);
    Runnable loadRecord =
        () ->
            records.loadRecord(
                request.getId(), call.deadlineNanos, status -> addToRecord(status, call));
    if (leadership.state.openRecords.get(request.getId()) != null
        && Steps.getConditionTimestamp(request.getStep()) <= leadership.ticks.getNewestTick()) {
      loadRecord.run();
    } else {
      // The lifetime and the condition need the newest tick, which on an idle shard may be old.
      leadership.ticks.fetchTick(
          () -> leadership.isActiveBefore(call.deadlineNanos), _ -> loadRecord.run());
    }
  }

  /** Lists the step in the OPEN record, and only then writes its intent. */
  private void addToRecord(StatusRecord status, StageCall call) {
    if (status.isFinal()) {
      call.responder.sendResponse(status.createResponse());
      return;
    }
    if (records.isExpired(status)) {
      call.responder.sendResponse(Messages.EXPIRED);
      return;
    }
    int stepIndex = call.step.getStepIndex();
    if (status.isBusy()
        || status.proposedSteps.stream()
            .anyMatch(proposed -> proposed.getSteps(0).getStepIndex() == stepIndex)) {
      // A running commit has fixed its list of steps, and would leave this one out.
      records.waitForChange(status, call.deadlineNanos, changed -> addToRecord(changed, call));
      return;
    }
    OpenRecord open =
        requireNonNullElse(records.findOpenRecord(status), OpenRecord.getDefaultInstance());
    for (StagedStep existing : open.getStepsList()) {
      if (existing.getStepIndex() == stepIndex) {
        repeatStep(existing, open, call);
        return;
      }
    }
    if (refuseCondition(open, call)) {
      return;
    }
    int sizeBytes = Steps.getSizeBytes(call.request.getStep());
    long totalBytes =
        open.getSizeBytes()
            + sizeBytes
            + status.proposedSteps.stream().mapToLong(OpenRecord::getSizeBytes).sum();
    if (totalBytes > Limits.MAX_TRANSACTION_BYTES) {
      leadership.sendRefusal(
          call.responder,
          RefusalCode.LIMIT_EXCEEDED,
          "the staged steps would total %d bytes; the limit is %d"
              .formatted(totalBytes, Limits.MAX_TRANSACTION_BYTES));
    } else if (!open.hasId() && leadership.state.openRecords.size() >= MAX_OPEN_RECORD_COUNT) {
      leadership.sendRefusal(
          call.responder,
          RefusalCode.OVERLOADED,
          "shard %d has reached its limit of %d open transactions"
              .formatted(leadership.shard, MAX_OPEN_RECORD_COUNT));
    } else if (isOpenMemoryFull()) {
      leadership.sendRefusal(
          call.responder,
          RefusalCode.OVERLOADED,
          "the open transactions of shard %d have reached their limit of %d bytes of keys"
              .formatted(leadership.shard, MAX_OPEN_BYTES));
    } else {
      proposeStep(status, call, sizeBytes);
    }
  }

  /** Refuses a condition that cannot be checked before it takes an index of the OPEN record. */
  private boolean refuseCondition(OpenRecord open, StageCall call) {
    long timestamp = Steps.getConditionTimestamp(call.request.getStep());
    long tick = leadership.ticks.getNewestTick();
    if (timestamp > tick) {
      leadership.sendRefusal(
          call.responder,
          RefusalCode.INVALID_ARGUMENT,
          Messages.describeUnissuedTimestamp("version or snapshot", timestamp, tick));
      return true;
    }
    long snapshot = call.getConditionSnapshot();
    if (snapshot >= leadership.state.getHorizon() || mayBeRegistered(open, call)) {
      return false;
    }
    leadership.context.countEvent(Event.SNAPSHOT_EXPIRED);
    leadership.sendRefusal(
        call.responder, RefusalCode.SNAPSHOT_EXPIRED, leadership.describeExpiry(snapshot));
    return true;
  }

  /** Returns whether an earlier step may have registered the snapshot on the step's shard. */
  private boolean mayBeRegistered(OpenRecord open, StageCall call) {
    int shard = getShard(call.step);
    return call.getConditionSnapshot() >= open.getConditionSnapshot()
        && open.getStepsList().stream().anyMatch(step -> getShard(step) == shard);
  }

  private int getShard(StagedStep step) {
    return leadership.context.getShard(step.getKey().getPartition());
  }

  private boolean isOpenMemoryFull() {
    if (leadership.context.hasPassed(nextMeasurementNanos)) {
      nextMeasurementNanos = leadership.context.getDeadlineNanos(MEASUREMENT_INTERVAL_MILLIS);
      openBytes = leadership.state.openRecords.getSerializedBytes();
    }
    return openBytes >= MAX_OPEN_BYTES;
  }

  private void repeatStep(StagedStep existing, OpenRecord open, StageCall call) {
    if (existing.getDigest().equals(call.step.getDigest())) {
      // A deposed leader must not acknowledge a step of a transaction that has since finished.
      leadership.confirmLeadership(() -> writeIntent(open.getDeadline(), call));
    } else {
      leadership.sendRefusal(
          call.responder,
          RefusalCode.ID_REUSED,
          "a different step is already staged at step index %d".formatted(existing.getStepIndex()));
    }
  }

  private void proposeStep(StatusRecord status, StageCall call, int sizeBytes) {
    int lifetimeSeconds = call.request.getLifetimeSeconds();
    Duration lifetime =
        Duration.ofSeconds(
            lifetimeSeconds == 0 ? Limits.DEFAULT_LIFETIME_SECONDS : lifetimeSeconds);
    OpenRecord addition =
        OpenRecord.newBuilder()
            .setId(status.createId())
            .setDeadline(
                leadership.ticks.getNewestTick()
                    + Timestamps.toInterval(Timestamps.addMargin(lifetime)))
            .addSteps(call.step)
            .setSizeBytes(sizeBytes)
            .setConditionSnapshot(call.getConditionSnapshot())
            .build();
    records.proposeStep(
        status,
        addition,
        () -> {
          leadership.context.countEvent(Event.STEP_STAGED);
          writeIntent(requireNonNull(records.findOpenRecord(status)).getDeadline(), call);
        },
        () -> call.responder.sendResponse(Messages.EXPIRED));
  }

  private void writeIntent(long deadline, StageCall call) {
    Stage.Builder stage =
        Stage.newBuilder()
            .setId(call.request.getId())
            .setDeadline(deadline)
            .setConditionSnapshot(call.getConditionSnapshot())
            .setStep(call.step.toBuilder().clearKey().setStep(call.request.getStep()));
    leadership.router.call(
        getShard(call.step),
        Call.newBuilder().setStage(stage).build(),
        () -> leadership.isActiveBefore(call.deadlineNanos),
        reply -> {
          if (reply.hasFailure()) {
            records.loadRecord(
                call.request.getId(),
                call.deadlineNanos,
                status ->
                    records.abortUnlessFinal(
                        status,
                        reply.getFailure(),
                        call.deadlineNanos,
                        call.responder::sendResponse));
          } else {
            call.responder.sendResponse(
                Response.newBuilder().setDigest(call.step.getDigest()).build());
          }
        });
  }

  public void inspect(InspectRequest request, int timeoutMillis, Responder responder) {
    long deadlineNanos = leadership.context.getDeadlineNanos(timeoutMillis);
    leadership.confirmLeadership(
        () ->
            records.loadRecord(
                request.getId(),
                deadlineNanos,
                status -> {
                  if (status.isFinal()) {
                    responder.sendResponse(status.createResponse());
                  } else if (records.isExpired(status)) {
                    responder.sendResponse(Messages.EXPIRED);
                  } else {
                    describeRecord(status, request.getIncludeSteps(), deadlineNanos, responder);
                  }
                }));
  }

  private void describeRecord(
      StatusRecord status, boolean includeSteps, long deadlineNanos, Responder responder) {
    OpenRecord open = records.findOpenRecord(status);
    if (open == null) {
      responder.sendResponse(
          Messages.createResponse(Outcome.newBuilder().setStatus(TransactionStatus.NOT_FOUND)));
      return;
    }
    SortedMap<Integer, StagedStep> steps = new TreeMap<>();
    Set<Integer> shards = new TreeSet<>();
    for (StagedStep step : open.getStepsList()) {
      steps.put(step.getStepIndex(), step);
      shards.add(getShard(step));
    }
    Runnable sendSteps =
        () ->
            responder.sendResponse(
                Messages.createResponse(
                    Outcome.newBuilder()
                        .setStatus(TransactionStatus.OPEN)
                        .addAllStagedSteps(steps.values())));
    if (!includeSteps) {
      sendSteps.run();
      return;
    }
    for (int shard : List.copyOf(shards)) {
      leadership.router.call(
          shard,
          Call.newBuilder().setGetStagedSteps(status.createId()).build(),
          () -> leadership.isActiveBefore(deadlineNanos),
          reply -> {
            for (StagedStep found : reply.getResponse().getOutcome().getStagedStepsList()) {
              steps.computeIfPresent(
                  found.getStepIndex(),
                  (_, step) -> step.toBuilder().setStep(found.getStep()).build());
            }
            shards.remove(shard);
            if (shards.isEmpty()) {
              sendSteps.run();
            }
          });
    }
  }
}
