package io.cedarleaf.tx.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.cli.Main;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.JavaCommands;
import io.cedarleaf.tx.cli.common.TerminalText;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;

class DataCommandTest {
  private static final String ID = "00000000-0000-0001-0000-000000000002";
  private static final String COMMITTED = "outcome { status: COMMITTED commit_timestamp: 4096 }";

  private record Result(int exitCode, String out, String err) {}

  @AutoClose private final FakeNode node = new FakeNode();
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          put p a --value v --expected-version 7 | operation: PUT key { partition: 'p' item: 'a' } value: 'v' expected_version { timestamp: 7 }
          delete p --expected-version any        | operation: DELETE key { partition: 'p' } expected_version { any: true }
          add p --delta -3                       | operation: ADD key { partition: 'p' } delta: -3
          put p --value=--json --expected-version any | operation: PUT key { partition: 'p' } value: '--json' expected_version { any: true }
          append p --value=--                    | operation: APPEND key { partition: 'p' } value: '--'
          append p --value=-h                    | operation: APPEND key { partition: 'p' } value: '-h'
          append p --value=--id=7                | operation: APPEND key { partition: 'p' } value: '--id=7'
          append p --value=                      | operation: APPEND key { partition: 'p' }
          append p --value v                     | operation: APPEND key { partition: 'p' } value: 'v'
          """)
  void commitsOneStep(String arguments, String expectedStep) throws IOException {
    node.setResponse(COMMITTED);
    assertThat(runCommand(arguments + " --id " + ID))
        .isEqualTo(new Result(0, "COMMITTED id=" + ID + " commit_timestamp=4096\n", ""));
    assertRequest("commit { id { high: 1 low: 2 } steps { " + expectedStep + " } }");
  }

  @ParameterizedTest
  @CsvSource({
    "put p --value v, 2, --expected-version",
    "delete p, 2, --expected-version",
    "put p --expected-version any, 2, --value",
    "append p --value --json, 2, Expected parameter",
    "append p --value=x --value=y, 2, --value=y",
    "txn --status, 2, ID",
    "delete p -Vq9 --expected-version any, 2, -Vq9",
    "delete p -V --expected-version any, 2, put -- before",
    "add -h --delta 1, 2, put -- before",
    "txn t --status --abort, 2, mutually exclusive",
    "delete p --expected-version new, 1, --expected-version is \"new\"",
    "scan p --limit 10001, 1, limit is 10001; the limit is 10000",
    "get p --timeout 61s, 1, --timeout is 61000 ms",
    "append p --value caf\ufffd, 1, locale"
  })
  void refusesBadArgumentsWithoutSending(
      String arguments, int expectedExitCode, String expectedError) {
    Result result = runCommand(arguments);
    assertThat(result.err()).contains(expectedError);
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
    assertThat(node.requests).isEmpty();
  }

  @Test
  void acceptsOptionNamesAsAttachedIdAndPrefix() throws IOException {
    node.setResponse(COMMITTED);
    assertThat(runCommand("add p --delta 1 --id=--json").exitCode()).isZero();
    assertThat(node.requests.remove().getCommit().getId())
        .isEqualTo(TransactionIds.parseId("--json"));

    node.setResponse("read_result {}");
    assertThat(runCommand("scan p --prefix=--").exitCode()).isZero();
    assertThat(node.requests.remove().getScan().getPrefix()).isEqualTo("--");
  }

  @Test
  void reportsConflict() throws IOException {
    node.setResponse(
        """
        outcome { status: ABORTED reason: ABORT_REASON_CONFLICT
          conflicts { key { partition: "p" } expected_version { absent: true } current_version { timestamp: 9 } } }
        """);
    Result result = runCommand("put p --value v --expected-version absent");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.out())
        .contains(
            "reason=CONFLICT",
            "partition=\"p\" item=\"\" expected_version=absent current_version=9");
  }

  @Test
  void printsGeneratedIdAfterUnknownOutcome() throws IOException {
    node.setResponse("outcome { status: UNKNOWN }");
    Result result = runCommand("add p --delta 1 --timeout 3s --json");
    String id = TransactionIds.formatId(node.requests.remove().getCommit().getId());
    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.out()).startsWith("{\"status\":\"UNKNOWN\"");
    assertThat(result.err()).contains("--id " + id, "cedartx txn " + id + " --status");
  }

  @Test
  void repeatsTheConnectionOptionsInItsAdvice() {
    var options = new EndpointOptions();
    new CommandLine(options)
        .parseArgs("--endpoints=a:1,b:2", "--credentials=/my keys", "--cluster-id=c-1");
    assertThat(options.formatOptions())
        .isEqualTo("--endpoints a:1,b:2 --credentials '/my keys' --cluster-id c-1");
  }

  @Test
  void escapesControlCharacters() throws IOException {
    node.setResponse(
        """
        read_result { snapshot: 5 records { key { partition: "p" item: "\\r" } kind: VALUE
          version { timestamp: 1 } value: "\\033[2J\\302\\233\\177\\342\\200\\256\\n\\"\\\\" } }
        """);
    assertThat(runCommand("get p").out())
        .isEqualTo(
            """
            partition="p" item="\\u000d" kind=value version=1 value="\\u001b[2J\\u009b\\u007f\\u202e\\n\\"\\\\"
            snapshot=5
            """);
    String json = runCommand("get p --json").out();
    assertThat(json).matches("[ -~]+\n");
    assertThat(JsonMapper.shared().readTree(json).at("/records/0/value").asString().codePoints())
        .containsExactly(0x1b, 0x5b, 0x32, 0x4a, 0x9b, 0x7f, 0x202e, 0x0a, 0x22, 0x5c);
  }

  @Test
  void escapesIgnorableCodePoints() {
    assertThat(IntStream.of(0x034F, 0x115F, 0x180B, 0x3164, 0xFE0F, 0xFFA0, 0xE0100))
        .allMatch(TerminalText::isInvisible);
    assertThat("a\u00e9\u3131".codePoints()).noneMatch(TerminalText::isInvisible);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          get p           | read_result { snapshot: 5 }   | 1 | cannot write
          txn t --status  | outcome { status: COMMITTED } | 3 | cannot write
          add p --delta 1 | outcome { status: COMMITTED } | 0 | COMMITTED id=
          add p --delta 1 | outcome { status: ABORTED }   | 1 | ABORTED id=
          """)
  void reportsUnwritableOutput(
      String arguments, String response, int expectedExitCode, String expectedError)
      throws IOException {
    node.setResponse(response);
    var out = new PrintWriter(Writer.nullWriter());
    out.close();
    Result result = runCommand(arguments, out);
    assertThat(result.err()).contains(expectedError);
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  @Test
  void reportsFailureAfterCommitAsUnknownOutcome() throws IOException {
    node.setResponse(COMMITTED);
    var out =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void println(String line) {
            throw new IllegalStateException("injected");
          }
        };
    Result result = runCommand("add p --delta 1 --id " + ID, out);
    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(result.err()).contains("injected", "--id " + ID);
  }

  @Test
  void printsIdWhenInterruptedAfterReply() throws Exception {
    // The output exceeds the capacity of the pipe, so the command blocks after the reply.
    node.setResponse("outcome { status: COMMITTED message: '" + "x".repeat(2 << 20) + "' }");
    List<String> command = JavaCommands.createJavaCommand(List.of("-Xmx256m"));
    command.addAll(
        List.of("add", "p", "--delta=1", "--timeout=60s", "--endpoints", node.getEndpoint()));
    Path errorFile = directory.resolve("stderr");
    Process process = new ProcessBuilder(command).redirectError(errorFile.toFile()).start();
    try {
      assertThat(process.getInputStream().read()).isEqualTo('C');
      process.toHandle().destroy();
      assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    assertThat(errorFile)
        .content()
        .contains("--id " + TransactionIds.formatId(node.requests.remove().getCommit().getId()));
  }

  @Test
  void printsKeyOfStepThatOmitsItsOwn() throws IOException {
    node.setResponse(
        """
        outcome { status: OPEN staged_steps { step { operation: ADD key { partition: "p" item: "a" } } } }
        """);
    assertThat(runCommand("txn t --include-steps").out())
        .contains("partition=\"p\" item=\"a\" op=add");
  }

  @Test
  void transfersBinaryValueThroughFiles() throws IOException {
    Path file = directory.resolve("value");
    node.setResponse("read_result { records { kind: VALUE value: '\\377\\000' } }");
    assertThat(runCommand("get p --output-file " + file).out()).contains("value_base64=/wA=");
    node.requests.clear();
    node.setResponse(COMMITTED);
    runCommand("append p --value-file " + file);
    assertThat(node.requests.remove().getCommit().getSteps(0).getValue())
        .isEqualTo(ByteString.fromHex("ff00"));
  }

  @Test
  void continuesFromCursor() throws IOException {
    node.setResponse("read_result { snapshot: 5 cursor: 'b' }");
    assertThat(runCommand("scan p --prefix x --limit 2 --cursor YQ").out())
        .isEqualTo("snapshot=5 cursor=Yg\n");
    // The first page is empty, so the command continues until the cursor stops advancing.
    assertThat(node.requests.remove().getScan().getCursor().toStringUtf8()).isEqualTo("a");
    assertRequest("scan { partition: 'p' prefix: 'x' limit: 2 cursor: 'b' }");
    runCommand("get p a --snapshot 5 --cursor YQ --entry-limit 3 --allow-stale");
    assertRequest(
        "read { keys { partition: 'p' item: 'a' } snapshot: 5 cursor: 'a' entry_limit: 3 allow_stale: true }");
  }

  @Test
  void commitsStepsFromFile() throws IOException {
    Path file = directory.resolve("steps.json");
    Files.writeString(file, "{\"steps\": [{\"op\": \"add\", \"partition\": \"p\", \"delta\": 1}]}");
    node.setResponse(COMMITTED);
    assertThat(runCommand("txn --json --commit " + file))
        .isEqualTo(new Result(0, "{\"status\":\"COMMITTED\",\"commit_timestamp\":\"4096\"}\n", ""));
    assertThat(node.requests.remove().getCommit().getStepsList())
        .containsExactly(Steps.add(Steps.key("p", ""), 1));
  }

  @Test
  void inspectsWithoutChangingTransaction() throws IOException {
    node.setResponse(
        """
        outcome { status: OPEN staged_steps { step_index: 2 digest: "a" key { partition: "p" }
          step { operation: ADD delta: 4 } } }
        """);
    assertThat(runCommand("txn " + ID + " --include-steps").out())
        .contains(
            "OPEN id=" + ID, "step_index=2 digest=61 partition=\"p\" item=\"\" op=add delta=4");
    assertRequest("inspect { id { high: 1 low: 2 } include_steps: true }");
  }

  @Test
  void failsToAbortCommittedTransaction() throws IOException {
    node.setResponse(COMMITTED);
    assertThat(runCommand("txn " + ID + " --status").exitCode()).isEqualTo(0);
    assertRequest("get_status { high: 1 low: 2 }");
    assertThat(runCommand("txn " + ID + " --abort").exitCode()).isEqualTo(1);
    assertRequest("abort { high: 1 low: 2 }");
  }

  private void assertRequest(String expectedTextFormat) throws IOException {
    assertThat(node.requests.remove().toBuilder().clearRequestId().clearTimeoutMillis().build())
        .isEqualTo(TextFormat.parse(expectedTextFormat, Request.class));
  }

  private Result runCommand(String arguments) {
    var out = new StringWriter();
    Result result = runCommand(arguments, new PrintWriter(out));
    return new Result(result.exitCode(), out.toString(), result.err());
  }

  private Result runCommand(String arguments, PrintWriter out) {
    var err = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(out)
            .setErr(new PrintWriter(err))
            .execute(
                Splitter.on(' ')
                    .splitToStream(arguments + " --endpoints " + node.getEndpoint())
                    .toArray(String[]::new));
    return new Result(exitCode, "", err.toString());
  }
}
