package io.cedarleaf.tx.server.bootstrap;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;

/** Loads RocksDB and zstd from a data directory, so that a node neither needs nor fills /tmp. */
public final class NativeLibraries {
  private NativeLibraries() {}

  /** The caller must hold the lock of dataDirectory. */
  public static void loadLibraries(Path dataDirectory) throws IOException {
    // On a full disk, the copies that a crash has left are the only space for the new ones.
    try (DirectoryStream<Path> copies =
        Files.newDirectoryStream(dataDirectory, "lib{rocksdbjni,zstd-jni}*")) {
      for (Path copy : copies) {
        Files.delete(copy);
      }
    }
    // Deletes its copy at once.
    Native.load(dataDirectory.toFile());
    NativeLibraryLoader.getInstance().loadLibrary(dataDirectory.toAbsolutePath().toString());
  }
}
