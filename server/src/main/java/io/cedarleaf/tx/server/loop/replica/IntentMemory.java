package io.cedarleaf.tx.server.loop.replica;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.server.loop.context.EntryMemory;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the large intents that the replicas of one loop keep in memory. A replica must apply every
 * entry, from any number of leaders, so it leaves the excess to its store.
 *
 * <p>One load of evicted intents runs at a time. It waits only for the disk.
 */
public final class IntentMemory {
  private final EntryMemory limits;

  /** The first one is running. */
  private final ArrayDeque<Runnable> loads = new ArrayDeque<>();

  private long totalBytes;

  public IntentMemory(EntryMemory limits) {
    this.limits = limits;
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  /** loadCallback runs when the intents for a replica's next entry are in memory. */
  Account openAccount(GroupStateMachine stateMachine, Runnable loadCallback) {
    return new Account(stateMachine, loadCallback);
  }

  /** The intents of one replica. */
  final class Account {
    private final GroupStateMachine stateMachine;
    private final Runnable loadCallback;
    private long sizeBytes;
    private @Nullable Runnable pendingLoad;

    private Account(GroupStateMachine stateMachine, Runnable loadCallback) {
      this.stateMachine = stateMachine;
      this.loadCallback = loadCallback;
    }

    /** Returns whether entry can be applied now. If not, loads the intents that it commits. */
    boolean prepareEntry(DirectBuffer entry) {
      if (pendingLoad != null) {
        return false;
      }
      List<ByteString> keys = stateMachine.findEvictedIntents(entry);
      if (keys.isEmpty()) {
        return true;
      }
      pendingLoad = () -> stateMachine.loadIntents(keys, this::finishLoad);
      loads.add(pendingLoad);
      if (loads.size() == 1) {
        pendingLoad.run();
      }
      return false;
    }

    /** Call it after each entry. Returns whether the replica must write a checkpoint now. */
    boolean reportEntryApplied() {
      long previousBytes = sizeBytes;
      setBytes(stateMachine.getIntentBytes());
      // mutation intent-eviction: replace statement with `return false;`
      return sizeBytes > previousBytes && totalBytes > limits.getMaxIntentBytes();
    }

    /** The intents of a home that is down keep at most half of the limit from short-lived ones. */
    void reportCheckpoint() {
      // mutation intent-eviction: replace condition with `false`
      if (sizeBytes > 0 && totalBytes > limits.getMaxIntentBytes() / 2) {
        stateMachine.evictIntents();
        setBytes(stateMachine.getIntentBytes());
      }
    }

    /** Call it when the replica has stopped, since the load of a damaged store never ends. */
    void reset() {
      setBytes(0);
      removeLoad();
    }

    private void finishLoad() {
      if (pendingLoad != null) {
        setBytes(stateMachine.getIntentBytes());
        removeLoad();
        loadCallback.run();
      }
    }

    private void removeLoad() {
      if (pendingLoad == null) {
        return;
      }
      boolean wasRunning = pendingLoad.equals(loads.getFirst());
      loads.remove(pendingLoad);
      pendingLoad = null;
      if (wasRunning && !loads.isEmpty()) {
        loads.getFirst().run();
      }
    }

    private void setBytes(long newBytes) {
      totalBytes += newBytes - sizeBytes;
      sizeBytes = newBytes;
    }
  }
}
