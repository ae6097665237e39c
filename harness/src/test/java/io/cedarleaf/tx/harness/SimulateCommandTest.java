package io.cedarleaf.tx.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SimulateCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  @Test
  void printsTheSameSummaryForAnyThreadCount() {
    assertThat(runCommand("simulate", "--seeds", "1..3", "--threads", "1", "--json")).isZero();
    assertThat(runCommand("simulate", "--seeds", "1..3", "--threads", "3", "--json")).isZero();

    assertThat(output.toString().lines().distinct()).hasSize(1);
    JsonNode summary = new JsonMapper().readTree(output.toString().lines().toList().getFirst());
    assertThat(summary.get("seed_count").asInt()).isEqualTo(3);
    assertThat(summary.get("failures")).isEmpty();
    assertThat(summary.get("event_counts").get("committed").asLong()).isPositive();
  }

  @Test
  void refusesMalformedRanges() {
    assertThat(runCommand("simulate", "--seeds", "1-5")).isEqualTo(2);
    assertThat(runCommand("simulate", "--seeds", "5..1")).isEqualTo(2);
    assertThat(errors.toString())
        .contains("expected SEED or FIRST..LAST", "FIRST must not exceed LAST");
  }

  @Test
  void printsFramesPerSaveOfOneCluster() {
    assertThat(runCommand("simulate", "scale", "--nodes", "6", "--rate", "200")).isZero();

    assertThat(output.toString()).contains("per save", "call validate", "committed saves");
  }

  @Test
  void refusesClusterWithFewerThanThreeMachines() {
    assertThat(runCommand("simulate", "scale", "--nodes", "6", "--nodes-per-machine", "3"))
        .isEqualTo(2);
    assertThat(errors.toString()).contains("nodesPerMachine is 3; expected 1 to 2");
  }

  private int runCommand(String... arguments) {
    return Main.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errors, true))
        .execute(arguments);
  }
}
