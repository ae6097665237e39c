package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.storage.fake.MemoryStore;
import io.cedarleaf.tx.storage.kv.Table;
import io.cedarleaf.tx.storage.runtime.TestEnvironment;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Each query polls the progress while it runs, as a tick does during a blocked read. */
class LoadProgressTest {
  private static final int TICK_COUNT = 3;

  private final TestEnvironment environment = new TestEnvironment(new Random(1));
  private final AsyncStore store = new AsyncStore(new MemoryStore(), environment);

  @Test
  void reportsNoProgressDuringABlockedPointLoad() {
    boolean hasProgress =
        environment.<Boolean>awaitResult(
            callback -> store.loadPoint(_ -> store.pollLoadProgress(), callback));

    assertThat(hasProgress).isFalse();
  }

  @Test
  @DetectsMutation(
      name = "operator-blocked-disk-range-load",
      rule = "A running load without progress counts as a blocked disk.")
  void reportsNoProgressDuringABlockedRangeLoad() {
    long stalledTicks =
        environment.<Long>awaitResult(
            callback -> store.loadRange(_ -> pollAfterEachRun(() -> {}), callback));

    assertThat(stalledTicks).isEqualTo(TICK_COUNT);
    assertThat(pollAfterEachRun(() -> {})).isZero();
  }

  @Test
  void reportsABlockedLoadAlthoughOtherLoadsFinish() {
    Runnable runOtherLoads =
        () -> {
          store.loadPoint(_ -> true, _ -> {});
          store.loadRange(_ -> true, _ -> {});
          environment.runUntilIdle();
        };
    AsyncStore.Query<Long> query = _ -> pollAfterEachRun(runOtherLoads);

    assertThat(environment.<Long>awaitResult(callback -> store.loadRange(query, callback)))
        .isEqualTo(TICK_COUNT);
    assertThat(environment.<Long>awaitResult(callback -> store.loadPoint(query, callback)))
        .isEqualTo(TICK_COUNT);
  }

  @Test
  void reportsARangeLoadBehindABlockedWriter() {
    long stalledTicks =
        environment.<Long>awaitResult(
            callback -> {
              store.submitBarrier(_ -> callback.accept(pollAfterEachRun(() -> {})));
              store.loadRange(_ -> true, _ -> {});
              store.submitBarrier(_ -> {});
            });

    assertThat(stalledTicks).isEqualTo(TICK_COUNT);
  }

  @Test
  void countsEachReadOfALongRangeLoadAsProgress() {
    var key = new byte[Table.PREFIX_BYTES];
    AsyncStore.Query<Long> query =
        view ->
            pollAfterEachRun(() -> view.getCursor(Table.DATA).seek(key))
                + pollAfterEachRun(() -> view.getValue(Table.DATA, key));

    assertThat(environment.<Long>awaitResult(callback -> store.loadRange(query, callback)))
        .isZero();
    assertThat(
            environment.<Long>awaitResult(
                callback -> store.loadOrdered(new byte[] {1}, query, callback)))
        .isZero();
  }

  /** Simulates TICK_COUNT whole ticks, each with one run of action, and returns the last poll. */
  private long pollAfterEachRun(Runnable action) {
    long stalledTicks = store.pollStalledLoadTicks();
    for (int tickIndex = 0; tickIndex < TICK_COUNT; tickIndex++) {
      action.run();
      stalledTicks = store.pollStalledLoadTicks();
    }
    return stalledTicks;
  }
}
