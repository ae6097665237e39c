package io.cedarleaf.tx.server.loop.messaging;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.server.frame.ChunkHeader;
import io.cedarleaf.tx.server.frame.FrameLayout;
import io.cedarleaf.tx.server.frame.FrameWriter;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.loop.context.TickTimer;
import io.cedarleaf.tx.server.proto.LinkMessage;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.transaction.runtime.Urgency;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends the large records of one loop in chunks, so that smaller records overtake them. Each link
 * sends its large records in order, as fast as its {@link ChunkWindow} permits.
 *
 * <p>Chunks also leave at a minimum rate without acknowledgments. That recovers from lost ones. On
 * a link below that rate it also delays heartbeats, so such a node loses its leaderships.
 */
public final class ChunkSender implements LoopComponent {
  /** A record above this size is large. */
  static final int MAX_SMALL_BYTES = 256 << 10;

  /** Over all loops and links of a node. */
  // mutation chunk-minimum-rate: replace `5_000_000` with `0`
  private static final long MIN_BYTES_PER_SECOND = 5_000_000;

  private static final int LAG_DECAY_TICKS = 50;
  private static final long MAX_LINK_BYTES = 64 << 20;

  /** The records for a node that acknowledges nothing for this long are dropped. */
  static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** The reader index of frame is the first byte that has not been sent. */
  private record LargeRecord(RecordKind kind, int target, ByteBuf frame) {}

  private static final class LinkQueue {
    final int nodeId;
    final ChunkWindow window;
    final ArrayDeque<LargeRecord> records = new ArrayDeque<>();
    final MemoryReservation reservation;

    /** How far the link is behind its share of the minimum rate. */
    long overdueBytes;

    LinkQueue(int nodeId, ChunkWindow window, NodeMemoryBudget budget) {
      this.reservation = new MemoryReservation(budget, Use.SENT_FRAMES);
      this.nodeId = nodeId;
      this.window = window;
    }
  }

  private final LoopContext context;
  private final FrameBatcher frameBatcher;
  private final FrameWriter writer;
  private final UnsafeBuffer chunkView = BufferViews.createView();
  private final Int2ObjectHashMap<LinkQueue> queuesByNodeId = new Int2ObjectHashMap<>();

  /** The queues that have a record. */
  private final List<LinkQueue> activeQueues = new ArrayList<>();

  private IntConsumer raftListener = _ -> {};
  private long lagNanos;

  ChunkSender(LoopContext context, FrameBatcher frameBatcher, ByteBufAllocator allocator) {
    this.context = context;
    this.frameBatcher = frameBatcher;
    this.writer = new FrameWriter(allocator);
  }

  /** listener gets the group of each large Raft message that has been sent or dropped. */
  public void setRaftListener(IntConsumer listener) {
    raftListener = listener;
  }

  /** Returns whether a later record of kind for target would overtake one that waits for nodeId. */
  public boolean isSending(int nodeId, RecordKind kind, int target) {
    LinkQueue queue = activeQueues.isEmpty() ? null : queuesByNodeId.get(nodeId);
    return queue != null
        && queue.records.stream().anyMatch(each -> each.kind == kind && each.target == target);
  }

  /** Returns whether a large record of kind waits for nodeId. */
  public boolean isSending(int nodeId, RecordKind kind) {
    LinkQueue queue = queuesByNodeId.get(nodeId);
    return queue != null && queue.records.stream().anyMatch(each -> each.kind == kind);
  }

  /** Returns the longest recent delay of this loop's timer. */
  long getLagNanos() {
    return lagNanos;
  }

  /** See {@link FrameBatcher#reserveRecord}. A record without room is dropped. */
  MutableDirectBuffer reserveRecord(int nodeId, RecordKind kind, int target, int length) {
    writer.discardFrame();
    MutableDirectBuffer body = writer.reserveRecord(kind, target, length);
    LinkQueue queue = queuesByNodeId.computeIfAbsent(nodeId, this::createQueue);
    long queuedBytes = queue.reservation.getSizeBytes();
    // mutation bound-chunk-queues: replace condition with `false`
    if (queuedBytes >= MAX_LINK_BYTES
        || !queue.reservation.tryResize(queuedBytes + writer.getSizeBytes())) {
      context.countEvent(LoopEvent.LARGE_RECORD_DROPPED);
      return body;
    }
    if (queue.records.isEmpty()) {
      activeQueues.add(queue);
      // The last chunks of an earlier record may be lost, which is no reason to drop this one.
      if (queue.window.getSilenceNanos(context.getTaskStartNanos()) > SILENCE_TIMEOUT_NANOS / 2) {
        queue.window.forgetChunks();
      }
    }
    ByteBuf frame = writer.finishFrame(context.getNodeId(), FrameWriter.NO_INTERVAL);
    queue.records.add(new LargeRecord(kind, target, frame));
    return body;
  }

  private LinkQueue createQueue(int nodeId) {
    return new LinkQueue(
        nodeId,
        new ChunkWindow(context.getRandom().nextLong(), context.getTaskStartNanos()),
        context.getMemoryBudget());
  }

  /** Sends the chunks that are due, each in a frame of its own. */
  void sendChunks() {
    writer.discardFrame();
    // Links take turns, since they share the node's interface.
    for (boolean hasSent = !activeQueues.isEmpty(); hasSent; ) {
      hasSent = false;
      for (LinkQueue queue : activeQueues) {
        hasSent |= trySendChunk(queue);
      }
      activeQueues.removeIf(queue -> queue.records.isEmpty());
    }
  }

  private boolean trySendChunk(LinkQueue queue) {
    long nowNanos = context.getTaskStartNanos();
    LargeRecord record = queue.records.element();
    ByteBuf frame = record.frame;
    int sizeBytes =
        Math.min(
            queue.window.getNextChunkBytes(queue.overdueBytes, nowNanos), frame.readableBytes());
    if (sizeBytes == 0) {
      return false;
    }
    MutableDirectBuffer body =
        frameBatcher.reserveRecord(
            queue.nodeId,
            RecordKind.CHUNK,
            record.target,
            ChunkHeader.SIZE_BYTES + sizeBytes,
            Urgency.IMMEDIATE);
    new ChunkHeader(
            context.getIdentity().loopIndex(),
            queue.window.addChunk(sizeBytes, nowNanos),
            frame.readerIndex(),
            frame.writerIndex(),
            nowNanos)
        .writeHeader(body);
    FrameLayout.wrapRange(chunkView, frame, frame.readerIndex(), sizeBytes);
    body.putBytes(ChunkHeader.SIZE_BYTES, chunkView, 0, sizeBytes);
    BufferViews.clearView(chunkView);
    frameBatcher.sendFrameNow(queue.nodeId);
    queue.overdueBytes = Math.max(0, queue.overdueBytes - sizeBytes);
    if (!frame.skipBytes(sizeBytes).isReadable()) {
      removeRecord(queue);
    }
    return true;
  }

  private void removeRecord(LinkQueue queue) {
    LargeRecord record = queue.records.remove();
    queue.reservation.forceResize(queue.reservation.getSizeBytes() - record.frame.writerIndex());
    record.frame.release();
    if (record.kind == RecordKind.RAFT) {
      raftListener.accept(record.target);
    }
  }

  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addListener(
        RecordKind.LINK,
        LinkMessage.parser(),
        (originId, _, message) -> {
          LinkQueue queue = message.hasChunkAcknowledgment() ? queuesByNodeId.get(originId) : null;
          if (queue != null) {
            queue.window.acknowledgeChunk(
                message.getChunkAcknowledgment(),
                /* isLimited= */ !queue.records.isEmpty(),
                lagNanos,
                context.getTaskStartNanos());
          }
        });
  }

  @Override
  public void tick(long tickNumber) {
    lagNanos = Math.max(context.getTimer().getLagNanos(), lagNanos - lagNanos / LAG_DECAY_TICKS);
    for (LinkQueue queue : activeQueues) {
      long shareCount = (long) activeQueues.size() * context.getIdentity().loopCount();
      queue.overdueBytes +=
          MIN_BYTES_PER_SECOND * TickTimer.TICK_NANOS / SECONDS.toNanos(1) / shareCount;
      if (queue.window.getSilenceNanos(context.getTaskStartNanos()) > SILENCE_TIMEOUT_NANOS) {
        queue.window.forgetChunks();
        while (!queue.records.isEmpty()) {
          context.countEvent(LoopEvent.LARGE_RECORD_DROPPED);
          removeRecord(queue);
        }
      }
    }
    activeQueues.removeIf(queue -> queue.records.isEmpty());
  }

  @Override
  public void close() {
    writer.discardFrame();
    for (LinkQueue queue : activeQueues) {
      queue.records.forEach(record -> record.frame.release());
      queue.records.clear();
      queue.reservation.release();
    }
  }
}
