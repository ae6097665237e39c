package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.io.IOException;

/**
 * A second owner's share of a segment's file, whose durable bytes stay as they are until that owner
 * releases it. Each owner has its own hard link, so after a restart they are independent.
 */
public final class SharedSegment {
  private final Segment segment;
  private final SegmentFiles files;

  SharedSegment(Segment segment, SegmentFiles files) {
    this.segment = segment;
    this.files = files;
    segment.shareable = false;
    // mutation storage-segment-awaits-link: delete statement
    segment.awaitsLink = true;
    // mutation storage-segment-shared-reuse: delete statement
    segment.ownerCount.incrementAndGet();
  }

  /** Returns the file, for reading only. */
  public LogFile getFile() {
    return segment.getFile();
  }

  /**
   * Returns the file offset of these bytes of the log, or -1 unless they are durable in this file.
   */
  public int findDurableOffset(long logPosition, int length) {
    return segment.findDurableOffset(logPosition, length);
  }

  /** Returns whether the log still retains the segment. */
  public boolean hasOtherOwner() {
    return segment.ownerCount.get() > 1;
  }

  /** Has the log write its next frame to a new segment. */
  public void closeSegment() {
    segment.closed = true;
  }

  /** Closes the segment, and gives its file the second owner's name. Blocks. */
  public void linkFile(LogDirectory directory, String name) throws IOException {
    closeSegment();
    // A deleted file cannot be linked. The second owner notices that, and copies what it needs.
    if (files.hasFile(segment)) {
      files.linkFile(segment, directory, name);
    }
    segment.awaitsLink = false;
  }

  /**
   * Removes the name of linkFile durably. If isReusable, the log may overwrite the file. Blocks.
   */
  public void releaseFile(LogDirectory directory, String name, boolean isReusable)
      throws IOException {
    files.releaseFile(segment, directory, name, isReusable);
  }
}
