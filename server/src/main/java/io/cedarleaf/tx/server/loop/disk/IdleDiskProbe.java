package io.cedarleaf.tx.server.loop.disk;

import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import java.time.Duration;

/**
 * Probes the disk of a loop whose log is idle, so that a blocked disk always has a pending wait.
 */
public final class IdleDiskProbe {
  private static final long INTERVAL_TICKS = Duration.ofSeconds(1).toNanos() / TickTimer.TICK_NANOS;

  private final LoopEnvironment environment;
  private long ticksSinceSync;
  private boolean probePending;

  public IdleDiskProbe(LoopEnvironment environment) {
    this.environment = environment;
  }

  void recordSync() {
    ticksSinceSync = 0;
  }

  /** Returns for how long a probe has waited without any finished sync. Call it once per tick. */
  long pollStalledTicks() {
    if (++ticksSinceSync >= INTERVAL_TICKS && !probePending) {
      probePending = true;
      environment.probeDisk(
          () -> {
            probePending = false;
            recordSync();
          });
    }
    // mutation operator-blocked-disk-idle: replace statement with `return 0;`
    return Math.max(0, ticksSinceSync - INTERVAL_TICKS);
  }
}
