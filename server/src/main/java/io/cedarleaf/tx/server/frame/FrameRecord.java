package io.cedarleaf.tx.server.frame;

import com.google.protobuf.ByteString;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** An immutable copy of one record of a frame, for the tools that inspect and disturb traffic. */
public record FrameRecord(
    RecordKind kind, int target, ByteString body, @Nullable RecordRoute route) {
  public FrameRecord(RecordKind kind, int target, ByteString body) {
    this(kind, target, body, null);
  }

  public DirectBuffer copyBody() {
    return new UnsafeBuffer(body.toByteArray());
  }
}
