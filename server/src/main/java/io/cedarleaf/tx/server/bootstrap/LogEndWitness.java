package io.cedarleaf.tx.server.bootstrap;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ticker;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.storage.wal.LogEnd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the durable end of one loop's log outside the data directory, before each acknowledgment.
 * That exposes a copy from after the last increment of the {@link RollbackDetector}. The file is
 * never synced: a kill keeps the page cache, and a power cut leaves a slot behind its log.
 *
 * <p>Each loop has one slot for even log IDs and one for odd ones, so that a new log can keep the
 * end of the log that it replaces.
 *
 * <p>The file is not mapped, because a stalled page fault would block the JVM's safepoints.
 */
public final class LogEndWitness {
  /** The log with logId was the current one at the increment to counterValue. */
  private record Increment(long logId, long counterValue) {}

  private record Slot(Increment increment, LogEnd end) {}

  /** Divides a sector, so that no slot spans two. */
  private static final int SLOT_BYTES = 64;

  /** A write to the page cache is this slow only now and then, unless the mount writes through. */
  private static final long SLOW_WRITE_NANOS = MILLISECONDS.toNanos(10);

  private static final int MAX_SLOW_WRITE_COUNT = 16;
  private static final long SUSPENSION_NANOS = SECONDS.toNanos(60);

  private static final Logger logger = LoggerFactory.getLogger(LogEndWitness.class);

  private final Path file;
  private final int loopIndex;
  private final Ticker ticker;
  private volatile @Nullable Increment increment;

  /** The callback of the running write, unless checkForStall has taken it. */
  private final AtomicReference<@Nullable Runnable> waitingCallback = new AtomicReference<>();

  private volatile boolean isWriting;
  private final AtomicLong writeCount = new AtomicLong();
  private long checkedWriteCount;

  /** Guarded by this, but written to outside the lock. */
  private @Nullable FileChannel channel;

  private boolean isClosed;

  /** The increment during which the last write has failed, or null if it has succeeded. */
  private @Nullable Increment failedIncrement;

  /** Identifies what the path named just before channel was opened. */
  private volatile @Nullable Object channelFileKey;

  private volatile boolean needsReopening;

  /** The number of slow writes since the last fast one. */
  private int slowWriteCount;

  private long lastWriteEndNanos;

  LogEndWitness(Path counterFile, int loopIndex, Ticker ticker) {
    file = resolveFile(counterFile);
    this.ticker = ticker;
    this.loopIndex = loopIndex;
  }

  /** Returns the file that accompanies the outside counter in counterFile. */
  static Path resolveFile(Path counterFile) {
    return Path.of(counterFile.toString().replaceFirst("\\.counter$", "") + ".log-ends");
  }

  /**
   * Returns the end that fileBytes have for the log with logId, whose loop has counterValue, or
   * ZERO. A slot from another increment says nothing: an earlier one is covered by the loop's
   * counter, and a later one by the outside counter, unless an operator has deleted that.
   */
  static LogEnd decodeEnd(byte[] fileBytes, int loopIndex, long logId, long counterValue) {
    Slot slot = decodeSlot(fileBytes, loopIndex, logId);
    // mutation rollback-log-end-increment: replace `<= 1` with `>= 0`
    return slot != null
            && slot.increment().logId() == logId
            && computeDistance(slot, counterValue) <= 1
        ? slot.end()
        : LogEnd.ZERO;
  }

  /**
   * Returns the parity of the log IDs that do not overwrite the loop's slot whose increment is
   * nearest to keptCounterValue.
   */
  static int selectIdParity(byte[] fileBytes, int loopIndex, long keptCounterValue) {
    long evenDistance = computeDistance(decodeSlot(fileBytes, loopIndex, 0), keptCounterValue);
    long oddDistance = computeDistance(decodeSlot(fileBytes, loopIndex, 1), keptCounterValue);
    return evenDistance < oddDistance ? 1 : 0;
  }

  /** Must precede the writes of counterValue. Nothing is stored before the first call. */
  void startIncrement(long logId, long counterValue) {
    increment = new Increment(logId, counterValue);
  }

  /**
   * Stores end, which must be durable, and then runs callback. Blocks, so call it off the loop, and
   * only after the previous callback. It stores nothing while an earlier write is stalled, and
   * rarely while all writes are slow.
   */
  public void storeEnd(LogEnd end, Runnable callback) {
    Increment current = increment;
    if (current == null || isWriting || current.equals(failedIncrement) || isSuspended()) {
      callback.run();
      return;
    }
    isWriting = true;
    writeCount.incrementAndGet();
    waitingCallback.set(callback);
    long startNanos = ticker.read();
    writeSlot(current, end);
    recordDuration(startNanos);
    Runnable remainingCallback = waitingCallback.getAndSet(null);
    isWriting = false;
    if (remainingCallback != null) {
      remainingCallback.run();
    }
  }

  /** Returns whether a thread is inside a write of storeEnd. Thread-safe. */
  public boolean isWriting() {
    return isWriting;
  }

  /**
   * Runs the callback of a write that had begun before the previous call, so that a stalled volume
   * does not stop the log. Never blocks. Call it periodically, on one thread.
   */
  public void checkForStall() {
    Runnable callback = waitingCallback.get();
    long count = writeCount.get();
    if (callback != null
        && count == checkedWriteCount
        && waitingCallback.compareAndSet(callback, null)) {
      logger.warn("A write of {} is stalled, so loop={} continues without it", file, loopIndex);
      // mutation rollback-stalled-log-end: delete statement
      callback.run();
    }
    checkedWriteCount = count;
  }

  /** Makes the next write open the file again if it was deleted or replaced. May block. */
  void checkForReplacement() {
    Object fileKey = readFileKey();
    if (fileKey == null || !fileKey.equals(channelFileKey)) {
      needsReopening = true;
    }
  }

  /** Closes the file on another thread, since that waits for a stalled write. */
  synchronized void close() {
    isClosed = true;
    FileChannel opened = channel;
    if (opened != null) {
      Thread.ofPlatform().daemon().name("witness-close").start(() -> closeChannel(opened));
    }
  }

  private boolean isSuspended() {
    return slowWriteCount >= MAX_SLOW_WRITE_COUNT
        && ticker.read() - lastWriteEndNanos < SUSPENSION_NANOS;
  }

  private void recordDuration(long startNanos) {
    lastWriteEndNanos = ticker.read();
    slowWriteCount = lastWriteEndNanos - startNanos < SLOW_WRITE_NANOS ? 0 : slowWriteCount + 1;
    if (slowWriteCount == MAX_SLOW_WRITE_COUNT) {
      logger.warn(
          "Writes of {} are slow, so loop={} continues without them. A copy of the data directory from just before a kill will not be recognized",
          file,
          loopIndex);
    }
  }

  /** A read-only directory or a full disk must not stop the node. */
  private void writeSlot(Increment current, LogEnd end) {
    try {
      FileChannel target = openChannel();
      ByteBuffer slot = ByteBuffer.wrap(encodeSlot(current, end));
      while (target != null && slot.hasRemaining()) {
        // mutation rollback-log-end-write: replace statement with `slot.get();`
        target.write(slot, (long) computeOffset(loopIndex, current.logId()) + slot.position());
      }
      failedIncrement = null;
    } catch (IOException e) {
      if (failedIncrement == null) {
        logger.warn(
            "A copy of the data directory from just before a kill will not be recognized by {}: {}",
            file,
            e.toString());
      }
      failedIncrement = current;
    }
  }

  /** Returns null after close. */
  private @Nullable FileChannel openChannel() throws IOException {
    FileChannel previous;
    synchronized (this) {
      if (isClosed || (channel != null && !needsReopening)) {
        return isClosed ? null : channel;
      }
      previous = channel;
      channel = null;
    }
    if (previous != null) {
      closeChannel(previous);
    }
    needsReopening = false;
    // A key that is read after the open could belong to a replacement of the opened file.
    channelFileKey = readFileKey();
    FileChannel opened = FileChannel.open(file, CREATE, WRITE);
    synchronized (this) {
      if (!isClosed) {
        channel = opened;
        return opened;
      }
    }
    closeChannel(opened);
    return null;
  }

  /** Returns null if the file is absent or unreadable. */
  private @Nullable Object readFileKey() {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (IOException _) {
      return null;
    }
  }

  private void closeChannel(FileChannel opened) {
    try {
      opened.close();
    } catch (IOException e) {
      logger.warn("Cannot close {}: {}", file, e.toString());
    }
  }

  private static int computeOffset(int loopIndex, long logId) {
    return (2 * loopIndex + Math.floorMod(logId, 2)) * SLOT_BYTES;
  }

  private static long computeDistance(@Nullable Slot slot, long counterValue) {
    return slot == null ? Long.MAX_VALUE : Math.abs(slot.increment().counterValue() - counterValue);
  }

  /** Returns the slot for the parity of logId, or null if it is absent or damaged. */
  private static @Nullable Slot decodeSlot(byte[] fileBytes, int loopIndex, long logId) {
    int offset = Math.min(computeOffset(loopIndex, logId), fileBytes.length);
    byte[] bytes = Arrays.copyOfRange(fileBytes, offset, offset + SLOT_BYTES);
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    var stored = new Increment(fields.getLong(), fields.getLong());
    var end = new LogEnd(fields.getLong(), fields.getLong());
    return Bytes.indexOf(bytes, encodeSlot(stored, end)) == 0 ? new Slot(stored, end) : null;
  }

  private static byte[] encodeSlot(Increment increment, LogEnd end) {
    return DataDirectory.appendChecksum(
        Bytes.concat(
            Longs.toByteArray(increment.logId()),
            Longs.toByteArray(increment.counterValue()),
            Longs.toByteArray(end.sequence()),
            Longs.toByteArray(end.sizeBytes())));
  }
}
