package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Opens, shares and releases segment files. Thread-safe.
 *
 * <p>Released files are reused, because a sync that allocates no blocks costs less than half as
 * much; see journal/write-ahead-log.md. A file holds the bytes of at most one earlier segment.
 */
final class SegmentFiles {
  private static final int INITIAL_MAX_SPARE_COUNT = 4;

  private final LogDirectory directory;
  private final Queue<LogFile> openFiles = new ConcurrentLinkedQueue<>();
  private final Queue<String> spareNames = new ConcurrentLinkedQueue<>();

  private volatile long maxSpareCount = INITIAL_MAX_SPARE_COUNT;
  private volatile long availableBytes;

  SegmentFiles(LogDirectory directory) {
    this.directory = directory;
    measureAvailableBytes();
  }

  /** Returns the result of the last measureAvailableBytes. Does not block. */
  long getAvailableBytes() {
    return availableBytes;
  }

  void measureAvailableBytes() {
    availableBytes =
        directory.getCapacityBytes() == 0 ? Long.MAX_VALUE : directory.getAvailableBytes();
  }

  LogFile openFile(String name) throws IOException {
    LogFile file = directory.openFile(name);
    openFiles.add(file);
    return file;
  }

  LogFile openDirectFile(String name) throws IOException {
    LogFile file = directory.openDirectFile(name);
    openFiles.add(file);
    return file;
  }

  void closeFile(LogFile file) throws IOException {
    openFiles.remove(file);
    file.close();
  }

  /** Takes the oldest spare file. Returns null if there is none, or none is to be kept. */
  @Nullable String pollSpareName() {
    return maxSpareCount == 0 ? null : spareNames.poll();
  }

  void linkFile(Segment segment, LogDirectory target, String name) throws IOException {
    directory.linkFile(segment.getName(), target, name);
  }

  /** Reads go through a descriptor, and so do not notice that the file has been deleted. */
  boolean hasFile(Segment segment) throws IOException {
    return directory.hasFile(segment.getName());
  }

  void retireSegment(Segment segment, boolean isReusable) throws IOException {
    releaseFile(segment, directory, segment.getName(), isReusable);
  }

  /**
   * Removes one owner's name of a segment's file durably, so that a crash cannot leave a gap in the
   * sequence, or a name for overwritten content. The last owner's file may become a spare.
   */
  synchronized void releaseFile(
      Segment segment, LogDirectory ownerDirectory, String name, boolean isReusable)
      throws IOException {
    boolean isLastOwner = segment.ownerCount.decrementAndGet() == 0;
    if (isLastOwner) {
      closeFile(segment.getFile());
    }
    if (!ownerDirectory.hasFile(name)) {
      ownerDirectory.sync();
      return;
    }
    boolean isReused = isLastOwner && isReusable && !segment.recovered && hasSpaceForSpare();
    // mutation storage-recovered-segment-content: delete `&& !segment.recovered`
    // mutation storage-shared-segment-content: delete `isLastOwner &&`
    if (isReused) {
      ownerDirectory.moveFile(name, directory, segment.getSpareName());
    } else if (isLastOwner && !segment.recovered) {
      ownerDirectory.deleteFile(name);
    } else {
      // The link count is no proof of the other owner, whose name may have been deleted. That of
      // a recovered segment has opened the file itself.
      ownerDirectory.unlinkFile(name);
    }
    ownerDirectory.sync();
    if (isReused) {
      spareNames.add(segment.getSpareName());
    }
  }

  /** Deletes one spare above maxCount per call, since freeing its blocks can delay syncs. */
  void limitSpares(long maxCount) throws IOException {
    maxSpareCount = maxCount;
    // mutation erasure-unused-spare: replace statement with `String name = null;`
    String name = spareNames.size() > maxCount ? spareNames.poll() : null;
    if (name != null && directory.hasFile(name)) {
      directory.deleteFile(name);
    }
  }

  void closeFiles() throws IOException {
    for (LogFile file : openFiles) {
      file.close();
    }
  }

  private boolean hasSpaceForSpare() {
    return spareNames.size() < maxSpareCount;
  }
}
