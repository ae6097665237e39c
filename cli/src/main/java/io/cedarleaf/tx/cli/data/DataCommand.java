package io.cedarleaf.tx.cli.data;

import static io.cedarleaf.tx.api.InvalidRequestException.createInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.api.wire.SnapshotGuard;
import io.cedarleaf.tx.cli.common.DurationConverter;
import io.cedarleaf.tx.cli.common.EndpointOptions;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.cli.common.TerminalText;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.json.JsonResponses;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Sends one request, prints the response and derives the exit code from it. */
public abstract class DataCommand implements Callable<Integer> {
  static final int EXIT_CODE_UNKNOWN = 3;

  /** Unlike a failure, this does not mean that the transaction never applied. */
  static final int EXIT_CODE_EXPIRED = 4;

  @Spec CommandSpec command;
  @Mixin private EndpointOptions endpoints;
  @Mixin private OutputOptions output;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10s",
      converter = DurationConverter.class,
      description = "Deadline of the request, resends included.")
  private Duration timeout;

  abstract Request.Builder buildRequest(CedartxClient client, SnapshotGuard guard)
      throws IOException;

  /** Runs before the response is printed. */
  void processResponse(Response response) throws IOException {}

  @Override
  public final Integer call() throws IOException {
    try (var client = CedartxClient.connect(endpoints.createClientOptions())) {
      Request request = Request.getDefaultInstance();
      try {
        checkArguments();
        var guard =
            new SnapshotGuard(
                Suppliers.memoize(() -> fetchClusterId(client)),
                endpoints.getClusterId() != null,
                "--cluster-id");
        request = buildRequest(client, guard).setTimeoutMillis((int) timeout.toMillis()).build();
        if (request.hasCommit() || request.hasGetStatus() || request.hasAbort()) {
          return decideOutcome(client, guard, request);
        }
        Response response =
            request.hasScan()
                ? scanPastEmptyPages(client, request.toBuilder())
                : client.execute(request).join();
        processResponse(response);
        return reportResponse(client, request, response);
      } catch (InvalidRequestException exception) {
        return reportResponse(
            client, request, Response.newBuilder().setRefusal(exception.toRefusal()).build());
      }
    }
  }

  /** Refuses outer white space, as from a file with CRLF, since it would select another ID. */
  static TransactionId parseIdArgument(String text) {
    if (!text.equals(text.strip()) || text.startsWith("\uFEFF")) {
      throw createInvalid(
          "the transaction ID begins or ends with white space, such as a carriage return or a byte order mark; remove it");
    }
    return TransactionIds.parseId(text);
  }

  /** Reads a file, or standard input for "-". */
  static byte[] readInput(String optionName, Path file, int limitBytes) throws IOException {
    byte[] bytes;
    if (file.toString().equals("-")) {
      bytes = System.in.readNBytes(limitBytes + 1);
    } else {
      try (InputStream input = Files.newInputStream(file)) {
        bytes = input.readNBytes(limitBytes + 1);
      }
    }
    if (bytes.length > limitBytes) {
      throw new InvalidRequestException(
          RefusalCode.LIMIT_EXCEEDED,
          "%s %s exceeds the limit of %d bytes".formatted(optionName, file, limitBytes));
    }
    return bytes;
  }

  private String fetchClusterId(CedartxClient client) {
    var request = Request.newBuilder().setGetClusterMap(ClusterMapRequest.getDefaultInstance());
    Response response =
        client.execute(request.setTimeoutMillis((int) timeout.toMillis()).build()).join();
    if (response.hasRefusal()) {
      throw new InvalidRequestException(
          response.getRefusal().getCode(), response.getRefusal().getMessage());
    }
    return response.getClusterMap().getClusterId();
  }

  private void checkArguments() {
    long timeoutMillis = timeout.toMillis();
    if (timeoutMillis < 1 || timeoutMillis > Limits.MAX_TIMEOUT_MILLIS) {
      throw createInvalid(
          "--timeout is %d ms; expected 1 to %d ms"
              .formatted(timeoutMillis, Limits.MAX_TIMEOUT_MILLIS));
    }
    // The JVM substitutes U+FFFD for bytes that the locale cannot decode.
    for (String argument : command.commandLine().getParseResult().originalArgs()) {
      if (argument.indexOf(0xFFFD) >= 0) {
        throw createInvalid(
            "an argument is not valid in the locale's encoding; set LC_ALL=C.UTF-8, or pass a value with --value-file");
      }
    }
  }

  /**
   * From the send until the outcome has been printed, an interrupt or a failure of this process is
   * an unknown outcome, whose ID must not be lost.
   */
  private int decideOutcome(CedartxClient client, SnapshotGuard guard, Request request) {
    var reported = new AtomicBoolean();
    Runnable reportUnknown =
        () -> {
          if (!reported.get()) {
            printUnknownAdvice(request);
            reported.set(true);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(reportUnknown));
    try {
      int exitCode =
          reportResponse(client, request, guard.executeRequest(request, client::execute).join());
      reported.set(true);
      return exitCode;
    } catch (RuntimeException | VirtualMachineError | LinkageError failure) {
      output.getErr().println("error: " + failure);
      reportUnknown.run();
      return EXIT_CODE_UNKNOWN;
    }
  }

  /** Prints response, and returns the exit code. */
  private int reportResponse(CedartxClient client, Request request, Response response) {
    // Only a response without versions can precede the cluster ID.
    String clusterId = Objects.requireNonNullElse(client.getClusterId(), "");
    printResponse(request, response, clusterId);
    int exitCode = getExitCode(request, response);
    if (!output.reportWriteError()) {
      return exitCode;
    }
    if (request.hasCommit() || request.hasAbort()) {
      // The exit code is the outcome. Another one would invite a second commit.
      if (response.hasOutcome()) {
        output
            .getErr()
            .println(TextResponses.formatOutcome(getId(request), response.getOutcome(), clusterId));
      }
      return exitCode;
    }
    if (exitCode != ExitCode.OK) {
      return exitCode;
    }
    return response.hasOutcome() ? EXIT_CODE_UNKNOWN : ExitCode.SOFTWARE;
  }

  /** A node ends a page after a bounded number of deleted items, even if it has no record yet. */
  private static Response scanPastEmptyPages(CedartxClient client, Request.Builder request) {
    while (true) {
      Response response = client.execute(request.build()).join();
      ReadResult page = response.getReadResult();
      if (page.getRecordsCount() > 0
          || page.getCursor().isEmpty()
          || page.getCursor().equals(request.getScan().getCursor())) {
        return response;
      }
      request.getScanBuilder().setCursor(page.getCursor());
    }
  }

  private void printResponse(Request request, Response response, String clusterId) {
    if (output.isJson()) {
      output
          .getOut()
          .println(
              TerminalText.escapeJson(
                  new String(JsonResponses.formatResponse(response, clusterId), UTF_8).strip()));
    } else if (response.hasRefusal()) {
      output.getErr().println("error: " + TextResponses.formatRefusal(response.getRefusal()));
    } else if (response.hasOutcome()) {
      output
          .getOut()
          .println(TextResponses.formatOutcome(getId(request), response.getOutcome(), clusterId));
    } else {
      output.getOut().println(TextResponses.formatReadResult(response.getReadResult(), clusterId));
    }
    ReadResult result = response.getReadResult();
    if (!output.isJson()
        && (!result.getCursor().isEmpty()
            || result.getRecordsList().stream()
                .anyMatch(record -> !record.getCursor().isEmpty()))) {
      output
          .getErr()
          .println(
              "The result is incomplete. To continue, pass a scan's cursor to 'scan --cursor', or a log's to 'get --cursor'.");
    }
    if (getExitCode(request, response) == EXIT_CODE_UNKNOWN) {
      printUnknownAdvice(request);
    }
  }

  private void printUnknownAdvice(Request request) {
    String id = TransactionIds.formatId(getId(request));
    output
        .getErr()
        .printf("The outcome of transaction %s is unknown: it may have committed.%n", id);
    if (request.hasCommit()) {
      output
          .getErr()
          .printf(
              "To resend it, which applies at most once, repeat this command with %s%n",
              (this instanceof TransactionCommand ? "the ID " : "--id ") + id);
    }
    output
        .getErr()
        .printf(
            "To get the final outcome, run: cedartx txn %s --status %s%n",
            id, endpoints.formatOptions());
  }

  private static TransactionId getId(Request request) {
    return switch (request.getBodyCase()) {
      case COMMIT -> request.getCommit().getId();
      case GET_STATUS -> request.getGetStatus();
      case ABORT -> request.getAbort();
      case INSPECT -> request.getInspect().getId();
      default -> throw new IllegalArgumentException(request.getBodyCase() + " has no ID");
    };
  }

  private static int getExitCode(Request request, Response response) {
    if (response.getRefusal().getCode() == RefusalCode.EXPIRED) {
      return EXIT_CODE_EXPIRED;
    }
    if (!response.hasOutcome()) {
      return response.hasRefusal() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
    TransactionStatus status = response.getOutcome().getStatus();
    if (status == TransactionStatus.UNKNOWN) {
      return EXIT_CODE_UNKNOWN;
    }
    boolean failed =
        (request.hasCommit() && status != TransactionStatus.COMMITTED)
            || (request.hasAbort() && status != TransactionStatus.ABORTED);
    return failed ? ExitCode.SOFTWARE : ExitCode.OK;
  }
}
