package io.cedarleaf.tx.server.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import java.util.ArrayDeque;

/**
 * The client requests that a loop has yet to decode. A turn takes them for a bounded time, so the
 * backlog that clients send after an outage delays no heartbeat. The memory budget bounds it.
 */
public final class RequestInbox implements LoopComponent {
  private static final long MAX_NANOS_PER_TURN = MILLISECONDS.toNanos(20);

  /** One or more requests. */
  public interface Batch {
    /** Passes the next request to {@link NodeLoop#submit}. Returns whether more remain. */
    boolean submitNextRequest(NodeLoop loop);

    /** Called if the loop closes before it has taken the last request. */
    default void releaseRequests() {}
  }

  private final NodeLoop loop;
  private final LoopContext context;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private boolean hasEndTime;
  private long endNanos;

  RequestInbox(NodeLoop loop, LoopContext context) {
    this.loop = loop;
    this.context = context;
  }

  void addBatch(Batch batch) {
    batches.add(batch);
  }

  @Override
  public void close() {
    batches.forEach(Batch::releaseRequests);
    batches.clear();
  }

  void submitRequests() {
    if (!hasEndTime) {
      hasEndTime = true;
      endNanos = context.getTaskStartNanos() + MAX_NANOS_PER_TURN;
    }
    while (!batches.isEmpty() && context.getTaskStartNanos() - endNanos < 0) {
      if (!batches.element().submitNextRequest(loop)) {
        batches.remove();
      }
    }
  }

  /** Returns whether requests wait for the next turn. */
  boolean finishTurn() {
    hasEndTime = false;
    return !batches.isEmpty();
  }
}
