package io.cedarleaf.tx.raft.memory;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight keeps its last buffer reachable. So a long-lived one reads through a view that its
 * owner clears after use, which releases the memory for all flyweights on that view at once.
 */
public final class BufferViews {
  private static final byte[] NO_BYTES = {};

  /** A buffer for a flyweight that is not in use. */
  public static final DirectBuffer EMPTY = createView();

  private BufferViews() {}

  public static UnsafeBuffer createView() {
    return new UnsafeBuffer(NO_BYTES);
  }

  /** Detaches view from its memory. A later read fails its bounds check. */
  public static void clearView(UnsafeBuffer view) {
    view.wrap(NO_BYTES);
  }
}
