package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cedarleaf.tx.storage.BackgroundTasks;
import io.cedarleaf.tx.storage.WorkerGroup;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import io.cedarleaf.tx.storage.kv.FailureLatch;
import io.cedarleaf.tx.storage.proto.BlobIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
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
      BlobFile file, int offset, ByteBuffer buffer, BlobIndex.@Nullable Builder index) {
    int getEndOffset() {
      return offset + buffer.position();
    }

    boolean containsBlob(BlobReference reference) {
      return file.number == reference.fileNumber()
          && offset <= reference.offset()
          && reference.offset() < getEndOffset();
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
  private BlobIndex.Builder openIndex = BlobIndex.newBuilder();
  private int newestNumber;

  /** Deletes the unsealed files, to which no durable row refers. */
  BlobFiles(BlobOptions options, BackgroundTasks backgroundTasks) throws IOException {
    this.options = options;
    writer = new WorkerGroup(backgroundTasks, 1);
    for (String name : options.directory().listFiles()) {
      if (name.endsWith(BlobFile.TEMPORARY_SUFFIX)) {
        options.directory().deleteFile(name);
      } else if (name.endsWith(BlobFile.SUFFIX)) {
        int number = Integer.parseInt(name, 0, name.indexOf('.'), 10);
        files.put(number, BlobFile.openSealedFile(options.directory(), number));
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
      reference = new BlobReference(newestNumber, chunk.offset() + start, value.size(), checksum);
      openIndex.addRowKeys(UnsafeByteOperations.unsafeWrap(key)).addLengths(value.size());
      openIndex.addChecksums(checksum);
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

  byte[] readBlob(BlobReference reference) throws IOException {
    BlobFile file = files.get(reference.fileNumber());
    if (file == null) {
      throw new CorruptBlobException(reference.fileNumber(), "is missing");
    }
    byte[] content = file.isSealed() ? null : copyFromChunk(reference);
    if (content == null) {
      content = file.readBytes(reference.offset(), reference.length());
    }
    reference.checkContent(content);
    return content;
  }

  /** Does no I/O. Returns null if that needs readBlob, which also reports damage. */
  byte @Nullable [] readCachedBlob(BlobReference reference) {
    BlobFile file = files.get(reference.fileNumber());
    if (file == null) {
      return null;
    }
    byte[] content = file.isSealed() ? null : copyFromChunk(reference);
    if (content == null) {
      content = file.readCachedBytes(reference.offset(), reference.length());
    }
    return content != null && reference.matchesContent(content) ? content : null;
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

  /** Returns the sealed files above number, the oldest first. Files are sealed in that order. */
  List<BlobFile> listSealedFiles(int number) {
    return files.tailMap(number, false).values().stream().takeWhile(BlobFile::isSealed).toList();
  }

  boolean hasFileThrough(int number) {
    return files.floorKey(number) != null;
  }

  void deleteFile(BlobFile file) throws IOException {
    files.remove(file.number);
    file.deleteFile();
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
      var file = new BlobFile(options.directory(), ++newestNumber);
      files.put(newestNumber, file);
      openChunk = new Chunk(file, 0, acquireBuffer(blobBytes), null);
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
      openIndex = BlobIndex.newBuilder();
    }
  }

  private ByteBuffer acquireBuffer(int blobBytes) {
    int chunkBytes = options.fileBytes() / CHUNKS_PER_FILE;
    if (blobBytes > chunkBytes) {
      return ByteBuffer.allocate(blobBytes);
    }
    return freeBuffers.isEmpty() ? ByteBuffer.allocateDirect(chunkBytes) : freeBuffers.pop();
  }

  /** Returns null if the blob has been written to its file. */
  private synchronized byte @Nullable [] copyFromChunk(BlobReference reference) {
    Chunk source = openChunk != null && openChunk.containsBlob(reference) ? openChunk : null;
    for (Chunk chunk : pendingChunks) {
      source = chunk.containsBlob(reference) ? chunk : source;
    }
    if (source == null) {
      return null;
    }
    byte[] content = new byte[reference.length()];
    source.buffer().get(reference.offset() - source.offset(), content);
    return content;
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
