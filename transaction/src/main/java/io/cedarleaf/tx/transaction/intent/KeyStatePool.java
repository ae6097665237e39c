package io.cedarleaf.tx.transaction.intent;

import java.util.ArrayDeque;

/** Reuses the {@link KeyState} objects of all leaders of one loop. */
public final class KeyStatePool {
  private static final int MAX_FREE_STATE_COUNT = 256;

  private final ArrayDeque<KeyState> freeStates = new ArrayDeque<>();

  /** The newest is the most likely to be in the processor's cache. */
  KeyState acquireState() {
    return freeStates.isEmpty() ? new KeyState() : freeStates.removeLast();
  }

  void releaseState(KeyState state) {
    if (freeStates.size() < MAX_FREE_STATE_COUNT) {
      state.clear();
      freeStates.add(state);
    }
  }
}
