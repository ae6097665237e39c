package io.cedarleaf.tx.storage.wal;

import static io.cedarleaf.tx.storage.wal.LogFormat.FRAME_ALIGNMENT;
import static io.cedarleaf.tx.storage.wal.LogFormat.FRAME_HEADER_BYTES;

import io.cedarleaf.tx.storage.proto.LogRecord;
import io.cedarleaf.tx.storage.wal.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.wal.LogFormat.FrameHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Rebuilds the index from the segments, holding one frame in memory at a time.
 *
 * <p>A frame is written only after the previous one is durable, so only the last frame can be torn.
 * An invalid frame that is followed by a valid frame header or by a segment is corruption.
 */
final class LogRecovery {
  private static final int SEARCH_BYTES = 1 << 20;

  private final LogDirectory directory;
  private final SegmentFiles files;
  private final LogIndex index;
  private long oldestRequiredSequence;

  LogRecovery(LogDirectory directory, SegmentFiles files, LogIndex index) {
    this.directory = directory;
    this.files = files;
    this.index = index;
  }

  /** Returns the segments, oldest first. The size of the last one excludes its torn tail. */
  List<Segment> recoverSegments() throws IOException {
    var segments = new ArrayList<Segment>();
    for (String name : directory.listFiles().stream().sorted().toList()) {
      if (name.endsWith(Segment.SPARE_SUFFIX)) {
        directory.deleteFile(name);
      } else if (name.endsWith(Segment.SUFFIX)) {
        segments.add(openSegment(name));
      }
    }
    for (int position = 0; position < segments.size() - 1; position++) {
      Segment segment = segments.get(position);
      Segment next = segments.get(position + 1);
      if (next.sequence != segment.sequence + 1) {
        throw createError(Segment.formatName(segment.sequence + 1, Segment.SUFFIX), "is missing");
      }
      if (replayFrames(segment, next.previousSizeBytes) != next.previousSizeBytes) {
        throw createFrameError(segment);
      }
    }
    if (!segments.isEmpty()) {
      recoverLastSegment(segments.getLast());
      if (segments.getFirst().sequence > oldestRequiredSequence) {
        throw createError(Segment.formatName(oldestRequiredSequence, Segment.SUFFIX), "is missing");
      }
    }
    directory.sync();
    return segments;
  }

  private Segment openSegment(String name) throws IOException {
    LogFile file = files.openFile(name);
    Segment segment =
        file.getSize() < LogFormat.SEGMENT_HEADER_BYTES
            ? null
            : LogFormat.decodeSegmentHeader(readBytes(file, 0, LogFormat.SEGMENT_HEADER_BYTES));
    if (segment == null || !segment.getName().equals(name)) {
      throw createError(name, "has a damaged header");
    }
    segment.setFile(file);
    return segment;
  }

  private void recoverLastSegment(Segment segment) throws IOException {
    // The first frame was durable before the file got its name, so it cannot be torn.
    if (replayFrames(segment, Long.MAX_VALUE) == LogFormat.SEGMENT_HEADER_BYTES
        || hasLaterFrame(segment)) {
      throw createFrameError(segment);
    }
    // After a crash of the process alone, the last frame may be in the page cache only.
    segment.getFile().sync();
  }

  /** Applies frames until limit or the first invalid one, and returns where they end. */
  private long replayFrames(Segment segment, long limit) throws IOException {
    LogFile file = segment.getFile();
    long end = Math.min(limit, file.getSize());
    while (segment.sizeBytes + FRAME_HEADER_BYTES <= end) {
      long position = segment.sizeBytes;
      ByteBuffer headerBytes = readBytes(file, position, FRAME_HEADER_BYTES);
      FrameHeader header = LogFormat.decodeFrameHeader(headerBytes, 0, segment, position);
      if (header == null || position + LogFormat.getFrameBytes(header.payloadBytes()) > end) {
        break;
      }
      ByteBuffer payload = readBytes(file, position + FRAME_HEADER_BYTES, header.payloadBytes());
      if (LogFormat.computeChecksum(payload) != header.payloadChecksum()) {
        break;
      }
      while (payload.hasRemaining()) {
        long recordPosition = position + FRAME_HEADER_BYTES + payload.position();
        LogRecord record = LogFormat.decodeRecord(payload);
        if (record == null) {
          throw createFrameError(segment);
        }
        index.applyRecord(record, segment, recordPosition);
      }
      oldestRequiredSequence = header.oldestSequence();
      segment.sizeBytes += LogFormat.getFrameBytes(header.payloadBytes());
    }
    return segment.sizeBytes;
  }

  private static boolean hasLaterFrame(Segment segment) throws IOException {
    long fileBytes = segment.getFile().getSize();
    for (long start = segment.sizeBytes + FRAME_ALIGNMENT;
        start < fileBytes;
        start += SEARCH_BYTES) {
      int length = (int) Math.min(SEARCH_BYTES + FRAME_HEADER_BYTES, fileBytes - start);
      ByteBuffer bytes = readBytes(segment.getFile(), start, length);
      for (int offset = 0; offset + FRAME_HEADER_BYTES <= length; offset += FRAME_ALIGNMENT) {
        if (LogFormat.decodeFrameHeader(bytes, offset, segment, start + offset) != null) {
          return true;
        }
      }
    }
    return false;
  }

  static ByteBuffer readBytes(LogFile file, long position, int length) throws IOException {
    var buffer = ByteBuffer.allocate(length);
    file.read(position, buffer);
    return buffer.flip();
  }

  private CorruptLogException createFrameError(Segment segment) {
    return createError(segment.getName(), "has a damaged frame at position " + segment.sizeBytes);
  }

  private CorruptLogException createError(String name, String problem) {
    return new CorruptLogException("log segment %s in %s %s".formatted(name, directory, problem));
  }
}
