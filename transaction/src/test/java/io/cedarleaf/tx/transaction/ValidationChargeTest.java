package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A participant charges the staged values that it loads for a home on another node. */
class ValidationChargeTest extends Scenario {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[1 << 20]);

  private final NodeMemoryBudget budget = participant.getLeader().node.getMemoryBudget();

  @Test
  @DetectsMutation(
      name = "memory-validation-load",
      rule = "A participant charges the staged values that it loads for another node.")
  void refusesALoadAboveTheBudgetAndLeavesTheTransactionOpen() {
    Step reference = stage(0, put(KEY, VALUE, ANY));
    budget.forceCharge(Use.REQUESTS, budget.getLimitBytes());
    // With the key's head in the index, the validation does not wait after its load.
    commit(PARTICIPANT, put(KEY, OLD, ANY));

    startCommit(id, reference).awaitRefusal(RefusalCode.OVERLOADED);

    budget.release(Use.REQUESTS, budget.getLimitBytes());
    startCommit(id, reference).awaitCommit();
    assertThat(read(KEY).getValue()).isEqualTo(VALUE);
  }

  @Test
  @DetectsMutation(
      name = "memory-validation-wait",
      rule = "A waiting validation charges its staged values.")
  void refusesAWaitAboveTheBudgetWithStepsThatNeedNoLoad() {
    Step[] references =
        IntStream.range(0, 8)
            .mapToObj(index -> stage(index, put(KEY, VALUE.substring(0, 4_000 + index), ANY)))
            .toArray(Step[]::new);
    budget.forceCharge(Use.REQUESTS, budget.getLimitBytes());
    blockKey();

    startCommit(id, references).awaitRefusal(RefusalCode.OVERLOADED);

    assertThat(budget.getUsedBytes(Use.LOADS)).isZero();
  }

  @Test
  void releasesTheChargeWhenTheValidationPasses() {
    PendingResponse commit = startWaitingCommit();

    cluster.getGroup(OTHER).releaseCommits();
    commit.awaitCommit();

    assertThat(budget.getUsedBytes(Use.LOADS)).isZero();
  }

  @Test
  void releasesTheChargeAtTheTimeout() {
    var _ = startWaitingCommit();

    cluster.advanceMillis(6_000);

    assertThat(budget.getUsedBytes(Use.LOADS)).isZero();
  }

  @Test
  void releasesTheChargeWhenTheLeadershipEnds() {
    var _ = startWaitingCommit();

    participant.replaceLeader();

    assertThat(budget.getUsedBytes(Use.LOADS)).isZero();
  }

  private PendingResponse startWaitingCommit() {
    Step reference = stage(0, put(KEY, VALUE, ANY));
    blockKey();
    PendingResponse commit = startCommit(id, reference);
    assertThat(budget.getUsedBytes(Use.LOADS)).isGreaterThan(VALUE.size());
    return commit;
  }

  private void blockKey() {
    cluster.getGroup(OTHER).holdCommits();
    var _ = startCommit(OTHER, put(KEY, OLD, ANY));
  }
}
