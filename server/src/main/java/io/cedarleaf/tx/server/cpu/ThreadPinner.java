package io.cedarleaf.tx.server.cpu;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/** Applies a {@link ThreadPlacement} to each thread of this process, and undoes that. */
public final class ThreadPinner {
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final int MAIN_THREAD_ID = (int) ProcessHandle.current().pid();

  /** Places the calling thread by its name. Guarded by the class. */
  private static Consumer<String> startAction = _ -> {};

  private final int loopCount;
  private final boolean canLeaveIdleClass = LinuxScheduler.canLeaveIdleClass();
  private Map<Integer, ThreadPlacement> placementsByThreadId = Map.of();

  /** For each pinned loop, its total time in the run queue as of the last poll. */
  private final Map<Integer, Long> waitNanosByThreadId = new HashMap<>();

  ThreadPinner(int loopCount) {
    this.loopCount = loopCount;
  }

  /**
   * Returns a cached pool whose threads place themselves as they start. Until the next sample, a
   * thread that a loop has started would otherwise share that loop's core.
   */
  public static ExecutorService createPool(String namePrefix) {
    ThreadFactory factory = Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
    return Executors.newCachedThreadPool(
        worker ->
            factory.newThread(
                () -> {
                  synchronized (ThreadPinner.class) {
                    startAction.accept(namePrefix);
                  }
                  worker.run();
                }));
  }

  /** Runs task on the calling thread, with all cores of the node. No thread is pinned meanwhile. */
  public static synchronized void runUnpinned(Runnable task) {
    LinuxScheduler.setAffinity(LinuxScheduler.CURRENT_THREAD_ID, getNodeCores());
    LinuxScheduler.setIdleClass(LinuxScheduler.CURRENT_THREAD_ID, /* isIdle= */ false);
    task.run();
  }

  /** The main thread is never pinned, so it keeps the cores that the operator has chosen. */
  static BitSet getNodeCores() {
    return LinuxScheduler.getAffinity(MAIN_THREAD_ID);
  }

  /** Must be repeated, because a new thread inherits the placement of the one that started it. */
  void placeThreads(BitSet nodeCores, boolean isPinned) throws IOException {
    setStartAction(
        isPinned
            ? name ->
                applyPlacement(
                    LinuxScheduler.CURRENT_THREAD_ID,
                    ThreadPlacement.choosePlacement(name, nodeCores, loopCount))
            : _ -> {});
    Map<Integer, ThreadPlacement> placements = new HashMap<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(TASK_DIRECTORY)) {
      for (Path task : tasks) {
        int threadId = Integer.parseInt(task.getFileName().toString());
        String name = isPinned ? readFile(task.resolve("comm")) : "";
        if (ThreadPlacement.isLoop(name)) {
          waitNanosByThreadId.computeIfAbsent(threadId, ThreadPinner::readWaitNanos);
        }
        ThreadPlacement placement =
            isPinned
                ? ThreadPlacement.choosePlacement(name, nodeCores, loopCount)
                : new ThreadPlacement(nodeCores, false);
        placements.put(threadId, placement);
        if (threadId != MAIN_THREAD_ID && !placement.equals(placementsByThreadId.get(threadId))) {
          applyPlacement(threadId, placement);
        }
      }
    }
    placementsByThreadId = placements;
    waitNanosByThreadId.keySet().removeIf(id -> !isPinned || !placements.containsKey(id));
  }

  /**
   * Returns the longest time for which a pinned loop has waited for its core since the last call.
   */
  long pollLoopWaitNanos() {
    long maxWaitNanos = 0;
    for (Map.Entry<Integer, Long> entry : waitNanosByThreadId.entrySet()) {
      long totalNanos = readWaitNanos(entry.getKey());
      maxWaitNanos = Math.max(maxWaitNanos, totalNanos - entry.setValue(totalNanos));
    }
    return maxWaitNanos;
  }

  /** Waits for a running action, so that none pins its thread after the threads are restored. */
  private static synchronized void setStartAction(Consumer<String> action) {
    startAction = action;
  }

  private void applyPlacement(int threadId, ThreadPlacement placement) {
    synchronized (ThreadPinner.class) {
      LinuxScheduler.setAffinity(threadId, placement.cores());
      if (canLeaveIdleClass) {
        LinuxScheduler.setIdleClass(threadId, placement.isIdleClass());
      }
    }
  }

  /** Returns 0 without scheduler statistics. See the kernel's scheduler/sched-stats.rst. */
  private static long readWaitNanos(int threadId) {
    List<String> fields =
        Splitter.on(' ').splitToList(readFile(TASK_DIRECTORY.resolve(threadId + "/schedstat")));
    return fields.size() < 2 ? 0 : Long.parseLong(fields.get(1));
  }

  private static String readFile(Path path) {
    try {
      return Files.readString(path);
    } catch (IOException threadEnded) {
      return "";
    }
  }
}
