package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * Reads neighboring blobs together and past the page cache, since a read of the device costs about
 * as much CPU for one blob as for a hundred. For one thread at a time.
 */
final class BlobRangeReader {
  private static final int MAX_RANGE_BYTES = 256 << 10;
  private static final int MAX_GAP_BYTES = 32 << 10;

  private final int blockBytes;
  private final int maxRangeBytes;
  private @Nullable ByteBuffer buffer;

  BlobRangeReader(BlobOptions options) {
    blockBytes = options.directory().getBlockBytes();
    maxRangeBytes = Math.min(MAX_RANGE_BYTES, options.fileBytes());
  }

  /** Returns how many of the first blobs, which are in file order, one read covers; at least 1. */
  int countNeighbors(List<IndexedBlob> blobs) {
    int count = 1;
    while (count < blobs.size()
        && blobs.get(count).getOffset() - getEnd(blobs.get(count - 1)) <= MAX_GAP_BYTES
        && getEnd(blobs.get(count)) - getStart(blobs.getFirst()) <= maxRangeBytes) {
      count++;
    }
    return count;
  }

  /**
   * Returns the bytes from the first of neighbors on, which are valid until the next call. Returns
   * null if they are too many, unreadable, or in the file's last, incomplete block.
   */
  @Nullable ByteBuffer readRange(LogFile file, List<IndexedBlob> neighbors) {
    long start = getStart(neighbors.getFirst());
    long length = getEnd(neighbors.getLast()) - start;
    if (length > maxRangeBytes) {
      return null;
    }
    if (buffer == null) {
      buffer = BufferUtil.allocateDirectAligned(maxRangeBytes, blockBytes);
    }
    try {
      file.read(start, buffer.clear().limit((int) length));
    } catch (IOException unreadableRange) {
      return null;
    }
    return buffer.position((int) (neighbors.getFirst().getOffset() - start)).slice();
  }

  private long getStart(IndexedBlob blob) {
    return (long) blob.getOffset() / blockBytes * blockBytes;
  }

  private long getEnd(IndexedBlob blob) {
    return BitUtil.align((long) blob.getOffset() + blob.getLength(), blockBytes);
  }
}
