package io.cedarleaf.tx.transaction.intent;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.storage.ShardStore.Delta;
import io.cedarleaf.tx.storage.ShardStore.Head;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Fold;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A leader's {@link KeyState} objects for the keys in use. */
public final class KeyCache {
  /** Key's own hash code is slow. */
  private record CacheKey(String partition, String item) {
    CacheKey(Key key) {
      this(key.getPartition(), key.getItem());
    }
  }

  private final Leadership leadership;
  private final Map<CacheKey, KeyState> activeKeys = new LinkedHashMap<>();

  public KeyCache(Leadership leadership) {
    this.leadership = leadership;
  }

  /** Returns the state of a key that is in use or was until the last tick. */
  public @Nullable KeyState findKey(Key key) {
    return activeKeys.get(new CacheKey(key));
  }

  /** The result is valid until the next tick, and for as long as it is in use. */
  public KeyState getKey(Key key) {
    return activeKeys.computeIfAbsent(new CacheKey(key), _ -> activateKey(key));
  }

  private KeyState activateKey(Key key) {
    var state = new KeyState(key);
    Head head = leadership.store.findHead(EncodedKey.encodeKey(key));
    if (head != null) {
      state.setHead(head);
    }
    return state;
  }

  public void tick() {
    activeKeys.values().removeIf(this::deactivateIfIdle);
  }

  private boolean deactivateIfIdle(KeyState state) {
    // An idle key keeps only its newest total.
    if (!state.isEvictable()
        || (state.counter != null && state.counter.isHot(leadership.ticks.getNewestTick()))) {
      return false;
    }
    if (state.loaded && state.unfoldedCount >= leadership.context.options.foldDeltaCount()) {
      proposeFold(state, new Delta(state.version, state.getTotal()), 0);
    }
    return true;
  }

  /** No add may commit at or below base. remainingCount adds are above it. */
  void proposeFold(KeyState state, Delta base, int remainingCount) {
    state.unfoldedCount = remainingCount;
    leadership.context.countEvent(Event.COUNTER_FOLDED);
    Fold.Builder fold =
        Fold.newBuilder().setKey(state.key).setTimestamp(base.timestamp()).setTotal(base.amount());
    leadership.proposals.proposeLazily(Command.newBuilder().setFold(fold), _ -> {});
  }

  /** Starts to load the key's newest state, unless it is loaded or being loaded. */
  public void prefetchHead(KeyState state) {
    if (!state.loaded && state.loadCallbacks == null) {
      state.loadCallbacks = new ArrayList<>(1);
      startLoad(state);
    }
  }

  /** Calls back, in a later task, once the key is loaded. It must not be loaded now. */
  public void loadHead(KeyState state, Runnable callback) {
    prefetchHead(state);
    requireNonNull(state.loadCallbacks).add(callback);
  }

  private void startLoad(KeyState state) {

    leadership.context.countEvent(Event.HEAD_LOADED);
    leadership.store.loadHead(
        EncodedKey.encodeKey(state.key),
        leadership.guardCallback(
            head -> {
              state.setHead(head);
              requireNonNull(state.loadCallbacks).forEach(leadership.context::deferTask);
              state.loadCallbacks = null;
            }));
  }
}
