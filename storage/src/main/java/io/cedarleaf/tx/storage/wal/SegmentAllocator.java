package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.file.DiskBudget.Use;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Provides the file of the next segment, with a durable name. Thread-safe.
 *
 * <p>A file is created only once the {@link NewestSegmentMark} names the preceding segment. So at
 * most one file is above the mark, and only that one can lack a durable first frame.
 */
final class SegmentAllocator {

  private final LogDirectory directory;
  private final SegmentFiles files;
  private final NewestSegmentMark mark;
  private final long segmentBytes;

  /** The newest segment whose first frame is durable. */
  private volatile long startedSequence;

  /** The newest segment that has got its file. */
  private long takenSequence;

  /** The file for the sequence after takenSequence. */
  private @Nullable LogFile preparedFile;

  /** startedSequence is that of the newest recovered or missing segment, or 0. */
  SegmentAllocator(
      LogDirectory directory,
      SegmentFiles files,
      NewestSegmentMark mark,
      long segmentBytes,
      long startedSequence) {
    this.directory = directory;
    this.files = files;
    this.mark = mark;
    this.segmentBytes = segmentBytes;
    this.startedSequence = startedSequence;
  }

  /** Creates and allocates the file of sequence, unless it exists. The previous has started. */
  synchronized void prepareFile(long sequence) throws IOException {
    if (preparedFile == null && sequence > takenSequence && hasSpaceToPrepare()) {
      LogFile file = createFile(sequence);
      file.allocateBytes(segmentBytes);
      file.sync();
      preparedFile = file;
    }
  }

  /** Creates the file now, without allocating it, if it has not been prepared. */
  synchronized LogFile takeFile(long sequence) throws IOException {
    if (!directory.hasFile(Segment.formatName(sequence, Segment.SUFFIX))) {
      deletePreparedFile();
    }
    LogFile file = preparedFile == null ? createFile(sequence) : preparedFile;
    preparedFile = null;
    takenSequence = sequence;
    return file;
  }

  /** Does not block. */
  void reportStarted(long sequence) {
    startedSequence = sequence;
  }

  synchronized void storeMark() throws IOException {
    // mutation repair-log-newest-segment: delete statement
    mark.storeSequence(startedSequence);
  }

  synchronized void deletePreparedFile() throws IOException {
    if (preparedFile != null) {
      files.closeFile(preparedFile);
      preparedFile = null;
      String name = Segment.formatName(takenSequence + 1, Segment.SUFFIX);
      if (directory.hasFile(name)) {
        directory.deleteFile(name);
      }
    }
  }

  /** On a nearly full disk, a running compaction may need all but a small margin of the space. */
  private boolean hasSpaceToPrepare() {
    return Use.SLACK.measureRoomBytes(directory) >= 0;
  }

  private LogFile createFile(long sequence) throws IOException {
    storeMark();
    String name = Segment.formatName(sequence, Segment.SUFFIX);
    String spareName = files.pollSpareName();
    if (spareName != null && directory.hasFile(spareName)) {
      directory.renameFile(spareName, name);
    }
    LogFile file = files.openDirectFile(name);
    // mutation storage-directory-fsync: delete statement
    directory.sync();
    return file;
  }
}
