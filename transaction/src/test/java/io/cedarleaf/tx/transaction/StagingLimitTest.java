package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.NO_SNAPSHOT;
import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.key;
import static io.cedarleaf.tx.api.proto.RefusalCode.OVERLOADED;
import static io.cedarleaf.tx.api.proto.TransactionStatus.NOT_FOUND;
import static io.cedarleaf.tx.api.proto.TransactionStatus.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.proto.Stage;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.state.StagingTable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard whose staged intents or OPEN records have reached their limit in bytes. */
class StagingLimitTest extends Scenario {
  private static final Duration FILLER_LIFETIME = Duration.ofSeconds(5);

  /** Stands for millions of steps, which would take long to stage. */
  private final StagedStep filler =
      StagedStep.newBuilder()
          .setKey(key(HOME_KEY.getPartition(), "k".repeat((int) StagingTable.MAX_SERIALIZED_BYTES)))
          .build();

  @Test
  @DetectsMutation(
      name = "memory-staged-intents",
      rule = "A shard refuses staged intents beyond its limit in bytes.")
  void shardWithTooManyIntentsRefusesTheWholeRequestUntilTheyExpire() {
    Step earlier = stage(0, add(KEY, 1));
    applyCommand(
        participant,
        Command.newBuilder()
            .setStage(
                Stage.newBuilder()
                    .setId(createId(OTHER))
                    .setDeadline(computeFillerDeadline())
                    .setConditionSnapshot(NO_SNAPSHOT)
                    .setStep(filler)));

    startStage(1, List.of(add(OTHER_KEY, 10), add(KEY, 10))).awaitRefusal(OVERLOADED);
    assertThat(startInspect().awaitOutcome(OPEN).getStagedStepsCount()).isOne();
    Step onOtherShard = stage(1, add(OTHER_KEY, 2));
    commit(HOME, add(KEY, 100));

    cluster.advanceMillis(2 * FILLER_LIFETIME.toMillis());
    startCommit(id, earlier, onOtherShard, stage(2, add(KEY, 3))).awaitCommit();
    assertThat(read(KEY).getCounter()).isEqualTo(104);
    assertThat(read(OTHER_KEY).getCounter()).isEqualTo(2);
    assertDrained();
  }

  @Test
  void homeWithTooManyListedStepsRefusesRequestsUntilTheyExpire() {
    applyCommand(
        home,
        Command.newBuilder()
            .setOpen(
                OpenRecord.newBuilder()
                    .setId(createId(HOME))
                    .setDeadline(computeFillerDeadline())
                    .setConditionSnapshot(NO_SNAPSHOT)
                    .addSteps(filler)));

    startStage(0, add(KEY, 10), 0).awaitRefusal(OVERLOADED);
    startInspect().awaitOutcome(NOT_FOUND);
    assertThat(participant.getLeader().getStatus().getStagedIntentCount()).isZero();

    cluster.advanceMillis(2 * FILLER_LIFETIME.toMillis());
    startCommit(id, stage(0, add(KEY, 1))).awaitCommit();
    assertThat(read(KEY).getCounter()).isOne();
    assertDrained();
  }

  private long computeFillerDeadline() {
    return takeSnapshot() + Timestamps.toInterval(FILLER_LIFETIME);
  }

  private void applyCommand(TestGroup group, Command.Builder command) {
    group.getLeader().uncommittedEntries.add(encodePreviousEntry(command));
    cluster.runUntilIdle();
  }
}
