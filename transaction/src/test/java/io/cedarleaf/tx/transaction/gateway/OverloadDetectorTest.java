package io.cedarleaf.tx.transaction.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A congested loop that finishes 100 requests in each period of 250 ms. */
class OverloadDetectorTest {
  private static final int CAPACITY = 100;

  private final OverloadDetector detector = new OverloadDetector();

  /** The arrival time of each waiting request. */
  private final Queue<Long> arrivalNanos = new ArrayDeque<>();

  private Duration permittedWait = Duration.ofSeconds(8);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"300, 8, 13", "150, 8, 53", "110, 8, 309", "110, 3, 109"})
  void shedsSoonerAtAHigherLoadOrAShorterTimeout(
      int arrivalCount, int permittedSeconds, int expectedPeriodCount) {
    permittedWait = Duration.ofSeconds(permittedSeconds);
    warmUp();
    assertThat(countPeriodsUntilOverload(arrivalCount, CAPACITY))
        .isBetween(expectedPeriodCount - 1, expectedPeriodCount + 1);
  }

  @Test
  @DetectsMutation(
      name = "flow-cold-loop",
      rule = "A loop's first congestion starts no shedding before a request has expired.")
  void waitsLongerInItsFirstCongestion() {
    assertThat(countPeriodsUntilOverload(3 * CAPACITY, CAPACITY)).isEqualTo(32);
  }

  @Test
  @DetectsMutation(
      name = "flow-backlog-after-stall",
      rule = "A backlog that clients move to a loop after a stall is no overload.")
  void acceptsAMovedBacklogButNoLastingOverload() {
    warmUp();
    runPeriod(/* arrivalCount= */ 20 * CAPACITY, CAPACITY);
    for (int count = 0; count < 40; count++) {
      assertThat(detector.getExcess()).isZero();
      runPeriod(CAPACITY, CAPACITY);
    }
    assertThat(countPeriodsUntilOverload(3 * CAPACITY, CAPACITY)).isLessThan(4);
  }

  @Test
  @DetectsMutation(
      name = "flow-lost-capacity",
      rule = "A loss of capacity starts no shedding until the backlog threatens the timeouts.")
  void waitsLongerForLostCapacityThanForExcessDemand() {
    warmUp();
    assertThat(countPeriodsUntilOverload(CAPACITY, /* finishedCount= */ 30)).isBetween(29, 34);
  }

  @Test
  void shedsAlthoughTheOverloadHasLoweredTheLoopsOwnRate() {
    warmUp();
    assertThat(countPeriodsUntilOverload(3 * CAPACITY, CAPACITY / 3)).isLessThan(11);
  }

  @Test
  @DetectsMutation(
      name = "flow-overload-end",
      rule = "The few refusals that a short queue causes do not prolong an overload.")
  void endsOnceMostOfTheExcessIsGone() {
    warmUp();
    countPeriodsUntilOverload(3 * CAPACITY, CAPACITY);
    arrivalNanos.clear();

    // Clients that shed load keep this ratio.
    runPeriodsWithRefusals(CAPACITY / 3);
    assertThat(detector.getExcess()).isPositive();
    runPeriodsWithRefusals(CAPACITY / 10);
    assertThat(detector.getExcess()).isZero();
  }

  private void warmUp() {
    for (int count = 0; count < 40; count++) {
      runPeriod(CAPACITY, CAPACITY);
    }
  }

  private void runPeriodsWithRefusals(int refusedCount) {
    for (int period = 0; period < 20; period++) {
      for (int count = 0; count < refusedCount; count++) {
        detector.recordWait(/* waitedNanos= */ 0, permittedWait.toNanos());
        detector.recordRefusal();
      }
      runPeriod(CAPACITY, CAPACITY);
    }
  }

  private int countPeriodsUntilOverload(int arrivalCount, int finishedCount) {
    int periodCount = 0;
    for (; detector.getExcess() == 0 && periodCount < 1_000; periodCount++) {
      runPeriod(arrivalCount, finishedCount);
    }
    return periodCount;
  }

  private void runPeriod(int arrivalCount, int finishedCount) {
    for (int count = 0; count < arrivalCount; count++) {
      arrivalNanos.add(nowNanos);
    }
    for (int count = 0; count < finishedCount; count++) {
      detector.recordWait(nowNanos - arrivalNanos.remove(), permittedWait.toNanos());
    }
    detector.recordCongestedRequest();
    detector.finishPeriod(finishedCount, arrivalNanos.size());
    nowNanos += CreditQueue.PERIOD_NANOS;
  }
}
