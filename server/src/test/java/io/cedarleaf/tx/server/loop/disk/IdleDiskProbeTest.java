package io.cedarleaf.tx.server.loop.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cedarleaf.tx.server.loop.context.LoopEnvironment;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleDiskProbeTest {
  private static final long TICKS_PER_SECOND =
      Duration.ofSeconds(1).toNanos() / TickTimer.TICK_NANOS;

  private final List<Runnable> probeCallbacks = new ArrayList<>();
  private final IdleDiskProbe probe =
      new IdleDiskProbe(
          Reflection.newProxy(
              LoopEnvironment.class,
              (_, _, arguments) -> probeCallbacks.add((Runnable) arguments[0])));

  @Test
  @DetectsMutation(name = "operator-blocked-disk-idle", rule = "An idle loop probes its disk.")
  void reportsTheWaitOfOneProbeUntilItCompletes() {
    assertThat(pollForSeconds(1)).isZero();
    assertThat(pollForSeconds(5)).isEqualTo(5 * TICKS_PER_SECOND);
    assertThat(probeCallbacks).hasSize(1);

    probeCallbacks.getFirst().run();

    assertThat(pollForSeconds(1)).isZero();
    assertThat(probeCallbacks).hasSize(2);
  }

  /** Returns the result of the last poll. */
  private long pollForSeconds(int secondCount) {
    long stalledTicks = 0;
    for (long tick = 0; tick < secondCount * TICKS_PER_SECOND; tick++) {
      stalledTicks = probe.pollStalledTicks();
    }
    return stalledTicks;
  }
}
