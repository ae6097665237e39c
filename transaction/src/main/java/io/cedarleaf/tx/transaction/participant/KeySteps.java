package io.cedarleaf.tx.transaction.participant;

import com.google.common.math.LongMath;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.storage.proto.Append;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.transaction.intent.Access;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.proto.Effects;
import io.cedarleaf.tx.transaction.proto.IndexedStep;
import io.cedarleaf.tx.transaction.runtime.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The steps of one transaction on one key, and their evaluation against its committed state. */
final class KeySteps {
  final KeyState key;
  private final List<IndexedStep> steps = new ArrayList<>(1);
  private Access access = Access.EXCLUSIVE;

  KeySteps(KeyState key) {
    this.key = key;
  }

  void addStep(IndexedStep step) {
    Access stepAccess = Access.of(step.getStep().getOperation());
    access = steps.isEmpty() || access == stepAccess ? stepAccess : Access.EXCLUSIVE;
    steps.add(step);
  }

  Access getAccess() {
    return access;
  }

  /** Returns whether the adds, together with some of the pending ones, might overflow. */
  boolean mayOverflow() {
    long delta = 0;
    for (IndexedStep step : steps) {
      delta += step.getStep().getDelta();
    }
    return access == Access.ADD && key.mayOverflow(delta);
  }

  /**
   * Returns the first condition that fails. Unless settled is set, the key may have intents that
   * will commit, so only a condition that a newer committed version has made false for good counts.
   */
  @Nullable Conflict findConflict(boolean settled) {
    for (IndexedStep step : steps) {
      Version expected = step.getStep().getExpectedVersion();
      boolean absent = key.kind == RecordKind.ABSENT;
      boolean fails =
          switch (expected.getKindCase()) {
            case TIMESTAMP ->
                key.version > expected.getTimestamp()
                    || (settled && (absent || key.version != expected.getTimestamp()));
            case ABSENT_SINCE -> key.version > expected.getAbsentSince() || (settled && !absent);
            case ABSENT -> settled && !absent;
            case ANY, KIND_NOT_SET -> false;
          };
      if (fails) {
        return Messages.createConflict(key.key, expected, key.kind, key.version);
      }
    }
    return null;
  }

  /** Returns the oldest snapshot since which a condition demands that there was no write. */
  long getOldestSnapshot() {
    long oldest = Long.MAX_VALUE;
    for (IndexedStep step : steps) {
      oldest = Math.min(oldest, Steps.getConditionSnapshot(step.getStep()));
    }
    return oldest;
  }

  /** Adds the net effect of the steps to effects, or returns the outcome that refuses them. */
  Outcome.@Nullable Builder addEffects(Effects.Builder effects) {
    var mutation = Mutation.newBuilder().setKey(key.key).setKind(key.kind);
    boolean writes = false;
    boolean checks = false;
    boolean replaces = false;
    for (IndexedStep indexed : steps) {
      Step step = indexed.getStep();
      if (step.getOperation() == Operation.CHECK) {
        checks = true;
        continue;
      }
      RecordKind kind = getKind(step.getOperation());
      if (kind != RecordKind.ABSENT
          && mutation.getKind() != RecordKind.ABSENT
          && mutation.getKind() != kind) {
        return Messages.createAbort(AbortReason.ABORT_REASON_WRONG_KIND)
            .setMessage(
                "step %d needs a %s, but %s holds a %s"
                    .formatted(
                        indexed.getStepIndex(),
                        formatKind(kind),
                        Messages.formatKey(key.key),
                        formatKind(mutation.getKind())));
      }
      writes = true;
      mutation.setKind(kind);
      switch (kind) {
        case COUNTER -> {
          if (sumOverflows(mutation.getDelta(), step.getDelta())) {
            return createOverflow();
          }
          mutation.setDelta(mutation.getDelta() + step.getDelta());
        }
        case LOG ->
            mutation.addAppends(
                Append.newBuilder().setStepIndex(indexed.getStepIndex()).setValue(step.getValue()));
        default -> {
          replaces = true;
          mutation.setValue(step.getValue()).clearDelta().clearAppends();
        }
      }
    }
    if (replaces) {
      mutation.setPreviousKind(key.kind).setPreviousVersion(key.version);
      mutation.setClears(
          mutation.getKind() == RecordKind.COUNTER || mutation.getKind() == RecordKind.LOG);
    } else if (sumOverflows(key.getTotal(), mutation.getDelta())) {
      return createOverflow();
    }
    if (writes) {
      effects.addMutations(mutation);
    }
    if (checks && !replaces) {
      effects.addCheckedKeys(key.key);
    }
    return null;
  }

  private Outcome.Builder createOverflow() {
    return Messages.createAbort(AbortReason.ABORT_REASON_COUNTER_OVERFLOW)
        .setMessage(
            "the adds to %s overflow a signed 64-bit integer"
                .formatted(Messages.formatKey(key.key)));
  }

  private static boolean sumOverflows(long total, long delta) {
    return LongMath.saturatedAdd(total, delta) != total + delta;
  }

  private static RecordKind getKind(Operation write) {
    return switch (write) {
      case PUT -> RecordKind.VALUE;
      case ADD -> RecordKind.COUNTER;
      case APPEND -> RecordKind.LOG;
      default -> RecordKind.ABSENT;
    };
  }

  private static String formatKind(RecordKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
