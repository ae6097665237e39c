package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More unconditional puts of one key than its shard can commit within their timeout. */
class BlindWriterOverloadTest extends Scenario {
  private static final int WRITE_COUNT = 500;
  private static final int REPLICATION_MILLIS = 100;

  @Test
  @DetectsMutation(
      name = "queue-full-refusal",
      rule = "A writer that cannot get its turn in time is refused.")
  void refusesExcessWritesInsteadOfAbortingThem() {
    TestNode gateway = cluster.addGateway(OPTIONS);
    participant.holdCommits();
    List<PendingResponse> writes = new ArrayList<>();
    for (int count = 0; count < WRITE_COUNT; count++) {
      writes.add(submit(gateway, createCommit(createId(PARTICIPANT), put(KEY, NEW, ANY))));
    }
    for (int millis = 0; millis < 2 * Limits.DEFAULT_TIMEOUT_MILLIS; millis += REPLICATION_MILLIS) {
      cluster.advanceMillis(REPLICATION_MILLIS);
      participant.commitOnce();
    }

    List<Outcome> outcomes =
        writes.stream().map(write -> write.awaitResponse().getOutcome()).toList();
    assertThat(outcomes).map(Outcome::getStatus).contains(TransactionStatus.COMMITTED);
    long abortCount =
        outcomes.stream()
            .filter(outcome -> outcome.getReason() == AbortReason.ABORT_REASON_UNAVAILABLE)
            .count();
    assertThat(writes)
        .noneMatch(
            write ->
                write.awaitResponse().hasOutcome()
                    && write.awaitResponse().getOutcome().getStatus() == TransactionStatus.UNKNOWN);
    assertThat(abortCount).as("aborts as UNAVAILABLE").isLessThan(WRITE_COUNT / 20);
    assertThat(writes)
        .anyMatch(write -> write.awaitResponse().getRefusal().getContendedKey().equals(KEY));
  }
}
