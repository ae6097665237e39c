package io.cedarleaf.tx.storage.kv;

import com.sun.management.UnixOperatingSystemMXBean;
import io.cedarleaf.tx.storage.file.LogDirectory;
import java.lang.management.ManagementFactory;

/**
 * Where and how a store's large values are kept.
 *
 * @param minBlobBytes smaller values stay in their rows
 * @param fileBytes a file takes no more values once it has this size
 * @param maxOpenFileCount older files are opened for each read
 */
public record BlobOptions(
    LogDirectory directory, int minBlobBytes, int fileBytes, int maxOpenFileCount) {
  /** A node has about one store for each core at most, and they share a quarter of its limit. */
  static int computeMaxOpenFileCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? Math.clamp(
            unix.getMaxFileDescriptorCount() / 4 / Runtime.getRuntime().availableProcessors(),
            1,
            Integer.MAX_VALUE)
        : Integer.MAX_VALUE;
  }
}
