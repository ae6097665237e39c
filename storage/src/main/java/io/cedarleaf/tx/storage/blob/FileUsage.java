package io.cedarleaf.tx.storage.blob;

/**
 * The size of one blob file and an estimate of its live bytes. It only selects files, so an error
 * costs space or copies, and never a blob. Thread-safe.
 */
final class FileUsage {
  private volatile long sizeBytes;
  private volatile long liveBytes;

  /** In a log segment, this includes the rest of the entries, which count as garbage. */
  long getSizeBytes() {
    return sizeBytes;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  double getLiveRatio() {
    return (double) liveBytes / Math.max(1, sizeBytes);
  }

  /** Returns by how many bytes the file has grown. */
  synchronized long addBlob(int offset, int length) {
    long previousBytes = sizeBytes;
    setBytes(Math.max(previousBytes, (long) offset + length), liveBytes + length);
    return sizeBytes - previousBytes;
  }

  synchronized void setBytes(long sizeBytes, long liveBytes) {
    this.sizeBytes = sizeBytes;
    this.liveBytes = liveBytes;
  }
}
