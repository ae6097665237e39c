package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.proto.AbortReason.ABORT_REASON_SNAPSHOT_EXPIRED;
import static io.cedarleaf.tx.transaction.runtime.Timestamps.ORACLE_SPACING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.proto.MetadataState;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Only the snapshots from before an upgrade are exempt from the residue test. */
class ResidueStartTest extends Scenario {
  @Test
  void refusesForeignSnapshotFromBeforeNodeStart() {
    long earlierTimestamp = takeSnapshot() - Timestamps.toInterval(Duration.ofSeconds(5));

    startRangeCheck(earlierTimestamp - ORACLE_SPACING).awaitAbort(ABORT_REASON_SNAPSHOT_EXPIRED);
    submit(createRead(earlierTimestamp - ORACLE_SPACING, KEY))
        .awaitRefusal(RefusalCode.SNAPSHOT_EXPIRED);
    long commitTimestamp = startRangeCheck(earlierTimestamp).awaitCommit();
    assertThat(startRangeCheck(commitTimestamp).awaitCommit()).isGreaterThan(commitTimestamp);
  }

  @Test
  @DetectsMutation(
      name = "transaction-residue-start-upgrade",
      rule = "The snapshots of an earlier release may have any residue.")
  void acceptsEveryResidueUpToTheCeilingOfAnEarlierRelease() {
    long oldCeiling = upgradeOracle();
    restartOracle();

    for (int offset = 0; offset < Timestamps.RESIDUE_COUNT; offset++) {
      startRangeCheck(oldCeiling - offset * ORACLE_SPACING).awaitCommit();
    }
  }

  @Test
  @DetectsMutation(
      name = "transaction-residue-start-restart",
      rule = "The oracle checkpoints the timestamp from which timestamps have one residue.")
  void restartAfterUpgradeExemptsNoFurtherSnapshots() {
    long oldCeiling = upgradeOracle();
    restartOracle();

    startRangeCheck(oldCeiling + ORACLE_SPACING).awaitAbort(ABORT_REASON_SNAPSHOT_EXPIRED);
  }

  /** Restarts the oracle from a checkpoint of an earlier release, and returns its ceiling. */
  private long upgradeOracle() {
    long ceiling = takeSnapshot() + Timestamps.toInterval(Duration.ofSeconds(3));
    ByteString state =
        MetadataState.newBuilder().setTimestampCeiling(ceiling).build().toByteString();
    for (TestReplica replica : oracle.replicas) {
      replica.store.putStateRow(new StateRow(/* table= */ 0, ByteString.EMPTY, state));
    }
    restartOracle();
    return ceiling;
  }

  /** Returns after the next checkpoint. */
  private void restartOracle() {
    oracle.replicas.forEach(TestReplica::restoreCheckpoint);
    oracle.replaceLeader();
    cluster.advanceMillis(2_000);
  }

  private PendingResponse startRangeCheck(long snapshot) {
    return startCommit(HOME, checkRange(HOME_KEY.getPartition(), "", snapshot));
  }
}
