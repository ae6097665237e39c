package io.cedarleaf.tx.transaction.participant;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.transaction.intent.Access;
import io.cedarleaf.tx.transaction.intent.Claim;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.intent.RangeCheck;
import io.cedarleaf.tx.transaction.intent.Waiter;
import io.cedarleaf.tx.transaction.proto.Effects;
import io.cedarleaf.tx.transaction.proto.IndexedStep;
import io.cedarleaf.tx.transaction.proto.Validate;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Validates one attempt's steps on one shard. It loads what it needs, waits until no incompatible
 * claim is left, and checks the conditions. After any wait it starts over, so the checks and the
 * listener's proposal happen in the same step.
 */
public final class Validation implements Waiter {
  private static final int MAX_REPORTED_CONFLICTS = 16;

  /** Receives one call, unless the validation is cancelled first. */
  public interface Listener {
    /** Must turn effects into an intent before it returns, or discard them. */
    void onPassed(Effects effects);

    void onFailed(Outcome abort);

    void onStepMissing(int stepIndex);
  }

  private final Validator validator;
  private final Leadership leadership;
  private final Validate request;
  private final Listener listener;
  private final UUID id;
  private final long deadlineNanos;
  private final List<KeySteps> keys = new ArrayList<>(1);
  private final List<RangeCheck> rangeChecks = new ArrayList<>();
  private int pendingLoadCount;
  private boolean finished;

  /** Holds back younger transactions from the time of the first wait for another claim. */
  private @Nullable Claim claim;

  public Validation(Validator validator, Validate request, Listener listener) {
    this.validator = validator;
    this.leadership = validator.leadership;
    this.request = request;
    this.listener = listener;
    this.id = Messages.toUuid(request.getId());
    this.deadlineNanos = leadership.context.getDeadlineNanos(request.getTimeoutMillis());
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public boolean isActive() {
    return !finished && leadership.isActive();
  }

  public void start() {
    for (IndexedStep step : request.getStepsList()) {
      if (step.getStep().getOperation() == Operation.STAGED) {
        leadership.loadStagedSteps(request.getId(), this::substituteStagedSteps);
        return;
      }
    }
    loadKeys(request.getStepsList());
  }

  private void substituteStagedSteps(List<StagedStep> stagedSteps) {
    if (finished) {
      return;
    }
    Map<ByteString, Step> stepsByDigest = new HashMap<>();
    stagedSteps.forEach(staged -> stepsByDigest.put(staged.getDigest(), staged.getStep()));
    List<IndexedStep> steps = new ArrayList<>();
    for (IndexedStep indexed : request.getStepsList()) {
      Step step = indexed.getStep();
      if (step.getOperation() == Operation.STAGED) {
        step = stepsByDigest.get(step.getDigest());
      }
      if (step == null) {
        finishValidation();
        listener.onStepMissing(indexed.getStepIndex());
        return;
      }
      steps.add(indexed.toBuilder().setStep(step).build());
    }
    loadKeys(steps);
  }

  private void loadKeys(List<IndexedStep> steps) {
    var stepsByKey = new IdentityHashMap<KeyState, KeySteps>(steps.size());
    for (IndexedStep step : steps) {
      if (step.getStep().getOperation() == Operation.CHECK_RANGE) {
        loadRange(new RangeCheck(step.getStep()));
      } else {
        KeyState key = validator.keys.getKey(step.getStep().getKey());
        stepsByKey.computeIfAbsent(key, this::loadKey).addStep(step);
      }
    }
    if (pendingLoadCount == 0) {
      resume();
    }
  }

  private KeySteps loadKey(KeyState key) {
    key.referenceCount++;
    if (!key.loaded) {
      pendingLoadCount++;
      validator.keys.loadHead(key, this::finishLoad);
    }
    keys.add(new KeySteps(key));
    return keys.getLast();
  }

  private void loadRange(RangeCheck check) {
    rangeChecks.add(check);
    validator.claims.getRangeChecks().add(check);
    pendingLoadCount++;
    leadership.store.findWriteSince(
        check.range,
        check.snapshot,
        leadership.guardCallback(
            write -> {
              write.ifPresent(
                  found ->
                      check.setConflict(
                          found.getKey(), found.getKind(), found.getVersion().getTimestamp()));
              finishLoad();
            }));
  }

  private void finishLoad() {
    if (--pendingLoadCount == 0 && isActive()) {
      resume();
    }
  }

  @Override
  public void resume() {
    if (failOnConflicts(false)) {
      return;
    }
    List<Claim> blockers = findBlockers();
    if (!blockers.isEmpty()) {
      waitFor(blockers);
      return;
    }
    if (failOnConflicts(true) || failOnExpiredSnapshot()) {
      return;
    }
    var effects = Effects.newBuilder();
    for (KeySteps steps : keys) {
      Outcome.Builder abort = steps.addEffects(effects);
      if (abort != null) {
        finishValidation();
        listener.onFailed(abort.build());
        return;
      }
    }
    rangeChecks.forEach(check -> effects.addCheckedRanges(check.range));
    finishValidation();
    listener.onPassed(effects.build());
  }

  /** Returns the incompatible intents, and the incompatible claims of older transactions. */
  private List<Claim> findBlockers() {
    List<Claim> blockers = new ArrayList<>();
    for (KeySteps steps : keys) {
      Access access = steps.getAccess();
      boolean mayOverflow = steps.mayOverflow();
      if (mayOverflow || access != Access.ADD || !steps.key.hasOnlyAdds()) {
        for (KeyUse use : steps.key.getUses()) {
          if (mayOverflow || !access.isCompatible(use.access)) {
            addBlocker(blockers, use.claim);
          }
        }
      }
      for (Claim other : validator.claims.getRangeClaims()) {
        if (access != Access.CHECK
            && other.checkedRanges.stream()
                .anyMatch(range -> Claim.isInRange(steps.key.key, range))) {
          addBlocker(blockers, other);
        }
      }
    }
    for (RangeCheck check : rangeChecks) {
      for (Claim other : validator.claims.getClaims()) {
        if (other.writesInRange(check.range)) {
          addBlocker(blockers, other);
        }
      }
    }
    return blockers;
  }

  private void addBlocker(List<Claim> blockers, Claim other) {
    boolean isOwnWait = !(other instanceof Intent) && other.id.equals(id);
    if (other instanceof Intent || (!isOwnWait && !isOlderThan(other))) {
      blockers.add(other);
    }
  }

  private boolean isOlderThan(Claim other) {
    return request.getPriority() != other.priority
        ? request.getPriority() < other.priority
        : id.compareTo(other.id) < 0;
  }

  /**
   * Younger transactions wait for older ones and older ones end younger ones, so no wait is
   * circular.
   */
  private void waitFor(List<Claim> blockers) {
    leadership.context.countEvent(Event.VALIDATION_BLOCKED);
    for (Claim blocker : blockers) {
      if (blocker instanceof Intent intent && intent.isStuck(leadership.context)) {
        // Its home may be down for long, and adds to the key must continue meanwhile.
        releaseClaim();
        validator.settler.settleForWriter(intent, isOlderThan(intent));
        intent.addWaiter(this);
        return;
      }
    }
    if (claim == null) {
      var created =
          new Claim(
              id, request.getPriority(), rangeChecks.stream().map(check -> check.range).toList());
      keys.forEach(steps -> created.addKeyUse(steps.key, steps.getAccess(), 0));
      validator.claims.addClaim(created);
      claim = created;
    }
    for (Claim blocker : blockers) {
      if (blocker instanceof Intent intent) {
        validator.settler.settleForWriter(intent, isOlderThan(intent));
      }
    }
    // The youngest is likely to be released last, so a queue of writers wakes one at a time.
    Collections.max(blockers, Claim.AGE_ORDER).addWaiter(this);
  }

  private boolean failOnConflicts(boolean settled) {
    List<Conflict> conflicts = new ArrayList<>();
    KeyState contendedKey = null;
    for (KeySteps steps : keys) {
      Conflict conflict = steps.findConflict(settled);
      if (conflict != null) {
        conflicts.add(conflict);
        contendedKey = contendedKey == null ? steps.key : contendedKey;
      }
    }
    for (RangeCheck check : rangeChecks) {
      if (check.getConflict() != null) {
        conflicts.add(check.getConflict());
      }
    }
    if (conflicts.isEmpty()) {
      return false;
    }
    Outcome abort =
        Messages.createAbort(AbortReason.ABORT_REASON_CONFLICT)
            .addAllConflicts(Iterables.limit(conflicts, MAX_REPORTED_CONFLICTS))
            .setPriority(request.getPriority())
            // Reruns that conflict on a key are queued here, so they need no backoff.
            .setRetryAfterMicros(contendedKey == null ? 0 : 1)
            .build();
    finishValidation();
    if (contendedKey != null && request.getIsRerun()) {
      validator.reruns.enqueueRerun(contendedKey.key, request, () -> listener.onFailed(abort));
    } else {
      listener.onFailed(abort);
    }
    return true;
  }

  /** Below the tombstone horizon, a deletion that refutes "no write since" may be gone. */
  private boolean failOnExpiredSnapshot() {
    long oldest = Long.MAX_VALUE;
    for (KeySteps steps : keys) {
      oldest = Math.min(oldest, steps.getOldestSnapshot());
    }
    for (RangeCheck check : rangeChecks) {
      oldest = Math.min(oldest, check.snapshot);
    }
    if (oldest >= leadership.state.getTombstoneHorizon()) {
      if (oldest < leadership.state.getHorizon()) {
        leadership.context.countEvent(Event.CONDITION_OUTLIVED_SNAPSHOT);
      }
      return false;
    }
    leadership.context.countEvent(Event.SNAPSHOT_EXPIRED);
    finishValidation();
    listener.onFailed(leadership.createExpiryAbort(oldest));
    return true;
  }

  private void releaseClaim() {
    if (claim != null) {
      validator.claims.releaseClaim(claim);
      claim = null;
    }
  }

  /** Releases everything that this validation holds. The listener is not called afterward. */
  public void finishValidation() {
    if (finished) {
      return;
    }
    finished = true;
    releaseClaim();
    rangeChecks.forEach(validator.claims.getRangeChecks()::remove);
    for (KeySteps steps : keys) {
      steps.key.referenceCount--;
      if (request.getIsRerun()) {
        validator.reruns.endReservation(steps.key.key, request.getPriority());
      }
    }
  }
}
