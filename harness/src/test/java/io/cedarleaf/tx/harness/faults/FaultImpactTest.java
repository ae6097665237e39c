package io.cedarleaf.tx.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.workload.history.Call;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FaultImpactTest {
  @Test
  void attributesGapsAndErrorsToEachFault() {
    List<Call> calls =
        List.of(
            createCommit(90, TransactionStatus.COMMITTED),
            createCommit(300, TransactionStatus.UNKNOWN),
            createCommit(890, TransactionStatus.COMMITTED),
            createCommit(990, TransactionStatus.COMMITTED),
            createCommit(1_040, TransactionStatus.COMMITTED),
            createCommit(9_000, TransactionStatus.COMMITTED));
    var injections = List.of(createInjection(Fault.KILL, 100), createInjection(Fault.PAUSE, 1_000));

    var summaries =
        FaultImpact.summarizeFaults(injections, calls::forEach, 1, Instant.ofEpochMilli(1_100));

    assertThat(summaries)
        .extracting(FaultImpact.Summary::longestGapMs, FaultImpact.Summary::errors)
        .containsExactly(tuple(800L, Map.of("UNKNOWN", 1L)), tuple(60L, Map.of()));
  }

  @Test
  void measuresTheRecoveryOfTheP99FromTheLatestStep() {
    // The event starts at second 5, and its fault ends at second 15.
    Map<Integer, Long> slowMillisBySecond = Map.of(5, 900L, 6, 20L, 17, 100L, 22, 900L);
    List<Call> calls = new ArrayList<>();
    for (int second = 0; second <= 22; second++) {
      Call call = createCommit(1_000L * second + 950, TransactionStatus.COMMITTED);
      long latencyNanos = slowMillisBySecond.getOrDefault(second, 10L) * 1_000_000;
      calls.add(
          new Call(
              call.endNanos() - latencyNanos, call.endNanos(), call.request(), call.response()));
    }
    var steps = List.of(Instant.ofEpochSecond(5), Instant.ofEpochSecond(15));
    var endTime = Instant.ofEpochSecond(22);

    assertThat(DrillResult.Latency.measure(calls::forEach, steps, endTime, Duration.ZERO))
        .isEqualTo(new DrillResult.Latency(10, 900, 3));
    assertThat(DrillResult.Latency.measure(calls::forEach, steps, endTime, Duration.ofMillis(80)))
        .isEqualTo(new DrillResult.Latency(10, 900, 1));
  }

  private static FaultImpact.Injection createInjection(Fault fault, long startMillis) {
    return new FaultImpact.Injection(
        fault, 0, Instant.ofEpochMilli(startMillis), Duration.ZERO, Duration.ZERO);
  }

  private static Call createCommit(long endMillis, TransactionStatus status) {
    return new Call(
        0,
        endMillis * 1_000_000,
        Request.newBuilder().setCommit(CommitRequest.getDefaultInstance()).build(),
        Response.newBuilder().setOutcome(Outcome.newBuilder().setStatus(status)).build());
  }
}
