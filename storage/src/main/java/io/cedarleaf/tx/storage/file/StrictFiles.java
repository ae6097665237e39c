package io.cedarleaf.tx.storage.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * The checks of {@link Files} return false after any failed stat. These throw UncheckedIOException
 * unless the file is known to be absent.
 */
public final class StrictFiles {
  private StrictFiles() {}

  public static boolean exists(Path file) {
    // mutation storage-failed-stat: replace statement with `return Files.exists(file);`
    return readAttributes(file).isPresent();
  }

  public static boolean isDirectory(Path file) {
    return readAttributes(file).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  private static Optional<BasicFileAttributes> readAttributes(Path file) {
    try {
      return Optional.of(Files.readAttributes(file, BasicFileAttributes.class));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot determine whether %s exists: %s".formatted(file, e), e);
    }
  }
}
