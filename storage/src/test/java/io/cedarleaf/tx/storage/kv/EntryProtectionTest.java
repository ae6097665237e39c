package io.cedarleaf.tx.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB's native memory cannot be altered safely here. See journal/fault-model-rows.md. */
class EntryProtectionTest {
  @Test
  void protectsTheEntriesOfEveryTableInMemory(@TempDir Path directory) throws IOException {
    try (var resources = new RocksResources(64 << 20);
        var _ = new RepairableStore(directory, resources, List.of(0));
        Stream<Path> files = Files.walk(directory)) {
      Path optionsFile =
          files
              .filter(file -> file.getFileName().toString().startsWith("OPTIONS-"))
              .max(Path::compareTo)
              .orElseThrow();
      assertThat(Files.readAllLines(optionsFile))
          .filteredOn(line -> line.contains("_protection_bytes_per_key"))
          .hasSizeGreaterThanOrEqualTo(2 * Table.values().length)
          .allMatch(line -> line.endsWith("=2"));
    }
  }
}
