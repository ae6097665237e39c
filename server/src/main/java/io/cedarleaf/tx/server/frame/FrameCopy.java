package io.cedarleaf.tx.server.frame;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.MutableDirectBuffer;

/** An immutable copy of a frame, for the tools that inspect and disturb traffic. */
public record FrameCopy(int sourceNodeId, int intervalMicros, List<FrameRecord> records) {
  public static FrameCopy decodeFrame(ByteBuf frame) {
    var reader = new FrameReader();
    reader.wrapFrame(frame);
    List<FrameRecord> records = new ArrayList<>();
    while (reader.readRecord()) {
      byte[] body = new byte[reader.getBody().capacity()];
      reader.getBody().getBytes(0, body);
      RecordRoute route =
          reader.isRouted()
              ? new RecordRoute(
                  reader.getOriginNodeId(), reader.getDestinationNodeId(), reader.getRouteFlags())
              : null;
      records.add(
          new FrameRecord(
              reader.getKind(), reader.getTarget(), UnsafeByteOperations.unsafeWrap(body), route));
    }
    return new FrameCopy(reader.getSourceNodeId(), reader.getIntervalMicros(), records);
  }

  /** Requires a record. The caller must release the result. */
  public ByteBuf encodeFrame(ByteBufAllocator allocator) {
    var writer = new FrameWriter(allocator);
    for (FrameRecord record : records) {
      RecordRoute route = record.route();
      int length = record.body().size();
      MutableDirectBuffer body =
          route == null
              ? writer.reserveRecord(record.kind(), record.target(), length)
              : writer.reserveRoutedRecord(
                  record.kind(),
                  record.target(),
                  length,
                  route.originNodeId(),
                  route.destinationNodeId(),
                  route.flags());
      body.putBytes(0, record.body().toByteArray());
    }
    return writer.finishFrame(sourceNodeId, intervalMicros);
  }

  public FrameCopy filterRecords(Predicate<FrameRecord> filter) {
    return new FrameCopy(sourceNodeId, intervalMicros, records.stream().filter(filter).toList());
  }

  public int computeSizeBytes() {
    int sizeBytes = FrameLayout.HEADER_BYTES;
    for (FrameRecord record : records) {
      sizeBytes +=
          record.route() == null
              ? FrameLayout.RECORD_HEADER_BYTES
              : FrameLayout.ROUTED_HEADER_BYTES;
      sizeBytes += record.body().size();
    }
    return sizeBytes;
  }
}
