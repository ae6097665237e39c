package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes finished files survive a power loss. */
final class DurableFiles {
  private DurableFiles() {}

  /** Syncs a file or a directory. */
  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /**
   * Renames temporaryFile to file once its content is durable. Without options, file must not
   * exist.
   */
  static void publishFile(Path temporaryFile, Path file, CopyOption... options) throws IOException {
    syncPath(temporaryFile);
    Files.move(temporaryFile, file, options);
    syncPath(requireNonNull(file.toAbsolutePath().getParent()));
  }
}
