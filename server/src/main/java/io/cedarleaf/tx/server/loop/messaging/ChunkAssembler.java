package io.cedarleaf.tx.server.loop.messaging;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Joins the chunks that one loop receives. A record with a missing chunk is lost, and so is one
 * without room: any number of nodes may send one at the same moment.
 */
public final class ChunkAssembler implements LoopComponent, RecordHandler {

  private record Source(int nodeId, int loopIndex) {}

  /** The writer index of frame is the size that has arrived. */
  private static final class PartialFrame {
    final long position;
    final ByteBuf frame;
    final MemoryReservation reservation;
    long receivedNanos;

    PartialFrame(long position, ByteBuf frame, MemoryReservation reservation) {
      this.reservation = reservation;
      this.position = position;
      this.frame = frame;
    }
  }

  private final LoopContext context;
  private final FrameBatcher frameBatcher;
  private final ByteBufAllocator allocator;
  private final Consumer<ByteBuf> frameConsumer;
  private final UnsafeBuffer chunkView = BufferViews.createView();
  private final Map<Source, PartialFrame> framesBySource = new LinkedHashMap<>();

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
    return !framesBySource.isEmpty()
        && framesBySource.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getKey().nodeId == nodeId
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
    PartialFrame partial =
        header.offset() == 0 ? startFrame(source, header) : framesBySource.get(source);
    // mutation chunk-same-frame: delete `|| partial.position != header.getFramePosition()`
    // mutation chunk-order: delete `|| partial.frame.writerIndex() != header.offset()`
    if (partial == null
        || partial.position != header.getFramePosition()
        || partial.frame.writerIndex() != header.offset()
        || partial.frame.maxCapacity() != header.frameBytes()) {
      return;
    }
    partial.receivedNanos = context.getTaskStartNanos();
    FrameLayout.wrapRange(chunkView, partial.frame, header.offset(), sizeBytes);
    chunkView.putBytes(0, record.getBody(), ChunkHeader.SIZE_BYTES, sizeBytes);
    BufferViews.clearView(chunkView);
    if (partial.frame.writerIndex(header.offset() + sizeBytes).writerIndex()
        == header.frameBytes()) {
      frameConsumer.accept(partial.frame);
      removeFrame(source);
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
  private @Nullable PartialFrame startFrame(Source source, ChunkHeader header) {
    removeFrame(source);
    var reservation = new MemoryReservation(context.getMemoryBudget(), Use.RECEIVED_FRAMES);
    // mutation memory-partial-frames: replace condition with `false`
    if (!reservation.tryResize(header.frameBytes())) {
      context.countEvent(LoopEvent.LARGE_RECORD_DROPPED);
      return null;
    }
    var partial =
        new PartialFrame(
            header.getFramePosition(),
            allocator.buffer(header.frameBytes(), header.frameBytes()),
            reservation);
    framesBySource.put(source, partial);
    return partial;
  }

  private void removeFrame(Source source) {
    PartialFrame partial = framesBySource.remove(source);
    if (partial != null) {
      partial.reservation.release();
      partial.frame.release();
    }
  }

  @Override
  public void tick(long tickNumber) {
    if (!framesBySource.isEmpty()) {
      long oldestNanos = context.getTaskStartNanos() - ChunkSender.SILENCE_TIMEOUT_NANOS;
      Map<Source, PartialFrame> expiredFrames =
          Maps.filterValues(framesBySource, partial -> partial.receivedNanos - oldestNanos < 0);
      List.copyOf(expiredFrames.keySet()).forEach(this::removeFrame);
    }
  }

  @Override
  public void close() {
    List.copyOf(framesBySource.keySet()).forEach(this::removeFrame);
  }
}
