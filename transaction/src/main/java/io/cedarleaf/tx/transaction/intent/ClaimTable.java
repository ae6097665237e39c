package io.cedarleaf.tx.transaction.intent;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.base.VerifyException;
import io.cedarleaf.tx.api.Access;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.intent.Counter.Total;
import io.cedarleaf.tx.transaction.intent.DeletionClaims.Deletion;
import io.cedarleaf.tx.transaction.runtime.IdTable;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import io.cedarleaf.tx.transaction.state.EffectList;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Indexes a leader's claims by key and range, and keeps the cached keys in step with commits. */
public final class ClaimTable {
  /** The time between the folds of a counter, and the age of the deltas that one takes. */
  private static final long FOLD_DELAY = Timestamps.toInterval(Duration.ofMillis(100));

  public final DeletionClaims deletions = new DeletionClaims();

  private final Leadership leadership;
  private final KeyCache keys;
  private final RangeClaimIndex rangeClaims = new RangeClaimIndex();
  private final Set<RangeIndex<RangeCheck>> rangeChecks = new LinkedHashSet<>();

  /** Validated intents by transaction. Home intents are not included. */
  private final IdTable<Intent> intents = new IdTable<>();

  // By home shard, the ends of a list of those intents in log order.
  private @Nullable Intent[] oldestIntents;
  private @Nullable Intent[] newestIntents;

  public ClaimTable(Leadership leadership, KeyCache keys) {
    this.leadership = leadership;
    this.keys = keys;
    this.oldestIntents = new Intent[leadership.context.shardMap.getShardCount()];
    this.newestIntents = new Intent[oldestIntents.length];
  }

  public @Nullable Intent findIntent(long idHigh, long idLow) {
    return intents.get(idHigh, idLow);
  }

  /** Returns an empty reservation for an intent of sizeBytes, or null if that needs none. */
  public @Nullable MemoryReservation createReservation(int sizeBytes) {
    return sizeBytes > NodeMemoryBudget.MAX_SMALL_BYTES
        ? leadership.reservations.createReservation(Use.INTENTS)
        : null;
  }

  /** Returns the validated intents that are at least ageNanos old. */
  public List<Intent> findOldIntents(long ageNanos) {
    List<Intent> found = new ArrayList<>();
    for (Intent oldest : oldestIntents) {
      for (Intent intent = oldest;
          intent != null && leadership.context.hasPassed(intent.createdNanos + ageNanos);
          intent = intent.newer) {
        found.add(intent);
      }
    }
    return found;
  }

  /** Returns a log index up to which every intent of homeShard is resolved in every later term. */
  public long getWatermark(int homeShard) {
    // mutation transaction-watermark-per-home: replace statement with `Intent oldest = null; for
    // (Intent each : oldestIntents) { oldest = each != null && (oldest == null || each.logIndex <
    // oldest.logIndex) ? each : oldest; }`
    Intent oldest = homeShard < oldestIntents.length ? oldestIntents[homeShard] : null;
    // A deposed leader has not seen the intents above its applied index.
    // mutation transaction-watermark-applied-index: replace `leadership.appliedIndex` with
    // `Long.MAX_VALUE`
    long watermark = leadership.appliedIndex;
    // mutation transaction-watermark-oldest-intent: delete `- 1`
    // mutation transaction-watermark-proposed-resolution: replace `0` with `0 || oldest.resolving`
    return oldest == null || oldest.logIndex == 0
        ? watermark
        : Math.min(watermark, oldest.logIndex - 1);
  }

  public boolean hasRangeUses() {
    return !rangeClaims.isEmpty();
  }

  /** Passes each claim whose ranges have one of writtenKeys to action, at least once. */
  public void findRangeClaims(NavigableSet<EncodedKey> writtenKeys, Consumer<Claim> action) {
    rangeClaims.findClaims(writtenKeys).forEach(action);
  }

  /** Returns the claims that check a part of ranges. */
  public List<Claim> findRangeClaims(RangeIndex<?> ranges) {
    return rangeClaims.findClaims(ranges);
  }

  /** Returns the range checks of each running validation, which are told of committed writes. */
  public Set<RangeIndex<RangeCheck>> getRangeChecks() {
    return rangeChecks;
  }

  public KeyUse addKeyUse(Claim claim, KeyState key, Access access) {
    var use = new KeyUse(claim, key, access, null, 0, CounterBounds.NONE);
    addKeyUse(use);
    return use;
  }

  private void addKeyUse(KeyUse use) {
    Claim claim = use.claim;
    if (claim.lastUse == null) {
      claim.firstUse = use;
    } else {
      claim.lastUse.next = use;
    }
    claim.lastUse = use;
    keys.retainKey(use.key);
    use.key.addUse(use);
  }

  /** range must not be empty. */
  public void addDeletion(Claim claim, KeyRange range) {
    KeyState firstKey = keys.getKey(range.start());
    addKeyUse(claim, firstKey, Access.EXCLUSIVE);
    deletions.addDeletion(new Deletion(claim, range, firstKey));
  }

  public void addRangeUse(Claim claim, KeyRange range) {
    rangeClaims.addRange(claim, range);
  }

  /**
   * Adds a validated intent, and reads effects to their end. Calls must be in log order.
   *
   * @param sizeBytes the length of the effects with their values, which effects may lack
   * @param reservation from createReservation; the intent takes it over
   */
  public Intent addIntent(
      long idHigh,
      long idLow,
      long attemptTerm,
      long attemptSequence,
      long priority,
      long minCommitTimestamp,
      EffectList effects,
      int sizeBytes,
      @Nullable MemoryReservation reservation) {
    int home = leadership.context.getCoordinatorShard(idHigh, idLow, attemptSequence);
    if (home >= oldestIntents.length) {
      oldestIntents = Arrays.copyOf(oldestIntents, 2 * home);
      newestIntents = Arrays.copyOf(newestIntents, 2 * home);
    }
    long nowNanos = leadership.context.getNowNanos();
    var intent =
        new Intent(
            idHigh,
            idLow,
            attemptTerm,
            attemptSequence,
            priority,
            minCommitTimestamp,
            home,
            nowNanos);
    verify(
        intents.put(idHigh, idLow, intent) == null,
        "the transaction with idHigh=%s and idLow=%s has two intents",
        idHigh,
        idLow);
    linkIntents(home, newestIntents[home], intent);
    newestIntents[home] = intent;
    intent.sizeBytes = sizeBytes;
    if (reservation != null) {
      intent.reservation = reservation;
      // The replica can evict the values of an applied intent, but the claims keep its keys.
      // mutation memory-intent-values: replace `effects.measureKeys()` with `sizeBytes`
      int keyBytes = effects.measureKeys();
      intent.runWhenApplied(() -> reservation.forceResize(keyBytes));
    }
    addEffects(intent, effects);
    intent.hasDeletion = effects.hasDeletion();
    return intent;
  }

  /** Adds the home steps of a proposed commit, and reads effects to their end. */
  public Intent addHomeIntent(
      long idHigh, long idLow, long priority, long commitTimestamp, EffectList effects) {
    long nowNanos = leadership.context.getNowNanos();
    var intent =
        new Intent(idHigh, idLow, 0, 0, priority, commitTimestamp, Intent.NO_SHARD, nowNanos);
    addEffects(intent, effects);
    return intent;
  }

  private void addEffects(Intent intent, EffectList effects) {
    while (effects.next()) {
      EffectType type = effects.getType();
      if (type == EffectType.CHECK_RANGE) {
        addRangeUse(intent, effects.decodeRange());
        continue;
      }
      if (type == EffectType.EXPIRY || type == EffectType.REMOVE_EXPIRY) {
        continue;
      }
      if (type == EffectType.DELETE_RANGE) {
        addDeletion(intent, effects.decodeRange());
        continue;
      }
      KeyState key = keys.getKey(effects.getKey());
      KeyUse previous = intent.lastUse;
      // One use covers all appends to a log.
      if (type != EffectType.LOG_ENTRY
          || previous == null
          || !previous.key.equals(key)
          || previous.access != Access.APPEND) {
        addKeyUse(
            new KeyUse(
                intent,
                key,
                getAccess(type),
                getWrittenKind(type),
                effects.getDelta(),
                effects.decodeBounds()));
        requireNonNull(intent.lastUse).ttlInterval = effects.getTtlInterval();
      }
    }
  }

  private static @Nullable RecordKind getWrittenKind(EffectType type) {
    return switch (type) {
      case VALUE -> RecordKind.VALUE;
      case TOMBSTONE, DELETE_RANGE -> RecordKind.ABSENT;
      case DELTA -> RecordKind.COUNTER;
      case LOG_ENTRY, TRIM -> RecordKind.LOG;
      case CHECK, CHECK_RANGE, EXPIRY, REMOVE_EXPIRY -> null;
      case NULL_VAL -> throw new VerifyException("an effect has no type");
    };
  }

  private static Access getAccess(EffectType type) {
    return switch (type) {
      case VALUE, TOMBSTONE, TRIM, DELETE_RANGE, EXPIRY, REMOVE_EXPIRY -> Access.EXCLUSIVE;
      case DELTA -> Access.ADD;
      case LOG_ENTRY -> Access.APPEND;
      case CHECK, CHECK_RANGE -> Access.CHECK;
      case NULL_VAL -> throw new VerifyException("an effect has no type");
    };
  }

  /** Makes two intents of home adjacent. null stands for an end of the list. */
  private void linkIntents(int home, @Nullable Intent older, @Nullable Intent newer) {
    if (older == null) {
      oldestIntents[home] = newer;
    } else {
      older.newer = newer;
    }
    if (newer == null) {
      newestIntents[home] = older;
    } else {
      newer.older = older;
    }
  }

  public void releaseClaim(Claim claim) {
    if (claim.isReleased()) {
      return;
    }
    claim.markReleased();
    for (KeyUse use = claim.firstUse; use != null; use = use.next) {
      use.key.removeUse(use);
      keys.releaseKey(use.key);
    }
    if (hasRangeUses()) {
      rangeClaims.removeClaim(claim);
    }
    deletions.removeClaim(claim);
    if (claim instanceof Intent intent && !intent.isHomeIntent) {
      intents.remove(intent.idHigh, intent.idLow);
      if (intent.reservation != null) {
        intent.reservation.release();
      }
      linkIntents(intent.homeShard, intent.older, intent.newer);
      // A dead intent in the old generation would keep every later one reachable.
      intent.older = null;
      intent.newer = null;
    }
    claim.resumeWaiters(leadership.context);
  }

  /** Releases an intent whose effects the replicated state has just applied. */
  public void commitIntent(Intent intent, long commitTimestamp) {
    verify(!intent.isReleased(), "the intent at logIndex=%s was released", intent.logIndex);
    // A check writes nothing, but a later write of its key must still be ordered after it.
    // mutation transaction-check-floor: replace `commitTimestamp` with `intent.firstUse != null &&
    // intent.firstUse.writtenKind != null ? commitTimestamp : 0`
    // mutation transaction-commit-floor: delete statement
    leadership.raiseFloor(commitTimestamp);
    if (deletions.size() > 0) {
      deletions.findDeletions(intent).forEach(deletion -> reportDeletion(deletion.range()));
    }
    releaseClaim(intent);
    for (KeyUse use = intent.firstUse; use != null; use = use.next) {
      if (use.writtenKind != null) {
        use.key.applyWrite(use.writtenKind, use.delta, use.ttlInterval, commitTimestamp);
        foldCounter(use.key);
        leadership.recentWrites.recordWrite(use.key.key);
      }
    }
    if (!rangeChecks.isEmpty()) {
      reportWrites(intent, commitTimestamp);
    }
  }

  private void reportDeletion(KeyRange range) {
    leadership.recentWrites.recordWrite(range.start());
    for (RangeIndex<RangeCheck> checks : rangeChecks) {
      // mutation range-running-check: delete statement
      checks.listValues().forEach(check -> check.needsSearch |= check.range.overlapsRange(range));
    }
  }

  private void reportWrites(Intent intent, long commitTimestamp) {
    var kindsByKey = new TreeMap<EncodedKey, RecordKind>();
    for (KeyUse use = intent.firstUse; use != null; use = use.next) {
      if (use.writtenKind != null) {
        kindsByKey.put(use.key.key, use.writtenKind);
      }
    }
    for (RangeIndex<RangeCheck> checks : rangeChecks) {
      checks.visitMatches(
          kindsByKey.navigableKeySet(),
          (key, check) ->
              check.observeWrite(key, requireNonNull(kindsByKey.get(key)), commitTimestamp));
    }
  }

  private void foldCounter(KeyState key) {
    Counter counter = key.counter;
    int minDeltaCount = leadership.context.options.foldDeltaCount();
    long newestTimestamp = leadership.timestampClient.getNewestTimestamp();
    if (counter == null
        || newestTimestamp < counter.nextFoldTimestamp
        || counter.getUnfoldedCount() < minDeltaCount
        || !key.isCompatible(Access.ADD)) {
      return;
    }
    counter.nextFoldTimestamp = newestTimestamp + FOLD_DELAY;
    long closedTimestamp = Math.min(leadership.getFloor(), newestTimestamp - FOLD_DELAY);
    for (KeyUse use : key.getUses()) {
      if (use.claim instanceof Intent pending) {
        closedTimestamp = Math.min(closedTimestamp, pending.minCommitTimestamp - 1);
      }
    }
    Total base = counter.foldDeltas(closedTimestamp, minDeltaCount);
    if (base != null) {
      keys.proposeFold(key, base, counter.getUnfoldedCount());
    }
  }
}
