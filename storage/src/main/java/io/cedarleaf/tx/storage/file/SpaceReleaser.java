package io.cedarleaf.tx.storage.file;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Frees a file's blocks in small steps, and blocks meanwhile. A file system that discards freed
 * blocks occupies the device in proportion to their size, and every sync waits behind that; see
 * journal/save-latency.md.
 */
public final class SpaceReleaser {
  public static final int STEP_BYTES = 1 << 20;
  private static final long STEP_DELAY_NANOS = 4_000_000;

  private SpaceReleaser() {}

  static void truncateFile(FileChannel channel, long sizeBytes) throws IOException {
    for (long end = channel.size() - STEP_BYTES; end > sizeBytes; end -= STEP_BYTES) {
      // Blocks are discarded when the journal commits, so steps without a sync would merge.
      channel.truncate(end).force(false);
      LockSupport.parkNanos(STEP_DELAY_NANOS);
    }
    channel.truncate(sizeBytes);
  }

  /** Leaves the content of a file that has another name. */
  static void deleteFile(Path file) throws IOException {
    if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
        || Files.size(file) <= STEP_BYTES
        || (int) Files.getAttribute(file, "unix:nlink") > 1) {
      Files.delete(file);
      return;
    }
    try (var channel = FileChannel.open(file, WRITE)) {
      Files.delete(file);
      // A crash must not bring back the name with part of the content.
      DiskDirectory.syncDirectory(file.toAbsolutePath().resolveSibling("."));
      truncateFile(channel, 0);
    }
  }
}
