package io.cedarleaf.tx.storage.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeMemoryBudgetTest {
  private static final int SAVE_BYTES = 4 << 10;

  private final NodeMemoryBudget budget = NodeMemoryBudget.createForProcess(1L << 30, 4L << 30);

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 4 << 20, Limits.MAX_MESSAGE_BYTES})
  @DetectsMutation(
      name = "budget-headroom",
      rule = "A large holder leaves room in the memory budget for small ones.")
  void leavesRoomForSavesWhenLargeRequestsAreRefused(int requestBytes) {
    assertThat(chargeUntilRefused(Use.REQUESTS, budget.estimateCharge(requestBytes))).isPositive();

    assertThat(chargeUntilRefused(Use.REQUESTS, SAVE_BYTES)).isGreaterThan(3_000);
    assertThat(budget.getUsedBytes(Use.REQUESTS)).isLessThanOrEqualTo((1L << 30) / 3);
    assertThat(budget.getRefusalCount()).isEqualTo(2);
  }

  @Test
  void sharesOneLimitAmongAllUses() {
    int responseCount = chargeUntilRefused(Use.RESPONSES, 8 << 20);
    assertThat(chargeUntilRefused(Use.LOADS, 8 << 20)).isZero();

    budget.release(Use.RESPONSES, budget.getUsedBytes(Use.RESPONSES));
    assertThat(chargeUntilRefused(Use.LOADS, 8 << 20)).isEqualTo(responseCount);
  }

  @Test
  void limitsPausedInputToItsShare() {
    chargeUntilRefused(Use.PAUSED_INPUT, SAVE_BYTES);

    assertThat(budget.getLimitBytes() / 5 - budget.getUsedBytes(Use.PAUSED_INPUT))
        .isBetween(0L, SAVE_BYTES - 1L);
  }

  @Test
  void grantsRequestLoadAndResponseOfLargestSizeOnSmallHeap() {
    var small = NodeMemoryBudget.createForProcess(256 << 20, 256 << 20);
    long chargeBytes = small.estimateCharge(Limits.MAX_MESSAGE_BYTES);

    assertThat(List.of(Use.REQUESTS, Use.LOADS, Use.RESPONSES))
        .allMatch(use -> small.tryCharge(use, chargeBytes, chargeBytes));
  }

  /** Returns the number of granted charges. */
  private int chargeUntilRefused(Use use, long sizeBytes) {
    int count = 0;
    while (count < 1_000_000 && budget.tryCharge(use, sizeBytes, sizeBytes)) {
      count++;
    }
    return count;
  }
}
