package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.server.cpu.ThreadPinner;
import io.cedarleaf.tx.storage.os.NoSpaceErrors;
import io.cedarleaf.tx.storage.os.ProcessRestart;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's process alive while its disk has no space at all. The log and RocksDB cannot
 * continue after a failed write, so the process starts anew, and recovers as after a crash.
 */
final class FullDiskRestart {
  private static final Logger logger = LoggerFactory.getLogger(FullDiskRestart.class);
  private static final String PROPERTY = "cedartx.restartedOnFullDisk";

  /** With this much space, a start is worth trying at once. */
  private static final long MIN_AVAILABLE_BYTES = 32 << 20;

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A start can itself free space, by deleting the files that the failed writes have left. */
  private static final int MAX_POLL_COUNT = 30;

  private FullDiskRestart() {}

  static boolean hasRestarted() {
    return Boolean.getBoolean(PROPERTY);
  }

  /** Returns only if error has another cause, or the restart fails. The process must then end. */
  static void restartIfDiskIsFull(Throwable error) {
    if (NoSpaceErrors.isRefusedWrite(error)) {
      logger.error(
          "The disk has no space left, so the node starts again once it has: {}", error.toString());
      ThreadPinner.runUnpinned(FullDiskRestart::restartJvm);
    }
  }

  /** Delays a start that follows restartIfDiskIsFull. */
  static void waitForSpace(Path dataDirectory) throws InterruptedException {
    for (int count = 0; hasRestarted() && count < MAX_POLL_COUNT; count++) {
      Thread.sleep(POLL_INTERVAL);
      if (dataDirectory.toFile().getUsableSpace() >= MIN_AVAILABLE_BYTES) {
        return;
      }
    }
  }

  private static void restartJvm() {
    try {
      ProcessRestart.restartJvm("-D" + PROPERTY + "=true");
    } catch (IOException e) {
      logger.error("Cannot restart the node: {}", e.getMessage());
    }
  }
}
