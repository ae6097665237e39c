package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.StoredOutcome;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The conflicts and the message of an abort name keys, so they are erased after an hour. */
class AbortDetailsTest extends Scenario {
  private static final Step STALE_PUT = put(KEY, NEW, Versions.ABSENT);

  @Test
  @DetectsMutation(
      name = "deletion-abort-details",
      rule = "The conflicts and the message of an abort are erased after an hour.")
  void keyNamesAreErasedAndTheOutcomeStays() {
    commit(HOME, put(KEY, OLD, Versions.ABSENT));
    cluster.advanceMillis(Duration.ofMinutes(2).toMillis());
    Outcome conflict = startCommit(id, STALE_PUT).awaitAbort(AbortReason.ABORT_REASON_CONFLICT);
    startCommit(HOME, add(KEY, 1)).awaitAbort(AbortReason.ABORT_REASON_WRONG_KIND);
    cluster.advanceMillis(Duration.ofMinutes(58).toMillis());
    assertThat(startGetStatus().awaitAbort(conflict.getReason())).isEqualTo(conflict);

    home.replicas.get(1).writeCheckpoint();
    home.replicas.get(1).restoreCheckpoint();
    home.replaceLeader();
    cluster.advanceMillis(Duration.ofMinutes(4).toMillis());

    assertNoOutcomeNamesTheKey(3);
    assertThat(startCommit(id, STALE_PUT).awaitAbort(conflict.getReason()))
        .isEqualTo(conflict.toBuilder().clearConflicts().build());
    startCommit(id, add(OTHER_KEY, 1)).awaitRefusal(RefusalCode.ID_REUSED);
  }

  @Test
  @DetectsMutation(
      name = "deletion-restored-abort-details",
      rule = "The details of restored aborts are erased too.")
  void keyNamesFromABackupAreErased() {
    var page = BackupPage.newBuilder();
    var abort =
        Outcome.newBuilder()
            .setStatus(TransactionStatus.ABORTED)
            .setReason(AbortReason.ABORT_REASON_CONFLICT)
            .addConflicts(Conflict.newBuilder().setKey(KEY));
    for (int index = 0; index < 3_000; index++) {
      page.addOutcomes(StoredOutcome.newBuilder().setId(createId(HOME)).setAbort(abort));
    }
    cluster.advanceMillis(Duration.ofMinutes(2).toMillis());
    runRestoreStep(RestoreRequest.newBuilder().setBeginSnapshot(1));
    runRestoreStep(RestoreRequest.newBuilder().setLoad(page));
    var describe = MaintenanceRequest.newBuilder().setDescribe(true);
    startMaintenance(HOME, describe).awaitResponse(); // Makes the oracle change its residue.
    cluster.advanceMillis(50);
    long oracleTimestamp = runMaintenance(HOME, describe).getOracleTimestamp();
    runRestoreStep(
        RestoreRequest.newBuilder()
            .setFinish(RestoreFinish.newBuilder().setHorizon(oracleTimestamp)));

    cluster.advanceMillis(Duration.ofMinutes(63).toMillis());

    assertNoOutcomeNamesTheKey(3_000);
  }

  private void runRestoreStep(RestoreRequest.Builder step) {
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setRestore(step.setBackupId("backup")));
  }

  private void assertNoOutcomeNamesTheKey(int outcomeCount) {
    for (TestReplica replica : home.replicas) {
      List<StoredOutcome> outcomes = new ArrayList<>();
      replica.store.readOutcomePage(
          ByteString.EMPTY, 1 << 20, page -> outcomes.addAll(page.getOutcomesList()));
      cluster.advanceMillis(50);
      assertThat(outcomes)
          .hasSize(outcomeCount)
          .noneMatch(outcome -> outcome.toString().contains(KEY.getPartition()));
    }
  }
}
