package io.cedarleaf.tx.cli.backup;

import com.google.protobuf.ByteString;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A request body whose upload fails once it makes no progress, however slow the link is. A socket
 * has no write timeout, but it is closed if a virtual thread is interrupted in a write.
 */
final class MonitoredUpload {
  private static final int MAX_READ_BYTES = 16 << 10;

  private final ByteString content;
  private final Duration stallTimeout;
  private volatile long progressNanos = System.nanoTime();

  MonitoredUpload(ByteString content, Duration stallTimeout) {
    this.content = content;
    this.stallTimeout = stallTimeout;
  }

  InputStream openContent() {
    // Unlike content's own stream, this one transfers its content through read.
    return new FilterInputStream(content.newInput()) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        progressNanos = System.nanoTime();
        return super.read(bytes, offset, Math.min(length, MAX_READ_BYTES));
      }
    };
  }

  /** Returns the result of request, which sends openContent to path. */
  <T> T sendRequest(String path, Callable<T> request) throws IOException {
    var task = new FutureTask<>(request);
    Thread.startVirtualThread(task);
    try {
      while (!task.isDone()) {
        long remainingNanos = progressNanos + stallTimeout.toNanos() - System.nanoTime();
        if (remainingNanos <= 0) {
          throw new IOException(
              "%s: the upload has made no progress for %d s"
                  .formatted(path, stallTimeout.toSeconds()));
        }
        try {
          return task.get(remainingNanos, TimeUnit.NANOSECONDS);
        } catch (TimeoutException | ExecutionException _) {
          // The loop checks for progress, and waitForResult reports a failure.
        }
      }
      return ClusterConnection.waitForResult(task);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(path + ": the upload was interrupted");
    } finally {
      task.cancel(true);
    }
  }
}
