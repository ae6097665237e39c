package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.wal.LogDirectory.LogFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.BufferUtil;

/**
 * For measurements only: one thread writes the frames of all loops to shared files, with one write
 * and one sync per batch. The map from a segment's blocks to those files is only in memory, so there
 * is no recovery. A shared file is reused once all segments with a block in it are closed.
 */
@SuppressWarnings({"NullAway", "NonFinalStaticField", "SystemExitOutsideMain", "CatchAndPrintStackTrace"})
final class NodeLogPrototype {
  private static final int BLOCK_BYTES = DirectFile.BLOCK_BYTES;
  private static final int FILE_BYTES = 64 << 20;

  record Batch(Runnable write, Runnable completion) {}

  private record SharedFile(LogFile file, AtomicInteger referenceCount) {}

  static final BlockingQueue<Batch> batches = new LinkedBlockingQueue<>();
  private static final BlockingQueue<SharedFile> preparedFiles = new ArrayBlockingQueue<>(1);
  private static final ConcurrentLinkedQueue<SharedFile> freeFiles = new ConcurrentLinkedQueue<>();
  private static final ByteBuffer buffer = BufferUtil.allocateDirectAligned(8 << 20, BLOCK_BYTES);
  private static final List<Runnable> mapUpdates = new ArrayList<>();
  private static Thread writerThread;
  private static SharedFile currentFile;
  private static int bufferPosition;

  private NodeLogPrototype() {}

  static synchronized LogFile openFile(Path path) throws IOException {
    if (writerThread == null) {
      var directory = new DiskDirectory(path.getParent().resolveSibling("shared-log"));
      Thread.ofPlatform().daemon().name("disk-prepare").start(() -> runForever(() -> prepareFiles(directory)));
      writerThread = Thread.ofPlatform().daemon().name("log-0").start(() -> runForever(NodeLogPrototype::writeBatches));
    }
    // The sparse file stands in for the segment in links and size checks.
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(2L * FILE_BYTES);
    }
    return new MappedFile();
  }

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private static void runForever(Task task) {
    try {
      task.run();
    } catch (IOException | InterruptedException | RuntimeException error) {
      error.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }

  private static void prepareFiles(DiskDirectory directory) throws IOException, InterruptedException {
    for (int number = 0; ; number++) {
      SharedFile next = freeFiles.poll();
      if (next == null) {
        String name = number + ".shared";
        LogFile file = DirectFile.openFile(Path.of(directory.toString(), name), directory.openFile(name));
        file.allocateBytes(FILE_BYTES);
        file.sync();
        directory.sync();
        next = new SharedFile(file, new AtomicInteger());
      }
      next.referenceCount().set(1);
      preparedFiles.put(next);
    }
  }

  private static void writeBatches() throws IOException, InterruptedException {
    for (var taken = new ArrayList<Batch>(); ; taken.clear()) {
      taken.add(batches.take());
      batches.drainTo(taken);
      taken.forEach(batch -> batch.write().run());
      flushBuffer();
      taken.forEach(batch -> batch.completion().run());
    }
  }

  private static synchronized void flushBuffer() throws IOException {
    if (buffer.position() > 0) {
      int length = buffer.position();
      currentFile.file().write(bufferPosition, buffer.flip());
      currentFile.file().sync();
      bufferPosition += length;
      buffer.clear();
      mapUpdates.forEach(Runnable::run);
      mapUpdates.clear();
    }
  }

  private static synchronized void appendBlocks(MappedFile owner, long position, ByteBuffer source) throws IOException {
    int length = source.remaining();
    boolean isFileFull = currentFile == null || bufferPosition + buffer.position() + length > FILE_BYTES;
    if (isFileFull || length > buffer.remaining()) {
      flushBuffer();
    }
    if (isFileFull) {
      if (currentFile != null) {
        releaseFile(currentFile);
      }
      currentFile = com.google.common.util.concurrent.Uninterruptibles.takeUninterruptibly(preparedFiles);
      bufferPosition = 0;
    }
    SharedFile file = currentFile;
    int offset = bufferPosition + buffer.position();
    buffer.put(source);
    mapUpdates.add(() -> owner.mapBlocks(position, length, file, offset));
  }

  private static void releaseFile(SharedFile file) {
    if (file.referenceCount().decrementAndGet() == 0) {
      freeFiles.add(file);
    }
  }

  private static final class MappedFile implements LogFile {
    private final Set<SharedFile> referencedFiles = new HashSet<>();
    private SharedFile[] filesByBlock = new SharedFile[1];
    private int[] offsetsByBlock = new int[1];
    private volatile long sizeBytes;

    synchronized void mapBlocks(long position, int length, SharedFile file, int offset) {
      int firstBlock = (int) (position / BLOCK_BYTES);
      int endBlock = firstBlock + length / BLOCK_BYTES;
      if (endBlock > filesByBlock.length) {
        filesByBlock = Arrays.copyOf(filesByBlock, 2 * endBlock);
        offsetsByBlock = Arrays.copyOf(offsetsByBlock, 2 * endBlock);
      }
      for (int block = firstBlock; block < endBlock; block++) {
        filesByBlock[block] = file;
        offsetsByBlock[block] = offset + (block - firstBlock) * BLOCK_BYTES;
      }
      if (referencedFiles.add(file)) {
        file.referenceCount().incrementAndGet();
      }
      sizeBytes = position + length;
    }

    @Override
    public long getSize() {
      return sizeBytes;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      if (position + target.remaining() > sizeBytes) {
        throw new EOFException("end of file at position " + sizeBytes);
      }
      while (target.hasRemaining()) {
        SharedFile file;
        long start;
        int length = BLOCK_BYTES - (int) (position % BLOCK_BYTES);
        synchronized (this) {
          int block = (int) (position / BLOCK_BYTES);
          file = filesByBlock[block];
          start = offsetsByBlock[block] + position % BLOCK_BYTES;
          while (length < target.remaining() && file.equals(filesByBlock[++block]) && offsetsByBlock[block] == start + length) {
            length += BLOCK_BYTES;
          }
        }
        length = Math.min(length, target.remaining());
        file.file().read(start, target.slice(target.position(), length));
        target.position(target.position() + length);
        position += length;
      }
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      appendBlocks(this, position, source);
    }

    @Override
    public void allocateBytes(long allocatedBytes) {}

    @Override
    public void truncate(long newSizeBytes) {
      sizeBytes = newSizeBytes;
    }

    /** The writer thread syncs once for all loops. Others have written only while a log opens. */
    @Override
    public void sync() throws IOException {
      if (sizeBytes == 0 && !Thread.currentThread().equals(writerThread)) {
        flushBuffer();
      }
    }

    @Override
    public synchronized void close() {
      referencedFiles.forEach(NodeLogPrototype::releaseFile);
      referencedFiles.clear();
    }
  }
}
