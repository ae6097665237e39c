package io.cedarleaf.tx.storage.mvcc;

import static java.util.Objects.requireNonNullElse;

import io.cedarleaf.tx.storage.index.RecordIndex;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.shard.ShardStore.Head;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Loads the heads that a record index lacks, and adds them to it. */
final class HeadLoader {
  private static final class PendingLoad {
    final List<Consumer<Head>> callbacks = new ArrayList<>(1);

    /** The read in progress may or may not see that write. */
    boolean keyWritten;
  }

  private final RecordIndex index;
  private final BiConsumer<EncodedKey, Consumer<Head>> headReader;
  private final Map<EncodedKey, PendingLoad> pendingLoads = new HashMap<>();

  HeadLoader(RecordIndex index, BiConsumer<EncodedKey, Consumer<Head>> headReader) {
    this.index = index;
    this.headReader = headReader;
  }

  void loadHead(EncodedKey key, Consumer<Head> callback) {
    PendingLoad load = pendingLoads.get(key);
    if (load == null) {
      load = new PendingLoad();
      EncodedKey keyCopy = key.copy();
      pendingLoads.put(keyCopy, load);
      startRead(keyCopy, load);
    }
    load.callbacks.add(callback);
  }

  void observeWrite(EncodedKey key) {
    PendingLoad load = pendingLoads.isEmpty() ? null : pendingLoads.get(key);
    if (load != null) {
      load.keyWritten = true;
    }
  }

  /** headReader must drop the callbacks of its reads in progress. */
  void cancelLoads() {
    pendingLoads.clear();
  }

  private void startRead(EncodedKey key, PendingLoad load) {
    load.keyWritten = false;
    headReader.accept(key, head -> finishRead(key, load, head));
  }

  private void finishRead(EncodedKey key, PendingLoad load, Head storedHead) {
    Head indexedHead = index.findHead(key);
    if (indexedHead == null) {
      // mutation index-write-during-load: replace condition with `false`
      if (load.keyWritten) {
        startRead(key, load);
        return;
      }
      index.addHead(key, storedHead);
    }
    pendingLoads.remove(key);
    load.callbacks.forEach(
        callback -> callback.accept(requireNonNullElse(indexedHead, storedHead)));
  }
}
