package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.proto.LogRecord;
import java.util.ArrayList;
import java.util.List;

/** Records that become durable together. The loop fills a frame, then hands it to the writer. */
final class Frame {
  final Segment segment;
  final long position;
  final List<LogRecord> records = new ArrayList<>();
  int payloadBytes;
  long oldestSequence;

  /** Starts a frame at the end of segment. */
  Frame(Segment segment) {
    this.segment = segment;
    this.position = segment.sizeBytes;
  }

  /** Returns the record's position in the segment. */
  long addRecord(LogRecord record) {
    long recordPosition = position + LogFormat.FRAME_HEADER_BYTES + payloadBytes;
    records.add(record);
    payloadBytes = Math.addExact(payloadBytes, LogFormat.getRecordBytes(record));
    return recordPosition;
  }

  void finishFrame(long oldestSequence) {
    this.oldestSequence = oldestSequence;
    segment.sizeBytes += LogFormat.getFrameBytes(payloadBytes);
  }
}
