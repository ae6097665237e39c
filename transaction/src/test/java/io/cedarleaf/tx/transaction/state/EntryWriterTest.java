package io.cedarleaf.tx.transaction.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class EntryWriterTest {
  private static final int IDLE_CAPACITY_BYTES = 64 << 10;

  private final EntryWriter writer = new EntryWriter();

  @Test
  void reusesItsArrayWhileEachTickHasALargeEntry() {
    writeAndTakeEntry(200 << 10);
    byte[] firstArray = writer.buffer.byteArray();
    for (int tick = 0; tick < 20; tick++) {
      writer.trimCapacity();
      writeAndTakeEntry(200 << 10);
      assertThat(writer.buffer.byteArray()).isSameAs(firstArray);
    }
  }

  @Test
  void shrinksWithinSevenTicksAfterTheLastLargeEntry() {
    writeAndTakeEntry(300 << 10);
    for (int tick = 0; tick < 7; tick++) {
      writeAndTakeEntry(1 << 10);
      writer.trimCapacity();
    }
    assertThat(writer.buffer.capacity()).isEqualTo(IDLE_CAPACITY_BYTES);
  }

  @Test
  void shrinksInTheNextTickAfterAnEntryAboveTheBusyLimit() {
    writeAndTakeEntry(600 << 10);
    writer.trimCapacity();
    assertThat(writer.buffer.capacity()).isEqualTo(IDLE_CAPACITY_BYTES);
  }

  private void writeAndTakeEntry(int minSizeBytes) {
    while (writer.length < minSizeBytes) {
      writer.writeWatermark(/* shard= */ 0, /* logIndex= */ 1);
    }
    assertThat(writer.takeEntry().capacity()).isGreaterThanOrEqualTo(minSizeBytes);
  }
}
