package io.cedarleaf.tx.server.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * The peer addresses of the nodes that have joined a single founder. The file is outside the data
 * directory, so that it outlives a rollback to a copy from before the growth.
 */
final class GrowthRecord {
  /** Names another directory than the parent of the data directory, which may be read-only. */
  private static final String DIRECTORY_VARIABLE = "CEDARTX_GROWTH_DIRECTORY";

  private final Path directory;
  private final Path file;

  GrowthRecord(Path dataDirectory, String clusterId) {
    String configured = System.getenv(DIRECTORY_VARIABLE);
    directory =
        configured == null
            ? dataDirectory.toAbsolutePath().resolve("..").normalize()
            : Path.of(configured);
    file = directory.resolve("cedartx-" + clusterId + ".peers");
  }

  Path getFile() {
    return file;
  }

  List<String> readAddresses() throws IOException {
    return Files.exists(file) ? Files.readAllLines(file) : List.of();
  }

  /** Replaces the file atomically and durably. */
  void writeAddresses(List<String> addresses) throws IOException {
    if (Files.exists(file) && readAddresses().equals(addresses)) {
      return;
    }
    try {
      Path temporaryFile = Files.write(Path.of(file + ".tmp"), addresses);
      DataDirectory.syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      DataDirectory.syncPath(directory);
    } catch (IOException e) {
      throw new IOException(
          ("the only node cannot record the cluster's growth in %s (%s); restart it with %s set to a"
                  + " writable directory outside its data directory")
              .formatted(file, e, DIRECTORY_VARIABLE),
          e);
    }
  }
}
