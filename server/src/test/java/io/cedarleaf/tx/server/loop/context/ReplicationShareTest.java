package io.cedarleaf.tx.server.loop.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.raft.RaftOptions;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

class ReplicationShareTest {
  private final NodeMemoryBudget budget = NodeMemoryBudget.createForProcess(1L << 30, 1L << 30);

  @Test
  @DetectsMutation(
      name = "budget-replication",
      rule = "The limits on log entries shrink while other shares use the memory.")
  void lowersItsLimitsWhileClientsUseTheirShare() {
    var memory = new EntryMemory(RaftOptions.DEFAULT, budget, /* loopCount= */ 1);
    memory.updateReservation(/* logBacklogBytes= */ 48 << 20, /* intentBytes= */ 0);
    assertThat(budget.getUsedBytes(Use.REPLICATION)).isEqualTo(48 << 20);
    assertThat(memory.acceptsRecord(1 << 20, 48 << 20)).isTrue();

    budget.forceCharge(Use.REQUESTS, budget.getLimitBytes());
    memory.updateReservation(/* logBacklogBytes= */ 48 << 20, /* intentBytes= */ 0);

    assertThat(memory.acceptsRecord(1 << 20, 48 << 20)).isFalse();
    assertThat(memory.acceptsRecord(1 << 20, 16 << 20)).isTrue();
    assertThat(memory.getMaxIntentBytes()).isBetween(8L << 20, 24L << 20);
  }
}
