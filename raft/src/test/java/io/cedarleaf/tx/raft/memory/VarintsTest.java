package io.cedarleaf.tx.raft.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class VarintsTest {
  @Test
  void protobufDecodesValuesAtEveryLengthBoundary() throws IOException {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long value : new long[] {(1L << shift) - 1, 1L << shift, -1L << shift}) {
        byte[] bytes = new byte[11];
        int length = Varints.writeVarint(new UnsafeBuffer(bytes), 1, value) - 1;
        assertThat(length).isEqualTo(CodedOutputStream.computeUInt64SizeNoTag(value));
        assertThat(CodedInputStream.newInstance(bytes, 1, length).readUInt64()).isEqualTo(value);
      }
    }
  }
}
