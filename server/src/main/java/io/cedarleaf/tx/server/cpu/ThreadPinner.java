package io.cedarleaf.tx.server.cpu;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Applies a {@link ThreadPlacement} to each thread of this process, and undoes that. */
final class ThreadPinner {
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final int MAIN_THREAD_ID = (int) ProcessHandle.current().pid();

  private final int loopCount;
  private final boolean canLeaveIdleClass = LinuxScheduler.canLeaveIdleClass();
  private Map<Integer, ThreadPlacement> placementsByThreadId = Map.of();

  ThreadPinner(int loopCount) {
    this.loopCount = loopCount;
  }

  /** The main thread is never pinned, so it keeps the cores that the operator has chosen. */
  static BitSet getNodeCores() {
    return LinuxScheduler.getAffinity(MAIN_THREAD_ID);
  }

  /** Must be repeated, because a new thread inherits the placement of the one that started it. */
  void placeThreads(BitSet nodeCores, boolean isPinned) throws IOException {
    Map<Integer, ThreadPlacement> placements = new HashMap<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(TASK_DIRECTORY)) {
      for (Path task : tasks) {
        int threadId = Integer.parseInt(task.getFileName().toString());
        ThreadPlacement placement =
            isPinned
                ? ThreadPlacement.choosePlacement(readName(task), nodeCores, loopCount)
                : new ThreadPlacement(nodeCores, false);
        placements.put(threadId, placement);
        if (threadId != MAIN_THREAD_ID && !placement.equals(placementsByThreadId.get(threadId))) {
          LinuxScheduler.setAffinity(threadId, placement.cores());
          if (canLeaveIdleClass) {
            LinuxScheduler.setIdleClass(threadId, placement.isIdleClass());
          }
        }
      }
    }
    placementsByThreadId = placements;
  }

  private static String readName(Path task) {
    try {
      return Files.readString(task.resolve("comm"));
    } catch (IOException threadEnded) {
      return "";
    }
  }
}
