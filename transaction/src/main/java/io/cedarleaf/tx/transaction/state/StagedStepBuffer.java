package io.cedarleaf.tx.transaction.state;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.raft.ProtoBuffers;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.transaction.runtime.Messages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The content of the staged steps that were applied since the last checkpoint. A transaction that
 * finishes before the next one costs the store no write, read or deletion for them.
 *
 * <p>Only a checkpoint writes a buffered step, and only a step's size decides whether it is
 * buffered. Replay therefore never buffers a step that the store already holds.
 *
 * <p>Each step is serialized in a pooled buffer, which young collections do not copy.
 */
final class StagedStepBuffer {
  private static final int MAX_BUFFERED_VALUE_BYTES = 4 << 10;
  private static final int MAX_CACHED_BYTES = 1 << 20;
  private static final int STEP_OVERHEAD_BYTES = 256;

  private final ShardStore store;
  private final BufferPool pool;
  private final Map<UUID, List<UnsafeBuffer>> stepsById = new LinkedHashMap<>();

  /** Steps that a checkpoint has written, oldest transaction first. */
  private final LinkedHashMap<UUID, List<UnsafeBuffer>> cachedStepsById = new LinkedHashMap<>();

  private long cachedBytes;

  StagedStepBuffer(ShardStore store, BufferPool pool) {
    this.pool = pool;
    this.store = store;
  }

  /** step must not be staged on this shard yet. */
  void addStep(TransactionId id, StagedStep step) {
    if (step.getStep().getValue().size() > MAX_BUFFERED_VALUE_BYTES) {
      writeStep(id, step);
    } else {
      UnsafeBuffer encoded =
          pool.acquireBuffer(step.getSerializedSize() + BufferChecksums.CHECKSUM_BYTES);
      ProtoBuffers.writeMessage(step, encoded, 0);
      BufferChecksums.writeChecksum(encoded);
      stepsById.computeIfAbsent(Messages.toUuid(id), _ -> new ArrayList<>(1)).add(encoded);
    }
  }

  /** Returns the steps of the transaction that are in memory, each once. */
  List<StagedStep> findSteps(UUID id) {
    List<StagedStep> steps = new ArrayList<>(1);
    for (UnsafeBuffer encoded :
        Iterables.concat(
            cachedStepsById.getOrDefault(id, List.of()), stepsById.getOrDefault(id, List.of()))) {
      steps.add(ProtoBuffers.parseMessage(StagedStep.parser(), encoded, 0, verifyStep(encoded)));
    }
    return steps;
  }

  /** staged lists all steps of one transaction on this shard. */
  void deleteSteps(StagedTransaction staged) {
    TransactionId id = staged.getId();
    UUID key = Messages.toUuid(id);
    evictSteps(key);
    List<UnsafeBuffer> buffered = requireNonNullElse(stepsById.remove(key), List.of());
    buffered.forEach(pool::releaseBuffer);
    if (buffered.size() < staged.getStepCount()) {
      for (StagedStep step : staged.getSteps()) {
        store.deleteStagedStep(id, step.getStepIndex(), step.getDigest());
      }
    }
  }

  /** With cachesSteps, the newest steps also stay in memory, which spares their commits a load. */
  void writeCheckpoint(boolean cachesSteps) {
    stepsById.forEach(
        (id, steps) -> {
          steps.forEach(step -> writeStep(Messages.toTransactionId(id), parseInPlace(step)));
          if (cachesSteps) {
            cachedStepsById.computeIfAbsent(id, _ -> new ArrayList<>(steps.size())).addAll(steps);
            cachedBytes += computeMemoryBytes(steps);
          } else {
            steps.forEach(pool::releaseBuffer);
          }
        });
    stepsById.clear();
    while (cachedBytes > MAX_CACHED_BYTES) {
      evictSteps(cachedStepsById.firstEntry().getKey());
    }
  }

  private void evictSteps(UUID id) {
    List<UnsafeBuffer> steps = requireNonNullElse(cachedStepsById.remove(id), List.of());
    cachedBytes -= computeMemoryBytes(steps);
    steps.forEach(pool::releaseBuffer);
  }

  private static long computeMemoryBytes(List<UnsafeBuffer> steps) {
    long memoryBytes = 0;
    for (UnsafeBuffer step : steps) {
      memoryBytes += STEP_OVERHEAD_BYTES + step.byteArray().length;
    }
    return memoryBytes;
  }

  void clear() {
    stepsById.clear();
    cachedStepsById.clear();
    cachedBytes = 0;
  }

  /** The result is valid until encoded is released. */
  private static StagedStep parseInPlace(UnsafeBuffer encoded) {
    return ProtoBuffers.parseInPlace(StagedStep.parser(), encoded, 0, verifyStep(encoded));
  }

  /** Returns the length of encoded without its checksum. */
  private static int verifyStep(UnsafeBuffer encoded) {
    return BufferChecksums.verifyChecksum(encoded, "a staged step");
  }

  private void writeStep(TransactionId id, StagedStep step) {
    store.putStagedStep(id, step.getStepIndex(), step.getDigest(), step.getStep());
  }
}
