package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.WorkerGroup;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Starts the file operations that no sync must wait for. A busy log gets its next file ahead, and
 * keeps as many spare files as it has recently filled. An idle log keeps no unused space. Used on
 * the loop.
 */
final class FileMaintainer {
  /** The window of recent writes. It exceeds the flush interval, after which files come back. */
  private static final int SAMPLE_COUNT = 40;

  // The log is busy above, and idle below, these fractions of a segment in recent writes.
  private static final int BUSY_DIVISOR = 16;
  private static final int IDLE_DIVISOR = 64;

  private final long segmentBytes;
  private final SegmentFiles files;
  private final SegmentAllocator allocator;

  // Freeing a file's blocks takes many milliseconds, which must not delay the next file.
  private final WorkerGroup allocatorWorker;
  private final WorkerGroup cleaner;

  /** writtenBytes at the last calls of maintainFiles. */
  private final LongArrayQueue samples = new LongArrayQueue();

  private long writtenBytes;

  /** The segment of the last durable frame. */
  private @Nullable Segment durableSegment;

  private boolean nextFileRequested;

  FileMaintainer(
      long segmentBytes,
      SegmentFiles files,
      SegmentAllocator allocator,
      BackgroundTasks backgroundTasks) {
    this.segmentBytes = segmentBytes;
    this.files = files;
    this.allocator = allocator;
    allocatorWorker = new WorkerGroup(backgroundTasks, 1);
    cleaner = new WorkerGroup(backgroundTasks, 1);
    samples.addLong(0);
  }

  void reportDurableFrame(Segment segment, int payloadBytes) {
    writtenBytes += payloadBytes;
    Segment previous = durableSegment;
    durableSegment = segment;
    if (previous != null && !previous.equals(segment)) {
      nextFileRequested = false;
      allocatorWorker.submitTask(allocator::storeMark);
      // Frees the unused space, and erases what a longer predecessor has left in a reused file.
      // From then on, reads of the file use the page cache.
      // mutation erasure-segment-tail: delete statement
      cleaner.submitTask(() -> previous.getFile().truncate(previous.sizeBytes));
      cleaner.submitTask(files::measureAvailableBytes);
    }
    if (!nextFileRequested && getRecentBytes() >= segmentBytes / BUSY_DIVISOR) {
      nextFileRequested = true;
      allocatorWorker.submitTask(() -> allocator.prepareFile(segment.sequence + 1));
    }
  }

  void retireSegment(Segment segment) {
    // The collector decides for a shared segment. A short one would have to be allocated again.
    boolean isReusable = segment.sizeBytes >= segmentBytes / 2;
    cleaner.submitTask(() -> files.retireSegment(segment, isReusable));
  }

  /** See {@link WriteAheadLog#maintainFiles}. May close the newest segment. */
  void maintainFiles(long maxSpareBytes) {
    long recentBytes = getRecentBytes();
    samples.addLong(writtenBytes);
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeLong();
    }
    long spareCount = Math.min(recentBytes, maxSpareBytes) / segmentBytes;
    cleaner.submitTask(
        () -> {
          files.limitSpares(spareCount);
          files.measureAvailableBytes();
        });
    if (recentBytes < segmentBytes / IDLE_DIVISOR) {
      if (nextFileRequested) {
        nextFileRequested = false;
        allocatorWorker.submitTask(allocator::deletePreparedFile);
      }
      if (durableSegment != null && durableSegment.allocatedBytes > 0) {
        durableSegment.closed = true;
      }
    }
  }

  private long getRecentBytes() {
    return writtenBytes - samples.peekLong();
  }
}
