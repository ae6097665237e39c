package io.cedarleaf.tx.server.loop.messaging;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cedarleaf.tx.raft.memory.BufferViews;
import io.cedarleaf.tx.server.frame.ChunkHeader;
import io.cedarleaf.tx.server.frame.FrameLayout;
import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.context.RecordHandler;
import io.cedarleaf.tx.server.loop.context.RecordHandlers;
import io.cedarleaf.tx.server.proto.ChunkAcknowledgment;
import io.cedarleaf.tx.server.proto.LinkMessage;
import io.cedarleaf.tx.storage.runtime.MemoryReservation;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Joins the chunks that one loop receives, in any order. A record with a missing chunk is lost, and
 * so is one without room: any number of nodes may send one at the same moment.
 */
public final class ChunkAssembler implements LoopComponent, RecordHandler {

  private record Source(int nodeId, int loopIndex) {}

  private record FrameKey(Source source, long position, int sizeBytes) {}

  private static final class PartialFrame {
    final RangeSet<Integer> receivedOffsets = TreeRangeSet.create();
    final ByteBuf frame;
    final MemoryReservation reservation;
    long receivedNanos;

    PartialFrame(ByteBuf frame, MemoryReservation reservation) {
      this.reservation = reservation;
      this.frame = frame;
    }
  }

  private final LoopContext context;
  private final FrameBatcher frameBatcher;
  private final ByteBufAllocator allocator;
  private final Consumer<ByteBuf> frameConsumer;
  private final UnsafeBuffer chunkView = BufferViews.createView();
  private final Map<FrameKey, PartialFrame> partialFrames = new LinkedHashMap<>();

  /** The last frame of each source that had no room. Its later chunks must not take any. */
  private final Map<Source, FrameKey> droppedFrames = new HashMap<>();

  /** frameConsumer gets each complete frame, which is valid during the call. */
  public ChunkAssembler(
      LoopContext context,
      FrameBatcher frameBatcher,
      ByteBufAllocator allocator,
      Consumer<ByteBuf> frameConsumer) {
    this.context = context;
    this.frameBatcher = frameBatcher;
    this.allocator = allocator;
    this.frameConsumer = frameConsumer;
  }

  /** Returns whether a large record of kind from nodeId has arrived in part. */
  public boolean isReceiving(int nodeId, RecordKind kind) {
    return !partialFrames.isEmpty()
        && partialFrames.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getKey().source.nodeId == nodeId
                        && entry.getValue().receivedOffsets.contains(0)
                        && FrameLayout.startsWithKind(entry.getValue().frame, kind));
  }

  @Override
  public void registerHandlers(RecordHandlers handlers) {
    handlers.addHandler(RecordKind.CHUNK, this);
  }

  @Override
  public void checkRecord(FrameReader record) {
    ChunkHeader header = ChunkHeader.readHeader(record.getBody());
    checkArgument(
        header.loopIndex() >= 0 && header.frameBytes() <= FrameLayout.MAX_CHUNKED_FRAME_BYTES,
        "a chunk has the invalid header=%s",
        header);
    Objects.checkFromIndexSize(
        header.offset(), record.getBody().capacity() - ChunkHeader.SIZE_BYTES, header.frameBytes());
  }

  @Override
  public void handleRecord(FrameReader record) {
    ChunkHeader header = ChunkHeader.readHeader(record.getBody());
    int sizeBytes = record.getBody().capacity() - ChunkHeader.SIZE_BYTES;
    var source = new Source(record.getOriginNodeId(), header.loopIndex());
    acknowledgeChunk(source, header, sizeBytes);
    // mutation chunk-same-frame: replace `header.getFramePosition()` with `0`
    var key = new FrameKey(source, header.getFramePosition(), header.frameBytes());
    PartialFrame partial =
        partialFrames.containsKey(key) ? partialFrames.get(key) : startFrame(key);
    if (partial == null) {
      return;
    }
    partialFrames.put(key, partial);
    partial.receivedNanos = context.getTaskStartNanos();
    FrameLayout.wrapRange(chunkView, partial.frame, header.offset(), sizeBytes);
    chunkView.putBytes(0, record.getBody(), ChunkHeader.SIZE_BYTES, sizeBytes);
    BufferViews.clearView(chunkView);
    partial.receivedOffsets.add(Range.closedOpen(header.offset(), header.offset() + sizeBytes));
    // mutation chunk-complete: replace condition with `header.offset() + sizeBytes ==
    // key.sizeBytes`
    if (partial.receivedOffsets.encloses(Range.closedOpen(0, key.sizeBytes))) {
      frameConsumer.accept(partial.frame);
      removeFrame(key);
    }
  }

  private void acknowledgeChunk(Source source, ChunkHeader header, int sizeBytes) {
    var acknowledgment =
        ChunkAcknowledgment.newBuilder()
            .setPosition(header.position() + sizeBytes)
            .setSentNanos(header.sentNanos())
            .setLagNanos(frameBatcher.getChunkSender().getLagNanos());
    frameBatcher.sendMessage(
        source.nodeId,
        RecordKind.LINK,
        source.loopIndex,
        LinkMessage.newBuilder().setChunkAcknowledgment(acknowledgment).build());
  }

  /** Returns null if there is no room. */
  private @Nullable PartialFrame startFrame(FrameKey key) {
    if (key.equals(droppedFrames.get(key.source))) {
      return null;
    }
    var reservation = new MemoryReservation(context.getMemoryBudget(), Use.RECEIVED_FRAMES);
    // mutation memory-partial-frames: replace condition with `false`
    if (!reservation.tryResize(key.sizeBytes)) {
      context.countEvent(LoopEvent.LARGE_RECORD_DROPPED);
      droppedFrames.put(key.source, key);
      return null;
    }
    return new PartialFrame(
        allocator.buffer(key.sizeBytes).writerIndex(key.sizeBytes), reservation);
  }

  private void removeFrame(FrameKey key) {
    PartialFrame partial = requireNonNull(partialFrames.remove(key));
    partial.reservation.release();
    partial.frame.release();
  }

  @Override
  public void tick(long tickNumber) {
    if (!partialFrames.isEmpty()) {
      long oldestNanos = context.getTaskStartNanos() - ChunkSender.SILENCE_TIMEOUT_NANOS;
      Map<FrameKey, PartialFrame> expiredFrames =
          Maps.filterValues(partialFrames, partial -> partial.receivedNanos - oldestNanos < 0);
      List.copyOf(expiredFrames.keySet()).forEach(this::removeFrame);
    }
  }

  @Override
  public void close() {
    List.copyOf(partialFrames.keySet()).forEach(this::removeFrame);
  }
}
