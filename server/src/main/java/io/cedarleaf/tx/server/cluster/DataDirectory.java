package io.cedarleaf.tx.server.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, locked against other processes until it is closed. */
public final class DataDirectory implements Closeable {
  private static final int FORMAT_VERSION = 1;

  private static final Logger logger = LoggerFactory.getLogger(DataDirectory.class);

  private final Path path;
  private final Path metadataFile;
  private final List<Path> metadataFiles;
  private final FileChannel lockFile;

  public DataDirectory(Path directory) throws IOException {
    path = Files.createDirectories(directory).toRealPath();
    metadataFile = path.resolve("node.meta");
    metadataFiles = List.of(metadataFile, path.resolve("node.meta.copy"));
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

  /** Returns the stored metadata, or nothing if the directory is new. Repairs a damaged copy. */
  public Optional<NodeMetadata> readMetadata() throws IOException {
    if (metadataFiles.stream().noneMatch(Files::exists)) {
      if (Files.exists(getLoopPath(0))) {
        throw createDamageException("is missing");
      }
      return Optional.empty();
    }
    byte[] content = readIntactMetadata();
    NodeMetadata metadata = NodeMetadata.parseFrom(content);
    if (metadata.getFormatVersion() != FORMAT_VERSION) {
      throw new ConfigurationException(
          "%s has format version %d; this build reads version %d"
              .formatted(metadataFile, metadata.getFormatVersion(), FORMAT_VERSION));
    }
    replaceMetadataFiles(content);
    return Optional.of(metadata);
  }

  /** Replaces the metadata atomically and durably. Returns false if both files had it already. */
  public boolean writeMetadata(NodeMetadata metadata) throws IOException {
    return replaceMetadataFiles(
        metadata.toBuilder().setFormatVersion(FORMAT_VERSION).build().toByteArray());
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

  /** After a crash between the writes of the two files, the first is the newer. */
  private byte[] readIntactMetadata() throws IOException {
    for (Path file : metadataFiles) {
      byte[] bytes = readFileIfPresent(file);
      byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
      if (content.length > 0 && Arrays.equals(bytes, appendChecksum(content))) {
        return content;
      }
    }
    throw createDamageException("has a wrong checksum and no intact copy");
  }

  private boolean replaceMetadataFiles(byte[] content) throws IOException {
    byte[] bytes = appendChecksum(content);
    boolean changed = false;
    for (Path file : metadataFiles) {
      if (!Arrays.equals(readFileIfPresent(file), bytes)) {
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

  private static byte[] readFileIfPresent(Path file) throws IOException {
    return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
  }

  private Path getLoopPath(int loopIndex) {
    return path.resolve("loop-" + loopIndex);
  }

  private boolean tryLock() throws IOException {
    try {
      return lockFile.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private ConfigurationException createDamageException(String problem) {
    return new ConfigurationException(
        "%s %s; start the node with an empty --data-directory to rebuild it from its peers"
            .formatted(metadataFile, problem));
  }

  private static byte[] appendChecksum(byte[] content) {
    return Bytes.concat(content, Hashing.crc32c().hashBytes(content).asBytes());
  }

  private static void syncPath(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true);
    }
  }
}
