package io.cedarleaf.tx.transaction.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkWorkQueueTest {
  private static final int TASK_BYTES = 64 << 10;

  private final BulkWorkQueue queue = new BulkWorkQueue(0);
  private int taskCount;

  @ParameterizedTest
  @CsvSource({
    "33, 1, true, 2000",
    "47, 1, true, 500",
    "64, 1, true, 250",
    "64, 1, false, 2000",
    "88, 2, false, 62",
    "100, 2, false, 31",
    "255, 40, false, 31"
  })
  @DetectsMutation(
      name = "feed-work-load",
      rule = "A loop does less work for feeds as its load rises, down to a minimum rate.")
  void workOfOneSecondFollowsTheLoad(
      int load, int turnMillis, boolean readsStore, int expectedTaskCount) {
    for (int count = 0; count < 3_000; count++) {
      queue.runTask(
          () -> {
            taskCount++;
            if (readsStore) {
              queue.recordStoreWork(TASK_BYTES);
            } else {
              queue.recordWork(TASK_BYTES);
            }
          });
    }

    for (long millis = turnMillis; millis <= 1_000; millis += turnMillis) {
      assertThat(queue.finishTurn(load, millis * 1_000_000)).isTrue();
    }

    assertThat(taskCount).isBetween(expectedTaskCount - 2, expectedTaskCount + 3);
  }
}
