package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Nodes with the budget of a heap of 512 MiB. */
class SmallHeapTest extends Scenario {
  private static final int STEPS_PER_REQUEST = 1_000;

  @Override
  long getBudgetBytes() {
    return (512L << 20) / 3;
  }

  @Test
  @DetectsMutation(
      name = "bound-staged-row",
      rule = "One transaction does not fill the staged share.")
  void stagesTheLargestTransactionInParts() {
    Step step = add(createKey(HOME, "k".repeat(3_300)), 1);

    for (int index = 0; index < Limits.MAX_STEP_COUNT; index += STEPS_PER_REQUEST) {
      Response response =
          startStage(index, Collections.nCopies(STEPS_PER_REQUEST, step)).awaitResponse();
      assertThat(response.hasDigest()).as("%s", response.getRefusal()).isTrue();
      // Lets a follower report a full share.
      cluster.advanceMillis(200);
    }

    startCommit(
            id,
            Collections.nCopies(Limits.MAX_STEP_COUNT, createReference(step)).toArray(Step[]::new))
        .awaitCommit();
    cluster.advanceMillis(1_000);
    assertThat(cluster.getNodes())
        .allMatch(node -> node.getMemoryBudget().getUsedBytes(Use.STAGED) == 0);
  }
}
