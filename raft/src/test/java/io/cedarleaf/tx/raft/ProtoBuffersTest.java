package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ProtoBuffersTest {
  @Test
  void writesLargeMessageOutsideHeapWithoutTemporaryCopy() {
    byte[] value = new byte[4 << 20];
    new Random(1).nextBytes(value);
    var message = BytesValue.of(ByteString.copyFrom(value));
    int offset = 7;
    int length = message.getSerializedSize();
    var buffer = new UnsafeBuffer(ByteBuffer.allocateDirect(offset + length));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    ProtoBuffers.writeMessage(message, buffer, offset);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(length / 4);
    assertThat(ProtoBuffers.parseMessage(BytesValue.parser(), buffer, offset, length))
        .isEqualTo(message);
  }
}
