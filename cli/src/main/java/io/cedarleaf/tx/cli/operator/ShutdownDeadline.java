package io.cedarleaf.tx.cli.operator;

import io.cedarleaf.tx.storage.os.ProcessExit;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Ends the process unless close is called within TIMEOUT. A node cannot close its files while a
 * disk operation blocks, and an exit without that is as safe as SIGKILL.
 */
final class ShutdownDeadline implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);
  private static final Duration LOG_TIMEOUT = Duration.ofMillis(500);

  private final Thread timerThread;

  ShutdownDeadline(int exitCode) {
    timerThread =
        Thread.ofPlatform()
            .name("shutdown-deadline")
            .daemon()
            .start(() -> exitAfterTimeout(exitCode));
  }

  @Override
  public void close() {
    timerThread.interrupt();
  }

  private static void exitAfterTimeout(int exitCode) {
    try {
      Thread.sleep(TIMEOUT);
      // The log file may be on the blocked disk.
      Thread.ofPlatform().daemon().start(ShutdownDeadline::logTimeout).join(LOG_TIMEOUT);
      // mutation halt-sigterm-deadline: delete statement
      ProcessExit.exitImmediately(exitCode);
    } catch (InterruptedException cancellation) {
      // The node has closed within TIMEOUT.
    }
  }

  private static void logTimeout() {
    LoggerFactory.getLogger(ShutdownDeadline.class)
        .warn(
            "The node has not stopped within {} s, and exits without closing its files. Its disk may be blocked",
            TIMEOUT.toSeconds());
  }
}
