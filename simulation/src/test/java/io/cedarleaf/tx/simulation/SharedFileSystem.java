package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/** Makes the log and the blob files of a node with one loop take space on one file system. */
final class SharedFileSystem {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(50);

  private SharedFileSystem() {}

  /** Counts a log segment that is also a blob file once. */
  static long sumUsedBytes(SimulatedNode node) {
    return listDirectories(node).stream()
        .flatMap(directory -> directory.listFiles().stream().map(directory::openFile))
        .distinct()
        .mapToLong(SharedFileSystem::getSize)
        .sum();
  }

  /** From now on, both directories report the available space of the whole file system. */
  static void limitCapacity(EventQueue events, SimulatedNode node, long capacityBytes) {
    long usedBytes = sumUsedBytes(node);
    for (MemoryDirectory directory : listDirectories(node)) {
      directory.setCapacityBytes(capacityBytes);
      directory.setForeignBytes(0);
      directory.setForeignBytes(usedBytes - (capacityBytes - directory.getAvailableBytes()));
    }
    events.schedule(UPDATE_INTERVAL, () -> limitCapacity(events, node, capacityBytes));
  }

  private static List<MemoryDirectory> listDirectories(SimulatedNode node) {
    NodeDisk disk = node.getDisk();
    var blobs = (MemoryDirectory) disk.stores().getFirst().getBlobOptions().directory();
    return List.of(disk.logs().getFirst(), blobs);
  }

  private static long getSize(LogFile file) {
    try {
      return file.getSize();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
