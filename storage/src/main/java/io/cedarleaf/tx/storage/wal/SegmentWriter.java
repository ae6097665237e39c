package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.wal.LogDirectory.LogFile;
import java.io.IOException;

/** Writes frames to their segments' files. Used on the log's thread. */
final class SegmentWriter {
  private final SegmentAllocator allocator;

  SegmentWriter(SegmentAllocator allocator) {
    this.allocator = allocator;
  }

  /** Blocks until frame is durable. */
  void writeFrame(Frame frame) throws IOException {
    Segment segment = frame.getSegment();
    if (frame.getPosition() == LogFormat.SEGMENT_HEADER_BYTES) {
      segment.setFile(allocator.takeFile(segment.sequence));
      segment.allocatedBytes = segment.getFile().getSize();
      segment.getFile().write(0, LogFormat.encodeSegmentHeader(segment));
    }
    LogFile file = segment.getFile();
    file.write(frame.getPosition(), frame.encodeFrame(segment.allocatedBytes));
    file.sync();
    allocator.reportStarted(segment.sequence);
  }
}
