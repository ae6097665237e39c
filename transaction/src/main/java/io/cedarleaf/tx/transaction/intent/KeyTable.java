package io.cedarleaf.tx.transaction.intent;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.key.EncodedKey;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table that chains {@link KeyState} objects through their own fields. Unlike a map, it
 * reads the bytes of no key but the one that it finds.
 */
final class KeyTable {
  private static final int MIN_BUCKET_COUNT = 128;

  private @Nullable KeyState[] buckets = new KeyState[MIN_BUCKET_COUNT];
  private int size;

  int getSize() {
    return size;
  }

  /** hash must be the hashCode of key. */
  @Nullable KeyState findState(EncodedKey key, int hash) {
    KeyState state = buckets[getBucketIndex(hash)];
    while (state != null && (state.hash != hash || !state.key.equals(key))) {
      state = state.nextInBucket;
    }
    return state;
  }

  /** The table must have no state with an equal key. */
  void addState(KeyState state) {
    linkState(state);
    if (++size > buckets.length / 2) {
      resize(2 * buckets.length);
    }
  }

  /** The table must have state. */
  void removeState(KeyState state) {
    int index = getBucketIndex(state.hash);
    KeyState previous = requireNonNull(buckets[index]);
    if (previous.equals(state)) {
      buckets[index] = state.nextInBucket;
    } else {
      while (!state.equals(previous.nextInBucket)) {
        previous = requireNonNull(previous.nextInBucket);
      }
      previous.nextInBucket = state.nextInBucket;
    }
    state.nextInBucket = null;
    // A large transaction must not slow down every later search of a range.
    if (--size < buckets.length / 32 && buckets.length > MIN_BUCKET_COUNT) {
      resize(buckets.length / 2);
    }
  }

  /** action must not change this table. */
  void forEachState(Consumer<KeyState> action) {
    visitBuckets(buckets, action);
  }

  private void resize(int bucketCount) {
    @Nullable KeyState[] oldBuckets = buckets;
    buckets = new KeyState[bucketCount];
    visitBuckets(oldBuckets, this::linkState);
  }

  private static void visitBuckets(@Nullable KeyState[] visited, Consumer<KeyState> action) {
    for (KeyState next : visited) {
      while (next != null) {
        KeyState state = next;
        next = state.nextInBucket;
        action.accept(state);
      }
    }
  }

  private void linkState(KeyState state) {
    int index = getBucketIndex(state.hash);
    state.nextInBucket = buckets[index];
    buckets[index] = state;
  }

  private int getBucketIndex(int hash) {
    return hash & (buckets.length - 1);
  }
}
