package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.storage.ShardStore;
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
  private static final int MAX_CACHED_BYTES = 1 << 20;
  private static final int STEP_OVERHEAD_BYTES = 512;

  private final ShardStore store;
  private final Map<UUID, List<StagedStep>> stepsById = new LinkedHashMap<>();

  /** Steps that a checkpoint has written, oldest transaction first. */
  private final LinkedHashMap<UUID, List<StagedStep>> cachedStepsById = new LinkedHashMap<>();

  private long cachedBytes;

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

  /** Returns the steps of the transaction that are in memory, each once. */
  List<StagedStep> findSteps(UUID id) {
    List<StagedStep> steps = new ArrayList<>(cachedStepsById.getOrDefault(id, List.of()));
    steps.addAll(stepsById.getOrDefault(id, List.of()));
    return steps;
  }

  /** staged lists all steps of one transaction on this shard. */
  void deleteSteps(StagedTransaction staged) {
    UUID id = Messages.toUuid(staged.getId());
    evictSteps(id);
    List<StagedStep> buffered = stepsById.remove(id);
    if (buffered == null || buffered.size() < staged.getSteps().size()) {
      for (StagedStep step : staged.getSteps()) {
        store.deleteStagedStep(staged.getId(), step.getStepIndex(), step.getDigest());
      }
    }
  }

  /** With cachesSteps, the newest steps also stay in memory, which spares their commits a load. */
  void writeCheckpoint(boolean cachesSteps) {
    stepsById.forEach(
        (id, steps) -> {
          steps.forEach(step -> writeStep(Messages.toTransactionId(id), step));
          if (cachesSteps) {
            cachedStepsById.computeIfAbsent(id, _ -> new ArrayList<>(steps.size())).addAll(steps);
            cachedBytes += computeMemoryBytes(steps);
          }
        });
    stepsById.clear();
    while (cachedBytes > MAX_CACHED_BYTES) {
      evictSteps(cachedStepsById.firstEntry().getKey());
    }
  }

  private void evictSteps(UUID id) {
    List<StagedStep> steps = cachedStepsById.remove(id);
    cachedBytes -= steps == null ? 0 : computeMemoryBytes(steps);
  }

  private static long computeMemoryBytes(List<StagedStep> steps) {
    long memoryBytes = 0;
    for (StagedStep step : steps) {
      memoryBytes += STEP_OVERHEAD_BYTES + step.getSerializedSize();
    }
    return memoryBytes;
  }

  void clear() {
    stepsById.clear();
    cachedStepsById.clear();
    cachedBytes = 0;
  }

  private void writeStep(TransactionId id, StagedStep step) {
    store.putStagedStep(id, step.getStepIndex(), step.getDigest(), step.getStep());
  }
}
