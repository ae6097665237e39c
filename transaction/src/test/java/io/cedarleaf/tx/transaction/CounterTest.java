package io.cedarleaf.tx.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.storage.ShardStore.Delta;
import java.util.List;
import org.junit.jupiter.api.Test;

class CounterTest {
  @Test
  void boundsDeltasWhileAnOldAddIsUnsettled() {
    var counter = new Counter(0, 0, List.of());
    int addCount = 3 * Counter.MAX_DELTA_COUNT;
    for (int index = 0; index < addCount; index++) {
      counter.addDelta(10 + index, 1);
    }
    counter.addDelta(5, 1_000_000);

    assertThat(counter.getDeltaCount()).isLessThanOrEqualTo(Counter.MAX_DELTA_COUNT);
    assertThat(counter.getTotalAt(addCount))
        .isEqualTo(new Delta(addCount, 1_000_000 + addCount - 9));
    assertThat(counter.getTotalAt(20)).isNull();
  }
}
