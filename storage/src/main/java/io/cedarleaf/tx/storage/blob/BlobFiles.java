package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.BackgroundTasks;
import io.cedarleaf.tx.storage.WorkerGroup;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import io.cedarleaf.tx.storage.kv.FailureLatch;
import io.cedarleaf.tx.storage.wal.SharedSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Appends blobs to the newest file and reads them from any. Thread-safe.
 *
 * <p>Blobs collect in chunks, which a background task writes and syncs as they fill. So an append
 * costs no system call, and no large sync delays those of the write-ahead log.
 */
final class BlobFiles {
  private static final int CHUNKS_PER_FILE = 64;
  private static final int MAX_PENDING_CHUNK_COUNT = 16;

  /** Consecutive blobs from offset on. A file's last chunk has its index. */
  private record Chunk(
      BlobFile file, int offset, ByteBuffer buffer, @Nullable BlobIndexWriter index) {
    int getEndOffset() {
      return offset + buffer.position();
    }

    boolean containsBlob(BlobFile blobFile, int blobOffset) {
      return file.equals(blobFile) && offset <= blobOffset && blobOffset < getEndOffset();
    }
  }

  private final BlobOptions options;
  private final WorkerGroup writer;
  private final FailureLatch failureLatch = new FailureLatch();
  private final NavigableMap<Integer, BlobFile> files = new ConcurrentSkipListMap<>();

  /** Held while chunks are written. Acquired before this, which guards the fields below. */
  private final Object writeLock = new Object();

  private final Deque<Chunk> pendingChunks = new ArrayDeque<>();
  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private @Nullable Chunk openChunk;
  private BlobIndexWriter openIndex = new BlobIndexWriter();
  private int newestNumber;

  /** Deletes the unsealed files and their indexes, to which no durable row refers. */
  BlobFiles(BlobOptions options, BackgroundTasks backgroundTasks) throws IOException {
    this.options = options;
    writer = new WorkerGroup(backgroundTasks, 1);
    var names = new TreeSet<>(options.directory().listFiles());
    for (String name : names) {
      if (name.endsWith(BlobFile.TEMPORARY_SUFFIX)
          || (name.endsWith(BlobFile.SUFFIX + BlobFile.INDEX_SUFFIX)
              && !names.contains(name.replace(BlobFile.INDEX_SUFFIX, "")))) {
        options.directory().deleteFile(name);
      } else if (name.endsWith(BlobFile.SUFFIX)) {
        int number = Integer.parseInt(name, 0, name.indexOf('.'), 10);
        boolean hasIndexFile = names.contains(name + BlobFile.INDEX_SUFFIX);
        files.put(number, BlobFile.openSealedFile(options.directory(), number, hasIndexFile));
        newestNumber = Math.max(newestNumber, number);
      }
    }
  }

  /** Blocks only while too many chunks are pending. */
  BlobReference appendBlob(byte[] key, ByteString value) throws IOException {
    BlobReference reference;
    boolean chunkFilled;
    boolean backlogFull;
    synchronized (this) {
      int pendingCount = pendingChunks.size();
      Chunk chunk = reserveChunk(value.size());
      int start = chunk.buffer().position();
      value.copyTo(chunk.buffer());
      int checksum = BlobReference.computeChecksum(chunk.buffer().slice(start, value.size()));
      reference =
          new BlobReference(chunk.file().number, chunk.offset() + start, value.size(), checksum);
      openIndex.addBlob(key, key.length, reference.offset(), value.size(), checksum);
      chunkFilled = pendingChunks.size() > pendingCount;
      backlogFull = pendingChunks.size() > MAX_PENDING_CHUNK_COUNT;
    }
    if (backlogFull) {
      writeChunks();
    } else if (chunkFilled) {
      writer.submitTask(this::writeChunks);
    }
    return reference;
  }

  /** Returns an unsealed file with the next number: segment, or else a new one. */
  synchronized BlobFile addFile(@Nullable SharedSegment segment) {
    var file = new BlobFile(options.directory(), ++newestNumber, segment);
    files.put(newestNumber, file);
    return file;
  }

  byte[] readBlob(BlobReference reference) throws IOException {
    BlobFile file = files.get(reference.fileNumber());
    if (file == null) {
      throw new CorruptBlobException(reference.fileNumber(), "is missing");
    }
    var copy = file.hasChunks() ? ByteBuffer.allocate(reference.length()) : null;
    byte[] content =
        copy != null && copyFromChunk(file, reference.offset(), copy)
            ? copy.array()
            : file.readBytes(reference.offset(), reference.length());
    reference.checkContent(content);
    return content;
  }

  /** Fills target with unverified bytes from location on. Returns false if that needs I/O. */
  boolean readCachedBytes(long location, ByteBuffer target) {
    BlobFile file = files.get(BlobReference.getFileNumber(location));
    return file != null
        && ((file.hasChunks() && copyFromChunk(file, (int) location, target))
            || file.readCachedBytes((int) location, target));
  }

  /** Makes all earlier blobs durable. */
  void sealFiles() throws IOException {
    synchronized (this) {
      closeNewestFile();
    }
    writeChunks();
  }

  boolean hasFile(int number) {
    return files.containsKey(number);
  }

  synchronized int getNewestNumber() {
    return newestNumber;
  }

  /** Returns the sealed files above number, the oldest first. It ends before an unsealed one. */
  List<BlobFile> listSealedFiles(int number) {
    return files.tailMap(number, false).values().stream().takeWhile(BlobFile::isSealed).toList();
  }

  boolean hasFileThrough(int number) {
    return files.floorKey(number) != null;
  }

  void deleteFile(BlobFile file, boolean isReusable) throws IOException {
    files.remove(file.number);
    file.deleteFile(isReusable);
  }

  void closeFiles() throws IOException {
    for (BlobFile file : files.values()) {
      file.closeFile();
    }
  }

  private Chunk reserveChunk(int blobBytes) {
    if (openChunk != null && openChunk.getEndOffset() >= options.fileBytes()) {
      closeNewestFile();
    }
    if (openChunk == null) {
      openChunk = new Chunk(addFile(null), 0, acquireBuffer(blobBytes), null);
    } else if (openChunk.buffer().remaining() < blobBytes) {
      pendingChunks.add(openChunk);
      openChunk =
          new Chunk(openChunk.file(), openChunk.getEndOffset(), acquireBuffer(blobBytes), null);
    }
    return openChunk;
  }

  private void closeNewestFile() {
    if (openChunk != null) {
      pendingChunks.add(
          new Chunk(openChunk.file(), openChunk.offset(), openChunk.buffer(), openIndex));
      openChunk = null;
      openIndex = new BlobIndexWriter();
    }
  }

  private ByteBuffer acquireBuffer(int blobBytes) {
    int chunkBytes = options.fileBytes() / CHUNKS_PER_FILE;
    if (blobBytes > chunkBytes) {
      return ByteBuffer.allocate(blobBytes);
    }
    return freeBuffers.isEmpty() ? ByteBuffer.allocateDirect(chunkBytes) : freeBuffers.pop();
  }

  /** Returns false if the blob has been written to its file. */
  private synchronized boolean copyFromChunk(BlobFile file, int offset, ByteBuffer target) {
    Chunk source = openChunk != null && openChunk.containsBlob(file, offset) ? openChunk : null;
    for (Chunk chunk : pendingChunks) {
      source = chunk.containsBlob(file, offset) ? chunk : source;
    }
    if (source == null || offset + target.remaining() > source.getEndOffset()) {
      return false;
    }
    target.put(source.buffer().slice(offset - source.offset(), target.remaining()));
    return true;
  }

  /** Any thread that needs the writes runs them, so none waits for a task that has not started. */
  private void writeChunks() throws IOException {
    synchronized (writeLock) {
      failureLatch.runOperation(this::writePendingChunks);
    }
  }

  private void writePendingChunks() throws IOException {
    List<Chunk> chunks;
    synchronized (this) {
      chunks = List.copyOf(pendingChunks);
    }
    for (Chunk chunk : chunks) {
      chunk.file().writeBytes(chunk.offset(), chunk.buffer().duplicate().flip());
      if (chunk.index() != null) {
        chunk.file().sealFile(chunk.getEndOffset(), chunk.index());
      }
      releaseOldestChunk();
    }
    if (!chunks.isEmpty() && chunks.getLast().index() == null) {
      chunks.getLast().file().syncBytes();
    }
  }

  private synchronized void releaseOldestChunk() {
    ByteBuffer buffer = pendingChunks.remove().buffer();
    if (buffer.isDirect()) {
      freeBuffers.push(buffer.clear());
    }
  }
}
