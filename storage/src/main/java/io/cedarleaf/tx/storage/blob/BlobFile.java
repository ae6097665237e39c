package io.cedarleaf.tx.storage.blob;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.cedarleaf.tx.storage.kv.DamageException;
import io.cedarleaf.tx.storage.proto.BlobIndex;
import io.cedarleaf.tx.storage.wal.LogDirectory;
import io.cedarleaf.tx.storage.wal.LogDirectory.LogFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One file of blobs: their bytes, a BlobIndex, and that index's length and checksum. It has a
 * temporary name until it is sealed, which makes it durable and immutable. One thread at a time
 * writes; any may read.
 */
final class BlobFile {
  static final String SUFFIX = ".values";
  static final String TEMPORARY_SUFFIX = ".unsealed";
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;
  private static final int FORMAT_VERSION = 4;

  /** Its index has no checksums. */
  private static final int MIN_FORMAT_VERSION = 3;

  final int number;
  private final LogDirectory directory;
  private volatile @Nullable LogFile file;
  private volatile boolean sealed;

  /** Creates no file until the first write. */
  BlobFile(LogDirectory directory, int number) {
    this.directory = directory;
    this.number = number;
  }

  static BlobFile openSealedFile(LogDirectory directory, int number) throws IOException {
    var blobFile = new BlobFile(directory, number);
    blobFile.file = directory.openFile(formatName(number));
    blobFile.sealed = true;
    return blobFile;
  }

  static String formatName(int number) {
    return Strings.padStart(Integer.toString(number), 10, '0') + SUFFIX;
  }

  long getSizeBytes() throws IOException {
    return getFile().getSize();
  }

  boolean isSealed() {
    return sealed;
  }

  void writeBytes(int offset, ByteBuffer source) throws IOException {
    if (file == null) {
      file = directory.openFile(formatName(number) + TEMPORARY_SUFFIX);
    }
    getFile().write(offset, source);
  }

  void syncBytes() throws IOException {
    getFile().sync();
  }

  /** offset is the end of the last blob. */
  void sealFile(int offset, BlobIndex.Builder index) throws IOException {
    byte[] bytes = index.setFormatVersion(FORMAT_VERSION).build().toByteArray();
    ByteBuffer footer = ByteBuffer.allocate(bytes.length + TRAILER_BYTES).put(bytes);
    footer.putInt(bytes.length).putInt(BlobReference.computeChecksum(ByteBuffer.wrap(bytes)));
    writeBytes(offset, footer.flip());
    syncBytes();
    directory.renameFile(formatName(number) + TEMPORARY_SUFFIX, formatName(number));
    directory.sync();
    sealed = true;
  }

  byte[] readBytes(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    try {
      getFile().read(offset, ByteBuffer.wrap(bytes));
    } catch (EOFException error) {
      throw new CorruptBlobException(number, "ends before offset=" + (offset + length));
    } catch (IOException error) {
      throw DamageException.isUnreadableSector(error)
          ? new CorruptBlobException(number, "is unreadable at offset=" + offset)
          : error;
    }
    return bytes;
  }

  /** Never blocks. The bytes must have been written. */
  byte @Nullable [] readCachedBytes(int offset, int length) {
    return getFile().readCachedBytes(offset, length);
  }

  BlobIndex readIndex() throws IOException {
    long indexEnd = Math.max(0, getFile().getSize() - TRAILER_BYTES);
    var trailer = ByteBuffer.wrap(readBytes(indexEnd, TRAILER_BYTES));
    int length = trailer.getInt();
    if (length <= 0 || length > indexEnd) {
      throw new CorruptBlobException(number, "has an invalid index length=" + length);
    }
    var reference = new BlobReference(number, (int) indexEnd - length, length, trailer.getInt());
    byte[] bytes = readBytes(reference.offset(), length);
    reference.checkContent(bytes);
    BlobIndex index = BlobIndex.parseFrom(bytes);
    if (index.getFormatVersion() < MIN_FORMAT_VERSION
        || index.getFormatVersion() > FORMAT_VERSION) {
      throw new IOException(
          "blob file %s has format_version=%d; expected %d to %d"
              .formatted(
                  formatName(number),
                  index.getFormatVersion(),
                  MIN_FORMAT_VERSION,
                  FORMAT_VERSION));
    }
    return index;
  }

  /** Needs no sync: a file that reappears after a crash holds only garbage. */
  void deleteFile() throws IOException {
    closeFile();
    directory.deleteFile(formatName(number));
  }

  void closeFile() throws IOException {
    if (file != null) {
      getFile().close();
    }
  }

  private LogFile getFile() {
    return requireNonNull(file);
  }
}
