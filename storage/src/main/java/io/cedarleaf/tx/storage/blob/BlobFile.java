package io.cedarleaf.tx.storage.blob;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.file.UnreadableRangeException;
import io.cedarleaf.tx.storage.wal.SharedSegment;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;

/**
 * One file of blobs. Either it holds their bytes and then their index, or it is a hard link to a
 * log segment, whose index is a second file. It gets its name when it is sealed, which makes its
 * blobs durable and immutable. One thread at a time writes; any may read.
 */
final class BlobFile {
  static final String SUFFIX = ".values";
  static final String TEMPORARY_SUFFIX = ".unsealed";
  static final String INDEX_SUFFIX = ".index";

  private interface Access<T> {
    T applyTo(LogFile source) throws IOException;
  }

  final int number;
  final FileUsage usage = new FileUsage();

  /** The sequence number, among all references to the log, of the last one to this file. */
  long lastReferenceNumber;

  /** The collector has begun to copy its blobs. Guarded by the {@link BlobStore}. */
  boolean hasMovedBlobs;

  /** A row has become unreadable since the collector listed the blobs, and still needs the file. */
  volatile boolean hasNewUnreadableBlob;

  private final String name;
  private final LogDirectory directory;

  /** Set if the file is a segment that this process has written. */
  private final @Nullable SharedSegment segment;

  private volatile @Nullable LogFile file;
  private volatile boolean sealed;
  private volatile boolean retired;
  private volatile boolean descriptorReleased;
  private volatile long sizeBytes;
  private boolean hasIndexFile;
  private boolean deleted;

  /** Creates no file until the first write. */
  BlobFile(LogDirectory directory, int number, @Nullable SharedSegment segment) {
    this.directory = directory;
    this.number = number;
    this.segment = segment;
    name = formatName(number);
    hasIndexFile = segment != null;
    file = segment == null ? null : segment.getFile();
  }

  static BlobFile openSealedFile(LogDirectory directory, int number, boolean hasIndexFile)
      throws IOException {
    var blobFile = new BlobFile(directory, number, null);
    blobFile.file = directory.openFile(blobFile.name);
    blobFile.hasIndexFile = hasIndexFile;
    blobFile.sizeBytes = blobFile.getFile().getSize();
    blobFile.usage.setUsage(blobFile.sizeBytes, blobFile.sizeBytes, /* liveCount= */ 0);
    blobFile.sealed = true;
    return blobFile;
  }

  static String formatName(int number) {
    return Strings.padStart(Integer.toString(number), 10, '0') + SUFFIX;
  }

  /** Returns the size that a sealed file must have at least. A segment may continue after that. */
  long getSizeBytes() {
    return sizeBytes;
  }

  long readActualSizeBytes() throws IOException {
    return accessFile(LogFile::getSize);
  }

  void setSizeBytes(long sizeBytes) {
    this.sizeBytes = sizeBytes;
  }

  /** Reads go through a descriptor, and so do not notice that the file has lost its name. */
  synchronized void checkDirectoryEntry() throws IOException {
    try (LogFile namedFile = openNamedFile()) {
      if (namedFile.getSize() < sizeBytes) {
        throw new CorruptBlobException(number, "ends before offset=" + sizeBytes);
      }
    }
  }

  boolean isSealed() {
    return sealed;
  }

  /** Returns whether some of its blobs may still be in memory only. */
  boolean hasChunks() {
    return segment == null && !sealed;
  }

  /** Returns whether the collector has emptied the file. */
  boolean isRetired() {
    return retired;
  }

  void markRetired() {
    retired = true;
  }

  boolean isRetainedByLog() {
    return segment != null && segment.hasOtherOwner();
  }

  boolean isSegment() {
    return hasIndexFile;
  }

  void writeBytes(int offset, ByteBuffer source) throws IOException {
    if (file == null) {
      file = directory.openFile(name + TEMPORARY_SUFFIX);
    }
    getFile().write(offset, source);
  }

  void syncBytes() throws IOException {
    getFile().sync();
  }

  /** offset is the end of the last blob. */
  void finishFile(int offset, BlobIndexWriter index) throws IOException {
    ByteBuffer indexBytes = index.finishIndex();
    sizeBytes = (long) offset + indexBytes.remaining();
    writeBytes(offset, indexBytes);
    // mutation storage-blob-fsync: delete statement
    syncBytes();
  }

  /** Follows finishFile. */
  void sealFile() throws IOException {
    directory.renameFile(name + TEMPORARY_SUFFIX, name);
    directory.sync();
    sealed = true;
  }

  /** The log has synced the blobs. The index is durable first, so the link never lacks it. */
  void sealSegment(BlobIndexWriter index) throws IOException {
    try (LogFile indexFile = directory.openFile(name + INDEX_SUFFIX)) {
      indexFile.write(0, index.finishIndex());
      indexFile.sync();
    }
    directory.sync();
    requireNonNull(segment).linkFile(directory, name);
    // mutation storage-segment-link-fsync: delete statement
    directory.sync();
    sealed = true;
  }

  byte[] readBytes(long offset, int length) throws IOException {
    return readBytes(offset, ByteBuffer.allocate(length)).array();
  }

  ByteBuffer readBytes(long offset, ByteBuffer target) throws IOException {
    int startPosition = target.position();
    return accessFile(source -> readBytes(source, offset, target.position(startPosition)));
  }

  /** Fills target from source, which is this file or its index file, and flips it. */
  ByteBuffer readBytes(LogFile source, long offset, ByteBuffer target) throws IOException {
    try {
      source.read(offset, target);
    } catch (EOFException error) {
      throw new CorruptBlobException(number, "ends before offset=" + (offset + target.limit()));
    } catch (UnreadableRangeException error) {
      throw new CorruptBlobException(number, error);
    }
    return target.flip();
  }

  /** Opens a second descriptor for reads of whole blocks, or returns null if the name is lost. */
  synchronized @Nullable LogFile openDirectFile() throws IOException {
    return deleted || !directory.hasFile(name) ? null : directory.openDirectFile(name);
  }

  synchronized void readIndex(BlobIndexReader reader) throws IOException {
    if (deleted) {
      throw new CorruptBlobException(number, "is missing");
    }
    if (!hasIndexFile) {
      accessFile(
          source -> {
            reader.readIndex(this, source);
            return reader;
          });
      return;
    }
    try (LogFile indexFile = directory.openFile(name + INDEX_SUFFIX)) {
      reader.readIndex(this, indexFile);
    }
  }

  /**
   * Needs no sync: a file that reappears after a crash holds only garbage. If isReusable, a segment
   * may return to the log as a spare.
   */
  synchronized void deleteFile(boolean isReusable) throws IOException {
    deleted = true;
    boolean isUnlinked = !directory.hasFile(name);
    if (isUnlinked) {
      // The log expects to remove a name when it gets its segment back.
      directory.openFile(name).close();
    }
    if (segment == null) {
      closeFile();
      directory.deleteFile(name);
    } else {
      segment.releaseFile(directory, name, isReusable && !isUnlinked);
    }
    if (hasIndexFile && directory.hasFile(name + INDEX_SUFFIX)) {
      // A file that reappeared without its index would count as damaged.
      directory.sync();
      directory.deleteFile(name + INDEX_SUFFIX);
    }
  }

  /** Has each later read open the file anew. Does nothing while its descriptor has another use. */
  void releaseDescriptor() throws IOException {
    if (!descriptorReleased && sealed && !isRetainedByLog()) {
      synchronized (this) {
        // The descriptor of a file without a name is the only way to rescue its blobs.
        if (!deleted && directory.hasFile(name)) {
          descriptorReleased = true;
          getFile().close();
        }
      }
    }
  }

  /** The log closes its segments itself. */
  void closeFile() throws IOException {
    if (file != null && segment == null) {
      getFile().close();
    }
  }

  /** Repeats access if releaseDescriptor interrupts it. */
  private <T> T accessFile(Access<T> access) throws IOException {
    if (!descriptorReleased) {
      try {
        return access.applyTo(getFile());
      } catch (ClosedChannelException closed) {
        if (!descriptorReleased) {
          throw closed;
        }
      }
    }
    try (LogFile namedFile = openNamedFile()) {
      return access.applyTo(namedFile);
    }
  }

  private synchronized LogFile openNamedFile() throws IOException {
    if (deleted || !directory.hasFile(name)) {
      throw new CorruptBlobException(number, "is missing");
    }
    return directory.openFile(name);
  }

  private LogFile getFile() {
    return requireNonNull(file);
  }
}
