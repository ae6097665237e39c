package io.cedarleaf.tx.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PlacementRuleTest {
  @Test
  void undoesNoMoveAndSaturatesNoTarget() {
    int moveCount = 0;
    for (double cost : new double[] {0.01, 0.04, 0.1, 0.3}) {
      for (double source = cost; source <= 2; source += 0.013) {
        for (double target = 0; target <= 2; target += 0.017) {
          var forward = new PlacementRule(source, cost);
          var backward = new PlacementRule(target + cost, cost);
          if (forward.relievesLoop(target)) {
            moveCount++;
            assertThat(backward.relievesLoop(source - cost)).isFalse();
            assertThat(backward.permitsReturn(source - cost)).isFalse();
          }
          if (forward.permitsReturn(target)) {
            assertThat(backward.relievesLoop(source - cost)).isFalse();
          }
          if (forward.relievesLoop(target)
              || forward.permitsReturn(target)
              || forward.permitsEvacuation(
                  target, /* isNeededForQuorum= */ false, /* persistentDelayMillis= */ 0)) {
            assertThat(backward.isOverloaded()).isFalse();
          }
        }
      }
    }
    assertThat(moveCount).isPositive();
  }
}
