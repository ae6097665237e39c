package io.cedarleaf.tx.storage.file;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * A file that bypasses the page cache until it is truncated, which must follow its last write.
 * Until then reads bypass it too: Linux does not promise that a page which is read ahead during a
 * direct write is dropped.
 */
public final class DirectFile implements LogFile {
  public static final int BLOCK_BYTES = 4096;

  private static final int MAX_READ_BYTES = 256 << 10;

  private final LogFile bufferedFile;
  private final FileChannel channel;

  /** Keeps channel open during a read. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private DirectFile(LogFile bufferedFile, FileChannel channel) {
    this.bufferedFile = bufferedFile;
    this.channel = channel;
  }

  /** Slow, since it reads the table of mounts. */
  static boolean hasSmallBlocks(Path directory) {
    try {
      return BLOCK_BYTES % Files.getFileStore(directory).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException unsupported) {
      return false;
    }
  }

  /**
   * Returns bufferedFile, which is open at path, if the file system has no direct I/O. That must
   * satisfy hasSmallBlocks.
   */
  public static LogFile openFile(Path path, LogFile bufferedFile) {
    try {
      return new DirectFile(bufferedFile, FileChannel.open(path, READ, WRITE, findDirectOption()));
    } catch (IOException
        | ReflectiveOperationException
        | UnsupportedOperationException unsupported) {
      return bufferedFile;
    }
  }

  @Override
  public long getSize() throws IOException {
    return bufferedFile.getSize();
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    closeLock.readLock().lock();
    try {
      if (channel.isOpen()) {
        if (isAligned(position, target)) {
          readBlocks(position, target);
        } else {
          copyBlocks(position, target);
        }
        return;
      }
    } finally {
      closeLock.readLock().unlock();
    }
    bufferedFile.read(position, target);
  }

  /** position, and the address and length of source, must be multiples of BLOCK_BYTES. */
  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      position += channel.write(source, position);
    }
  }

  @Override
  public void allocateBytes(long sizeBytes) throws IOException {
    bufferedFile.allocateBytes(sizeBytes);
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    closeChannel();
    bufferedFile.truncate(sizeBytes);
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    try (bufferedFile) {
      closeChannel();
    }
  }

  /** The compiler's warning about a direct reference to this class cannot be suppressed. */
  private static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  private static boolean isAligned(long position, ByteBuffer target) {
    return target.isDirect()
        && position % BLOCK_BYTES == 0
        && target.remaining() % BLOCK_BYTES == 0
        && target.alignmentOffset(target.position(), BLOCK_BYTES) == 0;
  }

  private void readBlocks(long position, ByteBuffer target) throws IOException {
    long end = position + target.remaining();
    if (UnreadableRangeException.readChannel(channel, target, position) < end - position) {
      throw new EOFException("end of file before position " + end);
    }
  }

  /** For a heap buffer, the JDK would take a temporary one, and leak each that is not aligned. */
  private void copyBlocks(long position, ByteBuffer target) throws IOException {
    try (var arena = Arena.ofConfined()) {
      long spanBytes = position % BLOCK_BYTES + target.remaining();
      ByteBuffer blocks =
          arena
              .allocate(roundUp((int) Math.min(spanBytes, MAX_READ_BYTES)), BLOCK_BYTES)
              .asByteBuffer();
      while (target.hasRemaining()) {
        int offset = (int) (position % BLOCK_BYTES);
        int length = Math.min(target.remaining(), MAX_READ_BYTES - offset);
        // mutation storage-direct-read-buffer: replace statement with `blocks =
        // ByteBuffer.allocate(roundUp(offset + length));`
        blocks.clear().limit(roundUp(offset + length));
        if (UnreadableRangeException.readChannel(channel, blocks, position - offset)
            < offset + length) {
          throw new EOFException("end of file before position " + (position + length));
        }
        target.put(blocks.slice(offset, length));
        position += length;
      }
    }
  }

  private static int roundUp(int sizeBytes) {
    return Math.ceilDiv(sizeBytes, BLOCK_BYTES) * BLOCK_BYTES;
  }

  private void closeChannel() throws IOException {
    closeLock.writeLock().lock();
    try {
      channel.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }
}
