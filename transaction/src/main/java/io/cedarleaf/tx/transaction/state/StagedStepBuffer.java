package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.ShardStore;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.runtime.Messages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The content of the staged steps that were applied since the last checkpoint. A transaction that
 * finishes before the next one costs the store no write, read or deletion for them.
 *
 * <p>Only a checkpoint writes a buffered step, and only a step's size decides whether it is
 * buffered. Replay therefore never buffers a step that the store already holds.
 */
final class StagedStepBuffer {
  private static final int MAX_BUFFERED_VALUE_BYTES = 4 << 10;

  private final ShardStore store;
  private final Map<UUID, List<StagedStep>> stepsById = new LinkedHashMap<>();

  StagedStepBuffer(ShardStore store) {
    this.store = store;
  }

  /** step must not be staged on this shard yet. */
  void addStep(TransactionId id, StagedStep step) {
    if (step.getStep().getValue().size() > MAX_BUFFERED_VALUE_BYTES) {
      writeStep(id, step);
    } else {
      stepsById.computeIfAbsent(Messages.toUuid(id), _ -> new ArrayList<>(1)).add(step);
    }
  }

  /** Returns the steps of the transaction that the store does not hold. */
  List<StagedStep> getBufferedSteps(UUID id) {
    return List.copyOf(stepsById.getOrDefault(id, List.of()));
  }

  /** staged lists all steps of one transaction on this shard. */
  void deleteSteps(OpenRecord staged) {
    List<StagedStep> buffered = stepsById.remove(Messages.toUuid(staged.getId()));
    if (buffered == null || buffered.size() < staged.getStepsCount()) {
      for (StagedStep step : staged.getStepsList()) {
        store.deleteStagedStep(staged.getId(), step.getStepIndex(), step.getDigest());
      }
    }
  }

  void writeCheckpoint() {
    stepsById.forEach(
        (id, steps) -> steps.forEach(step -> writeStep(Messages.toTransactionId(id), step)));
    clear();
  }

  void clear() {
    stepsById.clear();
  }

  private void writeStep(TransactionId id, StagedStep step) {
    store.putStagedStep(id, step.getStepIndex(), step.getDigest(), step.getStep());
  }
}
