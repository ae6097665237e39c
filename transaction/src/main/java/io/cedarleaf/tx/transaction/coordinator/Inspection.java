package io.cedarleaf.tx.transaction.coordinator;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.MessageValues;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.StagedStepQuery;
import io.cedarleaf.tx.transaction.rpc.CallReservations;
import io.cedarleaf.tx.transaction.rpc.Responder;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.StagedTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One inspection at its home leader. It reports a status record and changes nothing. */
public final class Inspection {
  /** A larger outcome omits the keys that its steps repeat, so that it fits in a message. */
  private static final int MAX_OUTCOME_BYTES = Limits.MAX_MESSAGE_BYTES - (1 << 20);

  private final Leadership leadership;
  private final StatusTable records;
  private final InspectRequest request;
  private final long deadlineNanos;
  private final Responder responder;
  private final Map<Integer, Step> contentByIndex = new HashMap<>();
  private int pendingReplyCount;

  public Inspection(
      Leadership leadership,
      StatusTable records,
      InspectRequest request,
      int timeoutMillis,
      Responder responder) {
    this.leadership = leadership;
    this.records = records;
    this.request = request;
    this.deadlineNanos = leadership.context.getDeadlineNanos(timeoutMillis);
    this.responder = responder;
  }

  public void start() {
    loadOpenRecord(
        open -> {
          List<StagedStep> steps = List.copyOf(open.getSteps());
          CallReservations reservations = leadership.rpcClient.messenger.callReservations;
          NodeMemoryBudget budget = leadership.context.environment.getMemoryBudget();
          // mutation budget-inspections: replace `open.getSizeBytes()` with `0`
          long chargeBytes = budget.estimateCharge(open.getSizeBytes());
          if (!request.getIncludeSteps()) {
            sendSteps(steps);
          } else if (reservations.isHeld(responder)) {
            // The reply to an earlier send of this call answers this one too.
          } else if (reservations.tryReserve(responder, Use.LOADS, chargeBytes, deadlineNanos)) {
            loadContent(steps);
          } else {
            String message = budget.describeShortage("the steps");
            responder.sendResponse(Messages.createRefusal(RefusalCode.OVERLOADED, message));
          }
        });
  }

  /** Answers the request, unless the record is OPEN. */
  private void loadOpenRecord(Consumer<StagedTransaction> action) {
    Consumer<StatusRecord> reportRecord =
        status -> {
          StagedTransaction open = records.findOpenRecord(status);
          if (status.isFinal()) {
            responder.sendResponse(status.createResponse());
          } else if (records.isExpired(status)) {
            responder.sendResponse(Messages.EXPIRED);
          } else if (open == null) {
            responder.sendResponse(
                Messages.createResponse(
                    Outcome.newBuilder().setStatus(TransactionStatus.NOT_FOUND)));
          } else {
            action.accept(open);
          }
        };
    leadership.confirmLeadership(
        () -> records.loadRecord(request.getId(), deadlineNanos, reportRecord));
  }

  private void loadContent(List<StagedStep> steps) {
    Map<Integer, StagedStepQuery.Builder> queries = new TreeMap<>();
    for (StagedStep step : steps) {
      queries
          .computeIfAbsent(
              leadership.context.getShard(step.getKey().getPartition()),
              _ -> StagedStepQuery.newBuilder().setId(request.getId()))
          .putDigestsByIndex(step.getStepIndex(), step.getDigest());
    }
    pendingReplyCount = queries.size();
    queries.forEach(
        (shard, query) ->
            leadership.rpcClient.callSlots(
                leadership.context.shardMap,
                shard,
                Call.newBuilder().setGetStagedSteps(query)::build,
                () -> pendingReplyCount > 0 && leadership.isActiveBefore(deadlineNanos),
                reply -> receiveContent(steps, reply.getResponse()),
                this::requestResend,
                responder::sendStallNotice));
  }

  private void requestResend() {
    pendingReplyCount = 0;
    responder.sendNotLeader(-1);
  }

  private void receiveContent(List<StagedStep> steps, Response content) {
    if (content.hasRefusal()) {
      pendingReplyCount = 0;
      responder.sendResponse(content);
      return;
    }
    content
        .getOutcome()
        .getStagedStepsList()
        .forEach(found -> contentByIndex.put(found.getStepIndex(), found.getStep()));
    if (--pendingReplyCount > 0) {
      return;
    }
    if (steps.stream().allMatch(step -> contentByIndex.containsKey(step.getStepIndex()))) {
      sendSteps(steps);
    } else {
      // Shards drop the content once the record is final, which may have happened meanwhile.
      // mutation transaction-inspect-reload: replace statement with `sendSteps(steps);`
      loadOpenRecord(_ -> sendSteps(steps));
    }
  }

  private void sendSteps(List<StagedStep> steps) {
    Outcome.Builder outcome = Outcome.newBuilder().setStatus(TransactionStatus.OPEN);
    for (StagedStep step : steps) {
      Step content = contentByIndex.get(step.getStepIndex());
      outcome.addStagedSteps(content == null ? step : step.toBuilder().setStep(content).build());
    }
    Outcome whole = outcome.build();
    if (whole.getSerializedSize() + MessageValues.measureExpansion(whole) > MAX_OUTCOME_BYTES) {
      outcome.getStagedStepsBuilderList().stream()
          .filter(StagedStep.Builder::hasStep)
          .forEach(StagedStep.Builder::clearKey);
    }
    responder.sendResponse(Messages.createResponse(outcome));
  }
}
