package io.cedarleaf.tx.storage.os;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file stands for the VMClock device. */
class VmGenerationTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesOnlyWithAnAdvertisedGeneration(boolean isAdvertised) throws IOException {
    long flags = isAdvertised ? 0x100 : 0;
    var generation = new VmGeneration(writeDevice(flags, /* migrationCount= */ 0, 7));
    writeDevice(flags, /* migrationCount= */ 1, 7);
    assertThat(generation.hasChanged()).isFalse();

    writeDevice(flags, /* migrationCount= */ 2, 8);
    assertThat(generation.hasChanged()).isEqualTo(isAdvertised);
  }

  @Test
  void neverChangesWithoutADevice() {
    assertThat(new VmGeneration(directory.resolve("missing")).hasChanged()).isFalse();
    assertThat(new VmGeneration(directory).hasChanged()).isFalse();
  }

  private Path writeDevice(long flags, long migrationCount, long generation) throws IOException {
    ByteBuffer page = ByteBuffer.allocate(4096).order(ByteOrder.LITTLE_ENDIAN);
    page.putInt(0, 0x4B4C4356).putLong(16, migrationCount).putLong(24, flags);
    page.putLong(104, generation);
    return Files.write(directory.resolve("vmclock0"), page.array(), CREATE, WRITE);
  }
}
