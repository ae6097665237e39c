package io.cedarleaf.tx.transaction.intent;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import io.cedarleaf.tx.transaction.intent.Counter.Total;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.state.Leadership;
import io.cedarleaf.tx.transaction.state.Proposer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A leader's {@link KeyState} objects for the keys in use. An evicted object serves another key.
 */
public final class KeyCache {
  // mutation transaction-range-index: replace `256` with `Integer.MAX_VALUE`
  private static final int MAX_UNSORTED_KEY_COUNT = 256;

  /** Sorting all keys of many stranded intents in one turn would depose the leader. */
  private static final int MAX_SORTED_KEYS_PER_TICK = 2_048;

  private final Leadership leadership;
  private final KeyStatePool pool;
  private final KeyTable activeKeys = new KeyTable();

  /** The keys that became unused in this turn. Later, their eviction would miss the cache. */
  private final ArrayDeque<KeyState> releasedKeys = new ArrayDeque<>();

  /** The counters that became unused since the last tick, and unused hot ones. */
  private final ArrayDeque<KeyState> releasedCounters = new ArrayDeque<>();

  /**
   * With unsortedKeys, a copy of activeKeys. Exists only from a search of a range among many keys
   * until few are left.
   */
  private @Nullable NavigableMap<EncodedKey, KeyState> sortedKeys;

  /** What sortedKeys still lacks. An element may have been evicted since. */
  private ArrayDeque<KeyState> unsortedKeys = new ArrayDeque<>(0);

  private final List<Runnable> sortCallbacks = new ArrayList<>();

  public KeyCache(Leadership leadership, KeyStatePool pool) {
    this.leadership = leadership;
    this.pool = pool;
  }

  /** Returns the state of a key that is in use, or is not evicted yet. */
  public @Nullable KeyState findKey(EncodedKey key) {
    return activeKeys.findState(key, key.hashCode());
  }

  /** Returns the timestamp of the pending range that masks the key's newest version, or 0. */
  long findMaskTimestamp(KeyState state) {
    return state.kind == RecordKind.ABSENT
        ? 0
        : leadership
            .state
            .pendingRanges
            .getRanges()
            .findMaskTimestamp(state.key, state.version, Long.MAX_VALUE);
  }

  /** Returns the keys in ranges that have a claim. The result is valid until a key is added. */
  public Iterable<KeyState> findClaimedKeys(RangeIndex<?> ranges) {
    verify(unsortedKeys.isEmpty(), "a range is searched before prepareRangeSearch has succeeded");
    if (sortedKeys != null) {
      return Iterables.filter(ranges.selectValues(sortedKeys), this::visitKey);
    }
    List<KeyState> found = new ArrayList<>();
    activeKeys.forEachState(
        state -> {
          if (visitKey(state) && ranges.containsKey(state.key)) {
            found.add(state);
          }
        });
    return found;
  }

  /**
   * Returns the keys in range that are in use, claimed or not, in order. The result is valid until
   * a key is added.
   */
  public NavigableMap<EncodedKey, KeyState> selectKeys(KeyRange range) {
    verify(unsortedKeys.isEmpty(), "a range is searched before prepareRangeSearch has succeeded");
    if (sortedKeys != null) {
      return sortedKeys.subMap(range.start(), true, range.end(), false);
    }
    var found = new TreeMap<EncodedKey, KeyState>();
    activeKeys.forEachState(
        state -> {
          if (range.containsKey(state.key)) {
            found.put(state.key, state);
          }
        });
    return found;
  }

  /** Returns whether a range can be searched now. If not, the caller must use awaitSortedKeys. */
  public boolean prepareRangeSearch() {
    if (sortedKeys == null && activeKeys.getSize() > MAX_UNSORTED_KEY_COUNT) {
      sortedKeys = new TreeMap<>();
      activeKeys.forEachState(unsortedKeys::add);
      sortNextKeys();
    }
    return unsortedKeys.isEmpty();
  }

  /** Calls back, in a later task, once the keys are sorted. */
  public void awaitSortedKeys(Runnable callback) {
    sortCallbacks.add(callback);
  }

  private void sortNextKeys() {
    // mutation range-sort-in-steps: delete `count < MAX_SORTED_KEYS_PER_TICK &&`
    for (int count = 0; count < MAX_SORTED_KEYS_PER_TICK && !unsortedKeys.isEmpty(); count++) {
      KeyState state = unsortedKeys.remove();
      if (sortedKeys != null && state.equals(activeKeys.findState(state.key, state.hash))) {
        sortedKeys.put(state.key, state);
      }
    }
    if (unsortedKeys.isEmpty()) {
      unsortedKeys = new ArrayDeque<>(0);
      sortCallbacks.forEach(leadership.context::deferTask);
      sortCallbacks.clear();
    }
  }

  /** Returns whether state has a claim. */
  private boolean visitKey(KeyState state) {
    leadership.context.countEvent(Event.RANGE_KEY_VISITED);
    return state.getUseCount() > 0;
  }

  /** The caller must retain the result at once, or add a claim on it. */
  public KeyState getKey(EncodedKey key) {
    int hash = key.hashCode();
    KeyState state = activeKeys.findState(key, hash);
    return state != null ? state : activateKey(key, hash);
  }

  private KeyState activateKey(EncodedKey key, int hash) {
    KeyState state = pool.acquireState();
    state.assignKey(key, hash);
    Head head = leadership.store.findHead(key);
    if (head != null) {
      state.setHead(head);
    }
    activeKeys.addState(state);
    if (sortedKeys != null) {
      sortedKeys.put(state.key, state);
    }
    return state;
  }

  public void retainKey(KeyState state) {
    state.referenceCount++;
  }

  /** state stays valid until the end of the present task. */
  public void releaseKey(KeyState state) {
    if (--state.referenceCount == 0 && !state.isQueuedForEviction) {
      state.isQueuedForEviction = true;
      releasedKeys.add(state);
      leadership.requestTurnEnd();
    }
  }

  public void finishTurn() {
    while (!releasedKeys.isEmpty()) {
      KeyState state = releasedKeys.remove();
      if (state.referenceCount > 0) {
        state.isQueuedForEviction = false;
      } else if (state.counter != null) {
        releasedCounters.add(state);
      } else {
        evictKey(state);
      }
    }
  }

  public void tick() {
    if (!unsortedKeys.isEmpty()) {
      sortNextKeys();
    }
    for (int count = releasedCounters.size(); count > 0; count--) {
      KeyState state = releasedCounters.remove();
      if (state.referenceCount > 0) {
        state.isQueuedForEviction = false;
      } else if (state.counter != null
          && state.counter.isHot(leadership.timestampClient.getNewestTimestamp())) {
        // The store's index has only the newest total.
        releasedCounters.add(state);
      } else {
        evictKey(state);
      }
    }
  }

  private void evictKey(KeyState state) {
    // The base of a masked counter could follow its tombstone in the log, and outlive it.
    if (state.unfoldedCount >= leadership.context.options.foldDeltaCount()
        && findMaskTimestamp(state) == 0) {
      proposeFold(state, new Total(state.version, state.getTotal()), 0);
    }
    activeKeys.removeState(state);
    if (activeKeys.getSize() < MAX_UNSORTED_KEY_COUNT / 2) {
      sortedKeys = null;
    } else if (sortedKeys != null) {
      sortedKeys.remove(state.key);
    }
    pool.releaseState(state);
  }

  /** No add may commit at or below base. remainingCount adds are above it. */
  void proposeFold(KeyState state, Total base, int remainingCount) {
    state.verifyHead();
    verify(state.hash == state.key.hashCode(), "the key of a counter was altered in memory");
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
    leadership.headLoads.loadHead(
        state.key,
        head -> {
          state.setHead(head);
          requireNonNull(state.loadCallbacks).forEach(leadership.context::deferTask);
          state.loadCallbacks = null;
          releaseKey(state);
        });
  }

  /** Calls back, in a later task, once the key is loaded. It must not be loaded now. */
  public void loadHead(KeyState state, Runnable callback) {
    prefetchHead(state);
    requireNonNull(state.loadCallbacks).add(callback);
  }
}
