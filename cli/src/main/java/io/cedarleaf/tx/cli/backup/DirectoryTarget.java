package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNull;

import io.cedarleaf.tx.storage.file.StrictFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** A target in the file system. An unpublished file's name ends with ".partial". */
record DirectoryTarget(Path directory) implements Target {
  @Override
  public Target resolveDirectory(String name) {
    return new DirectoryTarget(directory.resolve(name));
  }

  @Override
  public List<String> listFilesAfter(String startAfter) throws IOException {
    List<String> names = new ArrayList<>();
    if (startAfter.isEmpty()) {
      addFiles(directory, names);
    } else {
      addLaterFiles(directory, startAfter, names);
    }
    names.removeIf(name -> name.compareTo(startAfter) <= 0);
    Collections.sort(names);
    return names;
  }

  /** Reads only the names of the entries up to startAfter, which can be a week's change files. */
  private void addLaterFiles(Path parent, String startAfter, List<String> names)
      throws IOException {
    String prefix = parent.equals(directory) ? "" : directory.relativize(parent) + "/";
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(parent)) {
      for (Path entry : entries) {
        String entryPrefix = prefix + entry.getFileName() + "/";
        if (startAfter.startsWith(entryPrefix)) {
          addLaterFiles(entry, startAfter, names);
        } else if (entryPrefix.compareTo(startAfter) > 0) {
          addFiles(entry, names);
        }
      }
    } catch (DirectoryIteratorException exception) {
      throw requireNonNull(exception.getCause());
    } catch (NoSuchFileException | NotDirectoryException _) {
      // No file is below parent.
    }
  }

  /** Adds the files at and below root to names. */
  private void addFiles(Path root, List<String> names) throws IOException {
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            names.add(directory.relativize(file).toString());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return isRecoveryDirectory(path)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          // A running backup renames and deletes files meanwhile.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            return failure instanceof NoSuchFileException || isRecoveryDirectory(file)
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, failure);
          }
        });
  }

  @Override
  public boolean isEmpty() throws IOException {
    if (!StrictFiles.exists(directory)) {
      return true;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.allMatch(this::isRecoveryDirectory);
    }
  }

  @Override
  public boolean hasFile(String name) throws IOException {
    return StrictFiles.exists(directory.resolve(name));
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    return Files.newInputStream(directory.resolve(name));
  }

  @Override
  public PendingFile createFile(String name) throws IOException {
    Path file = directory.resolve(name).toAbsolutePath();
    Path temporaryFile = prepareTemporaryFile(file);
    OutputStream output = Files.newOutputStream(temporaryFile, StandardOpenOption.CREATE_NEW);
    return new PendingFile() {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        output.write(bytes, offset, length);
      }

      @Override
      void publishFile() throws IOException {
        output.close();
        DurableFiles.publishFile(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      }

      @Override
      public void close() throws IOException {
        output.close();
        Files.deleteIfExists(temporaryFile);
      }
    };
  }

  @Override
  public void writeFileIfAbsent(String name, String content) throws IOException {
    Path file = directory.resolve(name).toAbsolutePath();
    Path temporaryFile = prepareTemporaryFile(file);
    try {
      Files.writeString(temporaryFile, content, StandardOpenOption.CREATE_NEW);
      DurableFiles.syncPath(temporaryFile);
      try {
        Files.createLink(file, temporaryFile);
      } catch (FileSystemException | UnsupportedOperationException _) {
        // Either file exists, or the file system has no hard links.
        Files.move(temporaryFile, file);
      }
    } catch (FileAlreadyExistsException _) {
      // Another process was first.
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    DurableFiles.syncPath(requireNonNull(file.getParent()));
  }

  /**
   * Also deletes the file's directory once that is empty, unless it is a link, or a direct child of
   * this one. An operator may have linked or mounted those.
   */
  @Override
  public void deleteFile(String name) throws IOException {
    Path file = directory.resolve(name);
    Files.deleteIfExists(file);
    Path parent = requireNonNull(file.toAbsolutePath().getParent());
    try {
      // mutation archive-directory-link: replace condition with `name.contains("/")`
      if (Path.of(name).getNameCount() > 2 && !Files.isSymbolicLink(parent)) {
        Files.deleteIfExists(parent);
      }
    } catch (DirectoryNotEmptyException _) {
      // It has other files.
    }
  }

  /** Asks the file system, because EROFS and EPERM differ from EIO only in a localized message. */
  @Override
  public boolean isWriteDenied(IOException failure) {
    // isWritable is false after any error, so isReadable rules out an absent or failing volume.
    return failure instanceof AccessDeniedException
        || (Files.isReadable(directory) && !Files.isWritable(directory));
  }

  @Override
  public String formatLocation() {
    return directory.toAbsolutePath().toString();
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  /**
   * The root of a new ext4 volume has this directory, which only root can read. A subdirectory may
   * be such a root too.
   */
  private boolean isRecoveryDirectory(Path path) {
    return path.endsWith("lost+found") && !path.equals(directory);
  }

  /** Returns a new name beside file, whose directory then exists. */
  private static Path prepareTemporaryFile(Path file) throws IOException {
    createDirectory(requireNonNull(file.getParent()));
    return Path.of(file + "." + UUID.randomUUID() + ".partial");
  }

  private static void createDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      Path parent = requireNonNull(path.getParent());
      createDirectory(parent);
      Files.createDirectories(path);
      DurableFiles.syncPath(parent);
    }
  }
}
