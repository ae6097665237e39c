package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.file.LogDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Periodically declares all existing blob files expired. The collector rewrites those however live
 * they are, which erases every dead blob and its key. The name of an empty file holds the time and
 * the newest expired number, so a restart neither postpones nor repeats that work.
 */
final class BlobExpiry {
  private static final Pattern MARK_NAME =
      Pattern.compile("(-?[0-9]{1,18})-([0-9]{1,9})[.]expired");

  private final LogDirectory directory;
  private final BlobCatalog catalog;
  private @Nullable String markName;
  private long markEpochSeconds;
  private volatile int newestExpiredNumber;
  private volatile int newestUnhashedNumber;

  BlobExpiry(LogDirectory directory, BlobCatalog catalog) throws IOException {
    this.directory = directory;
    this.catalog = catalog;
    for (String name : directory.listFiles()) {
      Matcher matcher = MARK_NAME.matcher(name);
      if (matcher.matches()) {
        markName = name;
        markEpochSeconds = Long.parseLong(matcher.group(1));
        // A manifest that was rebuilt from the rows may start at a lower number.
        // mutation erasure-blob-restart: replace `Integer.parseInt(matcher.group(2))` with `0`
        newestExpiredNumber =
            Math.min(Integer.parseInt(matcher.group(2)), catalog.getNewestNumber());
      }
    }
  }

  /** Blocks. The first call on a directory only starts the period. One call at a time. */
  void expireFiles(long nowEpochSeconds, Duration period) throws IOException {
    long elapsedSeconds = nowEpochSeconds - markEpochSeconds;
    // A mark from a clock that ran ahead must not postpone the next expiry without bound.
    // mutation erasure-blob-clock: replace `Math.abs(elapsedSeconds)` with `elapsedSeconds`
    if (markName != null && Math.abs(elapsedSeconds) < period.toSeconds()) {
      return;
    }
    // mutation erasure-expired-blob-file: replace statement with `int number = 0;`
    int number = markName == null ? 0 : catalog.getNewestNumber();
    String name = nowEpochSeconds + "-" + number + ".expired";
    if (markName == null) {
      directory.openFile(name).close();
    } else {
      directory.renameFile(markName, name);
    }
    directory.sync();
    markName = name;
    markEpochSeconds = nowEpochSeconds;
    newestExpiredNumber = number;
  }

  /**
   * Expires file and all earlier ones until the next start, whose sweep finds those that remain.
   * The rewrite gives their blobs the content hashes that a salvage needs. One call at a time.
   */
  void expireUnhashedFile(BlobFile file) {
    newestUnhashedNumber = Math.max(newestUnhashedNumber, file.number);
  }

  /** Thread-safe. */
  boolean isExpired(BlobFile file) {
    return file.number <= Math.max(newestExpiredNumber, newestUnhashedNumber);
  }

  /** Thread-safe. */
  boolean hasExpiredFiles() {
    return catalog.hasFileThrough(Math.max(newestExpiredNumber, newestUnhashedNumber));
  }
}
