package io.cedarleaf.tx.server.loop.context;

import java.util.Map;

/**
 * A part of an event loop. The loop calls each method on all its components, in the order of their
 * registration.
 */
public interface LoopComponent {
  /** Called once, while the loop is constructed. */
  default void registerHandlers(RecordHandlers handlers) {}

  /** Called once, after the replicas have loaded and before the first tick. */
  default void start() {}

  /** Called every {@link TickTimer#TICK_NANOS}. tickNumber starts at 1. */
  default void tick(long tickNumber) {}

  /** Adds this component's counts of protocol events to counts. */
  default void addEventCounts(Map<String, Long> counts) {}

  /** Called after the loop's thread has stopped, and before its log and store close. */
  default void close() {}
}
