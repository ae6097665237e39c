package io.cedarleaf.tx.server.bootstrap;

import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.wal.LogEnd;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/**
 * Tells a loop's current log from its copies and replacements. A log has a random ID, as the name
 * of an empty file in its directory, which the loop's counter records with the log's end. Used by
 * one thread at a time.
 */
final class LogIdentity {
  /** logId is 0 until a log is adopted, and in a counter of release 0.7.0 or earlier. */
  record Position(long logId, LogEnd end) {
    static final Position NONE = new Position(0, LogEnd.ZERO);
  }

  private static final String SUFFIX = ".id";

  private final Path path;
  private Position position;

  /** Whether the log in path is the one that position names. */
  private boolean isAdopted;

  private int newIdParity;

  /** position is from the counter of the loop whose log is in path. */
  LogIdentity(Path path, Position position) throws IOException {
    this.path = path;
    this.position = position;
    isAdopted = listIdFiles().equals(List.of(formatName(position.logId())));
  }

  /** Returns whether path has a log without an ID, as releases before 0.8.0 leave it. */
  static boolean existsWithoutId(Path path) throws IOException {
    return Files.isDirectory(path) && new LogIdentity(path, Position.NONE).listIdFiles().isEmpty();
  }

  Path getPath() {
    return path;
  }

  /** Returns what the loop's counter must record. */
  Position getPosition() {
    return position;
  }

  /** Returns whether the log in path is the one that getPosition names. */
  boolean isAdopted() {
    return isAdopted;
  }

  /** Records that the log which getPosition names has reached end. */
  void advanceEnd(LogEnd end) {
    if (LogEnd.ORDER.compare(end, position.end()) > 0) {
      position = new Position(position.logId(), end);
    }
  }

  /** Sets the parity of a new ID, 0 or 1, which selects its slot in a {@link LogEndWitness}. */
  void setNewIdParity(int parity) {
    newIdParity = parity;
  }

  /** Returns the names in the log's directory, without creating it. */
  List<String> listFiles() throws IOException {
    return Files.isDirectory(path) ? new DiskDirectory(path).listFiles() : List.of();
  }

  /** Requires a closed log. Returns false for a missing one, whose loss its loop reports. */
  boolean isOutdated() throws IOException {
    // mutation rollback-log-id: replace `position.logId() != 0` with `false`
    return !listFiles().isEmpty()
        && ((position.logId() != 0 && !isAdopted)
            || WriteAheadLog.endsBefore(new DiskDirectory(path), position.end()));
  }

  /** An old copy shares the ID of its source, whose end it can pass. */
  void discardId() throws IOException {
    isAdopted = false;
    for (String name : listIdFiles()) {
      Files.delete(path.resolve(name));
      DataDirectory.syncPath(path);
    }
  }

  /** Makes the open log, which has reached end, the current one. */
  void adoptLog(LogEnd end) throws IOException {
    long logId = position.logId();
    if (!isAdopted) {
      discardId();
      logId = 2 * new SecureRandom().nextLong(1, Long.MAX_VALUE / 2) + newIdParity;
    }
    Path file = path.resolve(formatName(logId));
    if (Files.isDirectory(path) && Files.notExists(file)) {
      Files.createFile(file);
      DataDirectory.syncPath(path);
    }
    position = new Position(logId, end);
    isAdopted = true;
  }

  private List<String> listIdFiles() throws IOException {
    return listFiles().stream().filter(name -> name.endsWith(SUFFIX)).toList();
  }

  private static String formatName(long logId) {
    return Long.toHexString(logId) + SUFFIX;
  }
}
