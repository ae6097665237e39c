package io.cedarleaf.tx.workload.history;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The stage calls of one transaction, and the inspections that listed its staged steps. */
final class StagedSteps {
  private final Map<Integer, Call> acknowledgedCalls = new TreeMap<>();

  /** Requests that were neither acknowledged nor refused, and so may have taken effect. */
  private final List<StageRequest> indeterminateRequests = new ArrayList<>(0);

  private final Map<ByteString, Step> stepsByDigest = new HashMap<>(2);
  private final List<Call> inspections = new ArrayList<>(0);

  /** The steps with a snapshot whose stage call returned no digest. */
  private final List<Step> failedConditions = new ArrayList<>(0);

  void addCall(Call call, Findings findings) {
    StageRequest request = call.request().getStage();
    if (call.request().hasInspect()) {
      inspections.add(call);
    } else if (call.response().hasDigest()) {
      stepsByDigest.put(call.response().getDigest(), request.getStep());
      Call earlier = acknowledgedCalls.putIfAbsent(request.getStepIndex(), call);
      if (earlier != null && !earlier.request().getStage().getStep().equals(request.getStep())) {
        findings.reportViolation(
            Anomaly.WRONG_DEDUPLICATION, "two steps were staged at one index", earlier, call);
      }
    } else {
      if (hasSnapshot(request.getStep())) {
        failedConditions.add(request.getStep());
      }
      if (!call.response().hasRefusal()) {
        indeterminateRequests.add(request);
      }
    }
  }

  /** Returns whether a commit step or a stage call has a snapshot, and was never acknowledged. */
  boolean hasUnregisteredCondition(Stream<Step> commitSteps) {
    List<Step> acknowledged =
        acknowledgedCalls.values().stream()
            .map(call -> call.request().getStage().getStep())
            .toList();
    return Stream.concat(commitSteps, failedConditions.stream())
        .anyMatch(step -> hasSnapshot(step) && !acknowledged.contains(step));
  }

  private static boolean hasSnapshot(Step step) {
    return Steps.getConditionSnapshot(step) != Steps.NO_SNAPSHOT;
  }

  /** Checks that each inspection lists the steps that were acknowledged before it started. */
  void checkInspections(RealTimeOrder order, Findings findings) {
    for (Call inspection : inspections) {
      List<StagedStep> listed = inspection.response().getOutcome().getStagedStepsList();
      for (Call stage : acknowledgedCalls.values()) {
        if (order.isBefore(stage.endNanos(), inspection.startNanos())
            && listed.stream().noneMatch(step -> isResultOf(step, stage))) {
          findings.reportViolation(
              Anomaly.MISSING_WRITE, "an inspection omitted a staged step", stage, inspection);
        }
      }
      for (StagedStep step : listed) {
        if (step.hasStep()) {
          stepsByDigest.putIfAbsent(step.getDigest(), step.getStep());
        }
      }
    }
  }

  /** Replaces each STAGED step whose content the history determines. */
  List<Step> substituteSteps(List<Step> steps) {
    List<Step> result = new ArrayList<>(steps);
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).getOperation() == Operation.STAGED) {
        result.set(index, findContent(index, steps.get(index)));
      }
    }
    return result;
  }

  /** Returns true if body, after substitution, has every acknowledged step at its index. */
  boolean permitsCommit(TransactionTrace.Body body) {
    List<Step> steps = body.getSteps();
    return acknowledgedCalls.values().stream()
        .map(call -> call.request().getStage())
        .allMatch(
            stage ->
                stage.getStepIndex() < steps.size()
                    && steps.get(stage.getStepIndex()).equals(stage.getStep()));
  }

  private Step findContent(int index, Step reference) {
    Step known = stepsByDigest.get(reference.getDigest());
    if (known != null) {
      return known;
    }
    List<Step> candidates =
        indeterminateRequests.stream()
            .filter(request -> request.getStepIndex() == index)
            .map(StageRequest::getStep)
            .distinct()
            .toList();
    return candidates.size() == 1 && !acknowledgedCalls.containsKey(index)
        ? candidates.getFirst()
        : reference;
  }

  private static boolean isResultOf(StagedStep step, Call stage) {
    StageRequest request = stage.request().getStage();
    return step.getStepIndex() == request.getStepIndex()
        && step.getDigest().equals(stage.response().getDigest())
        && (!step.hasStep() || step.getStep().equals(request.getStep()));
  }
}
