package io.cedarleaf.tx.storage.kv;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Separates the RocksDB errors that mean damaged files from those that must stop the node. */
final class RocksErrors {
  private static final Pattern MISSING_FILE_MESSAGE =
      Pattern.compile("No such file or directory|CURRENT: does not exist");

  private RocksErrors() {}

  /** A write or flush fails in this way once a compaction has read a damaged block. */
  static boolean isCorruption(Exception error) {
    return hasCode(error, Status.Code.Corruption);
  }

  /** Classifies the error of a read or an open. A damaged footer can name an unsupported format. */
  static boolean isDamage(Exception error) {
    return isCorruption(error)
        || hasCode(error, Status.Code.NotSupported)
        || MISSING_FILE_MESSAGE.matcher(String.valueOf(error.getMessage())).find();
  }

  private static boolean hasCode(Exception error, Status.Code code) {
    return Throwables.getRootCause(error) instanceof RocksDBException rocks
        && rocks.getStatus() != null
        && rocks.getStatus().getCode() == code;
  }

  static UncheckedIOException wrapError(Exception error) {
    return new UncheckedIOException(new IOException("RocksDB: " + error.getMessage(), error));
  }
}
