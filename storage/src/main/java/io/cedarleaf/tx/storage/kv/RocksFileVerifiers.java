package io.cedarleaf.tx.storage.kv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import io.cedarleaf.tx.storage.file.FileCheck;
import io.cedarleaf.tx.storage.file.FileCheck.Verifier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Verifies RocksDB's files without its block cache. Its own verifyChecksum reads all tables in one
 * call at full speed, and omits the manifest.
 */
final class RocksFileVerifiers {
  // The manifest consists of blocks that no record crosses. A record has a little-endian header:
  // the
  // masked CRC-32C of its type and content (4), the length of its content (2) and its type (1).
  private static final int MANIFEST_BLOCK_BYTES = 32 << 10;
  private static final int RECORD_HEADER_BYTES = 7;
  private static final int CHECKSUM_MASK_ROTATION = 15;
  private static final int CHECKSUM_MASK_DELTA = 0xA282EAD8;

  private RocksFileVerifiers() {}

  static Map<Path, FileCheck> listFileChecks(RocksDB database, BooleanSupplier repair)
      throws RocksDBException {
    var checks = new TreeMap<Path, FileCheck>();
    for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
      Path file = Path.of(table.path(), table.fileName());
      Verifier verifier = createTableVerifier(file, table.size(), table.fileChecksum());
      checks.put(file, new FileCheck(file.toString(), table.size(), verifier, repair));
    }
    RocksDB.LiveFiles liveFiles = database.getLiveFiles(/* flushMemtable= */ false);
    for (String name : liveFiles.files) {
      if (name.contains("MANIFEST-")) {
        Path file = Path.of(database.getName(), name);
        Verifier verifier = createManifestVerifier(file, liveFiles.manifestFileSize);
        checks.put(
            file, new FileCheck(file.toString(), liveFiles.manifestFileSize, verifier, repair));
      }
    }
    return checks;
  }

  /** expectedChecksum is the file's CRC-32C, or empty if the manifest has none. */
  private static Verifier createTableVerifier(Path file, long sizeBytes, byte[] expectedChecksum) {
    if (expectedChecksum.length == 0) {
      return (_, _) -> {
        verifyBlocks(file);
        return sizeBytes;
      };
    }
    var checksum = new CRC32C();
    return (offset, buffer) -> {
      long end = Math.min(sizeBytes, offset + buffer.capacity());
      checksum.update(readRange(file, offset, end, buffer));
      if (end == sizeBytes && (int) checksum.getValue() != Ints.fromByteArray(expectedChecksum)) {
        throw new IOException("the file's checksum differs from that in the manifest");
      }
      return end;
    };
  }

  private static Verifier createManifestVerifier(Path file, long sizeBytes) {
    return (offset, buffer) -> {
      if (offset == 0) {
        verifyCurrentFile(file.resolveSibling("CURRENT"));
      }
      long end = Math.min(sizeBytes, offset + MANIFEST_BLOCK_BYTES);
      ByteBuffer block =
          readRange(file, offset, end, buffer).slice().order(ByteOrder.LITTLE_ENDIAN);
      while (block.remaining() >= RECORD_HEADER_BYTES) {
        if (!consumeValidRecord(block)) {
          throw new IOException("a record is damaged in the block at offset=" + offset);
        }
      }
      return end;
    };
  }

  private static boolean consumeValidRecord(ByteBuffer block) {
    int expected = Integer.rotateLeft(block.getInt() - CHECKSUM_MASK_DELTA, CHECKSUM_MASK_ROTATION);
    byte[] typeAndContent = new byte[1 + Short.toUnsignedInt(block.getShort())];
    if (typeAndContent.length > block.remaining()) {
      return false;
    }
    block.get(typeAndContent);
    return ValueChecksum.computeChecksum(typeAndContent, typeAndContent.length).checksum()
        == expected;
  }

  private static void verifyCurrentFile(Path file) throws IOException {
    String content = Files.readString(file, ISO_8859_1);
    if (!content.matches("MANIFEST-[0-9]+\n")
        || !Files.exists(file.resolveSibling(content.strip()))) {
      throw new IOException(file + " names no manifest");
    }
  }

  private static void verifyBlocks(Path file) throws IOException {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException error) {
      throw new IOException(error.getMessage(), error);
    }
  }

  private static ByteBuffer readRange(Path file, long offset, long end, ByteBuffer buffer)
      throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      ByteBuffer bytes = FileCheck.reserveBytes(buffer, (int) (end - offset));
      input.skipNBytes(offset);
      ByteStreams.readFully(input, bytes.array(), bytes.arrayOffset(), bytes.limit());
      return bytes;
    }
  }
}
