package io.cedarleaf.tx.storage.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.cedarleaf.tx.storage.wal.LogDirectory.LogFile;
import org.jspecify.annotations.Nullable;

/** One file of the log. */
final class Segment {
  static final String SUFFIX = ".wal";
  static final String SPARE_SUFFIX = ".spare";

  final long sequence;

  /** Mixed into frame checksums, so that neither recycled bytes nor user data pass as a frame. */
  final long salt;

  /** Where the frames of the preceding segment end. */
  final long previousSizeBytes;

  /** The end of the last frame. Used on the loop. */
  long sizeBytes = LogFormat.SEGMENT_HEADER_BYTES;

  /** The retained entries in this segment, plus those being read. Used on the loop. */
  int referenceCount;

  /** No further frame may start in this segment. Used on the loop. */
  boolean closed;

  private volatile @Nullable LogFile file;

  Segment(long sequence, long salt, long previousSizeBytes) {
    this.sequence = sequence;
    this.salt = salt;
    this.previousSizeBytes = previousSizeBytes;
  }

  static String formatName(long sequence, String suffix) {
    return Strings.padStart(Long.toString(sequence), 16, '0') + suffix;
  }

  String getName() {
    return formatName(sequence, SUFFIX);
  }

  /** Available once the segment has been recovered or created on disk. */
  LogFile getFile() {
    return requireNonNull(file);
  }

  void setFile(LogFile file) {
    this.file = file;
  }
}
