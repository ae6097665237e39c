package io.cedarleaf.tx.workload.history;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The stage calls of one transaction, and the inspections that listed its staged steps. */
final class StagedSteps {
  private record AcknowledgedStep(int stepIndex, Step step, ByteString digest, Call call) {}

  private final Map<Integer, AcknowledgedStep> acknowledgedSteps = new TreeMap<>();
  private final List<Call> stageCalls = new ArrayList<>(1);
  private final Map<ByteString, Step> stepsByDigest = new HashMap<>(2);
  private final List<Call> inspections = new ArrayList<>(0);

  void addCall(Call call, Findings findings) {
    if (call.request().hasInspect()) {
      inspections.add(call);
      return;
    }
    stageCalls.add(call);
    if (!call.response().hasDigest()) {
      return;
    }
    List<Step> steps = listSteps(call);
    ByteString digests = call.response().getDigest();
    int digestBytes = digests.size() / steps.size();
    for (int offset = 0; offset < steps.size(); offset++) {
      int stepIndex = call.request().getStage().getStepIndex() + offset;
      Step step = steps.get(offset);
      ByteString digest = digests.substring(offset * digestBytes, (offset + 1) * digestBytes);
      stepsByDigest.put(digest, step);
      AcknowledgedStep earlier =
          acknowledgedSteps.putIfAbsent(
              stepIndex, new AcknowledgedStep(stepIndex, step, digest, call));
      if (earlier != null && !earlier.step.equals(step)) {
        findings.reportViolation(
            Anomaly.WRONG_DEDUPLICATION, "two steps were staged at one index", earlier.call, call);
      }
    }
  }

  private static List<Step> listSteps(Call stage) {
    return Steps.listSteps(stage.request().getStage());
  }

  /** Returns the step that the call stages at stepIndex, if it has one. */
  private static Stream<Step> findStep(Call stage, int stepIndex) {
    int offset = stepIndex - stage.request().getStage().getStepIndex();
    return offset < 0 ? Stream.empty() : listSteps(stage).stream().skip(offset).limit(1);
  }

  /** Returns whether a commit step or a stage call has a snapshot, and was never acknowledged. */
  boolean hasUnregisteredCondition(Stream<Step> commitSteps) {
    List<Step> acknowledged =
        acknowledgedSteps.values().stream().map(AcknowledgedStep::step).toList();
    Stream<Step> failedSteps =
        stageCalls.stream()
            .filter(call -> !call.response().hasDigest())
            .flatMap(call -> listSteps(call).stream());
    return Stream.concat(commitSteps, failedSteps)
        .anyMatch(step -> hasSnapshot(step) && !acknowledged.contains(step));
  }

  private static boolean hasSnapshot(Step step) {
    return Steps.getConditionSnapshot(step) != Steps.NO_SNAPSHOT;
  }

  /** Checks that each inspection lists the steps that were acknowledged before it started. */
  void checkInspections(RealTimeOrder order, Findings findings) {
    for (Call inspection : inspections) {
      List<StagedStep> listed = inspection.response().getOutcome().getStagedStepsList();
      for (AcknowledgedStep acknowledged : acknowledgedSteps.values()) {
        if (order.isBefore(acknowledged.call.endNanos(), inspection.startNanos())
            && listed.stream().noneMatch(step -> isResultOf(step, acknowledged))) {
          findings.reportViolation(
              Anomaly.MISSING_WRITE,
              "an inspection omitted a staged step",
              acknowledged.call,
              inspection);
        }
      }
      for (StagedStep step : listed) {
        if (step.hasStep()) {
          stepsByDigest.putIfAbsent(step.getDigest(), step.getStep());
        }
      }
      if (inspection.request().getInspect().getIncludeSteps()) {
        checkAtomicity(inspection, findings);
      }
    }
  }

  /**
   * Checks that each listed step has its content, and comes from a request that is listed whole.
   */
  private void checkAtomicity(Call inspection, Findings findings) {
    Map<Integer, Step> listed = new TreeMap<>();
    for (StagedStep step : inspection.response().getOutcome().getStagedStepsList()) {
      if (!step.hasStep()) {
        findings.reportViolation(
            Anomaly.MISSING_WRITE, "an inspection listed a step without its content", inspection);
      }
      listed.put(step.getStepIndex(), step.getStep());
    }
    listed.forEach(
        (stepIndex, step) -> {
          List<Call> sources =
              stageCalls.stream()
                  .filter(call -> findStep(call, stepIndex).anyMatch(step::equals))
                  .toList();
          if (!sources.isEmpty()
              && sources.stream().noneMatch(call -> isAppliedWhole(call, listed))) {
            findings.reportViolation(
                Anomaly.MISSING_WRITE,
                "a staging request applied in part, or although it was refused",
                sources.getFirst(),
                inspection);
          }
        });
  }

  private static boolean isAppliedWhole(Call stage, Map<Integer, Step> listed) {
    List<Step> steps = listSteps(stage);
    int firstIndex = stage.request().getStage().getStepIndex();
    // Any other refusal may follow an unanswered send.
    return stage.response().getRefusal().getCode() != RefusalCode.ID_REUSED
        && IntStream.range(0, steps.size())
            .allMatch(offset -> Objects.equals(steps.get(offset), listed.get(firstIndex + offset)));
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
    return acknowledgedSteps.values().stream()
        .allMatch(
            staged ->
                staged.stepIndex < steps.size() && steps.get(staged.stepIndex).equals(staged.step));
  }

  private Step findContent(int index, Step reference) {
    Step known = stepsByDigest.get(reference.getDigest());
    if (known != null) {
      return known;
    }
    // Requests that were neither acknowledged nor refused may have taken effect.
    List<Step> candidates =
        stageCalls.stream()
            .filter(call -> !call.response().hasDigest() && !call.response().hasRefusal())
            .flatMap(call -> findStep(call, index))
            .distinct()
            .toList();
    return candidates.size() == 1 && !acknowledgedSteps.containsKey(index)
        ? candidates.getFirst()
        : reference;
  }

  private static boolean isResultOf(StagedStep step, AcknowledgedStep acknowledged) {
    return step.getStepIndex() == acknowledged.stepIndex
        && step.getDigest().equals(acknowledged.digest)
        && (!step.hasStep() || step.getStep().equals(acknowledged.step));
  }
}
