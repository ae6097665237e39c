package io.cedarleaf.tx.transaction.participant;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.cedarleaf.tx.api.Access;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import io.cedarleaf.tx.transaction.state.EffectWriter;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The steps of one transaction on one key, and their evaluation against its committed state. */
final class KeySteps {
  private final Validator validator;
  private final ValidationRequest request;

  /** The offset of each step from the start of the request's step list. */
  private int[] stepOffsets = new int[2];

  private int stepCount;
  KeyState key;
  private Access access = Access.EXCLUSIVE;
  private long deltaSum;
  private boolean deltaSumOverflows;

  /**
   * Those of all adds. They apply to the total after the last step, which is 0 without a counter.
   */
  private CounterBounds bounds = CounterBounds.NONE;

  private boolean hasCondition;
  private long oldestSnapshot;
  private boolean hasTrim;

  /** Whether the {@link WriterQueues} count this as a waiting writer of key. */
  boolean isQueued;

  /** Created when it is first needed, after the last step. */
  private @Nullable LogTrim trim;

  KeySteps(Validator validator, ValidationRequest request, KeyState key) {
    this.validator = validator;
    this.request = request;
    reset(key);
  }

  /** Starts over, with no step. */
  void reset(KeyState nextKey) {
    key = nextKey;
    stepCount = 0;
    deltaSum = 0;
    deltaSumOverflows = false;
    bounds = CounterBounds.NONE;
    hasCondition = false;
    hasTrim = false;
    trim = null;
    oldestSnapshot = Steps.NO_SNAPSHOT;
  }

  void addStep(StepReader step) {
    Access stepAccess = step.getType().getAccess();
    access = stepCount == 0 || access == stepAccess ? stepAccess : Access.EXCLUSIVE;
    deltaSumOverflows |= sumOverflows(deltaSum, step.getDelta());
    deltaSum += step.getDelta();
    bounds = bounds.intersect(step.decodeParameters());
    hasTrim |= step.getType() == StepType.TRIM;
    hasCondition |=
        step.getConditionKind() != Version.KindCase.KIND_NOT_SET
            && step.getConditionKind() != Version.KindCase.ANY;
    oldestSnapshot = Math.min(oldestSnapshot, step.getConditionSnapshot());
    stepOffsets = Ints.ensureCapacity(stepOffsets, stepCount + 1, stepCount);
    stepOffsets[stepCount++] = step.getOffset() - request.stepsOffset;
  }

  private StepReader readStep(int index) {
    int offset = stepOffsets[index];
    StepReader step = validator.scratch.stepReader;
    step.wrap(request.steps, request.stepsOffset + offset, request.stepsLength - offset).next();
    return step;
  }

  /** Returns null if no step is a trim. */
  @Nullable LogTrim getTrim() {
    if (hasTrim && trim == null) {
      trim = new LogTrim();
      for (int index = 0; index < stepCount; index++) {
        trim.addStep(readStep(index));
      }
    }
    return trim;
  }

  /** Returns whether another write of the key can make these steps conflict. */
  boolean hasCondition() {
    return hasCondition;
  }

  Access getAccess() {
    return access;
  }

  /** Returns EXCLUSIVE for adds whose result depends on which of the pending ones commit. */
  Access getRequiredAccess() {
    return access == Access.ADD
            && (key.mayOverflow(deltaSum) || key.mayExceedBounds(deltaSum, bounds))
        ? Access.EXCLUSIVE
        : access;
  }

  /** Returns the abort for adds that exceed their bounds whichever pending ones commit. */
  Outcome.@Nullable Builder findExceededBound() {
    // mutation range-pending-bounds: delete `&&
    // validator.claims.deletions.findDeletions(key.key).isEmpty()`

    return access == Access.ADD
            && !deltaSumOverflows
            && !key.mayOverflow(deltaSum)
            && key.mustExceedBounds(deltaSum, bounds)
            && validator.claims.deletions.findDeletions(key.key).isEmpty()
        ? createBoundExceeded(key.getTotal() + deltaSum)
        : null;
  }

  /**
   * Returns the first condition that fails. Unless settled is set, the key may have intents that
   * will commit, so only a condition that a newer committed version has made false for good counts.
   */
  @Nullable Conflict findConflict(boolean settled) {
    key.verifyHead();
    for (int index = 0; hasCondition && index < stepCount; index++) {
      StepReader step = readStep(index);
      long expected = step.getConditionTimestamp();
      boolean absent = key.kind == RecordKind.ABSENT;
      boolean fails =
          switch (step.getConditionKind()) {
            case TIMESTAMP ->
                key.version > expected
                    || (settled && key.version != expected && !mayBeErasedDeletion(expected));
            // mutation transaction-absent-since: replace statement with `case ABSENT_SINCE ->
            // settled && !absent;`
            case ABSENT_SINCE -> key.version > expected || (settled && !absent);
            case ABSENT -> settled && !absent;
            case ANY, KIND_NOT_SET -> false;
          };
      if (fails) {
        return Messages.createConflict(
            key.key.decodeKey(), step.decodeExpectedVersion(), key.kind, key.version);
      }
    }
    return null;
  }

  /**
   * Returns the oldest timestamp since which a condition demands that there was no write, without a
   * row that could confirm it.
   */
  long getOldestSnapshot() {
    long oldest = oldestSnapshot;
    for (int index = 0; hasCondition && key.version == 0 && index < stepCount; index++) {
      StepReader step = readStep(index);
      // mutation condition-erased-deletion: replace condition with `false`
      if (step.getConditionKind() == Version.KindCase.TIMESTAMP
          && mayBeErasedDeletion(step.getConditionTimestamp())) {
        // One less, so that it is below the tombstone horizon.
        oldest = Math.min(oldest, step.getConditionTimestamp() - 1);
      }
    }
    return oldest;
  }

  /** Returns whether version may be that of this key's tombstone, which has been collected. */
  private boolean mayBeErasedDeletion(long version) {
    return key.kind == RecordKind.ABSENT
        && key.version == 0
        && Timestamps.mayBeDeletion(version)
        && version <= validator.leadership.state.getTombstoneHorizon();
  }

  /** Adds the net effect of the steps to effects, or returns the outcome that refuses them. */
  Outcome.@Nullable Builder addEffects(EffectWriter effects) {
    RecordKind kind = key.kind;
    long delta = 0;
    boolean checks = false;
    // The last put or delete, which discards the effects of the steps before it.
    int replacementIndex = -1;
    for (int index = 0; index < stepCount; index++) {
      StepReader step = readStep(index);
      StepType type = step.getType();
      if (!type.isWrite()) {
        checks = true;
        continue;
      }
      if (type == StepType.DELETE_RANGE && kind == RecordKind.ABSENT) {
        continue;
      }
      RecordKind stepKind = type.getWrittenKind();
      if (stepKind != RecordKind.ABSENT && kind != RecordKind.ABSENT && kind != stepKind) {
        return createWrongKind(step.getStepIndex(), stepKind, kind);
      }
      if (type == StepType.TRIM) {
        // A trim that removes nothing must still be ordered against appends.
        // mutation trim-check-intent: delete statement
        checks = true;
        continue;
      }
      kind = stepKind;
      if (replacesRecord(type)) {
        replacementIndex = index;
        delta = 0;
      } else if (sumOverflows(delta, step.getDelta())) {
        return createOverflow();
      }
      delta += step.getDelta();
    }
    if (replacementIndex < 0 && sumOverflows(key.getTotal(), delta)) {
      return createOverflow();
    }
    long total = replacementIndex < 0 ? key.getTotal() + delta : delta;
    if (!bounds.containsTotal(total)) {
      return createBoundExceeded(total);
    }
    if (access != Access.CHECK) {
      writeRows(effects, kind, delta, replacementIndex);
    }
    // mutation transaction-check-intent: replace condition with `false`
    if (checks && replacementIndex < 0) {
      effects.writeKey(EffectType.CHECK, key.key);
    }
    return null;
  }

  /** kind is what the steps leave. */
  private void writeRows(EffectWriter effects, RecordKind kind, long delta, int replacementIndex) {
    // mutation expiry-replacement: replace condition with `false`
    if (replacementIndex >= 0 && key.expiresAt != 0) {
      effects.writeExpiryRemoval(key.key, key.expiresAt);
    }
    if (kind == RecordKind.VALUE) {
      StepReader put = readStep(replacementIndex);
      int ttlSeconds = put.decodeParameters().getTtlSeconds();
      if (ttlSeconds != 0) {
        effects.writeExpiry(key.key, Duration.ofSeconds(ttlSeconds));
      }
      effects.writeValue(
          key.key,
          key.kind,
          key.expiresAt == 0 ? key.version : Long.MAX_VALUE,
          request.getValue(put));
    } else if (replacementIndex >= 0) {
      effects.writeTombstone(key.key, key.kind);
    }
    if (kind == RecordKind.COUNTER) {
      effects.writeDelta(key.key, delta, bounds);
    }
    for (int index = replacementIndex + 1; kind == RecordKind.LOG && index < stepCount; index++) {
      StepReader step = readStep(index);
      if (step.getOperation() == Operation.APPEND) {
        effects.writeLogEntry(key.key, step.getStepIndex(), request.getValue(step));
      }
    }
    EntryPosition lastRemovedEntry = trim == null ? null : trim.getLastRemovedEntry(key);
    if (lastRemovedEntry != null) {
      effects.writeTrim(key.key, lastRemovedEntry);
    }
  }

  private Outcome.Builder createWrongKind(int stepIndex, RecordKind expected, RecordKind actual) {
    return Messages.createAbort(AbortReason.ABORT_REASON_WRONG_KIND)
        .setMessage(
            "step %d needs a %s, but %s holds a %s"
                .formatted(
                    stepIndex,
                    formatKind(expected),
                    Messages.formatKey(key.key.decodeKey()),
                    formatKind(actual)));
  }

  private Outcome.Builder createOverflow() {
    return Messages.createAbort(AbortReason.ABORT_REASON_COUNTER_OVERFLOW)
        .setMessage(
            "the adds to %s overflow a signed 64-bit integer"
                .formatted(Messages.formatKey(key.key.decodeKey())));
  }

  private Outcome.Builder createBoundExceeded(long total) {
    String bound =
        total < bounds.minimum()
            ? "minimum is " + bounds.minimum()
            : "maximum is " + bounds.maximum();
    return Messages.createAbort(AbortReason.ABORT_REASON_BOUND_EXCEEDED)
        .setMessage(
            "the total of %s would be %d; the %s"
                .formatted(Messages.formatKey(key.key.decodeKey()), total, bound));
  }

  private static boolean sumOverflows(long total, long delta) {
    return LongMath.saturatedAdd(total, delta) != total + delta;
  }

  private static boolean replacesRecord(StepType type) {
    return switch (type) {
      case PUT, DELETE, DELETE_RANGE -> true;
      case ADD, APPEND, TRIM, CHECK, CHECK_RANGE, STAGED -> false;
    };
  }

  private static String formatKind(RecordKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
