package io.cedarleaf.tx.storage.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One file of the log. */
final class Segment {
  static final String SUFFIX = ".wal";
  static final String SPARE_SUFFIX = ".spare";

  private static final int MIN_END_FILE_VERSION = 4;
  private static final int MIN_RECORD_HEADER_VERSION = 5;

  final long sequence;

  /** Mixed into header checksums, so that neither recycled bytes nor user data pass as a header. */
  final long salt;

  /** Where the frames of the preceding segment end. */
  final long previousSizeBytes;

  /** The end of the last frame. Used on the loop. */
  long sizeBytes = LogFormat.SEGMENT_HEADER_BYTES;

  /** The retained entries in this segment, plus those being read. Used on the loop. */
  int referenceCount;

  /** The end of the last frame that this process has synced. Used on the loop. */
  long durableBytes;

  /** The size of the file before its first write. Set with the file. */
  volatile long allocatedBytes;

  /** False once it has had a {@link SharedSegment}. Used on the loop. */
  boolean shareable = true;

  /** An earlier process wrote the file, which may therefore have another name and owner. */
  boolean recovered;

  /** Set by recovery. */
  int formatVersion = LogFormat.FORMAT_VERSION;

  /** The log and its SharedSegment, as far as they have not released the file. */
  final AtomicInteger ownerCount = new AtomicInteger(1);

  /** Its SharedSegment has no name for the file yet, so the log must keep its own. */
  volatile boolean awaitsLink;

  /** No further frame may start in this segment. */
  volatile boolean closed;

  private volatile @Nullable LogFile file;

  Segment(long sequence, long salt, long previousSizeBytes) {
    this.sequence = sequence;
    this.salt = salt;
    this.previousSizeBytes = previousSizeBytes;
  }

  static String formatName(long sequence, String suffix) {
    return Strings.padStart(Long.toString(sequence), 16, '0') + suffix;
  }

  static long parseSequence(String name) {
    return Long.parseLong(name, 0, name.indexOf('.'), 10);
  }

  /** Returns whether its format says that the {@link LogEndFile} was durable before it. */
  boolean requiresEndFile() {
    return formatVersion >= MIN_END_FILE_VERSION;
  }

  /** If so, each record verifies itself, and a frame has no payload checksum. */
  boolean hasRecordHeaders() {
    return formatVersion >= MIN_RECORD_HEADER_VERSION;
  }

  String getName() {
    return formatName(sequence, SUFFIX);
  }

  String getSpareName() {
    return formatName(sequence, SPARE_SUFFIX);
  }

  /** Returns a positive number for the byte at offset that no other byte of the log has. */
  long getLogPosition(long offset) {
    return (sequence << Integer.SIZE) + offset;
  }

  /** The inverse of getLogPosition. Returns -1 unless all length bytes are durable in this file. */
  int findDurableOffset(long logPosition, int length) {
    long offset = logPosition - getLogPosition(0);
    // mutation storage-segment-durable-bytes: replace `Math.min(durableBytes, Integer.MAX_VALUE)`
    // with `Integer.MAX_VALUE`
    return offset > 0 && offset + length <= Math.min(durableBytes, Integer.MAX_VALUE)
        ? (int) offset
        : -1;
  }

  /** Available once the segment has been recovered or created on disk. */
  LogFile getFile() {
    return requireNonNull(file);
  }

  void setFile(LogFile file) {
    this.file = file;
  }
}
