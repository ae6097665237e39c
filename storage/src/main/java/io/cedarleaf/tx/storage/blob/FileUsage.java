package io.cedarleaf.tx.storage.blob;

/**
 * The size of one blob file and an estimate of its live bytes. It only selects files, so an error
 * costs space or copies, and never a blob. Thread-safe.
 */
final class FileUsage {
  private volatile long sizeBytes;
  private volatile long liveBytes;
  private int liveCount;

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
    setUsage(Math.max(previousBytes, (long) offset + length), liveBytes + length, liveCount + 1);
    return sizeBytes - previousBytes;
  }

  /** A deletion does not know its blob's length, so the average counts until the next setUsage. */
  synchronized void removeBlob() {
    if (liveCount > 0) {
      setUsage(sizeBytes, liveBytes - liveBytes / liveCount, liveCount - 1);
    }
  }

  /** liveCount is the number of live blobs, or 0 if that is unknown. */
  synchronized void setUsage(long sizeBytes, long liveBytes, int liveCount) {
    this.liveCount = liveCount;
    this.sizeBytes = sizeBytes;
    this.liveBytes = liveBytes;
  }
}
