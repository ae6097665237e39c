package io.cedarleaf.tx.transaction;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.api.proto.Key;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A leader's {@link KeyState} objects: all that are in use, and the most recently used others. */
final class KeyCache {
  /** Bounds the work of one insertion when most keys are in use. */
  private static final int MAX_EVICTION_CHECKS = 4;

  /** Key's own hash code is slow. */
  private record CacheKey(String partition, String item) {
    CacheKey(Key key) {
      this(key.getPartition(), key.getItem());
    }
  }

  private final Leadership leadership;
  private final LinkedHashMap<CacheKey, KeyState> keys = new LinkedHashMap<>(16, 0.75f, true);

  KeyCache(Leadership leadership) {
    this.leadership = leadership;
  }

  @Nullable KeyState findKey(Key key) {
    return keys.get(new CacheKey(key));
  }

  /** The caller must mark the result as in use before it gets another key. */
  KeyState getKey(Key key) {
    KeyState state = findKey(key);
    if (state == null) {
      evictKeys();
      state = new KeyState(key);
      keys.put(new CacheKey(key), state);
    }
    return state;
  }

  private void evictKeys() {
    int capacity = leadership.context.options.cachedKeyCount();
    for (int count = 0; count < MAX_EVICTION_CHECKS && keys.size() >= capacity; count++) {
      Map.Entry<CacheKey, KeyState> eldest = requireNonNull(keys.pollFirstEntry());
      if (!eldest.getValue().isEvictable()) {
        keys.put(eldest.getKey(), eldest.getValue());
      }
    }
  }

  /** Starts to load the key's newest state, unless it is loaded or being loaded. */
  void prefetchHead(KeyState state) {
    if (!state.loaded && state.loadCallbacks == null) {
      state.loadCallbacks = new ArrayList<>(1);
      startLoad(state);
    }
  }

  /** Calls back, in a later task, once the key is loaded. It must not be loaded now. */
  void loadHead(KeyState state, Runnable callback) {
    prefetchHead(state);
    requireNonNull(state.loadCallbacks).add(callback);
  }

  private void startLoad(KeyState state) {
    state.writtenDuringLoad = false;
    leadership.context.countEvent(Event.HEAD_LOADED);
    leadership.store.loadHead(
        state.key,
        leadership.guard(
            head -> {
              if (state.writtenDuringLoad) {
                startLoad(state);
                return;
              }
              state.setHead(head);
              requireNonNull(state.loadCallbacks).forEach(leadership.context::defer);
              state.loadCallbacks = null;
            }));
  }
}
