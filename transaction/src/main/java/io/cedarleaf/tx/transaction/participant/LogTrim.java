package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.api.EntryPositions;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.ArrayDeque;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The net effect of one transaction's trims of a log, whose stored entries it has to search. */
final class LogTrim {
  private static final long NOT_LOADED = -1;

  /** The step indexes of the transaction's appends that no trim has removed. */
  private final ArrayDeque<Integer> keptAppendIndexes = new ArrayDeque<>();

  private @Nullable Integer lastRemovedAppendIndex;
  private boolean deletesStoredEntries;
  private EntryPosition through = EntryPositions.START;
  private OptionalInt keptStoredCount = OptionalInt.empty();

  /** The last stored entry to remove, while the key has loadedWriteCount. */
  private @Nullable EntryPosition storedPosition;

  private long loadedWriteCount = NOT_LOADED;

  /** Must get every step on the key, in order. */
  void addStep(StepReader step) {
    if (step.getType() == StepType.APPEND) {
      keptAppendIndexes.add(step.getStepIndex());
    } else if (step.getType() == StepType.TRIM) {
      addTrim(step.decodeParameters());
    } else if (step.getType().isDeletion()) {
      deletesStoredEntries = true;
      keptAppendIndexes.clear();
      lastRemovedAppendIndex = null;
    }
  }

  private void addTrim(Step trim) {
    if (trim.hasThrough()) {
      if (EntryPositions.ORDER.compare(trim.getThrough(), through) > 0) {
        through = trim.getThrough();
      }
      return;
    }
    while (keptAppendIndexes.size() > trim.getKeepNewest()) {
      lastRemovedAppendIndex = keptAppendIndexes.remove();
    }
    int count = trim.getKeepNewest() - keptAppendIndexes.size();
    keptStoredCount = OptionalInt.of(Math.min(count, keptStoredCount.orElse(count)));
  }

  /**
   * Returns whether the result depends on a search that is missing, or that a write has outdated.
   */
  boolean needsLoad(KeyState key) {
    // mutation trim-search-again: replace `loadedWriteCount != key.writeCount` with
    // `loadedWriteCount == NOT_LOADED`
    return removesOnlyStoredEntries(key) && loadedWriteCount != key.writeCount;
  }

  void startLoad(Leadership leadership, KeyState key, Runnable callback) {
    loadedWriteCount = key.writeCount;
    leadership.store.findTrimPosition(
        key.key,
        through,
        keptStoredCount,
        leadership.guardCallback(
            position -> {
              storedPosition = position.orElse(null);
              callback.run();
            }));
  }

  /** Returns the last entry to remove, or null. An own append has only its step index. */
  @Nullable EntryPosition getLastRemovedEntry(KeyState key) {
    if (lastRemovedAppendIndex != null) {
      return EntryPosition.newBuilder().setStepIndex(lastRemovedAppendIndex).build();
    }
    return removesOnlyStoredEntries(key) ? storedPosition : null;
  }

  private boolean removesOnlyStoredEntries(KeyState key) {
    return key.kind == RecordKind.LOG && !deletesStoredEntries && lastRemovedAppendIndex == null;
  }
}
