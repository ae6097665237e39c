package io.cedarleaf.tx.client;

import com.google.common.collect.Lists;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Where a resumed transaction continues, and the checks that keep a retry from repeating steps. */
final class ResumePoint {
  private final String id;
  private final List<StagedStep> stagedSteps;
  private final int stepCount;
  private final boolean inferred;

  /** The count of restored steps, and the step count at each call of stage. */
  private final NavigableSet<Integer> submittedCounts = new TreeSet<>();

  /** Throws STEP_MISSING if the staged steps have a gap, or are fewer than requestedCount. */
  ResumePoint(TransactionId id, List<StagedStep> stagedSteps, OptionalInt requestedCount) {
    this.id = TransactionIds.formatId(id);
    this.stagedSteps = stagedSteps;
    inferred = requestedCount.isEmpty();
    stepCount = requestedCount.orElse(Math.max(1, stagedSteps.size()));
    submittedCounts.add(stepCount);
    int index = 0;
    while (index < stagedSteps.size()
        && stagedSteps.get(index).getStepIndex() == index
        && stagedSteps.get(index).hasStep()) {
      index++;
    }
    // mutation client-resume-gap: replace condition with `index < stepCount`
    if (index < Math.max(stepCount, stagedSteps.size())) {
      throw new InvalidRequestException(
          RefusalCode.STEP_MISSING,
          "transaction %s has no staged step at index %d".formatted(this.id, index));
    }
  }

  List<StagedStep> getRestoredSteps() {
    return stagedSteps.subList(0, stepCount);
  }

  /** Returns whether the caller gave no step count. */
  boolean isInferred() {
    return inferred;
  }

  /** Returns null if steps, which begin with the restored ones, are safe to stage. */
  @Nullable RuntimeException findStageError(List<Step> steps) {
    RuntimeException repeatError = findRepeatError(steps, RefusalCode.ID_REUSED);
    // mutation client-resume-stage: replace `null` with `null && !inferred`
    if (repeatError != null) {
      return repeatError;
    }
    submittedCounts.add(steps.size());
    return null;
  }

  /** Returns the boundary_indexes of a request, which needs none if it has only one step. */
  Set<Integer> getBoundaryIndexes(int firstIndex, int requestStepCount) {
    return requestStepCount <= 1
        ? Set.of()
        : submittedCounts.subSet(firstIndex, firstIndex + requestStepCount);
  }

  /** Returns null if steps are safe to commit. */
  @Nullable RuntimeException findCommitError(List<Step> steps) {
    // mutation client-resume-commit: replace `return` with `return inferred ? null :`
    return findRepeatError(steps, RefusalCode.STEP_MISSING);
  }

  /** Returns null unless steps may repeat an earlier handler's writes, or add to that handler's. */
  private @Nullable RuntimeException findRepeatError(List<Step> steps, RefusalCode code) {
    // A retry may write other keys and values than its first attempt, so no comparison excludes it.
    if (inferred && !getNewWrites(steps).isEmpty() && !getInferredWrites().isEmpty()) {
      return createAmbiguityException();
    }
    // A repeat of the handler that staged these steps would have staged after the last of them too.
    // mutation client-resume-extension: replace condition with `false`
    if (submittedCounts.last() < stagedSteps.size()
        && steps.size() > stagedSteps.size()
        && Lists.transform(steps.subList(0, stagedSteps.size()), VersionScope::removeClusterId)
            .equals(Lists.transform(stagedSteps, StagedStep::getStep))) {
      return new InvalidRequestException(
          code,
          "an earlier handler of transaction %s staged %d steps, but this one has %d"
              .formatted(id, stagedSteps.size(), steps.size()));
    }
    return null;
  }

  private List<Step> getNewWrites(List<Step> steps) {
    return steps.stream().skip(stepCount).filter(WriteOverlay::isWrite).toList();
  }

  private List<StagedStep> getInferredWrites() {
    return stagedSteps.stream()
        .filter(staged -> staged.getIndexInferred() && WriteOverlay.isWrite(staged.getStep()))
        .toList();
  }

  private AmbiguousResumeException createAmbiguityException() {
    return new AmbiguousResumeException(
        ("an earlier resume of transaction %s staged a write at index %d, which the new writes may repeat;"
                + " call resume(id, stepCount) with the getStagedStepCount() of the stage call that they follow")
            .formatted(id, getInferredWrites().get(0).getStepIndex()));
  }
}
