package io.cedarleaf.tx.server.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes and syncs a directory, which blocks if its disk does. Thread-safe. */
final class DiskProbe {
  private static final String FILE_NAME = "disk-probe.tmp";
  private static final Logger logger = LoggerFactory.getLogger(DiskProbe.class);

  private volatile String error = "";

  /** Returns why the last probe could not run, or the empty string. */
  String getError() {
    return error;
  }

  /**
   * Throws only if the sync fails. The other failures, such as a lack of descriptors or of space,
   * leave the written data intact.
   */
  void probeDirectory(Path directory) throws IOException {
    FileChannel channel;
    try {
      // The sync of an unchanged inode need not reach the device. Unlike setting the directory's
      // time, creating a file needs no ownership.
      Files.newByteChannel(directory.resolve(FILE_NAME), CREATE, WRITE, DELETE_ON_CLOSE).close();
      channel = FileChannel.open(directory);
    } catch (IOException e) {
      if (error.isEmpty()) {
        logger.warn("The disk probe of {} cannot run: {}", directory, e.toString());
      }
      error = e.toString();
      return;
    }
    try (channel) {
      channel.force(true);
    }
    error = "";
  }
}
