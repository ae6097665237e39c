package io.cedarleaf.tx.cli.backup;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.cli.common.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One shard's file of a backup: frames of a length, a CRC-32C and a {@link BackupPage}. */
final class PageFile {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** The manifest's entry for a file. */
  record Summary(String sha256, long sizeBytes, long recordCount, long outcomeCount) {}

  private final Path path;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private long sizeBytes;
  private long recordCount;
  private long outcomeCount;

  private PageFile(Path directory, int shard) {
    path = directory.resolve(String.format(Locale.ROOT, "shard-%05d.pages", shard));
  }

  private void addFrame(byte[] header, byte[] content, BackupPage page) {
    hasher.putBytes(header).putBytes(content);
    sizeBytes += header.length + content.length;
    recordCount += Progress.countRecords(page);
    outcomeCount += page.getOutcomesCount();
  }

  private Summary createSummary() {
    return new Summary(hasher.hash().toString(), sizeBytes, recordCount, outcomeCount);
  }

  private static byte[] createHeader(byte[] content) {
    int checksum = Hashing.crc32c().hashBytes(content).asInt();
    return ByteBuffer.allocate(HEADER_BYTES).putInt(content.length).putInt(checksum).array();
  }

  static final class Writer implements AutoCloseable {
    private final PageFile file;
    private final OutputStream output;

    Writer(Path directory, int shard) throws IOException {
      file = new PageFile(directory, shard);
      output = Files.newOutputStream(file.path, StandardOpenOption.CREATE_NEW);
    }

    void writePage(BackupPage page) throws IOException {
      byte[] content = page.toByteArray();
      byte[] header = createHeader(content);
      output.write(header);
      output.write(content);
      file.addFrame(header, content, page);
    }

    Summary finishFile() throws IOException {
      DurableFiles.syncPath(file.path);
      return file.createSummary();
    }

    @Override
    public void close() throws IOException {
      output.close();
    }
  }

  static final class Reader implements AutoCloseable {
    private final PageFile file;
    private final Summary expected;
    private final InputStream input;

    Reader(Path directory, int shard, Summary expected) throws IOException {
      this.file = new PageFile(directory, shard);
      this.expected = expected;
      long sizeBytes = Files.size(file.path);
      if (sizeBytes != expected.sizeBytes()) {
        throw createError(
            "it has %d bytes; expected %d".formatted(sizeBytes, expected.sizeBytes()));
      }
      this.input = Files.newInputStream(file.path);
    }

    /** Returns the next checked page, or null once the whole file has matched the manifest. */
    @Nullable BackupPage readPage() throws IOException {
      byte[] header = input.readNBytes(HEADER_BYTES);
      if (header.length == 0) {
        if (!file.createSummary().equals(expected)) {
          throw createError("its SHA-256 differs from the manifest");
        }
        return null;
      }
      int length = header.length == HEADER_BYTES ? ByteBuffer.wrap(header).getInt() : 0;
      byte[] content = input.readNBytes(Math.clamp(length, 0, Limits.MAX_MESSAGE_BYTES));
      if (!Arrays.equals(header, createHeader(content))) {
        throw createError("the page at offset %d fails its checksum".formatted(file.sizeBytes));
      }
      BackupPage page = BackupPage.parseFrom(content);
      file.addFrame(header, content, page);
      return page;
    }

    private CommandException createError(String problem) {
      return new CommandException(file.path + " is damaged: " + problem);
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
