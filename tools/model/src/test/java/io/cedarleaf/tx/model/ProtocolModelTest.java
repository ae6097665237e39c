package io.cedarleaf.tx.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProtocolModelTest {
  private static final int SCHEDULE_COUNT = 5_000;

  @AfterEach
  void enableAllRules() {
    ProtocolModel.disabledRules.clear();
  }

  @Test
  void findsNoViolationWithAllRules() {
    assertThat(ProtocolModel.searchRandomly(0, SCHEDULE_COUNT)).isTrue();
    assertThat(
            ProtocolModel.searchExhaustively(
                new Scenario("keys=01 transactions=0AA readers=RR elections=1")))
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void findsViolationWithoutRule(Rule rule) {
    ProtocolModel.disabledRules.add(rule);
    assertThat(ProtocolModel.searchRandomly(0, SCHEDULE_COUNT)).isFalse();
  }
}
