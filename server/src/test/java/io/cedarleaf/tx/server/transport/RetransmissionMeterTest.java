package io.cedarleaf.tx.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetransmissionMeterTest {
  private static final int MAX_SEGMENT_BYTES = 1_448;

  private final RetransmissionMeter meter = new RetransmissionMeter();
  private int retransmissionCount;

  @Test
  void keepsItsResultUntilEnoughHasBeenSentForAnother() {
    assertThat(sendFrames(50, 10, 3)).isFalse();
    assertThat(sendFrames(50, 10, 2)).isTrue();
    assertThat(sendFrames(50, 10, 0)).isTrue();
    assertThat(sendFrames(50, 10, 1)).isFalse();
  }

  @Test
  void countsEachSegmentOfALargeFrame() {
    assertThat(sendFrames(100, 10 * MAX_SEGMENT_BYTES, 5)).isFalse();
    assertThat(sendFrames(100, 10 * MAX_SEGMENT_BYTES, 50)).isTrue();
  }

  private boolean sendFrames(int frameCount, int sizeBytes, int lostCount) {
    for (int index = 0; index < frameCount; index++) {
      meter.countFrame(sizeBytes);
    }
    retransmissionCount += lostCount;
    return meter.pollLoss(retransmissionCount, MAX_SEGMENT_BYTES);
  }
}
