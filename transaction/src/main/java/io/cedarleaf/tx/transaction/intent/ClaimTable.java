package io.cedarleaf.tx.transaction.intent;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.storage.ShardStore.Delta;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.transaction.intent.Claim.KeyUse;
import io.cedarleaf.tx.transaction.proto.ValidatedIntent;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Indexes a leader's claims by key and range, and keeps the cached keys in step with commits. */
public final class ClaimTable {
  /** The time between the folds of a counter, and the age of the deltas that one takes. */
  private static final long FOLD_DELAY = Timestamps.toInterval(Duration.ofMillis(100));

  private final Leadership leadership;
  private final KeyCache keys;
  private final Set<Claim> claims = new LinkedHashSet<>();
  private final Set<Claim> rangeClaims = new LinkedHashSet<>();

  /** Validated intents by transaction, oldest first. Flips are not included. */
  private final Map<UUID, Intent> intents = new LinkedHashMap<>();

  private final Set<RangeCheck> rangeChecks = new LinkedHashSet<>();

  public ClaimTable(Leadership leadership, KeyCache keys) {
    this.leadership = leadership;
    this.keys = keys;
  }

  public @Nullable Intent findIntent(UUID id) {
    return intents.get(id);
  }

  public Collection<Intent> getIntents() {
    return intents.values();
  }

  public Set<Claim> getClaims() {
    return claims;
  }

  public Set<Claim> getRangeClaims() {
    return rangeClaims;
  }

  /** Returns the range checks in progress, which are told of each committed write. */
  public Set<RangeCheck> getRangeChecks() {
    return rangeChecks;
  }

  public void addClaim(Claim claim) {
    claim.keyUses.forEach(use -> use.key.addUse(use));
    indexClaim(claim);
  }

  private void indexClaim(Claim claim) {
    claims.add(claim);
    if (!claim.checkedRanges.isEmpty()) {
      rangeClaims.add(claim);
    }
  }

  public Intent addIntent(ValidatedIntent content, boolean isFlip) {
    var intent = new Intent(content, isFlip, leadership.context.getNowNanos());
    for (Mutation mutation : content.getEffects().getMutationsList()) {
      Access access = Access.of(mutation);
      addKeyUse(intent, mutation.getKey(), access, access == Access.ADD ? mutation.getDelta() : 0);
    }
    for (Key key : content.getEffects().getCheckedKeysList()) {
      addKeyUse(intent, key, Access.CHECK, 0);
    }
    indexClaim(intent);
    if (!isFlip) {
      verify(intents.put(intent.id, intent) == null, "transaction %s has two intents", intent.id);
    }
    return intent;
  }

  private void addKeyUse(Intent intent, Key key, Access access, long delta) {
    KeyState state = keys.getKey(key);
    intent.addKeyUse(state, access, delta);
    state.addUse(intent.keyUses.getLast());
  }

  public void releaseClaim(Claim claim) {
    if (!claims.remove(claim)) {
      return;
    }
    claim.markReleased();
    claim.keyUses.forEach(use -> use.key.removeUse(use));
    rangeClaims.remove(claim);
    intents.remove(claim.id, claim);
    claim.resumeWaiters(leadership.context);
  }

  /** Releases an intent whose effects the replicated state has just applied. */
  public void commitIntent(Intent intent, long commitTimestamp) {
    // A check writes nothing, but a later write of its key must still be ordered after it.
    leadership.raiseFloor(commitTimestamp);
    releaseClaim(intent);
    List<Mutation> mutations = intent.content.getEffects().getMutationsList();
    for (int index = 0; index < mutations.size(); index++) {
      Mutation mutation = mutations.get(index);
      KeyState key = intent.keyUses.get(index).key;
      key.applyMutation(mutation, commitTimestamp);
      rangeChecks.forEach(check -> check.observeWrite(mutation, commitTimestamp));
      foldCounter(key);
    }
  }

  private void foldCounter(KeyState key) {
    Counter counter = key.counter;
    int minDeltaCount = leadership.context.options.foldDeltaCount();
    long newestTick = leadership.ticks.getNewestTick();
    if (counter == null
        || counter.getUnfoldedCount() < minDeltaCount
        || newestTick < counter.nextFoldTick
        || !key.hasOnlyAdds()) {
      return;
    }
    counter.nextFoldTick = newestTick + FOLD_DELAY;
    long closedTimestamp = Math.min(leadership.getFloor(), newestTick - FOLD_DELAY);
    for (KeyUse use : key.getUses()) {
      if (use.claim instanceof Intent pending) {
        closedTimestamp = Math.min(closedTimestamp, pending.content.getMinCommitTimestamp() - 1);
      }
    }
    Delta base = counter.foldDeltas(closedTimestamp, minDeltaCount);
    if (base != null) {
      keys.proposeFold(key, base, counter.getUnfoldedCount());
    }
  }
}
