package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commit timestamp of a delete as its key's version. */
class DeleteVersionTest extends Scenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsUntilNextWrite(boolean invalidatesHeads) {
    cluster.invalidatesHeads = invalidatesHeads;
    Version written = ofTimestamp(commit(HOME, put(KEY, OLD, ABSENT)));
    Version deleted = ofTimestamp(commit(HOME, delete(KEY, written)));

    startCommit(HOME, put(KEY, NEW, written)).awaitConflict();
    startCommit(HOME, put(OTHER_KEY, NEW, deleted)).awaitConflict();
    commit(HOME, put(KEY, NEW, deleted));
    commit(HOME, delete(KEY, ANY));
    startCommit(HOME, put(KEY, NEW, deleted)).awaitConflict();
  }

  @Test
  void holdsAfterTombstoneIsCollected() {
    commit(HOME, put(KEY, OLD, ABSENT));
    Version deleted = ofTimestamp(commit(HOME, delete(KEY, ANY)));
    cluster.advanceMillis(60_000);
    participant.getLeader().store.invalidateHeads();

    Outcome outcome = startCommit(HOME, put(KEY, NEW, deleted)).awaitResponse().getOutcome();

    KnownBug.expectFailure(
        "W35",
        "ABORT_REASON_CONFLICT",
        () ->
            assertThat(outcome.getStatus())
                .as("%s", outcome)
                .isEqualTo(TransactionStatus.COMMITTED));
  }
}
