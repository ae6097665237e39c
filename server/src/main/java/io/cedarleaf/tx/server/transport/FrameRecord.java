package io.cedarleaf.tx.server.transport;

import com.google.protobuf.ByteString;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** An immutable copy of one record of a frame, for the tools that inspect and disturb traffic. */
public record FrameRecord(RecordKind kind, int target, ByteString body) {

  public DirectBuffer copyBody() {
    return new UnsafeBuffer(body.toByteArray());
  }
}
