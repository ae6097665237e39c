package io.cedarleaf.tx.transaction.intent;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.EncodedKey;
import io.cedarleaf.tx.storage.ShardStore.Head;
import io.cedarleaf.tx.transaction.intent.Counter.Total;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.Proposer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.Object2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A leader's {@link KeyState} objects for the keys in use. An evicted object serves another key.
 */
public final class KeyCache {
  private static final int MAX_POOLED_KEY_COUNT = 256;
  private static final float LOAD_FACTOR = 0.3f;

  private final Leadership leadership;
  private final Object2ObjectHashMap<EncodedKey, KeyState> activeKeys =
      new Object2ObjectHashMap<>(64, LOAD_FACTOR);

  /** The keys that were added or became unused since the last tick, and unused hot counters. */
  private final ArrayDeque<KeyState> evictionQueue = new ArrayDeque<>();

  private final ArrayDeque<KeyState> freeStates = new ArrayDeque<>();

  public KeyCache(Leadership leadership) {
    this.leadership = leadership;
  }

  /** Returns the state of a key that is in use or was until the last tick. */
  public @Nullable KeyState findKey(EncodedKey key) {
    return activeKeys.get(key);
  }

  /** Returns the keys that have a claim and satisfy filter, in one pass over all keys in use. */
  public List<KeyState> findClaimedKeys(Predicate<EncodedKey> filter) {
    List<KeyState> found = new ArrayList<>();
    for (KeyState state : activeKeys.values()) {
      if (!state.getUses().isEmpty() && filter.test(state.key)) {
        found.add(state);
      }
    }
    return found;
  }

  /** The result is valid until the next tick, and for as long as it is retained or has a claim. */
  public KeyState getKey(EncodedKey key) {
    KeyState state = activeKeys.get(key);
    return state != null ? state : activateKey(key);
  }

  private KeyState activateKey(EncodedKey key) {
    KeyState state = freeStates.isEmpty() ? new KeyState() : freeStates.removeLast();
    state.assignKey(key);
    Head head = leadership.store.findHead(key);
    if (head != null) {
      state.setHead(head);
    }
    activeKeys.put(state.key, state);
    queueEviction(state);
    return state;
  }

  public void retainKey(KeyState state) {
    state.referenceCount++;
  }

  public void releaseKey(KeyState state) {
    if (--state.referenceCount == 0) {
      queueEviction(state);
    }
  }

  private void queueEviction(KeyState state) {
    if (!state.isQueuedForEviction) {
      state.isQueuedForEviction = true;
      evictionQueue.add(state);
    }
  }

  public void tick() {
    for (int count = evictionQueue.size(); count > 0; count--) {
      KeyState state = evictionQueue.remove();
      state.isQueuedForEviction = false;
      if (state.referenceCount == 0) {
        evictKey(state);
      }
    }
    // A large transaction must not slow down every later search of a range.
    if (activeKeys.capacity() > 16 * Math.max(activeKeys.size(), MAX_POOLED_KEY_COUNT)) {
      activeKeys.compact();
    }
  }

  private void evictKey(KeyState state) {
    // The store's index has only the newest total.
    if (state.counter != null && state.counter.isHot(leadership.ticks.getNewestTick())) {
      queueEviction(state);
      return;
    }
    if (state.unfoldedCount >= leadership.context.options.foldDeltaCount()) {
      proposeFold(state, new Total(state.version, state.getTotal()), 0);
    }
    activeKeys.remove(state.key);
    state.clear();
    if (freeStates.size() < MAX_POOLED_KEY_COUNT) {
      freeStates.add(state);
    }
  }

  /** No add may commit at or below base. remainingCount adds are above it. */
  void proposeFold(KeyState state, Total base, int remainingCount) {
    state.unfoldedCount = remainingCount;
    leadership.context.countEvent(Event.COUNTER_FOLDED);
    leadership
        .proposals
        .proposeLazily(Proposer.NONE)
        .writeFold(state.key, base.timestamp(), base.amount());
  }

  /** Starts to load the key's newest state, unless it is loaded or being loaded. */
  public void prefetchHead(KeyState state) {
    if (state.loaded || state.loadCallbacks != null) {
      return;
    }
    state.loadCallbacks = new ArrayList<>(1);
    retainKey(state);
    leadership.context.countEvent(Event.HEAD_LOADED);
    leadership.store.loadHead(
        state.key,
        leadership.guardCallback(
            head -> {
              state.setHead(head);
              requireNonNull(state.loadCallbacks).forEach(leadership.context::deferTask);
              state.loadCallbacks = null;
              releaseKey(state);
            }));
  }

  /** Calls back, in a later task, once the key is loaded. It must not be loaded now. */
  public void loadHead(KeyState state, Runnable callback) {
    prefetchHead(state);
    requireNonNull(state.loadCallbacks).add(callback);
  }
}
