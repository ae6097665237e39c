package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.transaction.runtime.Event;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Repeats scenarios with loads from the store. Otherwise the record index holds all their keys. */
class IndexMissTest {
  @Nested
  class Validations extends ValidationTest {
    Validations() {
      cluster.invalidatesHeads = true;
    }

    @Test
    void validationsAndReadsLoadFromStore() {
      commit(HOME, add(KEY, 1));
      read(OTHER_KEY);

      assertThat(cluster.getEventCount(Event.HEAD_LOADED)).isOne();
      assertThat(cluster.getEventCount(Event.READ_FROM_STORE)).isOne();
    }
  }

  @Nested
  class Settlements extends SettlementTest {
    Settlements() {
      cluster.invalidatesHeads = true;
    }
  }

  @Nested
  class Retries extends RetryTest {
    Retries() {
      cluster.invalidatesHeads = true;
    }
  }

  @Nested
  class StagedConditions extends StagedConditionTest {
    StagedConditions() {
      cluster.invalidatesHeads = true;
    }
  }

  @Nested
  class Scheduling extends SchedulingTest {
    Scheduling() {
      cluster.invalidatesHeads = true;
    }
  }

  @Nested
  class Operations extends OperationTest {
    Operations(int shard) {
      super(shard);
      cluster.invalidatesHeads = true;
    }
  }
}
