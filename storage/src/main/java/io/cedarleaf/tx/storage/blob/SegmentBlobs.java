package io.cedarleaf.tx.storage.blob;

import io.cedarleaf.tx.storage.kv.BlobOptions;
import io.cedarleaf.tx.storage.wal.SharedSegment;
import io.cedarleaf.tx.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns segments of the write-ahead log into blob files, so that their values are not written
 * again. A segment takes references from its first one until the next drain. Thread-safe.
 */
final class SegmentBlobs {
  private static final Logger logger = LoggerFactory.getLogger(SegmentBlobs.class);
  private static final int MAX_FREE_INDEX_BYTES = 32 << 20;

  private record OpenFile(SharedSegment segment, BlobFile file, BlobIndexWriter index) {}

  private final BlobOptions options;
  private final BlobCatalog catalog;
  private final List<OpenFile> openFiles = new ArrayList<>();
  private final Deque<BlobIndexWriter> freeIndexes = new ArrayDeque<>();
  private @Nullable WriteAheadLog log;
  private long referenceCount;
  private long sharedBytes;

  SegmentBlobs(BlobOptions options, BlobCatalog catalog) {
    this.options = options;
    this.catalog = catalog;
  }

  synchronized void attachLog(WriteAheadLog log) throws IOException {
    try {
      log.probeLink(options.directory(), "link-probe" + BlobFile.TEMPORARY_SUFFIX);
      this.log = log;
    } catch (FileSystemException error) {
      logger.warn(
          "Large values are written twice, because a hard link failed: {}", error.toString());
    }
  }

  /** See {@link BlobStore#referToLog}. */
  synchronized long addReference(
      byte[] key, int keyLength, long logPosition, int length, int checksum, long contentHash) {
    OpenFile target = findOpenFile(logPosition, length);
    if (target == null) {
      return 0;
    }
    int offset = target.segment().findDurableOffset(logPosition, length);
    if (offset + length >= options.fileBytes()) {
      target.segment().closeSegment();
    }
    target.index().addBlob(key, keyLength, offset, length, checksum, contentHash);
    target.file().setSizeBytes(Math.max(target.file().getSizeBytes(), (long) offset + length));
    sharedBytes += target.file().usage.addBlob(offset, length);
    target.file().lastReferenceNumber = ++referenceCount;
    return BlobReference.encodeLocation(target.file().number, offset);
  }

  /** Returns the size of all segments so far, each up to its last blob. */
  synchronized long getSharedBytes() {
    return sharedBytes;
  }

  /** Makes the files of all earlier references durable. One call at a time. */
  void sealFiles() throws IOException {
    List<OpenFile> closedFiles;
    synchronized (this) {
      closedFiles = List.copyOf(openFiles);
      openFiles.clear();
    }
    for (OpenFile closed : closedFiles) {
      closed.file().sealSegment(closed.index());
      releaseIndex(closed.index());
    }
  }

  private synchronized void releaseIndex(BlobIndexWriter index) {
    long freeBytes = freeIndexes.stream().mapToLong(BlobIndexWriter::getCapacityBytes).sum();
    if (freeBytes + index.getCapacityBytes() <= MAX_FREE_INDEX_BYTES) {
      freeIndexes.push(index);
    }
  }

  private @Nullable OpenFile findOpenFile(long logPosition, int length) {
    for (int index = openFiles.size() - 1; index >= 0; index--) {
      if (openFiles.get(index).segment().findDurableOffset(logPosition, length) >= 0) {
        return openFiles.get(index);
      }
    }
    SharedSegment segment = log == null ? null : log.shareSegment(logPosition, length);
    if (segment == null) {
      return null;
    }
    BlobIndexWriter index = freeIndexes.isEmpty() ? new BlobIndexWriter() : freeIndexes.pop();
    openFiles.add(new OpenFile(segment, catalog.addFile(segment), index));
    return openFiles.getLast();
  }
}
