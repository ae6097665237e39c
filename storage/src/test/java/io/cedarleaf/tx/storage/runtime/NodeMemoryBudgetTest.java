package io.cedarleaf.tx.storage.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeMemoryBudgetTest {
  private static final int SAVE_BYTES = 4 << 10;
  private static final List<Use> HEAP_USES =
      List.of(
          Use.REQUESTS,
          Use.HOME_CALLS,
          Use.PARTICIPANT_CALLS,
          Use.INTENTS,
          Use.HEAD_LOADS,
          Use.REPLICATION);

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

  @Test
  @DetectsMutation(name = "budget-sum", rule = "The shares of the heap have a bounded sum.")
  void boundsTheSumOfAllShares() {
    HEAP_USES.forEach(use -> chargeUntilRefused(use, SAVE_BYTES));

    assertThat(HEAP_USES.stream().mapToLong(budget::getUsedBytes).sum())
        .isBetween(500L << 20, 512L << 20);
  }

  @Test
  @DetectsMutation(name = "budget-guarantee", rule = "No share takes the guarantee of another.")
  void keepsTheGuaranteeOfEachShare() {
    budget.forceCharge(Use.REPLICATION, 256 << 20);
    HEAP_USES.reversed().forEach(use -> chargeUntilRefused(use, SAVE_BYTES));

    assertThat(budget.getUsedBytes(Use.REQUESTS)).isGreaterThan(127 << 20);
    assertThat(budget.getUsedBytes(Use.HOME_CALLS)).isGreaterThan(15 << 20);
    assertThat(HEAP_USES.stream().mapToLong(budget::getUsedBytes).sum()).isLessThan(513 << 20);
  }

  @Test
  void releasesTheReservationsOfAGroupOnce() {
    var group = new MemoryReservation.Group(budget);
    MemoryReservation reservation = group.createReservation(Use.COMMITS);
    assertThat(reservation.tryResize(1 << 20)).isTrue();
    reservation.changeUse(Use.WAITING_COMMITS);

    group.close();
    reservation.release();

    assertThat(reservation.tryResize(1)).isFalse();
    assertThat(EnumSet.allOf(Use.class)).allMatch(use -> budget.getUsedBytes(use) == 0);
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
