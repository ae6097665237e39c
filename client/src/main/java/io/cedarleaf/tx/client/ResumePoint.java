package io.cedarleaf.tx.client;

import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where a resumed transaction continues, and the checks that keep a retry from repeating steps. */
final class ResumePoint {
  private final String id;
  private final List<StagedStep> stagedSteps;

  /** The count of staged steps before the first missing one. */
  private final int contiguousCount;

  private final int stepCount;
  private final boolean inferred;
  private boolean stageRefused;

  /** Throws STEP_MISSING unless the first requestedCount steps, by default all, are staged. */
  ResumePoint(TransactionId id, List<StagedStep> stagedSteps, OptionalInt requestedCount) {
    this.id = TransactionIds.formatId(id);
    this.stagedSteps = stagedSteps;
    inferred = requestedCount.isEmpty();
    stepCount = requestedCount.orElse(Math.max(1, stagedSteps.size()));
    int index = 0;
    while (index < stagedSteps.size()
        && stagedSteps.get(index).getStepIndex() == index
        && stagedSteps.get(index).hasStep()) {
      index++;
    }
    contiguousCount = index;
    if (contiguousCount < stepCount) {
      throw new InvalidRequestException(
          RefusalCode.STEP_MISSING,
          "transaction %s has no staged step at index %d".formatted(this.id, contiguousCount));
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
    // A retry may write other keys and values than its first attempt, so no comparison excludes it.
    if (inferred && !getNewWrites(steps).isEmpty() && !getInferredWrites().isEmpty()) {
      stageRefused = true;
      return createAmbiguityException();
    }
    // Filling the gap of a longer, interrupted attempt would make a mix of both look complete.
    int lastIndex = stagedSteps.get(stagedSteps.size() - 1).getStepIndex();
    if (steps.size() > contiguousCount && steps.size() <= lastIndex) {
      return new InvalidRequestException(
          RefusalCode.ID_REUSED,
          "an interrupted attempt of transaction %s staged a step at index %d, but this one has only %d steps"
              .formatted(id, lastIndex, steps.size()));
    }
    return null;
  }

  /**
   * Returns null if steps are safe to commit. Code that only commits has staged nothing that it
   * could repeat. This check is for code that falls back to a commit after its stage call failed.
   */
  @Nullable RuntimeException findCommitError(List<Step> steps) {
    Set<String> partitions =
        getInferredWrites().stream()
            .map(staged -> staged.getStep().getKey().getPartition())
            .collect(Collectors.toSet());
    boolean overlaps =
        getNewWrites(steps).stream()
            .anyMatch(step -> partitions.contains(step.getKey().getPartition()));
    return stageRefused || (inferred && overlaps) ? createAmbiguityException() : null;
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
