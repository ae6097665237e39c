package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;

/**
 * Writes frames to their segments' files, in whole blocks. Used on the log's thread.
 *
 * <p>Frames are not padded to a block, so a write repeats the bytes of earlier frames in its first
 * block. They are the same before and after it, whichever sectors a torn write reaches.
 */
final class SegmentWriter {
  private static final int MAX_WRITE_BYTES = 1 << 20;

  private final SegmentAllocator allocator;
  private final LogEndFile endFile;
  private final int blockBytes;
  private final byte[] zeros;

  /** The unwritten bytes, or else those of the last block that is not full. */
  private final ByteBuffer blocks;

  /** The file position of the start of blocks. */
  private long blocksPosition;

  SegmentWriter(SegmentAllocator allocator, LogEndFile endFile, int blockBytes, long segmentBytes) {
    this.endFile = endFile;
    this.allocator = allocator;
    this.blockBytes = blockBytes;
    zeros = new byte[blockBytes];
    int blockCount = Math.ceilDiv((int) Math.min(MAX_WRITE_BYTES, segmentBytes), blockBytes);
    blocks = BufferUtil.allocateDirectAligned(blockCount * blockBytes, blockBytes);
  }

  /** Blocks until frame is durable, and so is the record of its end. */
  void writeFrame(Frame frame) throws IOException {
    Segment segment = frame.getSegment();
    if (frame.getPosition() == LogFormat.SEGMENT_HEADER_BYTES) {
      segment.setFile(allocator.takeFile(segment.sequence));
      segment.allocatedBytes = segment.getFile().getSize();
      blocksPosition = 0;
      blocks.clear().put(LogFormat.encodeSegmentHeader(segment));
    }
    LogFile file = segment.getFile();
    for (ByteBuffer source = frame.encodeFrame(); source.hasRemaining(); ) {
      int length = Math.min(source.remaining(), blocks.remaining());
      blocks.put(blocks.position(), source, source.position(), length);
      source.position(source.position() + length);
      writeBlocks(file, blocks.position() + length);
    }
    // mutation storage-log-fsync: delete statement
    file.sync();
    // mutation repair-log-end-file: replace statement with `endFile.storeEnd(0, 0);`
    endFile.storeEnd(segment.sequence, blocksPosition + blocks.position());
    allocator.reportStarted(segment.sequence);
  }

  /** Writes blocks up to end, and keeps the bytes of the last block unless it is full. */
  private void writeBlocks(LogFile file, int end) throws IOException {
    int paddingBytes = Math.floorMod(-end, blockBytes);
    blocks.put(end, zeros, 0, paddingBytes).position(0).limit(end + paddingBytes);
    file.write(blocksPosition, blocks);
    int fullBytes = end - end % blockBytes;
    blocks.limit(end).position(fullBytes).compact();
    blocksPosition += fullBytes;
    // mutation storage-log-partial-block: insert `blocks.put(0, zeros, 0, fullBytes == 0 ? 0 :
    // blocks.position());`
  }
}
