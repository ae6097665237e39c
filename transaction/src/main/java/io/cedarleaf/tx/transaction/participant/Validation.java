package io.cedarleaf.tx.transaction.participant;

import static java.util.Objects.requireNonNull;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Access;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.intent.Claim;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.intent.DeletionClaims.Deletion;
import io.cedarleaf.tx.transaction.intent.Intent;
import io.cedarleaf.tx.transaction.intent.KeyState;
import io.cedarleaf.tx.transaction.intent.RangeCheck;
import io.cedarleaf.tx.transaction.intent.RangeIndex;
import io.cedarleaf.tx.transaction.intent.Waiter;
import io.cedarleaf.tx.transaction.participant.RerunQueue.Reservation;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.runtime.Messages;
import io.cedarleaf.tx.transaction.runtime.StepReader;
import io.cedarleaf.tx.transaction.runtime.StepWriter;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import io.cedarleaf.tx.transaction.state.EffectList;
import io.cedarleaf.tx.transaction.state.EffectWriter;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.ProposalQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Validates one attempt's steps on one shard. It loads what it needs, waits until no incompatible
 * claim is left, and checks the conditions. After any wait it starts over, so the checks and the
 * listener's proposal happen in the same step.
 */
public final class Validation implements Waiter {
  private static final int MAX_REPORTED_CONFLICTS = 16;

  /** A long reservation ends when a waiting writer has only this, or half of its timeout, left. */
  private static final int MIN_REMAINING_MILLIS = 2_000;

  private static final int MAX_RECHECKED_KEY_COUNT = 8;
  private static final int MAX_REUSED_KEY_COUNT = 64;
  private static final int MAX_REUSED_STEP_BYTES = 16 << 10;

  /** Receives one result, unless the validation is cancelled first. */
  public interface Listener {
    /** Must turn effects into an intent before it returns, or discard them. */
    void onPassed(EffectList effects);

    void onFailed(Outcome abort);

    /** Like onFailed, but the client must learn of abort only once the result has run. */
    default Runnable deferConflict(Outcome abort) {
      return () -> onFailed(abort);
    }

    /** The transaction stays undecided. */
    void onRefused(Response refusal);

    /**
     * Precedes the result, any number of times, while the validation waits for a stalled intent.
     */
    void onStalled();
  }

  private final Validator validator;
  private final Leadership leadership;
  private final ValidationRequest request = new ValidationRequest();

  /** The first keyCount elements are in use. */
  private final List<KeySteps> keys = new ArrayList<>(1);

  private int keyCount;

  /**
   * The check_range steps, except those that an older or equal snapshot of a wider range implies.
   */
  private List<RangeCheck> rangeChecks = List.of();

  private @Nullable RangeIndex<RangeCheck> rangeIndex;
  private @Nullable RangeDeletions rangeDeletions;

  /** The snapshot of a condition that another cluster has issued, or 0. */
  private long foreignSnapshot;

  private final List<Claim> blockers;
  private long deadlineNanos;
  private long startSequence;

  /** The newest reservation at the first wait. Later ones hold back no step without a condition. */
  private long lastReservationNumber;

  private int pendingLoadCount;
  private boolean finished;

  /** Whether this is one of the validator's queuedValidations. */
  private boolean isQueued;

  /** For the large staged steps of a home on another node, while this validation waits. */
  private @Nullable MemoryReservation stagedReservation;

  /** null once it has been called. */
  private @Nullable Listener listener;

  /** Holds back younger transactions from the time of the first wait for another claim. */
  private @Nullable Claim claim;

  /** A blocker that has reserved a key on which this transaction has a condition. */
  private @Nullable Claim blockingReservation;

  /** The intent that this validation waits for, once only the intent's home can end the wait. */
  private @Nullable Intent awaitedIntent;

  /** Whether awaitedIntent delays only the report of a conflict. */
  private boolean isConflictWait;

  Validation(Validator validator) {
    this.validator = validator;
    this.leadership = validator.leadership;
    this.blockers = validator.scratch.blockers;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public boolean isActive() {
    return !finished && leadership.isActive();
  }

  /** Returns whether this validation waits for its own loads, and not for another claim. */
  public boolean isLoading() {
    return pendingLoadCount > 0;
  }

  boolean isLarge() {
    return request.stepsLength > NodeMemoryBudget.MAX_SMALL_BYTES;
  }

  /** Fails this validation if it waits for an intent whose home is unresponsive. */
  public void failIfStalled() {
    Intent intent = awaitedIntent;
    if (intent == null || !isActive() || !leadership.rpcClient.isUnresponsive(intent.homeShard)) {
      return;
    }
    finishValidation();
    takeListener()
        .onFailed(
            Messages.createAbort(AbortReason.ABORT_REASON_UNAVAILABLE)
                .setMessage(
                    "other requests needed the commit's memory while it was waiting on shard %d for an intent whose home, shard %d, does not answer"
                        .formatted(leadership.shard, intent.homeShard))
                .build());
  }

  /** Keeps another client's long turn from making this validation time out. */
  void checkQueueTimeout() {
    int remainingMillis = leadership.context.getRemainingMillis(deadlineNanos);
    if (remainingMillis <= Math.min(MIN_REMAINING_MILLIS, request.timeoutMillis / 2)) {
      // mutation rerun-long-turn-yields: delete statement
      keys.subList(0, keyCount).forEach(steps -> validator.reruns.endLongTurn(steps.key));
    }
  }

  /** Returns whether the listener has been called, after which this object may start again. */
  boolean start(ValidationRequest nextRequest, Listener nextListener) {
    request.assign(nextRequest);
    listener = nextListener;
    deadlineNanos = leadership.context.getDeadlineNanos(request.timeoutMillis);
    startSequence = validator.settler.allocateSequence();
    lastReservationNumber = Long.MAX_VALUE;
    finished = false;
    keyCount = 0;
    rangeChecks = List.of();
    rangeIndex = null;
    rangeDeletions = null;
    foreignSnapshot = 0;
    Map<Integer, ByteString> digestsByIndex = findStagedDigests();
    if (!digestsByIndex.isEmpty()) {
      // mutation memory-validation-load: delete `request.hasRemoteHome ? _ -> refuseStagedSteps()
      // :`
      leadership.loadStagedSteps(
          TransactionIds.createId(request.idHigh, request.idLow),
          digestsByIndex,
          request.hasRemoteHome ? _ -> refuseStagedSteps() : null,
          this::substituteStagedSteps);
    } else {
      loadKeys();
    }
    if (!finished) {
      request.copySteps();
    }
    return listener == null;
  }

  /** Returns whether this object holds little enough memory to be kept for reuse. */
  boolean isSmall() {
    return keys.size() <= MAX_REUSED_KEY_COUNT && request.stepsLength <= MAX_REUSED_STEP_BYTES;
  }

  private StepReader readSteps() {
    return validator.scratch.stepReader.wrap(
        request.steps, request.stepsOffset, request.stepsLength);
  }

  private Listener takeListener() {
    Listener taken = requireNonNull(listener);
    listener = null;
    return taken;
  }

  private Map<Integer, ByteString> findStagedDigests() {
    Map<Integer, ByteString> digestsByIndex = Map.of();
    for (StepReader step = readSteps(); step.next(); ) {
      if (step.getOperation() == Operation.STAGED) {
        digestsByIndex = digestsByIndex.isEmpty() ? new HashMap<>() : digestsByIndex;
        digestsByIndex.put(step.getStepIndex(), step.getValue().toByteString());
      }
    }
    return digestsByIndex;
  }

  private void substituteStagedSteps(Map<Integer, Step> stepsByIndex) {
    if (finished || refuseAlteredSteps()) {
      return;
    }
    var steps = new ExpandableArrayBuffer();
    int length = 0;
    int stagedBytes = 0;
    for (StepReader step = readSteps(); step.next(); ) {
      if (step.getOperation() != Operation.STAGED) {
        steps.putBytes(length, step.getBuffer(), step.getOffset(), step.getLength());
        length += step.getLength();
        continue;
      }
      Step staged = stepsByIndex.get(step.getStepIndex());
      if (staged == null) {
        // mutation transaction-step-missing: replace statement with `continue;`
        finishValidation();
        // mutation transaction-step-missing: delete statement
        takeListener().onRefused(Messages.createStepMissing(step.getStepIndex()));
        // mutation transaction-step-missing: delete statement
        return;
      }
      int offset = length;
      length = new StepWriter().writeStep(staged, step.getStepIndex(), steps, offset);
      stagedBytes += length - offset;
    }
    request.setSteps(steps, 0, length);
    loadKeys();
    // mutation memory-validation-wait: replace `!finished && request.hasRemoteHome` with `false`
    if (!finished && request.hasRemoteHome && stagedBytes > NodeMemoryBudget.MAX_SMALL_BYTES) {
      stagedReservation = leadership.reservations.createReservation(Use.LOADS);
      NodeMemoryBudget budget = leadership.context.environment.getMemoryBudget();
      if (!stagedReservation.tryResize(budget.capCharge(stagedBytes))) {
        refuseStagedSteps();
      }
    }
  }

  /** Returns false if the steps match their checksums. They may have changed during any wait. */
  private boolean refuseAlteredSteps() {
    if (readSteps().verifyChecksums()) {
      return false;
    }
    finishValidation();
    takeListener()
        .onRefused(
            Messages.createRefusal(RefusalCode.UNAVAILABLE, leadership.reportAlteredRequest()));
    return true;
  }

  private void refuseStagedSteps() {
    refuseAsOverloaded(
        "the memory budget of the leader of shard %d has no room for the staged values; the transaction stays open, retry later"
            .formatted(leadership.shard));
  }

  private void refuseAsOverloaded(String message) {
    if (finished) {
      return;
    }
    leadership.context.countEvent(Event.OVERLOADED);
    finishValidation();
    takeListener().onRefused(Messages.createRefusal(RefusalCode.OVERLOADED, message));
  }

  private int countMissingHeads() {
    int missingCount = 0;
    for (StepReader step = readSteps(); step.next(); ) {
      if (step.getType().hasItem() && leadership.store.findHead(step.getKey()) == null) {
        missingCount++;
      }
    }
    return missingCount;
  }

  private void loadKeys() {
    // mutation memory-head-loads-commit: replace `leadership.headLoads.isFull()` with `false`
    if (leadership.headLoads.isFull() && !leadership.headLoads.hasRoom(countMissingHeads())) {
      refuseAsOverloaded(leadership.headLoads.describeShortage());
      return;
    }
    List<RangeCheck> checks = null;
    int valueBytes = 0;
    for (StepReader step = readSteps(); step.next(); ) {
      valueBytes += step.getValueLength();
      // Staging has checked its step, or preceded the release that gave oracle timestamps their
      // residue.
      long snapshot = step.getConditionSnapshot();
      if (snapshot != Steps.NO_SNAPSHOT
          && leadership.isForeignSnapshot(snapshot)
          && !leadership.hasStagedIntent(request.idHigh, request.idLow, step)) {
        foreignSnapshot = snapshot;
      }
      switch (step.getType()) {
        case PUT, DELETE, ADD, APPEND, TRIM, CHECK -> addKeyStep(step);
        case DELETE_RANGE -> addRangeDeletion(step);
        case CHECK_RANGE -> {
          checks = checks == null ? new ArrayList<>() : checks;
          checks.add(new RangeCheck(step.decodeRange(), step.getConditionSnapshot()));
        }
        case STAGED ->
            throw new VerifyException(
                "the staged step at stepIndex=" + step.getStepIndex() + " was not substituted");
        case null -> throw new VerifyException("a step has no type");
      }
    }
    if (checks != null) {
      loadRanges(checks);
    }
    // mutation size-background-hashes: replace condition with `false`
    if (valueBytes > ValueHasher.MAX_TASK_BYTES) {
      request.copySteps();
      request.hasher = new ValueHasher(leadership, request, this::isActive, this::finishLoad);
      pendingLoadCount += request.hasher.tryStartTask() ? 1 : 0;
    }
    if (pendingLoadCount == 0) {
      resume();
    }
  }

  private void addKeyStep(StepReader step) {
    KeySteps steps = loadKey(validator.keys.getKey(step.getKey()));
    steps.addStep(step);
    if (rangeDeletions != null) {
      // mutation range-deletion-after-step: delete statement
      rangeDeletions.markUndeleted(steps);
    }
  }

  private void addRangeDeletion(StepReader step) {
    if (rangeDeletions == null) {
      // The deletion also precedes the steps on keys that only later steps name.
      var other = new StepReader().wrap(request.steps, request.stepsOffset, request.stepsLength);
      while (other.next()) {
        if (other.getType().hasItem()) {
          loadKey(validator.keys.getKey(other.getKey()));
        }
      }
      rangeDeletions = new RangeDeletions(validator, keys.subList(0, keyCount));
    }
    rangeDeletions.addStep(step);
  }

  /** Returns the steps on key so far. */
  private KeySteps loadKey(KeyState key) {
    if (key.validationIndex < keyCount && keys.get(key.validationIndex).key.equals(key)) {
      return keys.get(key.validationIndex);
    }
    validator.keys.retainKey(key);
    if (!key.loaded) {
      pendingLoadCount++;
      validator.keys.loadHead(key, this::finishLoad);
    }
    if (keyCount == keys.size()) {
      keys.add(new KeySteps(validator, request, key));
    } else {
      keys.get(keyCount).reset(key);
    }
    key.validationIndex = keyCount;
    return keys.get(keyCount++);
  }

  private void loadRanges(List<RangeCheck> checks) {
    rangeIndex = RangeCheck.createIndex(checks);
    validator.claims.getRangeChecks().add(rangeIndex);
    rangeChecks = rangeIndex.listValues();
    rangeChecks.forEach(this::loadRange);
  }

  private void loadRange(RangeCheck check) {
    check.needsSearch = false;
    pendingLoadCount++;
    leadership.store.findWriteSince(
        check.range,
        check.snapshot,
        leadership.context.getRemainingMillis(deadlineNanos),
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
    // mutation stall-cheap-resume: replace condition with `false`
    if (tryContinueWait()) {
      return;
    }
    awaitedIntent = null;
    // mutation transaction-step-checksum: replace condition with `false`
    if (refuseAlteredSteps()) {
      return;
    }
    for (int index = 0; index < keyCount; index++) {
      // mutation range-expansion-before-validation: delete statement
      validator.expander.expandKey(keys.get(index).key);
    }
    if (refuseRangeDeletions()
        || failOnConflicts(false)
        || failOnExceededBound()
        || waitForSortedKeys()) {
      return;
    }
    findBlockers();
    if (!blockers.isEmpty()) {
      waitForBlockers();
      blockers.clear();
      return;
    }
    // mutation transaction-condition-horizon: delete `|| failOnExpiredSnapshot()`
    if (repeatRangeSearches()
        || failOnConflicts(true)
        || failOnExpiredSnapshot()
        || waitForTrimPositions()) {
      return;
    }
    EffectWriter effects = validator.scratch.effects;
    effects.setGroupVersion(leadership.log.getGroupVersion());
    for (int index = 0; index < keyCount && !isOversized(effects); index++) {
      KeySteps steps = keys.get(index);
      Outcome.Builder abort = steps.addEffects(effects);
      if (abort != null) {
        effects.clear();
        finishValidation();
        takeListener().onFailed(abort.build());
        return;
      }
    }
    for (int index = 0; index < rangeChecks.size() && !isOversized(effects); index++) {
      // mutation transaction-range-intent: replace statement with `continue;`
      effects.writeRange(EffectType.CHECK_RANGE, rangeChecks.get(index).range);
    }
    if (rangeDeletions != null) {
      rangeDeletions.addEffects(effects);
    }
    finishValidation();
    if (isOversized(effects)) {
      effects.clear();
      String message =
          leadership.proposals.describeOversizedCommand("the steps on shard " + leadership.shard);
      takeListener().onRefused(Messages.createRefusal(RefusalCode.LIMIT_EXCEEDED, message));
    } else {
      takeListener().onPassed(effects.takeEffects());
    }
  }

  private static boolean isOversized(EffectWriter effects) {
    // mutation size-commit-entry: replace `return` with `return false &&`
    return effects.getLength() > ProposalQueue.MAX_COMMAND_BYTES;
  }

  private boolean refuseRangeDeletions() {
    Response refusal =
        (rangeDeletions == null || claim != null) ? null : rangeDeletions.findRefusal();
    if (refusal != null) {
      finishValidation();
      takeListener().onRefused(refusal);
    }
    return refusal != null;
  }

  /** Returns whether findBlockers cannot search this validation's ranges yet. */
  private boolean waitForSortedKeys() {
    if ((rangeIndex == null && rangeDeletions == null) || validator.keys.prepareRangeSearch()) {
      return false;
    }
    pendingLoadCount++;
    validator.keys.awaitSortedKeys(this::finishLoad);
    return true;
  }

  /** Returns whether a range deletion has outdated a search. Younger writers wait meanwhile. */
  private boolean repeatRangeSearches() {
    for (int index = 0; index < rangeChecks.size(); index++) {
      if (rangeChecks.get(index).needsSearch) {
        ensureClaim();
        loadRange(rangeChecks.get(index));
      }
    }
    return pendingLoadCount > 0;
  }

  /** Collects the incompatible intents, and the incompatible claims of older transactions. */
  private void findBlockers() {
    blockingReservation = null;
    for (int index = 0; index < keyCount; index++) {
      KeySteps steps = keys.get(index);
      addIncompatibleUses(steps.key, steps.getRequiredAccess(), steps.hasCondition());
      // mutation range-claim-blocks-key: delete statement
      addDeletionBlockers(validator.claims.deletions.findDeletions(steps.key.key));
    }
    if (validator.claims.hasRangeUses()) {
      var writtenKeys = new TreeSet<EncodedKey>();
      for (KeySteps steps : keys.subList(0, keyCount)) {
        if (steps.getAccess() != Access.CHECK) {
          writtenKeys.add(steps.key.key);
        }
      }
      validator.claims.findRangeClaims(writtenKeys, this::addBlocker);
    }
    if (rangeIndex != null) {
      findRangeBlockers(rangeIndex, Access.CHECK);
    }
    if (rangeDeletions != null) {
      // mutation range-waits-for-checks: delete statement
      validator.claims.findRangeClaims(rangeDeletions.getRanges()).forEach(this::addBlocker);
      // mutation range-waits-for-keys: delete statement
      findRangeBlockers(rangeDeletions.getRanges(), Access.EXCLUSIVE);
    }
  }

  private void findRangeBlockers(RangeIndex<?> ranges, Access access) {
    // mutation range-claim-blocks-range: delete statement
    addDeletionBlockers(validator.claims.deletions.findDeletions(ranges));
    for (KeyState key : validator.keys.findClaimedKeys(ranges)) {
      addIncompatibleUses(key, access, /* hasCondition= */ access == Access.CHECK);
      // The validation will wait for that intent alone, and a range may have thousands.
      if (!blockers.isEmpty()
          && blockers.getLast() instanceof Intent intent
          && intent.hasExceededMaxAge(leadership.context)) {
        return;
      }
    }
  }

  private void addDeletionBlockers(List<Deletion> deletions) {
    for (int index = 0; index < deletions.size(); index++) {
      addBlocker(deletions.get(index).claim());
    }
  }

  private void addIncompatibleUses(KeyState key, Access access, boolean hasCondition) {
    if (key.isCompatible(access)) {
      return;
    }
    for (KeyUse use : key.getUses()) {
      if (use.claim instanceof Reservation reservation) {
        if (!isOlderThan(reservation)
            && (hasCondition || reservation.number <= lastReservationNumber)) {
          blockers.add(reservation);
          blockingReservation = hasCondition ? reservation : blockingReservation;
        }
      } else if (!access.isCompatible(use.access)) {
        addBlocker(use.claim);
      }
    }
  }

  private void addBlocker(Claim other) {
    // mutation transaction-writer-proposed-flip: insert `if (other instanceof Intent intent &&
    // intent.isHomeIntent) { return; }`
    // mutation transaction-writer-proposed-intent: insert `if (other instanceof Intent intent &&
    // !intent.isHomeIntent && intent.logIndex == 0) { return; }`
    boolean isOwnClaim = other.idHigh == request.idHigh && other.idLow == request.idLow;
    if (other instanceof Intent || (!isOwnClaim && !isOlderThan(other))) {
      blockers.add(other);
    }
  }

  private boolean isOlderThan(Claim other) {
    return other.compareAge(request.priority, request.idHigh, request.idLow) > 0;
  }

  /**
   * Younger transactions wait for older ones and older ones end younger ones, so no wait is
   * circular.
   */
  private void waitForBlockers() {
    leadership.context.countEvent(Event.VALIDATION_BLOCKED);
    if (!isQueued && !tryEnterQueues()) {
      return;
    }
    lastReservationNumber = Math.min(lastReservationNumber, validator.reruns.getReservationCount());
    if (blockingReservation != null) {
      // Any number of turns may follow, so no other writer may wait for this validation meanwhile.
      releaseKeys(blockingReservation);
      blockingReservation.addWaiter(this);
      return;
    }
    for (Claim blocker : blockers) {
      if (blocker instanceof Intent intent && intent.hasExceededMaxAge(leadership.context)) {
        // Its home may be down for long, and adds to the key must continue meanwhile.
        releaseKeys(intent);
        validator.settler.settleForWriter(intent, isOlderThan(intent));
        waitForHome(intent, /* isForConflict= */ false);
        return;
      }
    }
    ensureClaim();
    Claim youngest = blockers.getFirst();
    for (Claim blocker : blockers) {
      if (blocker instanceof Intent intent) {
        validator.settler.settleForWriter(intent, isOlderThan(intent));
      }
      if (blocker.compareAge(youngest.priority, youngest.idHigh, youngest.idLow) > 0) {
        youngest = blocker;
      }
    }
    // The youngest is likely to be released last, so a queue of writers wakes one at a time.
    youngest.addWaiter(this);
  }

  /**
   * Each sweep resumes the waiters of an old intent. Only a small validation starts over then, to
   * find a conflict on another key.
   */
  private boolean tryContinueWait() {
    Intent intent = awaitedIntent;
    if (intent == null
        || intent.isReleased()
        || (keyCount <= MAX_RECHECKED_KEY_COUNT && !isLarge())) {
      return false;
    }
    if (!isConflictWait) {
      validator.settler.settleForWriter(intent, isOlderThan(intent));
    } else if (!validator.settler.settleForConflict(intent, startSequence)) {
      return false;
    }
    waitForHome(intent, isConflictWait);
    return true;
  }

  private void waitForHome(Intent intent, boolean isForConflict) {
    isConflictWait = isForConflict;
    intent.addWaiter(this);
    awaitedIntent = intent;
    // mutation stall-blocked-validations: replace condition with `false`
    if (intent.isStalled(leadership)) {
      requireNonNull(listener).onStalled();
    }
  }

  private void ensureClaim() {
    if (claim == null) {
      var created = new Claim(request.idHigh, request.idLow, request.priority);
      for (KeySteps steps : keys.subList(0, keyCount)) {
        KeyUse use = validator.claims.addKeyUse(created, steps.key, steps.getRequiredAccess());
        if (!steps.hasCondition()) {
          use.lastReservationNumber = lastReservationNumber;
        }
      }
      rangeChecks.forEach(check -> validator.claims.addRangeUse(created, check.range));
      if (rangeDeletions != null) {
        rangeDeletions.addToClaim(created);
      }
      claim = created;
    }
  }

  /** Returns whether a trim has to search its log. Younger appends wait meanwhile. */
  private boolean waitForTrimPositions() {
    for (int index = 0; index < keyCount; index++) {
      KeySteps steps = keys.get(index);
      LogTrim trim = steps.getTrim();
      if (trim != null && trim.needsLoad(steps.key)) {
        ensureClaim();
        pendingLoadCount++;
        trim.startLoad(leadership, steps.key, this::finishLoad);
      }
    }
    return pendingLoadCount > 0;
  }

  /** Returns whether it waits for an intent on key that a client may know to be committed. */
  private boolean waitForCurrentVersion(KeyState key) {
    Intent awaited = null;
    for (KeyUse use : key.getUses()) {
      if (use.access != Access.CHECK
          && use.claim instanceof Intent intent
          && validator.settler.settleForConflict(intent, startSequence)) {
        awaited = intent;
      }
    }
    for (Deletion deletion : validator.claims.deletions.findDeletions(key.key)) {
      if (deletion.claim() instanceof Intent intent
          && validator.settler.settleForConflict(intent, startSequence)) {
        awaited = intent;
      }
    }
    if (awaited != null) {
      waitForHome(awaited, /* isForConflict= */ true);
    }
    return awaited != null;
  }

  /** Returns true if a condition has failed, also if its report has to wait. */
  private boolean failOnConflicts(boolean settled) {
    List<Conflict> conflicts = validator.scratch.conflicts;
    KeyState contendedKey = null;
    boolean waits = false;
    for (int index = 0; index < keyCount; index++) {
      KeySteps steps = keys.get(index);
      Conflict conflict = steps.findConflict(settled);
      if (conflict != null && conflicts.size() < MAX_REPORTED_CONFLICTS) {
        conflicts.add(conflict);
        // mutation transaction-conflict-version: delete statement
        waits = waits || waitForCurrentVersion(steps.key);
        contendedKey = contendedKey == null ? steps.key : contendedKey;
      }
    }
    for (RangeCheck check : rangeChecks) {
      Conflict found = check.getConflict();
      if (found != null && conflicts.size() < MAX_REPORTED_CONFLICTS) {
        if (check.conflictKey == null) {
          check.conflictKey =
              loadKey(validator.keys.getKey(EncodedKey.encodeKey(found.getKey()))).key;
        }
        KeyState key = check.conflictKey;
        validator.expander.expandKey(key);
        conflicts.add(
            Messages.createConflict(
                key.key.decodeKey(), found.getExpectedVersion(), key.kind, key.version));
        waits = waits || !key.loaded || waitForCurrentVersion(key);
      }
    }
    if (waits) {
      conflicts.clear();
      releaseKeys(/* awaitedClaim= */ null);
      return true;
    }
    // mutation transaction-check-after-wait: replace condition with `conflicts.isEmpty() || claim
    // != null`
    if (conflicts.isEmpty()) {
      return false;
    }
    Response refusal =
        contendedKey == null ? null : validator.reruns.findRefusal(contendedKey, request);
    if (refusal != null) {
      conflicts.clear();
      finishValidation();
      takeListener().onRefused(refusal);
      return true;
    }
    Outcome abort =
        Messages.createAbort(AbortReason.ABORT_REASON_CONFLICT)
            .addAllConflicts(conflicts)
            .setPriority(request.priority)
            // Reruns that conflict on a key are queued here, so they need no backoff.
            .setRetryAfterMicros(contendedKey == null ? 0 : 1)
            .build();
    conflicts.clear();
    finishValidation();
    if (contendedKey != null && request.isRerun) {
      validator.reruns.enqueueRerun(
          contendedKey, abort.getConflicts(0), request, takeListener().deferConflict(abort));
    } else {
      takeListener().onFailed(abort);
    }
    return true;
  }

  /** Precedes any wait, or the adds to an exhausted quota would queue behind each other. */
  private boolean failOnExceededBound() {
    for (int index = 0; index < keyCount; index++) {
      Outcome.Builder abort = keys.get(index).findExceededBound();
      if (abort != null) {
        finishValidation();
        takeListener().onFailed(abort.build());
        return true;
      }
    }
    return false;
  }

  /** Below the tombstone horizon, a deletion that refutes "no write since" may be gone. */
  private boolean failOnExpiredSnapshot() {
    if (foreignSnapshot != 0) {
      return failOnSnapshot(foreignSnapshot);
    }
    long oldest = Long.MAX_VALUE;
    for (int index = 0; index < keyCount; index++) {
      KeySteps steps = keys.get(index);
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
    return failOnSnapshot(oldest);
  }

  private boolean failOnSnapshot(long snapshot) {
    leadership.context.countEvent(Event.SNAPSHOT_EXPIRED);
    finishValidation();
    takeListener().onFailed(leadership.createExpiryAbort(snapshot));
    return true;
  }

  /** Returns false after refusing the validation, if it would wait too long for one of its keys. */
  private boolean tryEnterQueues() {
    List<KeySteps> ownKeys = keys.subList(0, keyCount);
    // mutation queue-full-refusal: replace `validator.writers.findFullKey(ownKeys, request)` with
    // `null`
    KeyState fullKey = validator.writers.findFullKey(ownKeys, request);
    if (fullKey != null) {
      leadership.context.countEvent(Event.OVERLOADED);
      Response refusal = RerunQueue.createRefusal(fullKey);
      finishValidation();
      takeListener().onRefused(refusal);
      return false;
    }
    isQueued = true;
    validator.queuedValidations.add(this);
    validator.writers.addWriter(ownKeys, request);
    return true;
  }

  /** Lets others write the keys, and counts as a queued writer only of those of awaitedClaim. */
  private void releaseKeys(@Nullable Claim awaitedClaim) {
    // mutation queue-parked-writer: replace condition with `isQueued && awaitedClaim == null`
    if (isQueued) {
      validator.writers.removeWriter(keys.subList(0, keyCount), awaitedClaim);
    }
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
    if (stagedReservation != null) {
      stagedReservation.release();
      stagedReservation = null;
    }
    releaseKeys(/* awaitedClaim= */ null);
    if (isQueued) {
      isQueued = false;
      validator.queuedValidations.remove(this);
    }
    if (rangeIndex != null) {
      validator.claims.getRangeChecks().remove(rangeIndex);
    }
    for (int index = 0; index < keyCount; index++) {
      KeySteps steps = keys.get(index);
      validator.keys.releaseKey(steps.key);
      if (request.isRerun) {
        validator.reruns.endReservation(steps.key, request.priority);
      }
    }
  }
}
