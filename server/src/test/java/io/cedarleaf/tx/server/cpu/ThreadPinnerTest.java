package io.cedarleaf.tx.server.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.parallel.Isolated;

@EnabledOnOs(OS.LINUX)
@Isolated
class ThreadPinnerTest {
  @Test
  void pinsThreadsByNameAndRestoresThemAndTheirChildren() throws Exception {
    BitSet nodeCores = ThreadPinner.getNodeCores();
    assumeTrue(nodeCores.cardinality() >= 2);
    var loopCores = new BitSet();
    loopCores.set(nodeCores.nextSetBit(0));
    var otherCores = (BitSet) nodeCores.clone();
    otherCores.andNot(loopCores);
    var unpinned = new ThreadPlacement(nodeCores, false);
    var pinner = new ThreadPinner(1);

    try (var loop = createThread("loop-0-1-1");
        var log = createThread("log-0");
        var disk = createThread("disk-0-0");
        var store = ThreadPinner.createPool("store-0-");
        var child = createThread("child");
        var other = createThread("other")) {
      for (ExecutorService thread : new ExecutorService[] {loop, log, disk, other}) {
        assertThat(readPlacement(thread)).isEqualTo(unpinned);
      }
      try {
        pinner.placeThreads(nodeCores, true);
        loop.submit(() -> readPlacement(child)).get();

        assertThat(readPlacement(loop)).isEqualTo(new ThreadPlacement(loopCores, false));
        assertThat(readPlacement(child)).isEqualTo(new ThreadPlacement(loopCores, false));
        assertThat(loop.submit(() -> readPlacement(store)).get())
            .isEqualTo(new ThreadPlacement(otherCores, false));
        assertThat(readPlacement(log)).isEqualTo(new ThreadPlacement(otherCores, false));
        assertThat(readPlacement(disk))
            .isEqualTo(new ThreadPlacement(otherCores, LinuxScheduler.canLeaveIdleClass()));
        assertThat(readPlacement(other)).isEqualTo(unpinned);
        assertThat(ThreadPinner.getNodeCores()).isEqualTo(nodeCores);
      } finally {
        pinner.placeThreads(nodeCores, false);
      }
      for (ExecutorService thread : new ExecutorService[] {loop, log, disk, store, child}) {
        assertThat(readPlacement(thread)).isEqualTo(unpinned);
      }
    }
  }

  @Test
  void measuresTheWaitOfLoopsOnlyWhileTheyArePinned() throws Exception {
    BitSet nodeCores = ThreadPinner.getNodeCores();
    assumeTrue(nodeCores.cardinality() >= 2 && Files.exists(Path.of("/proc/self/schedstat")));
    var pinner = new ThreadPinner(1);
    var stopped = new AtomicBoolean();
    Runnable busyTask =
        () -> {
          while (!stopped.get()) {
            Thread.onSpinWait();
          }
        };

    // Both threads get the same core, so each waits while the other runs.
    try (var loop = createThread("loop-0-1-1");
        var otherLoop = createThread("loop-0-2-1")) {
      try {
        loop.execute(busyTask);
        otherLoop.execute(busyTask);
        for (int count = 0; pinner.pollLoopWaitNanos() == 0; count++) {
          assertThat(count).isLessThan(1_000);
          pinner.placeThreads(nodeCores, true);
          Thread.sleep(20);
        }
        pinner.placeThreads(nodeCores, false);
        Thread.sleep(20);
        assertThat(pinner.pollLoopWaitNanos()).isZero();
      } finally {
        stopped.set(true);
        pinner.placeThreads(nodeCores, false);
      }
    }
  }

  private static ExecutorService createThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static ThreadPlacement readPlacement(ExecutorService thread) throws Exception {
    return thread
        .submit(
            () -> {
              String stat = Files.readString(Path.of("/proc/thread-self/stat"));
              String policy = Splitter.on(' ').splitToList(stat).get(40);
              return new ThreadPlacement(LinuxScheduler.getAffinity(0), policy.equals("5"));
            })
        .get();
  }
}
