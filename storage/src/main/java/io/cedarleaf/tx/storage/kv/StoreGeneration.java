package io.cedarleaf.tx.storage.kv;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import io.cedarleaf.tx.storage.file.DiskDirectory;
import io.cedarleaf.tx.storage.file.StrictFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.NavigableSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One RocksDB instance of a {@link RepairableStore}. Generation 0 is the store's directory, and
 * each later one a subdirectory. A file marks each group whose rows a generation lacks.
 */
final class StoreGeneration {
  private static final String DIRECTORY_PREFIX = "rows-";
  private static final String MISSING_SUFFIX = ".missing";

  private final Path directory;
  private final RocksStore rows;
  private final NavigableSet<Integer> missingGroups = new ConcurrentSkipListSet<>();

  /** One for the owner, and one for each open view. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Takes ownership of rows, which are those in directory. */
  StoreGeneration(Path directory, RocksStore rows) throws IOException {
    this.directory = directory;
    this.rows = rows;
    for (String name : new DiskDirectory(directory).listFiles()) {
      if (name.endsWith(MISSING_SUFFIX)) {
        missingGroups.add(Integer.parseInt(name, 0, name.indexOf('.'), 10));
      }
    }
  }

  static Path resolveDirectory(Path storeDirectory, int number) {
    return number == 0 ? storeDirectory : storeDirectory.resolve(DIRECTORY_PREFIX + number);
  }

  static int findNewestNumber(Path storeDirectory) throws IOException {
    return new DiskDirectory(storeDirectory)
        .listFiles().stream()
            .filter(name -> name.matches(DIRECTORY_PREFIX + "[0-9]+"))
            .mapToInt(name -> Integer.parseInt(name.substring(DIRECTORY_PREFIX.length())))
            .max()
            .orElse(0);
  }

  /** Atomically creates the directory of a generation that lacks all of groups. */
  static void createDirectory(Path storeDirectory, int number, List<Integer> groups)
      throws IOException {
    String temporaryName = DIRECTORY_PREFIX + "new";
    var temporaryDirectory = new DiskDirectory(storeDirectory.resolve(temporaryName));
    for (int group : groups) {
      temporaryDirectory.openFile(group + MISSING_SUFFIX).close();
    }
    temporaryDirectory.sync();
    var parent = new DiskDirectory(storeDirectory);
    parent.renameFile(temporaryName, DIRECTORY_PREFIX + number);
    parent.sync();
  }

  /** Atomically deletes a closed generation that holds only copies of rows. */
  static void deleteDirectory(Path storeDirectory, int number) throws IOException {
    Path deletedPath = storeDirectory.resolve(DIRECTORY_PREFIX + "deleted-" + UUID.randomUUID());
    Files.move(
        resolveDirectory(storeDirectory, number), deletedPath, StandardCopyOption.ATOMIC_MOVE);
    new DiskDirectory(storeDirectory).sync();
    MoreFiles.deleteRecursively(deletedPath, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Deletes the files of the generations below number, which must be closed. */
  static void deleteOlderFiles(Path storeDirectory, int number) throws IOException {
    for (String name : new DiskDirectory(storeDirectory).listFiles()) {
      if (name.startsWith(DIRECTORY_PREFIX)
          ? !name.equals(DIRECTORY_PREFIX + number)
          : number > 0 && RocksStore.isDatabaseFile(name)) {
        MoreFiles.deleteRecursively(
            storeDirectory.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  /** Returns whether the generation in directory lacks group, and has not even its first rows. */
  static boolean hasNoRows(Path directory, int group) throws IOException {
    Path mark = directory.resolve(group + MISSING_SUFFIX);
    // mutation repair-older-generation-replaced: replace statement with `return true;`
    return StrictFiles.exists(mark) && Files.size(mark) == 0;
  }

  RocksStore getRows() {
    return rows;
  }

  NavigableSet<Integer> getMissingGroups() {
    return missingGroups;
  }

  /** Throws if a group from that of key up to, but excluding, endGroup is missing. */
  void checkGroups(byte[] key, int endGroup) {
    Integer group = missingGroups.isEmpty() ? null : missingGroups.ceiling(Ints.fromByteArray(key));
    // mutation repair-missing-group: replace condition with `false`
    if (group != null && group < endGroup) {
      throw new DamageException(
          Ints.toByteArray(group),
          new IOException("the rows of group=%d were in a damaged RocksDB file".formatted(group)));
    }
  }

  /** Returns whether the first rows of the missing group may exist only in this generation. */
  boolean isPartlyMoved(int group) throws IOException {
    return Files.size(directory.resolve(group + MISSING_SUFFIX)) > 0;
  }

  void markPartlyMoved(int group) throws IOException {
    Files.write(
        directory.resolve(group + MISSING_SUFFIX),
        new byte[1],
        StandardOpenOption.WRITE,
        StandardOpenOption.SYNC);
  }

  /** Makes the rows durable, and then declares group complete. */
  void completeGroup(int group) throws IOException {
    rows.flush();
    Files.deleteIfExists(directory.resolve(group + MISSING_SUFFIX));
    new DiskDirectory(directory).sync();
    missingGroups.remove(group);
  }

  /** Returns false if the generation is closed. */
  boolean tryAddReference() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      rows.close();
    }
  }

  boolean isClosed() {
    return referenceCount.get() == 0;
  }
}
