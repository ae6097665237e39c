package io.cedarleaf.tx.storage.wal;

import static io.cedarleaf.tx.storage.wal.LogFormat.FRAME_ALIGNMENT;
import static io.cedarleaf.tx.storage.wal.LogFormat.FRAME_HEADER_BYTES;

import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.proto.LogRecord;
import io.cedarleaf.tx.storage.wal.LogFormat.FrameHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the index from the segments, holding one frame in memory at a time.
 *
 * <p>The {@link LogEndFile} says which frames may have been acknowledged. An invalid one among them
 * is damage. The index learns of each damaged entry, and of each gap, whose records are unknown.
 *
 * <p>A log of format 3 or below has no such file. There, an invalid last frame counts as torn only
 * if it is readable, and has a sector of zeros.
 */
final class LogRecovery {
  private static final int SEARCH_BYTES = 1 << 20;
  private static final int SECTOR_BYTES = 512;
  private static final long UNKNOWN_SIZE = Long.MAX_VALUE;

  private final LogDirectory directory;
  private final SegmentFiles files;
  private final NewestSegmentMark mark;
  private final LogEndFile endFile;
  private final LogIndex index;
  private final RecordCodec codec = new RecordCodec();
  private final RecoveryReader reader;
  private final List<Segment> segments = new ArrayList<>();
  private final List<String> unusedNames = new ArrayList<>();
  private @Nullable LogEnd durableEnd;
  private boolean isEndUnreadable;
  private long oldestRequiredSequence;
  private @Nullable String firstProblem;

  LogRecovery(
      LogDirectory directory,
      SegmentFiles files,
      NewestSegmentMark mark,
      LogEndFile endFile,
      LogIndex index) {
    this.mark = mark;
    this.directory = directory;
    this.files = files;
    this.endFile = endFile;
    this.index = index;
    reader = new RecoveryReader(directory.getBlockBytes());
  }

  /**
   * Returns the segments, oldest first. The size of the last one excludes its torn tail. Writes
   * nothing.
   */
  List<Segment> recoverSegments() throws IOException {
    durableEnd = endFile.readEnd(reader, mark.getSequence());
    isEndUnreadable = durableEnd == null && hasFoundUnreadableBlocks();
    for (String name : directory.listFiles().stream().sorted().toList()) {
      if (name.endsWith(Segment.SPARE_SUFFIX) || isObsoleteSavedEnd(name)) {
        unusedNames.add(name);
      } else if (name.endsWith(Segment.SUFFIX)) {
        openSegment(name).ifPresent(segments::add);
      }
    }
    for (int position = 0; position < segments.size() - 1; position++) {
      recoverFullSegment(segments.get(position), segments.get(position + 1));
    }
    if (!segments.isEmpty()) {
      replayFrames(segments.getLast(), UNKNOWN_SIZE);
      if (isAtFirstFrame(segments.getLast()) && mayBeUnstarted(segments.getLast().sequence)) {
        Segment torn = segments.removeLast();
        discardFile(torn.getFile(), torn.getName());
      }
    }
    if (!segments.isEmpty()) {
      checkDurableEnd(segments.getLast());
      if (segments.getFirst().sequence > oldestRequiredSequence) {
        recordProblem(oldestRequiredSequence, "is missing");
        index.markMissingStart();
      }
    }
    // mutation repair-log-started-segment: replace condition with `0 > (segments.isEmpty() ? 0 :
    // segments.getLast().sequence)`
    if (getStartedSequence() > (segments.isEmpty() ? 0 : segments.getLast().sequence)) {
      recordProblem(getStartedSequence(), "is missing");
      index.markGap();
    }
    index.discardCopies();
    return List.copyOf(segments);
  }

  /** See {@link WriteAheadLog#endsBefore}. Call it in place of recoverSegments. */
  boolean endsBefore(LogEnd expectedEnd) throws IOException {
    LogEnd storedEnd = endFile.readEnd(reader, mark.getSequence());
    if (storedEnd != null && LogEnd.ORDER.compare(storedEnd, expectedEnd) >= 0) {
      return false;
    }
    // The end file may be older than the segments, and a log of format 3 has none.
    try {
      recoverSegments();
    } catch (CorruptLogException e) {
      return false;
    }
    if (segments.isEmpty() || (durableEnd == null && firstProblem != null)) {
      return false;
    }
    var recoveredEnd = new LogEnd(getLastSequence(), segments.getLast().sizeBytes);
    return LogEnd.ORDER.compare(recoveredEnd, expectedEnd) < 0;
  }

  /** See {@link WriteAheadLog#findOldFormatDamage}. Call it in place of recoverSegments. */
  Optional<String> findOldFormatDamage() throws IOException {
    List<Segment> recovered = recoverSegments();
    return recovered.isEmpty() || recovered.getLast().hasRecordHeaders()
        ? Optional.empty()
        : getFirstProblem();
  }

  boolean hasFoundUnreadableBlocks() {
    // mutation repair-log-deferred-loss: replace statement with `return false;`
    return reader.getUnreadableBlockCount() > 0;
  }

  /** Returns the sequence of the newest recovered or missing segment, or 0. */
  long getLastSequence() {
    return Math.max(getStartedSequence(), segments.isEmpty() ? 0 : segments.getLast().sequence);
  }

  /** Deletes the unused files, and makes the recovered state durable. Precedes the first frame. */
  void prepareDirectory() throws IOException {
    for (String name : unusedNames) {
      directory.deleteFile(name);
    }
    mark.deleteOlderNames();
    if (!segments.isEmpty()) {
      // After a crash of the process alone, the last frame may be in the page cache only.
      segments.getLast().getFile().sync();
    }
    directory.sync();
    if (isEndUnreadable && requiresEndFile()) {
      // mutation repair-log-saved-end: delete statement
      endFile.saveFile(segments.getLast().sequence);
    } else {
      endFile.restoreFile();
    }
    // The absence of a required file is evidence of a loss until the next segment records that.
    if (durableEnd == null && !requiresEndFile()) {
      endFile.storeEnd(getLastSequence(), segments.isEmpty() ? 0 : segments.getLast().sizeBytes);
    }
  }

  /** Describes the first damage that recoverSegments has found. */
  Optional<String> getFirstProblem() {
    return Optional.ofNullable(firstProblem);
  }

  private boolean isObsoleteSavedEnd(String name) throws IOException {
    return name.endsWith(LogEndFile.SAVED_SUFFIX)
        && Segment.parseSequence(name) < mark.getSequence()
        && !directory.hasFile(Segment.formatName(Segment.parseSequence(name), Segment.SUFFIX));
  }

  /**
   * Throws if only the blocks that were unreadable since previousUnreadableCount can tell where the
   * log ends. The next segment would otherwise record a size that cuts off acknowledged frames.
   */
  private void checkEndIsKnown(long sequence, long previousUnreadableCount) throws IOException {
    // mutation repair-log-unknown-end: replace `sequence >= mark.getSequence()` with `sequence < 0`
    if (durableEnd == null
        && sequence >= mark.getSequence()
        && reader.getUnreadableBlockCount() > previousUnreadableCount) {
      throw new CorruptLogException(
          ("log segment %s in %s is unreadable, and %s has no readable copy; the log is unchanged,"
                  + " so start again once the read errors have ended, or replace the disk")
              .formatted(Segment.formatName(sequence, Segment.SUFFIX), directory, LogEndFile.NAME));
    }
  }

  /**
   * Discards a file that was never started. In any other, no frame is valid without the header's
   * salt, so the whole segment becomes a gap.
   */
  private Optional<Segment> openSegment(String name) throws IOException {
    LogFile file = files.openFile(name);
    long sequence = Segment.parseSequence(name);
    Segment segment = null;
    long previousUnreadableCount = reader.getUnreadableBlockCount();
    if (file.getSize() >= LogFormat.SEGMENT_HEADER_BYTES) {
      ByteBuffer header = reader.readBytes(file, 0, LogFormat.SEGMENT_HEADER_BYTES);
      segment = decodeHeader(sequence, 0, header, LogFormat::decodeSegmentHeader);
    }
    if (segment == null || segment.sequence != sequence) {
      checkEndIsKnown(sequence, previousUnreadableCount);
      if (mayBeUnstarted(sequence)) {
        discardFile(file, name);
        return Optional.empty();
      }
      recordProblem(sequence, "has a damaged header");
      segment = new Segment(sequence, 0, UNKNOWN_SIZE);
    }
    segment.setFile(file);
    // mutation storage-segment-recovered-reuse: delete statement
    segment.recovered = true;
    return Optional.of(segment);
  }

  private void discardFile(LogFile file, String name) throws IOException {
    files.closeFile(file);
    unusedNames.add(name);
  }

  private <T> @Nullable T decodeHeader(
      long sequence, long position, ByteBuffer bytes, ByteCorrector.Decoder<T> decoder)
      throws IOException {
    T header = decoder.decodeBytes(bytes.duplicate());
    if (header == null) {
      header = ByteCorrector.correctByte(bytes, decoder);
      if (header != null) {
        recordProblem(sequence, "has a damaged header at position " + position);
      }
    }
    return header;
  }

  private void recoverFullSegment(Segment segment, Segment next) throws IOException {
    if (next.sequence == segment.sequence + 1) {
      replayFrames(segment, findExpectedBytes(segment, next));
    } else {
      replayFrames(segment, UNKNOWN_SIZE);
      recordProblem(segment.sequence + 1, "is missing");
      index.markGap();
    }
  }

  /** Removes the gap that checkDurableEnd has added, if the saved end proves that it is empty. */
  private long findExpectedBytes(Segment segment, Segment next) throws IOException {
    LogEnd savedEnd = endFile.readSavedEnd(reader, segment.sequence);
    var replayedEnd = new LogEnd(segment.sequence, next.previousSizeBytes - FRAME_ALIGNMENT);
    return savedEnd != null
            && next.previousSizeBytes != UNKNOWN_SIZE
            && LogEnd.ORDER.compare(savedEnd, replayedEnd) <= 0
        ? replayedEnd.sizeBytes()
        : next.previousSizeBytes;
  }

  /** Applies the frames below expectedBytes. If that is UNKNOWN_SIZE, the last one may be torn. */
  private void replayFrames(Segment segment, long expectedBytes) throws IOException {
    long end = Math.min(expectedBytes, segment.getFile().getSize());
    while (segment.sizeBytes + FRAME_HEADER_BYTES <= end) {
      long previousUnreadableCount = reader.getUnreadableBlockCount();
      if (!replayFrame(segment, end, expectedBytes == UNKNOWN_SIZE)) {
        long nextPosition = findNextFrame(segment, end);
        if (nextPosition < 0) {
          // mutation repair-unreadable-header: delete statement
          checkEndIsKnown(segment.sequence, previousUnreadableCount);
          break;
        }
        markGap(segment);
        segment.sizeBytes = nextPosition;
      }
    }
    if (isAtDurableFirstFrame(segment)
        || (expectedBytes != UNKNOWN_SIZE && segment.sizeBytes != expectedBytes)) {
      markGap(segment);
    }
  }

  /** Returns false if the frame at the segment's size is torn or has no usable header. */
  private boolean replayFrame(Segment segment, long end, boolean mayBeTorn) throws IOException {
    LogFile file = segment.getFile();
    long position = segment.sizeBytes;
    FrameHeader header =
        decodeHeader(
            segment.sequence,
            position,
            reader.readBytes(file, position, FRAME_HEADER_BYTES),
            bytes -> LogFormat.decodeFrameHeader(bytes, 0, segment, position));
    if (header == null) {
      return false;
    }
    long frameEnd = position + LogFormat.getFrameBytes(header.payloadBytes());
    // mutation repair-log-unacknowledged-frame: replace condition with `frameEnd > end || false`
    if (frameEnd > end || (mayBeTorn && isUnacknowledged(segment, frameEnd, end))) {
      return false;
    }
    long previousUnreadableCount = reader.getUnreadableBlockCount();
    ByteBuffer payload =
        reader.readBytes(file, position + FRAME_HEADER_BYTES, header.payloadBytes());
    // mutation repair-unreadable-payload: replace `reader.getUnreadableBlockCount() ==
    // previousUnreadableCount` with `true`
    // mutation repair-last-frame: replace `segment.requiresEndFile()` with `true`
    // mutation repair-log-unwritten-sector: replace `mayBeTorn` with `false`
    if (mayBeTorn
        && position >= findAcknowledgedBytes(segment)
        && reader.getUnreadableBlockCount() == previousUnreadableCount
        && !isAtDurableFirstFrame(segment)
        && !LogFormat.isPayloadIntact(payload, header, segment, position)
        && findNextFrame(segment, end) < 0
        // Without the required end file, checkDurableEnd reports a gap in place of this frame.
        && ((durableEnd == null && segment.requiresEndFile())
            || hasZeroSector(payload, position + FRAME_HEADER_BYTES))) {
      return false;
    }
    // Without salted headers, a valid record may be old content of a recycled file.
    if (segment.hasRecordHeaders()
        || LogFormat.isPayloadIntact(payload, header, segment, position)) {
      replayRecords(segment, payload);
    } else {
      markGap(segment);
    }
    oldestRequiredSequence = header.oldestSequence();
    segment.sizeBytes = frameEnd;
    return true;
  }

  private void replayRecords(Segment segment, ByteBuffer payload) throws IOException {
    for (int offset = 0; offset < payload.limit(); ) {
      long position = segment.sizeBytes + FRAME_HEADER_BYTES + offset;
      StoredRecord record = codec.decodeRecord(payload, offset, segment, position);
      if (record == null || record.integrity() != StoredRecord.Integrity.INTACT) {
        recordProblem(segment.sequence, "has a damaged record at position " + position);
      }
      if (record == null) {
        markGap(segment);
        return;
      }
      LogRecord content = record.content();
      if (!record.hasDamagedBody()) {
        index.applyRecord(content, segment, position, record.sizeBytes());
      } else if (content.hasEntry() || content.hasCopiedEntry()) {
        index.applyRecord(content, segment, position, /* sizeBytes= */ 0);
      } else {
        // mutation log-damaged-state-record: delete statement
        index.markGap(content.getGroup());
      }
      offset += record.sizeBytes();
    }
  }

  /** Returns whether a sector that starts within payload holds only zeros of it. */
  private static boolean hasZeroSector(ByteBuffer payload, long position) {
    var zeros = ByteBuffer.allocate(SECTOR_BYTES);
    for (int start = Math.floorMod(-position, SECTOR_BYTES);
        start < payload.limit();
        start += SECTOR_BYTES) {
      int length = Math.min(SECTOR_BYTES, payload.limit() - start);
      if (payload.slice(start, length).equals(zeros.limit(length))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the position of the first valid frame header after the segment's size, or -1. */
  private long findNextFrame(Segment segment, long end) throws IOException {
    for (long start = segment.sizeBytes + FRAME_ALIGNMENT; start < end; start += SEARCH_BYTES) {
      int length = (int) Math.min(SEARCH_BYTES + FRAME_HEADER_BYTES, end - start);
      ByteBuffer bytes = reader.readBytes(segment.getFile(), start, length);
      for (int offset = 0; offset + FRAME_HEADER_BYTES <= length; offset += FRAME_ALIGNMENT) {
        if (LogFormat.decodeFrameHeader(bytes, offset, segment, start + offset) != null) {
          return start + offset;
        }
      }
    }
    return -1;
  }

  /** The next segment records the size of last, so that each later start finds a gap too. */
  private void checkDurableEnd(Segment last) {
    LogEnd end = durableEnd;
    // mutation repair-log-end-missing: replace condition with `false`
    if (end == null && requiresEndFile()) {
      if (firstProblem == null) {
        firstProblem = "%s in %s is missing or damaged".formatted(LogEndFile.NAME, directory);
      }
      index.markGap();
      last.sizeBytes += FRAME_ALIGNMENT;
    } else if (end != null && end.sequence() == last.sequence && last.sizeBytes < end.sizeBytes()) {
      markGap(last);
      last.sizeBytes = end.sizeBytes();
    }
  }

  private boolean requiresEndFile() {
    return segments.stream().anyMatch(Segment::requiresEndFile);
  }

  /** Returns where the acknowledged frames of segment end, or -1 if that is unknown. */
  private long findAcknowledgedBytes(Segment segment) {
    LogEnd end = durableEnd;
    if (end == null || end.sequence() > segment.sequence) {
      return -1;
    }
    return end.sequence() == segment.sequence ? end.sizeBytes() : LogFormat.SEGMENT_HEADER_BYTES;
  }

  /**
   * Returns whether the frame at the segment's size was in flight when the process ended. Even if
   * it is valid, its sync may have failed and left it in the page cache only.
   */
  private boolean isUnacknowledged(Segment segment, long frameEnd, long end) throws IOException {
    if (segment.sizeBytes != findAcknowledgedBytes(segment)) {
      return false;
    }
    // A further frame proves that the end file is older than the segment.
    return frameEnd + FRAME_HEADER_BYTES > end
        || LogFormat.decodeFrameHeader(
                reader.readBytes(segment.getFile(), frameEnd, FRAME_HEADER_BYTES),
                0,
                segment,
                frameEnd)
            == null;
  }

  /** Returns the newest segment whose first frame is known to have been durable, or 0. */
  private long getStartedSequence() {
    // mutation repair-log-end-segment: replace statement with `return mark.getSequence();`
    return Math.max(mark.getSequence(), durableEnd == null ? 0 : durableEnd.sequence());
  }

  /** Returns whether the file of that segment may have been created, but never written. */
  private boolean mayBeUnstarted(long sequence) {
    // mutation repair-log-started-segment: replace statement with `return true;`
    return durableEnd == null ? mark.precedesSegment(sequence) : sequence > getStartedSequence();
  }

  private void markGap(Segment segment) {
    recordProblem(segment.sequence, "has a damaged frame at position " + segment.sizeBytes);
    index.markGap();
  }

  /** The first frame was durable before the mark named its segment, so it cannot be torn. */
  private boolean isAtDurableFirstFrame(Segment segment) {
    return isAtFirstFrame(segment) && !mayBeUnstarted(segment.sequence);
  }

  private static boolean isAtFirstFrame(Segment segment) {
    return segment.sizeBytes == LogFormat.SEGMENT_HEADER_BYTES;
  }

  private void recordProblem(long sequence, String problem) {
    if (firstProblem == null) {
      String name = Segment.formatName(sequence, Segment.SUFFIX);
      firstProblem = "log segment %s in %s %s".formatted(name, directory, problem);
    }
  }
}
