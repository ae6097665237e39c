package io.cedarleaf.tx.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.workload.proto.GeneratorResult;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RealTimeEvidenceTest {
  /** The first generator receives timestamp 20 at 1,000 ms. */
  @ParameterizedTest
  @CsvSource({"1200, 19, 100, 1", "1200, 20, 100, 0", "1099, 19, 100, 0", "1200, 19, 200, 0"})
  void reportsInversionOnlyBeyondClockTolerance(
      long sentMillis, long timestamp, long toleranceMillis, long expectedCount) {
    var violations = new Violations();
    RealTimeEvidence.verifyOrder(
        List.of(createResult(900, 1_000, 20), createResult(sentMillis, 2_000, timestamp)),
        Duration.ofMillis(toleranceMillis),
        violations);

    assertThat(violations.getCount()).isEqualTo(expectedCount);
  }

  private static GeneratorResult createResult(long sentMillis, long endedMillis, long timestamp) {
    var evidence = new RealTimeEvidence(new WallClock(0), 0);
    evidence.recordTimestamp(
        MILLISECONDS.toNanos(sentMillis), MILLISECONDS.toNanos(endedMillis), timestamp);
    return GeneratorResult.newBuilder().addAllTimestampBounds(evidence.getBounds()).build();
  }
}
