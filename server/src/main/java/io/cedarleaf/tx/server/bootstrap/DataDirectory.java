package io.cedarleaf.tx.server.bootstrap;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.cedarleaf.tx.api.proto.VersionRange;
import io.cedarleaf.tx.server.config.ConfigurationException;
import io.cedarleaf.tx.server.loop.context.Release;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.storage.file.StrictFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, locked against other processes until it is closed. */
public final class DataDirectory implements Closeable {

  private static final String METADATA_FILE = "node.meta";
  private static final String METADATA_COPY_FILE = "node.meta.copy";
  private static final String SUPERSEDED_FILE = "superseded";
  static final String LOOP_PREFIX = "loop-";

  /** The subdirectory of a loop's directory that holds its write-ahead log. */
  public static final String LOG_DIRECTORY = "log";

  private static final String FOUNDING_PREFIX = "founding.";
  private static final String FOUNDING_REQUEST_FILE = FOUNDING_PREFIX + "request";
  private static final String NONCE_PREFIX = FOUNDING_PREFIX + "nonce.";

  private static final Logger logger = LoggerFactory.getLogger(DataDirectory.class);

  private final Path path;
  private final Path metadataFile;
  private final List<Path> metadataFiles;
  private final FileChannel lockFile;

  public DataDirectory(Path directory) throws IOException {
    path = Files.createDirectories(directory).toRealPath();
    metadataFile = path.resolve(METADATA_FILE);
    metadataFiles = List.of(metadataFile, path.resolve(METADATA_COPY_FILE));
    lockFile = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
    if (!tryLock()) {
      lockFile.close();
      throw new ConfigurationException("another node is using --data-directory " + path);
    }
    restrictToOwner();
  }

  /** The umask covers only new files, not those of a directory that was copied or upgraded. */
  private void restrictToOwner() {
    try {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      // The root of a mounted volume may be writable, and yet belong to another user.
      logger.warn("Cannot set the mode of --data-directory {} to 0700: {}", path, e.toString());
    }
  }

  /**
   * Permits the node in directory, which may be running, to found one cluster. The permission is
   * stored with the data, so a missing disk lacks it too.
   */
  public static void requestFounding(Path directory) throws IOException {
    if (holdsNode(directory)) {
      throw new ConfigurationException(
          "--data-directory %s already belongs to a cluster".formatted(directory));
    }
    Files.write(Files.createDirectories(directory).resolve(FOUNDING_REQUEST_FILE), new byte[0]);
    syncPath(directory);
  }

  public static boolean hasFoundingRequest(Path directory) {
    return Files.exists(directory.resolve(FOUNDING_REQUEST_FILE));
  }

  /** Returns whether directory has any trace of a member of a cluster. */
  public static boolean holdsNode(Path directory) {
    return Stream.of(METADATA_FILE, METADATA_COPY_FILE, LOOP_PREFIX + 0)
        .anyMatch(name -> StrictFiles.exists(directory.resolve(name)));
  }

  /** Durably records that another process has taken over this node's ID. */
  public void markSuperseded() throws IOException {
    Files.write(path.resolve(SUPERSEDED_FILE), new byte[0]);
    syncPath(path);
  }

  /** Returns the file that {@link #markSuperseded} has created, unless it was deleted since. */
  public Optional<Path> findSupersededMark() {
    return Optional.of(path.resolve(SUPERSEDED_FILE)).filter(StrictFiles::exists);
  }

  boolean isFoundingRequested() {
    return hasFoundingRequest(path);
  }

  /** Returns a positive random number that stays the same until {@link #finishFounding}. */
  long obtainFoundingNonce() throws IOException {
    for (String name : listFileNames(NONCE_PREFIX)) {
      Long nonce = Longs.tryParse(name.substring(NONCE_PREFIX.length()));
      if (nonce != null) {
        return nonce;
      }
    }
    long nonce = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    Files.createFile(path.resolve(NONCE_PREFIX + nonce));
    syncPath(path);
    syncPath(path.resolve(".."));
    return nonce;
  }

  /** Durably removes the founding request and the founding nonce. */
  void finishFounding() throws IOException {
    for (String name : listFileNames(FOUNDING_PREFIX)) {
      Files.delete(path.resolve(name));
    }
    syncPath(path);
  }

  /** Returns the identity in the newest metadata that the node can have used. */
  Optional<NodeIdentity> readIdentity() throws IOException {
    return listFileNames(NodeIdentity.FILE_PREFIX).stream()
        .flatMap(name -> NodeIdentity.parseFileName(name).stream())
        .max(Comparator.comparingLong(NodeIdentity::mapVersion));
  }

  /**
   * Returns the stored metadata, and repairs a damaged copy. Returns nothing if the directory is
   * new, or if only {@link #readIdentity} is left.
   */
  public Optional<NodeMetadata> readMetadata() throws IOException {
    byte[] content = readIntactMetadata();
    if (content.length == 0) {
      if (holdsNode(path) && readIdentity().isEmpty()) {
        throw new ConfigurationException(
            ("%s is missing or has a wrong checksum, and so does its copy; start the node with an"
                    + " empty --data-directory to rebuild it from its peers")
                .formatted(metadataFile));
      }
      return Optional.empty();
    }
    NodeMetadata metadata = NodeMetadata.parseFrom(content);
    VersionRange supported = Release.CURRENT.getSupportedVersions();
    // mutation upgrade-directory-unchanged: delete statement
    Upgrades.checkCompatibility(supported, metadata.getClusterMap());
    int maxFormat = Release.CURRENT.getMetadataFormat(supported.getMaxVersion());
    if (metadata.getFormatVersion() < 1 || metadata.getFormatVersion() > maxFormat) {
      throw new ConfigurationException(
          "%s has format version %d; this build reads versions 1 to %d"
              .formatted(metadataFile, metadata.getFormatVersion(), maxFormat));
    }
    // mutation scrub-metadata-copy: delete statement
    replaceMetadataFiles(content);
    writeIdentity(metadata);
    return Optional.of(metadata);
  }

  /** Replaces the metadata atomically and durably. Returns false if both files had it already. */
  public boolean writeMetadata(NodeMetadata metadata) throws IOException {
    int format =
        Release.CURRENT.getMetadataFormat(Upgrades.getPreparedVersion(metadata.getClusterMap()));
    boolean changed =
        replaceMetadataFiles(metadata.toBuilder().setFormatVersion(format).build().toByteArray());
    writeIdentity(metadata);
    return changed;
  }

  /** Returns the directory of one loop's log and store, and creates it durably if necessary. */
  public Path createLoopDirectory(int loopIndex) throws IOException {
    Path loopPath = Files.createDirectories(getLoopPath(loopIndex));
    syncPath(path);
    return loopPath;
  }

  /** Returns the directory that records which replicas have lost data. */
  public Path getMarkPath() {
    return path.resolve("marks");
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  /**
   * After a crash between the writes of the two files, the first is the newer. Empty if neither is
   * intact.
   */
  private byte[] readIntactMetadata() throws IOException {
    for (Path file : metadataFiles) {
      byte[] bytes = readMetadataFile(file);
      byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
      if (content.length > 0 && Arrays.equals(bytes, appendChecksum(content))) {
        return content;
      }
    }
    return new byte[0];
  }

  private boolean replaceMetadataFiles(byte[] content) throws IOException {
    byte[] bytes = appendChecksum(content);
    boolean changed = false;
    for (Path file : metadataFiles) {
      if (!Arrays.equals(readMetadataFile(file), bytes)) {
        Path temporaryFile = Files.write(path.resolve("node.meta.tmp"), bytes);
        syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        changed = true;
      }
      syncPath(path);
    }
    syncPath(path.resolve(".."));
    return changed;
  }

  /** A file with unreadable content counts as a damaged one. Throws if it cannot be opened. */
  static byte[] readFileIfPresent(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      try {
        return input.readAllBytes();
      } catch (IOException error) {
        logger.warn("Cannot read {}: {}", file, error.toString());
        // mutation repair-unreadable-metadata: replace `return new byte[0]` with `throw error`
        return new byte[0];
      }
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
  }

  /** A failed stat counts as damage too, because the other file or a peer replaces this one. */
  private static byte[] readMetadataFile(Path file) throws IOException {
    return Files.exists(file) ? readFileIfPresent(file) : new byte[0];
  }

  private Path getLoopPath(int loopIndex) {
    return path.resolve(LOOP_PREFIX + loopIndex);
  }

  private boolean tryLock() throws IOException {
    try {
      return lockFile.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private void writeIdentity(NodeMetadata metadata) throws IOException {
    Path file = path.resolve(NodeIdentity.extractFrom(metadata).formatFileName());
    Optional<NodeIdentity> previous = readIdentity();
    if (previous.isPresent()) {
      Files.move(
          path.resolve(previous.get().formatFileName()), file, StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.createFile(file);
    }
    syncPath(path);
  }

  private List<String> listFileNames(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(prefix))
          .toList();
    }
  }

  static byte[] appendChecksum(byte[] content) {
    return Bytes.concat(content, Hashing.crc32c().hashBytes(content).asBytes());
  }

  /** Replaces file atomically. The caller syncs its directory. */
  static void replaceLines(Path file, List<String> lines) throws IOException {
    Path temporaryFile = Files.write(Path.of(file + ".tmp"), lines);
    syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  static void syncPath(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true);
    }
  }
}
