package io.cedarleaf.tx.raft.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BufferPoolTest {
  private final BufferPool pool = new BufferPool(/* poisonsMemory= */ true);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 256, 257, 256 << 10, (256 << 10) + 1})
  void returnsTheRequestedLength(int length) {
    pool.releaseBuffer(pool.acquireBuffer(length + 1));

    assertThat(pool.acquireBuffer(length).capacity()).isEqualTo(length);
  }

  @Test
  void rejectsOrPoisonsAReadAfterTheRelease() {
    UnsafeBuffer buffer = pool.acquireBuffer(100);
    var view = new UnsafeBuffer(buffer);
    pool.releaseBuffer(buffer);

    assertThatThrownBy(() -> buffer.getByte(0)).isInstanceOf(IndexOutOfBoundsException.class);
    assertThat(view.getByte(0)).isNotZero();
  }

  @Test
  @DetectsMutation(
      name = "memory-pool-bound",
      rule = "The free buffers of a pool have a bound in bytes.")
  void retainsAtMostItsBoundOverAllSizes() {
    List<UnsafeBuffer> buffers =
        Stream.iterate(1, length -> length < 16 << 20, length -> length * 3)
            .flatMap(length -> acquireBuffers(length, 1 + (4 << 20) / (length + 64)).stream())
            .toList();
    buffers.forEach(pool::releaseBuffer);

    assertThat(buffers.stream().mapToInt(buffer -> buffer.byteArray().length).sum())
        .isBetween(BufferPool.MAX_FREE_BYTES / 2, BufferPool.MAX_FREE_BYTES);
  }

  @Test
  void reusesOtherSizesAfterABurstOfOneSize() {
    acquireBuffers(100, 100_000).forEach(pool::releaseBuffer);
    List<UnsafeBuffer> buffers = acquireBuffers(200 << 10, 10);
    List<byte[]> arrays = buffers.stream().map(UnsafeBuffer::byteArray).toList();
    buffers.forEach(pool::releaseBuffer);

    assertThat(
            acquireBuffers(200 << 10, 10).stream()
                .map(UnsafeBuffer::byteArray)
                .filter(arrays::contains)
                .count())
        .isEqualTo(10);
  }

  private List<UnsafeBuffer> acquireBuffers(int length, int count) {
    return Stream.generate(() -> pool.acquireBuffer(length)).limit(count).toList();
  }
}
