package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.StepType.DiskEffect;
import io.cedarleaf.tx.api.proto.Operation;
import java.util.function.Predicate;

/**
 * A voter of a shard whose disk is nearly full, and the writes that the shard still accepts.
 *
 * @param isExhausted the disk has no room even for deletions
 */
public record DiskShortage(int nodeId, boolean isExhausted) {
  /** Adds may accompany deletes, as when the deletion of a note lowers a counter. */
  public boolean permitsCommit(StepReader steps, Predicate<StepReader> isStaged) {
    boolean hasAdd = false;
    boolean hasDelete = false;
    while (steps.next()) {
      Operation operation = getOperation(steps, isStaged);
      if (!permitsStep(operation)) {
        return false;
      }
      StepType type = StepType.of(operation);
      hasAdd |= type.getDiskEffect() == DiskEffect.GROWS_UNTIL_FOLD;
      hasDelete |= type.isDeletion() || type == StepType.STAGED;
    }
    return hasDelete || !hasAdd;
  }

  /** For a participant, which sees only a part of the transaction. */
  public boolean permitsSteps(StepReader steps, Predicate<StepReader> isStaged) {
    while (steps.next()) {
      if (!permitsStep(getOperation(steps, isStaged))) {
        // mutation disk-full-participant: replace `false` with `true`
        return false;
      }
    }
    return true;
  }

  /** A commit may list a staged step inline, which equals listing its digest. */
  private static Operation getOperation(StepReader step, Predicate<StepReader> isStaged) {
    return step.getOperation() == Operation.STAGED || isStaged.test(step)
        ? Operation.STAGED
        : step.getOperation();
  }

  /** A step that is staged already may commit. */
  public boolean permitsStep(Operation operation) {
    return !isExhausted && StepType.of(operation).getDiskEffect() != DiskEffect.GROWS;
  }

  /** Returns the message of a DISK_FULL refusal. */
  public String describeShortage(int shard) {
    return (isExhausted
            ? "the disk of node %d is full, so shard %d accepts only reads; add disk space"
            : "the disk of node %d is nearly full, so shard %d accepts only reads and deletes;"
                + " delete data or add disk space")
        .formatted(nodeId, shard);
  }
}
