package io.cedarleaf.tx.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoadChargeTest {
  @Test
  void coversGrowingResultWithFewUpdatesOfBudget() {
    var budget = new NodeMemoryBudget(100 << 20);
    var charge = new LoadCharge(budget);
    Set<Long> charges = new HashSet<>();
    for (long sizeBytes = 100; sizeBytes <= 100_000; sizeBytes += 100) {
      charge.addBytes(100);
      long chargedBytes = budget.getUsedBytes(Use.LOADS);
      assertThat(chargedBytes)
          .isBetween(2 * sizeBytes, Math.min(4 * sizeBytes, 2 * sizeBytes + (16 << 10)));
      charges.add(chargedBytes);
    }
    assertThat(charges).hasSizeLessThan(25);

    charge.release();
    assertThat(budget.getUsedBytes(Use.LOADS)).isZero();
  }
}
