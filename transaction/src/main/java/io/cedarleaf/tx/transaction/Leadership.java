package io.cedarleaf.tx.transaction;

import io.cedarleaf.tx.storage.ShardStore;
import java.util.function.Consumer;

/**
 * What the parts of one shard leader share during one term. Nothing here outlives the term: pending
 * work is dropped without a reply, and its callers resend to the next leader.
 */
final class Leadership {
  final int shard;
  final long term;
  final LoopContext context;
  final Router router;
  final TickClient ticks;
  final ReplicatedLog log;
  final ShardStore store;
  final ShardState state;
  final ProposalQueue proposals;

  private boolean active = true;
  private long floor;

  Leadership(
      int shard,
      long term,
      LoopContext context,
      Router router,
      TickClient ticks,
      ReplicatedLog log,
      ShardStore store,
      ShardState state) {
    this.shard = shard;
    this.term = term;
    this.context = context;
    this.router = router;
    this.ticks = ticks;
    this.log = log;
    this.store = store;
    this.state = state;
    this.proposals = new ProposalQueue(log);
  }

  boolean isActive() {
    return active;
  }

  /** Returns whether work with this deadline is still of use. */
  boolean isActiveBefore(long deadlineNanos) {
    return active && !context.hasPassed(deadlineNanos);
  }

  void stop() {
    active = false;
  }

  /** Returns a bound on every timestamp read or committed here. New writes commit above it. */
  long getFloor() {
    return floor;
  }

  void raiseFloor(long timestamp) {
    floor = Math.max(floor, timestamp);
  }

  /** Wraps a callback of the store, so that it runs only during this term. */
  <T> Consumer<T> guardCallback(Consumer<T> callback) {
    return result -> {
      if (active) {
        callback.accept(result);
        context.runDeferredTasks();
      }
    };
  }

  void confirmLeadership(Runnable callback) {
    Consumer<Runnable> runner = guardCallback(Runnable::run);
    log.confirmLeadership(() -> runner.accept(callback));
  }
}
