package io.cedarleaf.tx.transaction.intent;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.transaction.intent.Counter.Total;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CounterTest {
  @Test
  void boundsDeltasWhileAnOldAddIsUnsettled() {
    var counter = new Counter();
    int addCount = 3 * Counter.MAX_DELTA_COUNT;
    for (int index = 0; index < addCount; index++) {
      counter.addDelta(10 + index, 1);
    }
    counter.addDelta(5, 1_000_000);

    assertThat(counter.getUnfoldedCount()).isLessThanOrEqualTo(Counter.MAX_DELTA_COUNT);
    assertThat(counter.getTotalAt(addCount))
        .isEqualTo(new Total(addCount, 1_000_000 + addCount - 9));
    assertThat(counter.getTotalAt(20)).isNull();
  }

  @Test
  void answersReadsBelowRecentFold() {
    long second = Timestamps.toInterval(Duration.ofSeconds(1));
    var counter = new Counter();
    for (int index : new int[] {30, 1, 20, 21}) {
      counter.addDelta(index * second, index);
    }

    assertThat(counter.foldDeltas(25 * second, 2)).isEqualTo(new Total(21 * second, 42));
    assertThat(counter.getUnfoldedCount()).isEqualTo(1);
    assertThat(counter.getTotalAt(20 * second)).isEqualTo(new Total(20 * second, 21));
    assertThat(counter.getTotalAt(second - 1)).isNull();
    assertThat(counter.foldDeltas(30 * second, 2)).isNull();
  }
}
