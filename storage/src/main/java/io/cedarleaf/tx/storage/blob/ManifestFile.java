package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.file.UnreadableRangeException;
import io.cedarleaf.tx.storage.proto.BlobManifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Stores a BlobManifest and its CRC-32C in one file, which it replaces atomically. */
final class ManifestFile {
  private static final String NAME = "blobs.manifest";
  private static final int FORMAT_VERSION = 1;

  private final LogDirectory directory;

  /** A store that has never had a blob file needs no manifest. */
  private BlobManifest stored = BlobManifest.newBuilder().setFormatVersion(FORMAT_VERSION).build();

  ManifestFile(LogDirectory directory) {
    this.directory = directory;
  }

  /** Returns nothing if the file is absent or damaged. */
  Optional<BlobManifest> readManifest() throws IOException {
    if (!directory.hasFile(NAME)) {
      return Optional.empty();
    }
    ByteBuffer bytes;
    try (LogFile file = directory.openFile(NAME)) {
      bytes = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      file.read(0, bytes);
    } catch (UnreadableRangeException error) {
      return Optional.empty();
    }
    int length = bytes.capacity() - Integer.BYTES;
    if (length <= 0
        || BlobReference.computeChecksum(bytes.slice(0, length)) != bytes.getInt(length)) {
      return Optional.empty();
    }
    stored = BlobManifest.parseFrom(bytes.slice(0, length));
    if (stored.getFormatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "%s/%s has format_version=%d; expected %d"
              .formatted(directory, NAME, stored.getFormatVersion(), FORMAT_VERSION));
    }
    return Optional.of(stored);
  }

  /** Makes content durable, unless it is unchanged. One call at a time. */
  void writeManifest(BlobManifest.Builder content) throws IOException {
    BlobManifest manifest = content.setFormatVersion(FORMAT_VERSION).build();
    if (manifest.equals(stored)) {
      return;
    }
    byte[] message = manifest.toByteArray();
    int checksum = BlobReference.computeChecksum(ByteBuffer.wrap(message));
    var bytes = ByteBuffer.allocate(message.length + Integer.BYTES).put(message).putInt(checksum);
    try (LogFile file = directory.openFile(NAME + BlobFile.TEMPORARY_SUFFIX)) {
      file.write(0, bytes.flip());
      file.sync();
    }
    directory.renameFile(NAME + BlobFile.TEMPORARY_SUFFIX, NAME);
    // mutation storage-segment-link-fsync: delete statement
    directory.sync();
    stored = manifest;
  }
}
