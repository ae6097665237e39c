package io.cedarleaf.tx.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/**
 * One verification of the first sizeBytes of a file.
 *
 * @param repair runs on the loop after verifier has failed, and starts to replace the file. Returns
 *     false if the file is no longer in use, which explains the failure.
 */
public record FileCheck(String name, long sizeBytes, Verifier verifier, BooleanSupplier repair) {
  /** A verifier returns this offset for a file that is no longer in use. */
  public static final long FILE_DELETED = Long.MAX_VALUE;

  /** Returns the first length bytes of buffer, or a new buffer if it has fewer. */
  public static ByteBuffer reserveBytes(ByteBuffer buffer, int length) {
    return length <= buffer.capacity() ? buffer.clear().limit(length) : ByteBuffer.allocate(length);
  }

  /** Reads one file in consecutive steps, on a background thread. */
  public interface Verifier {
    /**
     * Verifies about the capacity of buffer from offset on, and returns the offset of the next
     * step. buffer is a heap buffer, which the step may overwrite.
     *
     * @throws java.nio.file.FileSystemException if the file cannot be opened now
     * @throws IOException of any other class if the file is damaged
     */
    long verifyBytes(long offset, ByteBuffer buffer) throws IOException;
  }
}
