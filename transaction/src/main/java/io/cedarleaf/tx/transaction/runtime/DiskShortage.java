package io.cedarleaf.tx.transaction.runtime;

import io.cedarleaf.tx.api.proto.Operation;

/**
 * A voter of a shard whose disk is nearly full, and the writes that the shard still accepts.
 *
 * @param isExhausted the disk has no room even for deletions
 */
public record DiskShortage(int nodeId, boolean isExhausted) {
  /** Adds may accompany deletes, as when the deletion of a note lowers a counter. */
  public boolean permitsCommit(StepReader steps) {
    boolean hasAdd = false;
    boolean hasDelete = false;
    while (steps.next()) {
      if (!permitsStep(steps.getOperation())) {
        return false;
      }
      hasAdd |= steps.getOperation() == Operation.ADD;
      hasDelete |=
          steps.getOperation() == Operation.DELETE || steps.getOperation() == Operation.STAGED;
    }
    return hasDelete || !hasAdd;
  }

  /** For a participant, which sees only a part of the transaction. */
  public boolean permitsSteps(StepReader steps) {
    while (steps.next()) {
      if (!permitsStep(steps.getOperation())) {
        return false;
      }
    }
    return true;
  }

  /** A step that is staged already may commit. */
  public boolean permitsStep(Operation operation) {
    return !isExhausted && operation != Operation.PUT && operation != Operation.APPEND;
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
