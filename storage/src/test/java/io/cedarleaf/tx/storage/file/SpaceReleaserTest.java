package io.cedarleaf.tx.storage.file;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceReleaserTest {
  private final byte[] content = new byte[3 * SpaceReleaser.STEP_BYTES + 5];
  @TempDir private Path directory;
  private Path file;

  @BeforeEach
  void writeFile() throws IOException {
    new Random(1).nextBytes(content);
    file = Files.write(directory.resolve("file"), content);
  }

  @Test
  void truncatesToExactSize() throws IOException {
    try (var channel = FileChannel.open(file, WRITE)) {
      SpaceReleaser.truncateFile(channel, 1_001);
    }

    assertThat(file).hasBinaryContent(Arrays.copyOf(content, 1_001));
  }

  @Test
  void freesContentOfLastName() throws IOException {
    try (var channel = FileChannel.open(file, READ)) {
      SpaceReleaser.deleteFile(file);

      assertThat(file).doesNotExist();
      assertThat(channel.size()).isZero();
    }
  }

  @Test
  void keepsContentOfHardLink() throws IOException {
    Path link = Files.createLink(directory.resolve("link"), file);
    SpaceReleaser.deleteFile(file);

    assertThat(file).doesNotExist();
    assertThat(link).hasBinaryContent(content);
  }

  @Test
  void keepsTargetOfSymbolicLink() throws IOException {
    SpaceReleaser.deleteFile(Files.createSymbolicLink(directory.resolve("link"), file));

    assertThat(file).hasBinaryContent(content);
  }
}
