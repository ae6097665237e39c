package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.wal.LogDirectory.LogFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * For measurements only; a restart loses data. The file that CEDARTX_LOG_MODE names holds
 * "mode,intervalMicros", and may change while the node runs. The modes are "pool", "loop" (a thread
 * per loop), "thread" (one thread, a file per loop) and "file" (one thread, one file, one sync).
 */
@SuppressWarnings({"NullAway", "StringSplitter"})
final class SharedWriterPrototype {
  private static final BlockingQueue<Runnable> writes = new LinkedBlockingQueue<>();
  private static final List<Runnable> completions = new ArrayList<>();
  private static final AtomicLong sharedSize = new AtomicLong();
  private static final Thread thread =
      Thread.ofPlatform().daemon().name("log-9").start(SharedWriterPrototype::writeBatches);
  static volatile String mode = "loop";
  private static LogFile sharedFile;
  private static boolean isSyncRequested;

  private SharedWriterPrototype() {}

  /** Returns the sync interval in nanoseconds. */
  static long reloadSettings() {
    try {
      String[] fields =
          Files.readString(Path.of(System.getenv("CEDARTX_LOG_MODE"))).trim().split(",");
      mode = fields[0];
      return 1000 * Long.parseLong(fields[1]);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  static void submitWrite(Runnable write) {
    writes.add(write);
  }

  static void completeWrite(Runnable completion) {
    if (thread.equals(Thread.currentThread()) && isSyncRequested) {
      completions.add(completion);
    } else {
      completion.run();
    }
  }

  static synchronized LogFile openExtentFile(LogDirectory directory) throws IOException {
    if (sharedFile == null) {
      sharedFile = directory.openFile("shared");
    }
    return new ExtentFile();
  }

  private static void writeBatches() {
    var batch = new ArrayList<Runnable>();
    try {
      while (true) {
        batch.add(writes.take());
        long waitNanos = nextSyncNanos - System.nanoTime();
        if (mode.equals("file") && waitNanos > 0) {
          Thread.sleep(java.time.Duration.ofNanos(waitNanos));
        }
        nextSyncNanos = System.nanoTime() + intervalNanos;
        writes.drainTo(batch);
        batch.forEach(Runnable::run);
        if (isSyncRequested) {
          sharedFile.sync();
        }
        isSyncRequested = false;
        completions.forEach(Runnable::run);
        completions.clear();
        batch.clear();
      }
    } catch (IOException | InterruptedException error) {
      throw new IllegalStateException(error);
    }
  }

  /** In the mode "file", the writer paces the syncs, and the loops do not. */
  static volatile long intervalNanos;

  private static long nextSyncNanos;

  /** A segment whose frames are scattered over the shared file. */
  private static final class ExtentFile implements LogFile {
    private final ConcurrentSkipListMap<Long, Long> sharedPositions = new ConcurrentSkipListMap<>();
    private volatile long size;

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      while (target.hasRemaining()) {
        Long next = sharedPositions.higherKey(position);
        int length =
            (int) Math.min(target.remaining(), next == null ? Integer.MAX_VALUE : next - position);
        sharedFile.read(findPosition(position), target.slice(target.position(), length));
        target.position(target.position() + length);
        position += length;
      }
    }

    @Override
    public boolean readCachedBytes(long position, ByteBuffer target) {
      return sharedFile.readCachedBytes(findPosition(position), target);
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      long sharedPosition = sharedSize.getAndAdd(source.remaining());
      sharedPositions.put(position, sharedPosition);
      size = position + source.remaining();
      sharedFile.write(sharedPosition, source);
    }

    @Override
    public void truncate(long sizeBytes) {}

    @Override
    public void sync() throws IOException {
      if (thread.equals(Thread.currentThread())) {
        isSyncRequested = true;
      } else {
        sharedFile.sync();
      }
    }

    @Override
    public void close() {}

    private long findPosition(long position) {
      var extent = sharedPositions.floorEntry(position);
      return extent.getValue() + position - extent.getKey();
    }
  }
}
