package io.cedarleaf.tx.storage.blob;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.BlobOptions;
import io.cedarleaf.tx.storage.kv.FailureLatch;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.WorkerGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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
  private final BlobCatalog catalog;

  /**
   * Written, but without their names until a drain needs them. So a crash leaves no copies of the
   * values that replay writes again. Guarded by writeLock.
   */
  private final List<BlobFile> finishedFiles = new ArrayList<>();

  /** Held while chunks are written. Acquired before this, which guards the fields below. */
  private final Object writeLock = new Object();

  private final Deque<Chunk> pendingChunks = new ArrayDeque<>();
  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private @Nullable Chunk openChunk;
  private BlobIndexWriter openIndex = new BlobIndexWriter();

  BlobFiles(BlobOptions options, BlobCatalog catalog, BackgroundTasks backgroundTasks) {
    this.options = options;
    this.catalog = catalog;
    writer = new WorkerGroup(backgroundTasks, 1);
  }

  /** Blocks only while too many chunks are pending. */
  BlobReference appendBlob(byte[] key, ByteString value, long contentHash) throws IOException {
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
          new BlobReference(
              chunk.file().number, chunk.offset() + start, value.size(), checksum, contentHash);
      openIndex.addBlob(key, key.length, reference.offset(), value.size(), checksum, contentHash);
      chunk.file().usage.addBlob(reference.offset(), value.size());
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
    BlobFile file = catalog.findFile(reference.fileNumber());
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

  /** Makes all earlier blobs durable. */
  void sealFiles() throws IOException {
    synchronized (this) {
      closeNewestFile();
    }
    synchronized (writeLock) {
      writeChunks();
      failureLatch.runOperation(this::sealFinishedFiles);
    }
  }

  private Chunk reserveChunk(int blobBytes) {
    if (openChunk != null && openChunk.getEndOffset() >= options.fileBytes()) {
      closeNewestFile();
    }
    if (openChunk == null) {
      openChunk = new Chunk(catalog.addFile(null), 0, acquireBuffer(blobBytes), null);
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
        chunk.file().finishFile(chunk.getEndOffset(), chunk.index());
        // mutation storage-blob-name-at-drain: replace statement with `chunk.file().sealFile();`
        finishedFiles.add(chunk.file());
      }
      releaseOldestChunk();
    }
    if (!chunks.isEmpty() && chunks.getLast().index() == null) {
      chunks.getLast().file().syncBytes();
    }
  }

  private void sealFinishedFiles() throws IOException {
    for (BlobFile file : finishedFiles) {
      file.sealFile();
    }
    finishedFiles.clear();
  }

  private synchronized void releaseOldestChunk() {
    ByteBuffer buffer = pendingChunks.remove().buffer();
    if (buffer.isDirect()) {
      freeBuffers.push(buffer.clear());
    }
  }
}
