package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import org.junit.jupiter.api.Test;

/** A gateway on the home leader's loop shares a commit's pooled buffer with the coordinator. */
final class SharedCommitTest extends Scenario {
  @Test
  void commitsItsOwnStepsAfterItsGatewayHasTimedOut() {
    TestNode gateway = home.getLeader().node;
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse first =
        submit(
            gateway,
            createCommit(id, put(HOME_KEY, NEW, Versions.ANY), put(KEY, NEW, Versions.ANY)));
    // This duplicate waits for the first commit, and its gateway releases its steps meanwhile.
    submit(
            gateway,
            createCommit(id, put(HOME_KEY, NEW, Versions.ANY), put(KEY, NEW, Versions.ANY))
                .setTimeoutMillis(20))
        .awaitOutcome(TransactionStatus.UNKNOWN);
    submit(
            gateway,
            createCommit(
                createId(HOME),
                put(createKey(HOME, "new"), OLD, Versions.ANY),
                put(OTHER_KEY, OLD, Versions.ANY)))
        .awaitCommit();

    replies.release();

    first.awaitCommit();
    assertThat(read(HOME_KEY).getValue()).isEqualTo(NEW);
  }
}
