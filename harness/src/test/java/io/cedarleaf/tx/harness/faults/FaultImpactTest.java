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
