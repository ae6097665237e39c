package io.cedarleaf.tx.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class FaultsCommandTest {
  @Test
  void keepsEveryGuaranteeWhileRealNodesFail() {
    var output = new StringWriter();
    var progress = new StringWriter();
    String arguments =
        "faults --faults kill,pause,isolate,wipe --duration 18s --max-fault-duration 2s"
            + " --rate 200 --sessions 8 --shards 6 --json";

    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(progress, true))
            .execute(arguments.split(" "));

    assertThat(exitCode).as("%s%s", progress, output).isZero();
    JsonNode report = new JsonMapper().readTree(output.toString());
    assertThat(report.get("faults").size()).isPositive();
    assertThat(report.at("/faults/0/shard_gaps_ms").size()).isEqualTo(6);
    assertThat(report.at("/history/aborted").asLong()).isPositive();
    assertThat(report.at("/history/committed").asLong())
        .isGreaterThan(report.at("/load/committed").asLong());
  }
}
