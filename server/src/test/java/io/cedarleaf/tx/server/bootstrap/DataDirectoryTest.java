package io.cedarleaf.tx.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path path;

  @Test
  void keepsMetadataAndDetectsDamage() throws IOException {
    try (var directory = new DataDirectory(path)) {
      assertThat(directory.readMetadata()).isEmpty();
      directory.writeMetadata(NodeMetadata.newBuilder().setLoopCount(3).build());
    }
    try (var directory = new DataDirectory(path)) {
      assertThat(directory.readMetadata().orElseThrow().getLoopCount()).isEqualTo(3);
      flipBit("node.meta");
      flipBit("node.meta.copy");
      assertThat(directory.readMetadata()).isEmpty();
      assertThat(directory.readIdentity().orElseThrow().loopCount()).isEqualTo(3);
      Files.delete(path.resolve(directory.readIdentity().orElseThrow().formatFileName()));
      assertThatThrownBy(directory::readMetadata).hasMessageContaining("wrong checksum");
    }
  }

  @Test
  @DetectsMutation(
      name = "scrub-metadata-copy",
      rule = "A start rewrites a damaged copy of node.meta.")
  void repairsEitherMetadataFileFromTheOther() throws IOException {
    try (var directory = new DataDirectory(path)) {
      directory.writeMetadata(NodeMetadata.newBuilder().setLoopCount(3).build());
      for (String name : List.of("node.meta", "node.meta.copy", "node.meta")) {
        flipBit(name);
        assertThat(directory.readMetadata().orElseThrow().getLoopCount()).isEqualTo(3);
        assertThat(path.resolve("node.meta"))
            .hasSameBinaryContentAs(path.resolve("node.meta.copy"));
      }
    }
  }

  /** The stat of a symbolic link to itself fails with ELOOP. */
  @Test
  @DetectsMutation(
      name = "storage-failed-stat",
      rule = "A failed stat does not count as an absent file.")
  void reportsAFailedStatInsteadOfAnAbsentFile() throws IOException {
    for (String name : List.of("superseded", "loop-0")) {
      Files.createSymbolicLink(path.resolve(name), Path.of(name));
    }
    try (var directory = new DataDirectory(path)) {
      assertThatThrownBy(directory::findSupersededMark).hasMessageContaining("superseded");
      assertThatThrownBy(directory::readMetadata).hasMessageContaining("loop-0");
    }
    assertThatThrownBy(() -> DataDirectory.requestFounding(path)).hasMessageContaining("loop-0");
  }

  /** A read at the start of /proc/self/mem fails with EIO. */
  @Test
  @EnabledOnOs(OS.LINUX)
  @DetectsMutation(
      name = "repair-unreadable-metadata",
      rule = "An unreadable copy of node.meta counts as a damaged one.")
  void replacesAnUnreadableMetadataFile() throws IOException {
    try (var directory = new DataDirectory(path)) {
      directory.writeMetadata(NodeMetadata.newBuilder().setLoopCount(3).build());
      for (String name : List.of("node.meta", "node.meta.copy")) {
        Files.delete(path.resolve(name));
        Files.createSymbolicLink(path.resolve(name), Path.of("/proc/self/mem"));

        assertThatCode(directory::readMetadata).doesNotThrowAnyException();

        assertThat(directory.readMetadata().orElseThrow().getLoopCount()).isEqualTo(3);
        assertThat(path.resolve("node.meta"))
            .hasSameBinaryContentAs(path.resolve("node.meta.copy"));
      }
    }
  }

  private void flipBit(String fileName) throws IOException {
    byte[] bytes = Files.readAllBytes(path.resolve(fileName));
    bytes[3] ^= 1;
    Files.write(path.resolve(fileName), bytes);
  }

  @Test
  void restrictsAnExistingDirectoryToItsOwner() throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    new DataDirectory(path).close();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .isEqualTo("rwx------");
  }

  @Test
  void refusesLoopFilesWithoutMetadata() throws IOException {
    try (var directory = new DataDirectory(path)) {
      directory.createLoopDirectory(0);
      assertThatThrownBy(directory::readMetadata).hasMessageContaining("node.meta is missing");
    }
  }

  @Test
  void refusesSecondUser() throws IOException {
    try (var _ = new DataDirectory(path)) {
      assertThatThrownBy(() -> new DataDirectory(path)).hasMessageContaining("another node");
    }
  }
}
