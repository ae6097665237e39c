package io.cedarleaf.tx.cli.damage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The change of length bytes at offset in file, whose content before and after it is kept. A blob
 * file that is a log segment has an index file, and a second name while the log retains it.
 */
record ByteFlip(
    FileKind kind,
    Path file,
    int offset,
    int length,
    ByteString original,
    ByteString damaged,
    ByteString indexFileContent,
    boolean hasSecondName) {
  enum FileKind {
    LOG(".*[.]wal"),
    TABLE(".*[.]sst"),
    BLOB(".*[.]values([.]index)?"),
    MANIFEST("MANIFEST-.*|CURRENT"),
    NODE_METADATA("node[.]meta([.]copy)?"),
    INFORMATIONAL("OPTIONS-[0-9]+|IDENTITY|LOG");

    private final String namePattern;

    FileKind(String namePattern) {
      this.namePattern = namePattern;
    }
  }

  /** Changes one byte, or sometimes up to 64 in a row, in a random file of kind. */
  static ByteFlip flipRandomBytes(Path dataDirectory, FileKind kind, RandomGenerator random)
      throws IOException {
    while (true) {
      try (Stream<Path> paths = Files.walk(dataDirectory)) {
        List<Path> files =
            paths
                .filter(path -> path.getFileName().toString().matches(kind.namePattern))
                .sorted()
                .toList();
        ByteFlip flip = tryFlip(kind, files.get(random.nextInt(files.size())), random);
        if (flip != null) {
          return flip;
        }
      } catch (NoSuchFileException | UncheckedIOException error) {
        // A running node has deleted a file meanwhile.
        assertThat(Throwables.getRootCause(error)).isInstanceOf(NoSuchFileException.class);
      }
    }
  }

  /** Returns whether file still starts with the same bytes, through the damaged ones. */
  boolean isPresent() throws IOException {
    try {
      return ByteString.copyFrom(Files.readAllBytes(file))
          .startsWith(damaged.substring(0, offset + length));
    } catch (NoSuchFileException replaced) {
      return false;
    }
  }

  @Override
  public String toString() {
    return "%s: offset=%d length=%d size=%d".formatted(file, offset, length, original.size());
  }

  private static @Nullable ByteFlip tryFlip(FileKind kind, Path file, RandomGenerator random)
      throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteString original = ByteString.readFrom(Channels.newInputStream(channel));
      if (original.isEmpty()) {
        return null;
      }
      boolean isSegmentBlobFile =
          kind == FileKind.BLOB && original.startsWith(ByteString.copyFromUtf8("CEDARWAL"));
      ByteString indexFileContent =
          isSegmentBlobFile
              ? ByteString.copyFrom(Files.readAllBytes(Path.of(file + ".index")))
              : ByteString.EMPTY;
      boolean hasSecondName = (int) Files.getAttribute(file, "unix:nlink") > 1;
      byte[] bytes = original.toByteArray();
      // Headers and footers are a small part of a file, but have the most special cases.
      int edgeDistance = random.nextInt(Math.min(64, bytes.length));
      int offset =
          switch (random.nextInt(10)) {
            case 0 -> edgeDistance;
            case 1 -> bytes.length - 1 - edgeDistance;
            default -> (int) (random.nextDouble() * bytes.length);
          };
      int length =
          Math.min(random.nextInt(4) == 0 ? random.nextInt(2, 65) : 1, bytes.length - offset);
      for (int index = offset; index < offset + length; index++) {
        bytes[index] ^= (byte) random.nextInt(1, 256);
      }
      channel.write(ByteBuffer.wrap(bytes, offset, length), offset);
      return new ByteFlip(
          kind,
          file,
          offset,
          length,
          original,
          ByteString.copyFrom(bytes),
          indexFileContent,
          hasSecondName);
    }
  }
}
