package io.cedarleaf.tx.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.cli.Main;
import io.cedarleaf.tx.workload.history.HistoryRecorder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckCommandTest {
  @TempDir private Path directory;
  private final StringWriter output = new StringWriter();

  @Test
  void findsLostUpdateOnlyWhenBothFilesAreChecked() throws IOException {
    String first = recordInsert(1, TransactionStatus.COMMITTED);
    String second = recordInsert(2, TransactionStatus.COMMITTED);

    assertThat(runCommand("workload", "check", first, "--json")).isZero();
    assertThat(output.toString()).contains("\"committed\":1", "\"verified\":true");
    assertThat(runCommand("workload", "check", first, second)).isEqualTo(1);
    assertThat(output.toString()).contains("LOST_UPDATE");
  }

  @Test
  void failsOnMissingOutcomeAndNamesTheRemedy() throws IOException {
    assertThat(runCommand("workload", "check", recordInsert(1, TransactionStatus.UNKNOWN)))
        .isEqualTo(1);
    assertThat(output.toString()).contains("1 transactions are unresolved", "--complete");
  }

  @Test
  void neverOverwritesHistoryWithItsCompletion() throws IOException {
    String file = recordInsert(1, TransactionStatus.UNKNOWN);
    assertThat(runCommand("workload", "check", file, "--complete", file)).isEqualTo(1);
    assertThat(output.toString()).contains("--complete needs a new file");
  }

  private String recordInsert(int id, TransactionStatus status) throws IOException {
    Path file = directory.resolve(id + ".history");
    var commit =
        CommitRequest.newBuilder()
            .setId(TransactionIds.createId(0, id))
            .addSteps(Steps.put(Steps.key("note", ""), ByteString.EMPTY, Versions.ABSENT));
    var outcome = Outcome.newBuilder().setStatus(status).setCommitTimestamp(id);
    try (var recorder = HistoryRecorder.createInFile(file)) {
      recorder
          .recordRequest(Request.newBuilder().setCommit(commit).build())
          .accept(Response.newBuilder().setOutcome(outcome).build());
    }
    return file.toString();
  }

  private int runCommand(String... arguments) {
    var writer = new PrintWriter(output, true);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }
}
