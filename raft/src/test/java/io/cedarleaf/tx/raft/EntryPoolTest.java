package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.raft.sbe.EntryKind;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EntryPoolTest {
  private final EntryPool pool = new EntryPool(new BufferPool(/* poisonsMemory= */ true));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 256, 257, 256 << 10, (256 << 10) + 1})
  void copiesBodiesOfEverySize(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    LogEntry entry = pool.allocateEntry(1, 1, EntryKind.DATA, 0, new UnsafeBuffer(bytes));
    assertThat(entry.toProto().getData().toByteArray()).isEqualTo(bytes);
  }

  @Test
  void rejectsAReadAfterTheRelease() {
    LogEntry entry = allocateEntry(100);
    DirectBuffer body = entry.getBody();
    var view = new UnsafeBuffer(body);
    pool.releaseEntry(entry);

    assertThatThrownBy(() -> body.getByte(0)).isInstanceOf(IndexOutOfBoundsException.class);
    assertThat(view.getByte(0)).isNotZero();
  }

  @Test
  void reusesABoundedNumberOfEntries() {
    List<LogEntry> released = Stream.generate(() -> allocateEntry(1)).limit(2_000).toList();
    released.forEach(pool::releaseEntry);

    assertThat(Stream.generate(() -> allocateEntry(1)).limit(2_000).filter(released::contains))
        .hasSize(EntryPool.MAX_FREE_ENTRY_COUNT)
        .allMatch(entry -> entry.getBody().capacity() == 1);
  }

  @Test
  void detachesALargeBodyAtTheRelease() {
    LogEntry entry = allocateEntry(1 << 20);
    DirectBuffer body = entry.getBody();
    pool.releaseEntry(entry);

    assertThat(body.byteArray()).isEmpty();
  }

  private LogEntry allocateEntry(int length) {
    return pool.allocateEntry(1, 1, EntryKind.DATA, 0, new UnsafeBuffer(new byte[length]));
  }
}
