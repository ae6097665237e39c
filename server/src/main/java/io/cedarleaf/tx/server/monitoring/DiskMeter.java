package io.cedarleaf.tx.server.monitoring;

import io.cedarleaf.tx.server.proto.DiskUsage;
import java.io.File;
import java.nio.file.Path;

/** Measures a data directory. Uses File, which reports 0 for a file that was just deleted. */
final class DiskMeter {
  private DiskMeter() {}

  static DiskUsage measureUsage(Path dataDirectory) {
    File root = dataDirectory.toFile();
    long logBytes = 0;
    long storeBytes = 0;
    for (File loop : listFiles(root)) {
      if (loop.getName().matches("loop-\\d+")) {
        logBytes += sumFileSizes(new File(loop, "log"));
        storeBytes += sumFileSizes(new File(loop, "store"));
      }
    }
    return DiskUsage.newBuilder()
        .setLogBytes(logBytes)
        .setStoreBytes(storeBytes)
        .setAvailableBytes(root.getUsableSpace())
        .setTotalBytes(root.getTotalSpace())
        .build();
  }

  private static long sumFileSizes(File directory) {
    long bytes = 0;
    for (File file : listFiles(directory)) {
      bytes += file.isDirectory() ? sumFileSizes(file) : file.length();
    }
    return bytes;
  }

  private static File[] listFiles(File directory) {
    File[] files = directory.listFiles();
    return files == null ? new File[0] : files;
  }
}
