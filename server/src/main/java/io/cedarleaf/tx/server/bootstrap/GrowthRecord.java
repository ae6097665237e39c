package io.cedarleaf.tx.server.bootstrap;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * The peer addresses of the nodes to which a single founder has given replicas. The file is outside
 * the data directory, so that it outlives a rollback to a copy from before the growth. It exists
 * from the founding on and has an end marker, so that neither its loss nor a truncation means "no
 * peers". It also has the version of the founder's stored map, which exposes an older copy.
 *
 * <p>A data directory that has moved keeps updating its earlier files, because an old copy may be
 * restored beside any of them.
 *
 * <p>A joiner on the founder's machine can be a sole voter too. Its file's name has its node ID.
 */
final class GrowthRecord {
  static final String END_MARKER = "end";

  static final String VERSION_PREFIX = "map-version ";

  private static final Pattern VERSION_LINE = Pattern.compile(VERSION_PREFIX + "[0-9]{1,18}");

  /** Names another directory than the parent of the data directory, which may be read-only. */
  static final String DIRECTORY_VARIABLE = "CEDARTX_GROWTH_DIRECTORY";

  private final Path founderFile;
  private final Path currentFile;
  private final List<String> recordedFiles;
  private final boolean isRehearsal;

  /** recordedFiles is the list in node.meta, which is empty before format version 2. */
  GrowthRecord(
      Path dataDirectory,
      String clusterId,
      int nodeId,
      List<String> recordedFiles,
      boolean isRehearsal) {
    Path prefix = resolveExternalDirectory(dataDirectory).resolve("cedartx-" + clusterId);
    founderFile = Path.of(prefix + ".peers");
    // mutation founding-growth-record-node-id: replace `nodeId == 0` with `nodeId >= 0`
    currentFile = nodeId == 0 ? founderFile : Path.of(prefix + "-" + nodeId + ".peers");
    this.recordedFiles = recordedFiles;
    this.isRehearsal = isRehearsal;
  }

  /** Returns the directory for the files that must outlive a rollback of dataDirectory. */
  static Path resolveExternalDirectory(Path dataDirectory) {
    String configured = System.getenv(DIRECTORY_VARIABLE);
    Path directory = configured == null ? dataDirectory.resolve("..") : Path.of(configured);
    return directory.toAbsolutePath().normalize();
  }

  Path getCurrentFile() {
    return currentFile;
  }

  /** Returns the current file, and this node's file at each recorded location that may exist. */
  List<Path> listFiles() {
    Set<Path> files = new LinkedHashSet<>(List.of(currentFile));
    // mutation founding-growth-record-earlier-files: delete statement
    listRecordedFiles().forEach(file -> files.add(file.resolveSibling(currentFile.getFileName())));
    return List.copyOf(files);
  }

  /** The copy in a rehearsal leaves the files of its original unchanged, and then forgets them. */
  List<Path> listOwnFiles() {
    // mutation founding-growth-record-rehearsal: replace `isRehearsal` with `false`
    return isRehearsal ? List.of(currentFile) : listFiles();
  }

  /** Includes founderFile if this node may have used it, as joiners did before release 0.7.0. */
  Set<Path> listAddressFiles() {
    Set<Path> files = new LinkedHashSet<>(listFiles());
    // mutation founding-growth-record-shared-file: delete statement
    files.addAll(listRecordedFiles());
    if (recordedFiles.isEmpty() && !mayExist(currentFile)) {
      // mutation founding-growth-record-unrecorded-file: delete statement
      files.add(founderFile);
    }
    return files;
  }

  /**
   * Returns whether no complete file exists. Releases before 0.3.0 left none, but may have grown.
   */
  boolean isLost() throws IOException {
    for (Path file : listAddressFiles()) {
      if (readLines(file).contains(END_MARKER)) {
        return false;
      }
    }
    // mutation founding-growth-record-unconfirmed: replace `true` with `!recordedFiles.isEmpty()`
    return true;
  }

  Set<String> readAddresses() throws IOException {
    Set<String> addresses = new TreeSet<>();
    for (Path file : listAddressFiles()) {
      addresses.addAll(readLines(file));
    }
    addresses.removeAll(List.of(END_MARKER, ""));
    addresses.removeIf(VERSION_LINE.asMatchPredicate());
    return addresses;
  }

  /** Returns the version of a map that the data directory has durably held, or 0. */
  long readMapVersion() throws IOException {
    long version = 0;
    for (Path file : listFiles()) {
      for (String line : readLines(file)) {
        if (VERSION_LINE.matcher(line).matches()) {
          version = Math.max(version, Long.parseLong(line.substring(VERSION_PREFIX.length())));
        }
      }
    }
    return version;
  }

  /** Replaces each file atomically and durably. A mapVersion of 0 is omitted. */
  void writeAddresses(Collection<String> addresses, long mapVersion) throws IOException {
    List<String> lines = new ArrayList<>(addresses);
    if (mapVersion > 0) {
      lines.add(VERSION_PREFIX + mapVersion);
    }
    lines.add(END_MARKER);
    for (Path file : listOwnFiles()) {
      try {
        if (!readLines(file).equals(lines)) {
          DataDirectory.replaceLines(file, lines);
        }
        DataDirectory.syncPath(requireNonNull(file.getParent()));
      } catch (IOException e) {
        throw new IOException(
            ("a single founder cannot record the cluster's growth in %s (%s); set %s to a writable,"
                    + " persistent directory outside the data directory, and move that file there"
                    + " if it exists")
                .formatted(file, e, DIRECTORY_VARIABLE),
            e);
      }
    }
  }

  private List<Path> listRecordedFiles() {
    return recordedFiles.stream().map(Path::of).filter(GrowthRecord::mayExist).toList();
  }

  /** After a move to another user or into a sandbox, an earlier location stays inaccessible. */
  private static boolean mayExist(Path file) {
    try {
      Files.readAttributes(file, BasicFileAttributes.class);
      return true;
    } catch (IOException e) {
      return !(e instanceof NoSuchFileException || e instanceof AccessDeniedException);
    }
  }

  private static List<String> readLines(Path file) throws IOException {
    try {
      return Files.readAllLines(file);
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new IOException(
          ("cannot read %s, which lists a single founder's peers (%s); give this user access to it,"
                  + " or repair its volume. If the data directory has left that volume for good,"
                  + " unmount the volume")
              .formatted(file, e),
          e);
    }
  }
}
