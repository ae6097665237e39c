package io.cedarleaf.tx.transaction.state;

import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import java.util.function.Consumer;

/**
 * Bounds the head loads that the leaders of one node have queued. A load outlives the timeout of
 * its request, so neither credits nor the request's charge limit them on a slow disk.
 */
public final class HeadLoads {
  /** The objects of the store, the key cache and the validation for one key. */
  private static final int LOAD_OVERHEAD_BYTES = 1 << 10;

  private static final int MAX_UNCHECKED_LOAD_COUNT = 8;

  private final Leadership leadership;

  /** This leader's part of the loop's head loads. */
  private long pendingBytes;

  HeadLoads(Leadership leadership) {
    this.leadership = leadership;
  }

  /** Returns whether a request may start loadCount loads. */
  public boolean hasRoom(int loadCount) {
    return loadCount <= MAX_UNCHECKED_LOAD_COUNT || !isFull();
  }

  public boolean isFull() {
    return !leadership.context.memory.hasRoomForHeadLoads();
  }

  public String describeShortage() {
    return "the leader of shard %d has too many keys to load from its disk; retry later"
        .formatted(leadership.shard);
  }

  /** Calls back only during this term. */
  public void loadHead(EncodedKey key, Consumer<Head> callback) {
    int sizeBytes = LOAD_OVERHEAD_BYTES + key.getLength();
    addBytes(sizeBytes);
    leadership.store.loadHead(
        key,
        leadership.guardCallback(
            head -> {
              addBytes(-sizeBytes);
              callback.accept(head);
            }));
  }

  /** The store may drop its callbacks once the term has ended. */
  void releaseAll() {
    addBytes(-pendingBytes);
  }

  private void addBytes(long sizeBytes) {
    pendingBytes += sizeBytes;
    leadership.context.memory.addHeadLoadBytes(sizeBytes);
  }
}
