package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.proto.RefusalCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import org.junit.jupiter.api.Test;

/** The home shard of a primary that is fenced for a switchover. */
class SwitchoverFenceTest extends Scenario {
  @Test
  @DetectsMutation(name = "standby-fence-commit", rule = "A fenced shard starts no commit.")
  @DetectsMutation(name = "standby-fence-abort", rule = "A fenced shard aborts no transaction.")
  @DetectsMutation(name = "standby-fence-read", rule = "A fenced shard serves no read.")
  void decidesNothingUntilUnfenced() {
    raiseFenceEpoch(1);
    home.replaceLeader();

    startCommit(id, add(HOME_KEY, 1)).awaitRefusal(UNAVAILABLE);
    startGetStatus().awaitRefusal(UNAVAILABLE);
    startAbort().awaitRefusal(UNAVAILABLE);
    startStage(0, add(HOME_KEY, 1), 60).awaitRefusal(UNAVAILABLE);
    startRead(HOME_KEY).awaitRefusal(UNAVAILABLE);
    raiseFenceEpoch(2);
    startCommit(id, add(HOME_KEY, 1)).awaitCommit();
  }

  @Test
  void returnsEarlierOutcomes() {
    long timestamp = startCommit(id, add(HOME_KEY, 1)).awaitCommit();
    raiseFenceEpoch(1);

    assertThat(startCommit(id, add(HOME_KEY, 1)).awaitCommit()).isEqualTo(timestamp);
    assertThat(startGetStatus().awaitCommit()).isEqualTo(timestamp);
  }

  @Test
  @DetectsMutation(
      name = "standby-fence-new-leader",
      rule = "A fence ends the commits that are running.")
  void runningCommitGetsNoRecordAndReleasesItsIntents() {
    Filter replies = holdValidatedReplies(PARTICIPANT);
    PendingResponse write = startCommit(id, add(KEY, 1));
    raiseFenceEpoch(1);
    replies.release();

    write.awaitOutcome(TransactionStatus.UNKNOWN);
    assertThat(read(KEY).getCounter()).isZero();
    raiseFenceEpoch(2);
    assertDrained();
  }

  @Test
  @DetectsMutation(
      name = "standby-fence-epoch",
      rule = "A delayed request does not undo a later fence.")
  void delayedUnfenceHasNoEffect() {
    raiseFenceEpoch(3);
    raiseFenceEpoch(2);

    startCommit(id, add(HOME_KEY, 1)).awaitRefusal(UNAVAILABLE);
  }

  private void raiseFenceEpoch(long epoch) {
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setRaiseFenceEpoch(epoch));
  }
}
