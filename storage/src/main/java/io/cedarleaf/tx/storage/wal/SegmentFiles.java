package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.wal.LogDirectory.LogFile;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Creates, writes and releases segment files. One thread at a time writes frames, and never waits
 * for the others, since freeing a file's blocks and pages takes many milliseconds.
 *
 * <p>Released files are reused, because a sync that allocates no blocks costs less than half as
 * much; see journal/write-ahead-log.md. A file holds the bytes of at most one earlier segment.
 */
final class SegmentFiles {
  private static final int MAX_SPARE_COUNT = 16;

  private final LogDirectory directory;
  private final NewestSegmentMark newestMark;
  private final Queue<LogFile> openFiles = new ConcurrentLinkedQueue<>();
  private final Queue<String> spareNames = new ConcurrentLinkedQueue<>();

  /** The size that the newest segment's file had before its first write. */
  private long recycledBytes;

  /** The spares at the last deleteUnusedSpares. */
  private List<String> oldSpareNames = List.of();

  private volatile long availableBytes;

  SegmentFiles(LogDirectory directory) throws IOException {
    this.directory = directory;
    measureAvailableBytes();
    newestMark = new NewestSegmentMark(directory);
  }

  /** Returns the sequence of the {@link NewestSegmentMark}, or 0. */
  long getMarkedSequence() {
    return newestMark.getSequence();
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

  /** Writes frame durably. The first frame of a segment creates its file. */
  void writeFrame(Frame frame) throws IOException {
    Segment segment = frame.getSegment();
    if (frame.getPosition() > LogFormat.SEGMENT_HEADER_BYTES) {
      writeAndSync(frame);
      return;
    }
    String spareName = spareNames.poll();
    String name = spareName == null ? segment.getSpareName() : spareName;
    segment.setFile(openFile(name));
    recycledBytes = segment.getFile().getSize();
    segment.getFile().write(0, LogFormat.encodeSegmentHeader(segment));
    writeAndSync(frame);
    directory.renameFile(name, segment.getName());
    directory.sync();
    newestMark.storeSequence(segment.sequence);
  }

  void linkFile(Segment segment, LogDirectory target, String name) throws IOException {
    directory.linkFile(segment.getName(), target, name);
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
      openFiles.remove(segment.getFile());
      segment.getFile().close();
    }
    boolean isReused = isLastOwner && isReusable && !segment.recovered && hasSpaceForSpare();
    if (isReused) {
      ownerDirectory.moveFile(name, directory, segment.getSpareName());
    } else {
      ownerDirectory.deleteFile(name);
    }
    ownerDirectory.sync();
    if (isReused) {
      spareNames.add(segment.getSpareName());
    }
  }

  /** Deletes the spares that already existed at the previous call. */
  synchronized void deleteUnusedSpares() throws IOException {
    for (String name : oldSpareNames) {
      if (spareNames.remove(name)) {
        directory.deleteFile(name);
      }
    }
    oldSpareNames = List.copyOf(spareNames);
  }

  void closeFiles() throws IOException {
    for (LogFile file : openFiles) {
      file.close();
    }
  }

  private boolean hasSpaceForSpare() {
    return spareNames.size() < MAX_SPARE_COUNT && !directory.hasLowSpace();
  }

  private void writeAndSync(Frame frame) throws IOException {
    LogFile file = frame.getSegment().getFile();
    file.write(frame.getPosition(), frame.encodeFrame(recycledBytes));
    file.sync();
  }
}
