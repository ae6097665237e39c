package io.cedarleaf.tx.storage.fake;

import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.UnreadableRangeException;
import io.cedarleaf.tx.storage.wal.LogEndFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** A directory with injectable faults, for simulations on one thread. */
public final class MemoryDirectory implements LogDirectory {
  private static final int BLOCK_BYTES = 512;

  private final Map<String, MemoryFile> files = new TreeMap<>();
  private final Map<String, MemoryFile> durableFiles = new TreeMap<>();
  private int syncsBeforeFailure = -1;
  private long foreignBytes;
  private long capacityBytes = Long.MAX_VALUE;
  private boolean full;

  /** Cuts the power: each unsynced block, size change, creation and deletion may be lost. */
  public void crash(RandomGenerator random) {
    var names = new TreeSet<>(files.keySet());
    names.addAll(durableFiles.keySet());
    for (String name : names) {
      MemoryFile file = (random.nextBoolean() ? files : durableFiles).get(name);
      files.compute(name, (_, _) -> file);
    }
    files.values().forEach(file -> file.crash(random));
    persistNames();
    syncsBeforeFailure = -1;
  }

  /**
   * Flips a random bit of a random file. Recovery reports that as corruption, except in unused
   * space and in a frame that was not acknowledged.
   */
  public void corruptBlock(RandomGenerator random) {
    // The next frame would overwrite a flip in the end file.
    List<MemoryFile> candidates =
        files.entrySet().stream()
            .filter(entry -> entry.getValue().size > 0 && !entry.getKey().equals(LogEndFile.NAME))
            .map(Map.Entry::getValue)
            .toList();
    if (!candidates.isEmpty()) {
      MemoryFile file = candidates.get(random.nextInt(candidates.size()));
      file.content[random.nextInt(file.size)] ^= (byte) (1 << random.nextInt(8));
      file.corrupted = true;
    }
  }

  /** Returns whether corruptBlock has changed one of the files, through any link to it. */
  public boolean hasCorruptedFile() {
    return files.values().stream().anyMatch(file -> file.corrupted);
  }

  /** Makes reads of the file's bytes from start to end fail, until clearReadFaults. */
  public void failReads(String name, long start, long end) {
    MemoryFile file = Objects.requireNonNull(files.get(name), name);
    file.unreadableStart = start;
    file.unreadableEnd = end;
  }

  public void clearReadFaults() {
    files.values().forEach(file -> file.unreadableEnd = 0);
  }

  /** Makes the next sync fail, leaving its writes unsynced. */
  public void failNextSync() {
    failSyncAfter(0);
  }

  /** Makes one sync fail after successCount others have succeeded. A crash cancels this. */
  public void failSyncAfter(int successCount) {
    syncsBeforeFailure = successCount;
  }

  /** While full is true, writes fail. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Changes only what getCapacityBytes and getAvailableBytes report. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Sets the space that files outside this directory take. Changes only getAvailableBytes. */
  public void setForeignBytes(long foreignBytes) {
    this.foreignBytes = foreignBytes;
  }

  /** Returns an independent copy with all writes durable, for rolling a disk back. */
  public MemoryDirectory copy() {
    var copy = new MemoryDirectory();
    files.forEach(
        (name, file) -> {
          MemoryFile fileCopy = copy.new MemoryFile();
          fileCopy.content = file.content.clone();
          fileCopy.size = file.size;
          fileCopy.corrupted = file.corrupted;
          fileCopy.durableSize = file.size;
          copy.files.put(name, fileCopy);
        });
    copy.persistNames();
    return copy;
  }

  @Override
  public List<String> listFiles() {
    return new ArrayList<>(files.keySet());
  }

  @Override
  public LogFile openFile(String name) {
    return files.computeIfAbsent(name, _ -> new MemoryFile());
  }

  /** A crash can tear a direct write within its block. */
  @Override
  public int getBlockBytes() {
    return 2 * BLOCK_BYTES;
  }

  @Override
  public void moveFile(String name, LogDirectory target, String newName) {
    ((MemoryDirectory) target).files.put(newName, Objects.requireNonNull(files.remove(name), name));
  }

  @Override
  public void linkFile(String name, LogDirectory target, String linkName) {
    ((MemoryDirectory) target).files.put(linkName, Objects.requireNonNull(files.get(name), name));
  }

  @Override
  public void deleteFile(String name) {
    files.remove(name);
  }

  @Override
  public void sync() throws IOException {
    checkSyncFault();
    persistNames();
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public long getAvailableBytes() {
    return capacityBytes
        - foreignBytes
        - files.values().stream().mapToLong(MemoryFile::getSize).sum();
  }

  @Override
  public String toString() {
    return "memory";
  }

  private void persistNames() {
    durableFiles.clear();
    durableFiles.putAll(files);
  }

  private void checkSyncFault() throws IOException {
    if (syncsBeforeFailure >= 0 && syncsBeforeFailure-- == 0) {
      throw new IOException("Input/output error (injected sync failure)");
    }
  }

  private final class MemoryFile implements LogFile {
    /** The durable content of the blocks that changed since the last sync, by offset. */
    private final Map<Integer, byte[]> originalBlocks = new TreeMap<>();

    private byte[] content = {};
    private int size;
    private int durableSize;
    private boolean corrupted;
    private long unreadableStart;
    private long unreadableEnd;

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      if (position + target.remaining() > size) {
        throw new EOFException("end of file at position " + size);
      }
      if (position < unreadableEnd && position + target.remaining() > unreadableStart) {
        throw new UnreadableRangeException(position, new IOException("injected read failure"));
      }
      target.put(content, (int) position, target.remaining());
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      if (full) {
        throw new IOException("No space left on device");
      }
      int end = (int) position + source.remaining();
      if (end > content.length) {
        content = Arrays.copyOf(content, Math.ceilDiv(2 * end, BLOCK_BYTES) * BLOCK_BYTES);
      }
      saveBlocks((int) position, end);
      source.get(content, (int) position, source.remaining());
      size = Math.max(size, end);
    }

    /** Does nothing, so that corruptBlock rarely chooses unused space. */
    @Override
    public void allocateBytes(long sizeBytes) {}

    @Override
    public void truncate(long sizeBytes) {
      int end = (int) Math.min(size, sizeBytes);
      Arrays.fill(content, end, size, (byte) 0);
      size = end;
      durableSize = Math.min(durableSize, end);
    }

    @Override
    public void sync() throws IOException {
      checkSyncFault();
      markDurable();
    }

    @Override
    public void close() {}

    void crash(RandomGenerator random) {
      double lossProbability = random.nextInt(3) / 2.0;
      originalBlocks.forEach(
          (offset, block) -> {
            if (random.nextDouble() < lossProbability) {
              System.arraycopy(block, 0, content, offset, BLOCK_BYTES);
            }
          });
      if (random.nextBoolean()) {
        size = random.nextInt(durableSize, size + 1);
      }
      Arrays.fill(content, size, content.length, (byte) 0);
      markDurable();
    }

    private void markDurable() {
      originalBlocks.clear();
      durableSize = size;
    }

    private void saveBlocks(int start, int end) {
      for (int offset = start - start % BLOCK_BYTES; offset < end; offset += BLOCK_BYTES) {
        originalBlocks.putIfAbsent(
            offset, Arrays.copyOfRange(content, offset, offset + BLOCK_BYTES));
      }
    }
  }
}
