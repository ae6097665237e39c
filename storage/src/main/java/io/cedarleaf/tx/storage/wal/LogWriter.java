package io.cedarleaf.tx.storage.wal;

import io.cedarleaf.tx.storage.proto.LogRecord;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.StorageEnvironment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.DirectBuffer;

/**
 * Collects changes in a frame, while the log's thread writes and syncs at most one earlier frame.
 * Applies each change to the index at once. Used on the loop.
 */
final class LogWriter {
  private final long segmentBytes;
  private final StorageEnvironment environment;
  private final LogIndex index;
  private final DeferredLosses deferredLosses;
  private final SegmentList segments;
  private final SegmentWriter segmentWriter;
  private final FileMaintainer maintainer;

  private final Runnable writeBatchTask;
  private final Runnable finishBatchTask = this::finishBatch;
  private final Queue<Runnable> syncCallbacks = new ArrayDeque<>();

  /** They are retired only after writingFrame, which may hold their entries' replacements. */
  private final Queue<Segment> unusedSegments = new ArrayDeque<>();

  /** Collects changes if isFrameOpen. */
  private Frame openFrame = new Frame();

  private Frame writingFrame = new Frame();
  private boolean isFrameOpen;

  /** How many of syncCallbacks the running batch completes. */
  private int batchCallbackCount;

  /** Whether a batch is being written. */
  private boolean syncing;

  private long syncCount;
  private int writingBytes;

  LogWriter(
      WriteAheadLog.Options options,
      StorageEnvironment environment,
      BackgroundTasks backgroundTasks,
      LogIndex index,
      DeferredLosses deferredLosses,
      SegmentList segments,
      SegmentWriter segmentWriter,
      FileMaintainer maintainer) {
    segmentBytes = options.segmentBytes();
    this.environment = environment;
    this.index = index;
    this.deferredLosses = deferredLosses;
    this.segments = segments;
    this.segmentWriter = segmentWriter;
    this.maintainer = maintainer;
    BackgroundTasks.Task write = () -> segmentWriter.writeFrame(writingFrame);
    Runnable acknowledge = () -> environment.executeAfterLogWrite(finishBatchTask);
    writeBatchTask = () -> backgroundTasks.runTask(write, acknowledge);
  }

  /** Blocks until the first segment of this process is durable. */
  void writeFirstSegment(long minSequence) throws IOException {
    startSegment(minSequence);
    closeFrame();
    segmentWriter.writeFrame(writingFrame);
    finishWrite();
  }

  void addRecord(LogRecord.Builder builder) {
    addRecord(builder.build());
  }

  void addRecord(LogRecord record) {
    Frame frame = getOpenFrame();
    long position = frame.getEndPosition();
    index.applyRecord(record, frame.getSegment(), position, frame.addRecord(record));
  }

  void addEntry(int group, long entryIndex, long term, int checksum, DirectBuffer data) {
    Frame frame = getOpenFrame();
    long position = frame.getEndPosition();
    int recordBytes = frame.addRecord(group, RecordType.DATA, entryIndex, term, checksum, data);
    index.applyEntry(
        group, entryIndex, term, frame.getSegment(), position, recordBytes, data.capacity());
  }

  /** Starts a new segment if the newest is closed, without waiting for the next change. */
  void replaceClosedSegment() {
    if (segments.getNewest().closed && !isFrameOpen) {
      startSegment(0);
      sync(() -> {});
    }
  }

  /** See {@link WriteAheadLog#sync}. */
  void sync(Runnable callback) {
    syncCallbacks.add(callback);
    if (!syncing) {
      startBatch();
    }
  }

  long getSyncCount() {
    return syncCount;
  }

  long getBacklogBytes() {
    return (long) writingBytes + (isFrameOpen ? openFrame.getPayloadBytes() : 0);
  }

  private Frame getOpenFrame() {
    if (!isFrameOpen) {
      Segment last = segments.getNewest();
      if (last.sizeBytes >= segmentBytes || last.closed) {
        startSegment(0);
      } else {
        startFrame();
      }
    }
    return openFrame;
  }

  private void startFrame() {
    isFrameOpen = true;
    openFrame.startFrame(segments.getNewest());
  }

  /** Opens the new segment's first frame, which carries forward all but the entries. */
  private void startSegment(long minSequence) {
    segments.addSegment(minSequence, /* salt= */ environment.getNowNanos());
    startFrame();
    for (int group : index.getGroups()) {
      if (!deferredLosses.isDeferred(group)) {
        index.forEachStateRecord(group, openFrame::addRecord);
      }
    }
  }

  private void startBatch() {
    syncing = true;
    batchCallbackCount = syncCallbacks.size();
    if (!isFrameOpen) {
      environment.execute(finishBatchTask);
      return;
    }
    segments.removeUnused(unusedSegments);
    closeFrame();
    syncCount++;
    environment.executeOnLogThread(writeBatchTask);
  }

  private void closeFrame() {
    Frame frame = openFrame;
    openFrame = writingFrame;
    writingFrame = frame;
    isFrameOpen = false;
    writingBytes = frame.getPayloadBytes();
    frame.finishFrame(segments.getOldest().sequence);
  }

  private void finishBatch() {
    finishWrite();
    for (int count = 0; count < batchCallbackCount; count++) {
      syncCallbacks.remove().run();
    }
    syncing = false;
    if (!syncCallbacks.isEmpty()) {
      startBatch();
    }
  }

  /** Follows the sync of writingFrame. Idempotent. */
  private void finishWrite() {
    Segment segment = writingFrame.getSegment();
    segment.durableBytes = segment.sizeBytes;
    maintainer.reportDurableFrame(segment, writingBytes);
    writingBytes = 0;
    writingFrame.releaseBuffer();
    while (!unusedSegments.isEmpty()) {
      maintainer.retireSegment(unusedSegments.remove());
    }
  }
}
