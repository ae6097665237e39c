package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * Records where the durable frames of the log end. It is synced after each frame and before that
 * frame is acknowledged, so an invalid frame below the end is damage, and one above it is a torn
 * write. The file has two blocks with one copy each. Used by one thread at a time.
 *
 * <p>An unreadable file is never overwritten. It is saved under the sequence of the last segment,
 * so that a later start can verify that segment's size.
 */
public final class LogEndFile {
  public static final String NAME = "log.end";

  static final String SAVED_SUFFIX = ".saved-end";

  private static final int COPY_COUNT = 2;
  private static final long MAGIC = 0x4345444152_454E44L; // "CEDAREND"
  private static final int CHECKED_BYTES = 3 * Long.BYTES;
  private static final int COPY_BYTES = CHECKED_BYTES + Integer.BYTES;

  private final LogDirectory directory;
  private final SegmentFiles files;
  private final int blockBytes;
  private final ByteBuffer blocks;
  private final ByteBuffer copy = ByteBuffer.allocate(COPY_BYTES);
  private final CRC32C checksum = new CRC32C();
  private @Nullable LogFile file;
  private long storedSequence;
  private long storedSizeBytes;

  /** The file that readEnd has read. */
  private String sourceName = NAME;

  LogEndFile(LogDirectory directory, SegmentFiles files) {
    this.directory = directory;
    this.files = files;
    blockBytes = directory.getBlockBytes();
    blocks = BufferUtil.allocateDirectAligned(COPY_COUNT * blockBytes, blockBytes);
  }

  /** Returns the later of the intact copies, or null if there is none. Writes nothing. */
  @Nullable LogEnd readEnd(RecoveryReader reader, long markSequence) throws IOException {
    for (String name : directory.listFiles()) {
      // The start that saved this file ended before it stored the mark, and acknowledged nothing.
      // Without a mark, the file may be from any earlier start.
      if (name.endsWith(SAVED_SUFFIX)
          && markSequence > 0
          && Segment.parseSequence(name) >= markSequence) {
        sourceName = name;
      }
    }
    return readFile(reader, sourceName);
  }

  /** Like readEnd, for the file that saveFile has saved under sequence. */
  @Nullable LogEnd readSavedEnd(RecoveryReader reader, long sequence) throws IOException {
    return readFile(reader, Segment.formatName(sequence, SAVED_SUFFIX));
  }

  /** Durably saves the file of readEnd under sequence. */
  void saveFile(long sequence) throws IOException {
    renameSource(Segment.formatName(sequence, SAVED_SUFFIX));
  }

  /** Durably undoes the saveFile of an interrupted start, if there was one. */
  void restoreFile() throws IOException {
    renameSource(NAME);
  }

  private void renameSource(String newName) throws IOException {
    if (!sourceName.equals(newName)) {
      directory.renameFile(sourceName, newName);
      directory.sync();
    }
  }

  private @Nullable LogEnd readFile(RecoveryReader reader, String name) throws IOException {
    if (!directory.hasFile(name)) {
      return null;
    }
    LogEnd latest = null;
    try (LogFile source = directory.openFile(name)) {
      for (int start = 0;
          start < blocks.capacity() && start + COPY_BYTES <= source.getSize();
          start += blockBytes) {
        LogEnd end = decodeCopy(reader.readBytes(source, start, COPY_BYTES));
        if (end != null && (latest == null || LogEnd.ORDER.compare(end, latest) > 0)) {
          latest = end;
        }
      }
    }
    return latest;
  }

  /** Blocks until the end is durable. All frames below it must be durable already. */
  void storeEnd(long sequence, long sizeBytes) throws IOException {
    LogFile target = file;
    // A file that was deleted under the running node gets its name back with the next segment.
    if (target == null || (sequence != storedSequence && !directory.hasFile(NAME))) {
      target = reopenFile();
    }
    copy.clear().putLong(MAGIC).putLong(sequence).putLong(sizeBytes);
    checksum.reset();
    checksum.update(copy.array(), 0, CHECKED_BYTES);
    copy.putInt((int) checksum.getValue());
    for (int start = 0; start < blocks.capacity(); start += blockBytes) {
      blocks.clear().put(start, copy.array());
    }
    target.write(0, blocks.clear());
    // mutation rollback-log-end-after-sync: insert `publishEnd(sequence, sizeBytes);`
    // mutation storage-log-end-fsync: delete statement
    target.sync();
    // mutation rollback-log-end-after-sync: delete statement
    publishEnd(sequence, sizeBytes);
  }

  /** Returns the end of the last storeEnd whose sync has succeeded. Thread-safe. */
  synchronized LogEnd getStoredEnd() {
    return new LogEnd(storedSequence, storedSizeBytes);
  }

  private synchronized void publishEnd(long sequence, long sizeBytes) {
    storedSequence = sequence;
    storedSizeBytes = sizeBytes;
  }

  private LogFile reopenFile() throws IOException {
    if (file != null) {
      files.closeFile(file);
    }
    LogFile opened = files.openDirectFile(NAME);
    directory.sync();
    file = opened;
    return opened;
  }

  private static @Nullable LogEnd decodeCopy(ByteBuffer bytes) {
    return bytes.getInt(CHECKED_BYTES) == LogFormat.computeChecksum(bytes.slice(0, CHECKED_BYTES))
            && bytes.getLong() == MAGIC
        ? new LogEnd(bytes.getLong(), bytes.getLong())
        : null;
  }
}
