package io.cedarleaf.tx.transaction.state;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.storage.kv.Checksums;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Protects replicated state that waits in a buffer, by a CRC-32C in the buffer's last bytes. A
 * mismatch stops the node, whose next start rebuilds that state from its checkpoint and log.
 */
final class BufferChecksums {
  static final int CHECKSUM_BYTES = Integer.BYTES;

  private BufferChecksums() {}

  static int getContentLength(UnsafeBuffer buffer) {
    return buffer.capacity() - CHECKSUM_BYTES;
  }

  static void writeChecksum(UnsafeBuffer buffer) {
    int length = getContentLength(buffer);
    buffer.putInt(length, Checksums.computeChecksum(buffer, 0, length));
  }

  /** Returns the length of the content. contentName is for the error message. */
  static int verifyChecksum(UnsafeBuffer buffer, String contentName) {
    int length = getContentLength(buffer);
    // mutation transaction-buffer-checksum: delete statement
    verify(
        buffer.getInt(length) == Checksums.computeChecksum(buffer, 0, length),
        "%s of length=%s was altered in memory",
        contentName,
        length);
    return length;
  }
}
