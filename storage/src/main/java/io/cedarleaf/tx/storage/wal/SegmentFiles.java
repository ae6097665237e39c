package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.wal.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Creates, writes and retires segment files, on one background thread at a time.
 *
 * <p>Retired files are reused, because a sync that allocates no blocks costs less than half as
 * much; see journal/write-ahead-log.md. A file holds the bytes of at most one earlier segment.
 */
final class SegmentFiles {
  private static final int MAX_SPARE_COUNT = 8;
  private static final int MAX_REUSED_BUFFER_BYTES = 8 << 20;
  private static final byte[] PAGE_OF_ZEROS = new byte[4096];

  private final LogDirectory directory;
  private final List<LogFile> openFiles = new ArrayList<>();
  private final Queue<String> spareNames = new ArrayDeque<>();
  private ByteBuffer reusedBuffer = ByteBuffer.allocate(0);

  /** The size that the newest segment's file had before its first write. */
  private long recycledBytes;

  /** How many of the oldest spares have been unused since the last deleteUnusedSpares. */
  private int unusedSpareCount;

  SegmentFiles(LogDirectory directory) {
    this.directory = directory;
  }

  LogFile openFile(String name) throws IOException {
    LogFile file = directory.openFile(name);
    openFiles.add(file);
    return file;
  }

  /** Writes frame durably. The first frame of a segment creates its file. */
  void writeFrame(Frame frame) throws IOException {
    Segment segment = frame.segment;
    if (frame.position > LogFormat.SEGMENT_HEADER_BYTES) {
      writeAndSync(frame);
      return;
    }
    String name =
        spareNames.isEmpty()
            ? Segment.formatName(segment.sequence, Segment.SPARE_SUFFIX)
            : spareNames.remove();
    unusedSpareCount = Math.max(0, unusedSpareCount - 1);
    segment.setFile(openFile(name));
    recycledBytes = segment.getFile().getSize();
    segment.getFile().write(0, LogFormat.encodeSegmentHeader(segment));
    writeAndSync(frame);
    directory.renameFile(name, segment.getName());
    directory.sync();
  }

  /** Removes the oldest segment durably, so that a crash cannot leave a gap in the sequence. */
  void retireSegment(Segment segment, boolean isFull) throws IOException {
    boolean isReused = isFull && spareNames.size() < MAX_SPARE_COUNT;
    long tailBytes = segment.getFile().getSize() - segment.sizeBytes;
    if (isReused && tailBytes > 0) {
      // No later segment may reach the end of a longer predecessor. That is at most one frame.
      segment.getFile().write(segment.sizeBytes, ByteBuffer.allocate(Math.toIntExact(tailBytes)));
    }
    openFiles.remove(segment.getFile());
    segment.getFile().close();
    if (isReused) {
      String spareName = Segment.formatName(segment.sequence, Segment.SPARE_SUFFIX);
      directory.renameFile(segment.getName(), spareName);
      spareNames.add(spareName);
    } else {
      directory.deleteFile(segment.getName());
    }
    directory.sync();
  }

  /** Deletes the spares that already existed at the previous call. */
  void deleteUnusedSpares() throws IOException {
    for (; unusedSpareCount > 0; unusedSpareCount--) {
      directory.deleteFile(spareNames.remove());
    }
    unusedSpareCount = spareNames.size();
  }

  void closeFiles() throws IOException {
    for (LogFile file : openFiles) {
      file.close();
    }
  }

  private void writeAndSync(Frame frame) throws IOException {
    int frameBytes = LogFormat.getFrameBytes(frame.payloadBytes);
    // Zeros complete the last page, whose old content the kernel might otherwise have to read.
    long end = frame.position + frameBytes;
    int paddingBytes = end < recycledBytes ? Math.floorMod(-end, PAGE_OF_ZEROS.length) : 0;
    ByteBuffer buffer = reserveBuffer(frameBytes + paddingBytes);
    LogFormat.encodeFrame(frame, buffer);
    buffer.limit(frameBytes + paddingBytes).put(frameBytes, PAGE_OF_ZEROS, 0, paddingBytes);
    frame.segment.getFile().write(frame.position, buffer);
    frame.segment.getFile().sync();
  }

  private ByteBuffer reserveBuffer(int sizeBytes) {
    if (sizeBytes > MAX_REUSED_BUFFER_BYTES) {
      return ByteBuffer.allocate(sizeBytes);
    }
    if (sizeBytes > reusedBuffer.capacity()) {
      reusedBuffer = ByteBuffer.allocateDirect(Math.min(2 * sizeBytes, MAX_REUSED_BUFFER_BYTES));
    }
    return reusedBuffer;
  }
}
