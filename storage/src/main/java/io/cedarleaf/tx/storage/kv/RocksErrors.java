package io.cedarleaf.tx.storage.kv;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.storage.file.UnreadableRangeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Separates the RocksDB errors that mean damaged files from those that must stop the node.
 *
 * <p>A failed read and a failed write have the same status code, and the text of an errno depends
 * on the locale. So where both are possible, RocksDB's own words for the failed call decide, and
 * then a second read of the files that the error names.
 */
final class RocksErrors {
  private static final Pattern FILE_NAME =
      Pattern.compile("(?<=/)(CURRENT|IDENTITY|MANIFEST-[0-9]+|[0-9]+[.]sst)(?![\\w/])");
  private static final Pattern FAILED_READ = Pattern.compile("While (pread|reading)");
  private static final int PROBE_BYTES = 256 << 10;

  private RocksErrors() {}

  /** Classifies the error of a get or an iterator, which write nothing. */
  static boolean isReadDamage(Exception error) {
    return hasInvalidContent(error) || hasCode(error, Status.Code.IOError);
  }

  /** A write or flush fails in this way once a compaction has read a damaged block. */
  static boolean isCompactionDamage(Exception error, Path directory) {
    return hasCode(error, Status.Code.Corruption) || namesUnreadableFile(error, directory);
  }

  /** Classifies the error of opening the database in directory. */
  static boolean isOpenDamage(Exception error, Path directory) {
    // The Java API reports RocksDB's PathNotFound as Undefined.
    boolean mayLackFile =
        hasCode(error, Status.Code.InvalidArgument)
            || (hasCode(error, Status.Code.IOError) && hasSubCode(error, Status.SubCode.Undefined));
    return hasInvalidContent(error)
        || (mayLackFile && listNamedFiles(error, directory).anyMatch(Files::notExists))
        || namesUnreadableFile(error, directory);
  }

  /** Such an error may be transient, so that a second read of the file would not reveal it. */
  static boolean isFailedRead(Exception error) {
    // An ingestion reports a failed read for the file's checksum as corruption.
    return (hasCode(error, Status.Code.IOError) || hasCode(error, Status.Code.Corruption))
        && FAILED_READ.matcher(String.valueOf(Throwables.getRootCause(error).getMessage())).find();
  }

  static UncheckedIOException wrapError(Exception error) {
    return new UncheckedIOException(new IOException("RocksDB: " + error.getMessage(), error));
  }

  /** A damaged footer can name an unsupported format. */
  private static boolean hasInvalidContent(Exception error) {
    return hasCode(error, Status.Code.Corruption) || hasCode(error, Status.Code.NotSupported);
  }

  private static boolean hasCode(Exception error, Status.Code code) {
    return Throwables.getRootCause(error) instanceof RocksDBException rocks
        && rocks.getStatus() != null
        && rocks.getStatus().getCode() == code;
  }

  private static boolean hasSubCode(Exception error, Status.SubCode subCode) {
    return Throwables.getRootCause(error) instanceof RocksDBException rocks
        && rocks.getStatus() != null
        && rocks.getStatus().getSubCode() == subCode;
  }

  private static boolean namesUnreadableFile(Exception error, Path directory) {
    // mutation repair-transient-table-read: replace `isFailedRead(error)` with `false`
    return isFailedRead(error)
        || (hasCode(error, Status.Code.IOError)
            && listNamedFiles(error, directory).anyMatch(RocksErrors::hasUnreadableRange));
  }

  private static Stream<Path> listNamedFiles(Exception error, Path directory) {
    return FILE_NAME
        .matcher(String.valueOf(Throwables.getRootCause(error).getMessage()))
        .results()
        .map(name -> directory.resolve(name.group()));
  }

  private static boolean hasUnreadableRange(Path file) {
    var buffer = ByteBuffer.allocate(PROBE_BYTES);
    try (var channel = FileChannel.open(file)) {
      long position = 0;
      while (UnreadableRangeException.readChannel(channel, buffer.clear(), position) > 0) {
        position += buffer.position();
      }
      return false;
    } catch (IOException error) {
      return error instanceof UnreadableRangeException;
    }
  }
}
