package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.file.UnreadableRangeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads the files of a log during its recovery, and counts the blocks that are unreadable. */
final class RecoveryReader {
  private final int blockBytes;
  private long unreadableBlockCount;

  RecoveryReader(int blockBytes) {
    this.blockBytes = blockBytes;
  }

  /** Returns zeros for each unreadable block, which the checksums then treat as damage. */
  ByteBuffer readBytes(LogFile file, long position, int length) throws IOException {
    var buffer = ByteBuffer.allocate(length);
    if (!tryRead(file, position, buffer.duplicate())) {
      for (int start = 0; start < length; ) {
        int end = (int) Math.min(length, start + blockBytes - (position + start) % blockBytes);
        if (!tryRead(file, position + start, buffer.slice(start, end - start))) {
          Arrays.fill(buffer.array(), start, end, (byte) 0);
          unreadableBlockCount++;
        }
        start = end;
      }
    }
    return buffer;
  }

  long getUnreadableBlockCount() {
    return unreadableBlockCount;
  }

  private static boolean tryRead(LogFile file, long position, ByteBuffer target)
      throws IOException {
    try {
      file.read(position, target);
      return true;
    } catch (UnreadableRangeException error) {
      return false;
    }
  }
}
