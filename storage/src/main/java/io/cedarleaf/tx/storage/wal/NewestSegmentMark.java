package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.file.LogDirectory;
import java.io.IOException;

/**
 * An empty file whose name holds the sequence of the newest segment whose first frame is durable.
 * It reveals the loss of that segment in a log without a {@link LogEndFile}. Used by one thread at
 * a time.
 */
final class NewestSegmentMark {
  private static final String SUFFIX = ".newest";
  private static final long NO_MARK = -1;

  private final LogDirectory directory;
  private long sequence = NO_MARK;

  NewestSegmentMark(LogDirectory directory) throws IOException {
    this.directory = directory;
    for (String name : directory.listFiles().stream().sorted().toList()) {
      if (name.endsWith(SUFFIX)) {
        sequence = Segment.parseSequence(name);
      }
    }
  }

  /** A crash during a rename may leave both names. */
  void deleteOlderNames() throws IOException {
    for (String name : directory.listFiles()) {
      if (name.endsWith(SUFFIX) && Segment.parseSequence(name) < sequence) {
        directory.deleteFile(name);
      }
    }
  }

  /** Returns 0 if there is no mark. */
  long getSequence() {
    return Math.max(0, sequence);
  }

  /** Returns whether the file of that segment may have been created, but never written. */
  boolean precedesSegment(long segmentSequence) {
    return sequence != NO_MARK && sequence < segmentSequence;
  }

  /** Blocks until the mark is durable. The name of that segment must be durable already. */
  void storeSequence(long newSequence) throws IOException {
    if (newSequence <= sequence) {
      return;
    }
    String name = Segment.formatName(newSequence, SUFFIX);
    if (sequence == NO_MARK || !directory.hasFile(Segment.formatName(sequence, SUFFIX))) {
      directory.openFile(name).close();
    } else {
      directory.renameFile(Segment.formatName(sequence, SUFFIX), name);
    }
    directory.sync();
    sequence = newSequence;
  }
}
