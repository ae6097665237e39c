package io.cedarleaf.tx.harness.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * A local cluster in a temporary directory, whose nodes end when it is closed or the JVM exits. The
 * thread that creates it must close it. The directory stays unless deleteDirectoryOnClose is
 * called.
 */
public final class TemporaryCluster implements AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final Thread ownerThread = Thread.currentThread();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final LocalCluster cluster;
  private volatile boolean deletesDirectory;

  /** Starts no node. commandName becomes part of the directory's name. */
  public TemporaryCluster(String commandName, LocalCluster.Settings settings) throws IOException {
    directory = Files.createTempDirectory("cedartx-" + commandName + "-");
    cluster = new LocalCluster(directory, settings);
    Runtime.getRuntime().addShutdownHook(new Thread(this::handleShutdown));
  }

  public Path getDirectory() {
    return directory;
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public void deleteDirectoryOnClose() {
    deletesDirectory = true;
  }

  @Override
  public void close() throws IOException {
    Thread.interrupted(); // An interrupt from handleShutdown must not end the cleanup.
    try {
      cluster.kill();
      if (deletesDirectory) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (InterruptedException e) {
      cluster.requestKill();
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while killing the nodes in " + directory, e);
    } finally {
      closed.countDown();
    }
  }

  private void handleShutdown() {
    if (closed.getCount() == 0) {
      return;
    }
    if (deletesDirectory) {
      // Only ownerThread can ensure that no node starts during the deletion.
      ownerThread.interrupt();
      var _ = Uninterruptibles.awaitUninterruptibly(closed, CLOSE_TIMEOUT);
    } else {
      cluster.requestKill();
    }
  }
}
