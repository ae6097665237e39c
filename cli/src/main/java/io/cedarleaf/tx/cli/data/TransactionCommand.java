package io.cedarleaf.tx.cli.data;

import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.wire.SnapshotGuard;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.server.json.JsonRequests;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "txn",
    description = "Explain what happened to a transaction, or commit or abort it.")
public final class TransactionCommand extends DataCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "ID",
      description = "The transaction ID. Only --commit can generate one.")
  private @Nullable String id;

  @ArgGroup private Action action = new Action();

  @Override
  Request.Builder buildRequest(CedartxClient client, SnapshotGuard guard) throws IOException {
    var request = Request.newBuilder();
    if (action.commitFile != null) {
      byte[] body = readInput("--commit", action.commitFile, Limits.MAX_MESSAGE_BYTES);
      CommitRequest.Builder commit = JsonRequests.parseCommit(body, guard);
      return request.setCommit(
          commit.setId(id == null ? client.generateId(commit.getStepsList()) : parseId()));
    }
    if (action.status) {
      return request.setGetStatus(parseId());
    }
    if (action.abort) {
      return request.setAbort(parseId());
    }
    return request.setInspect(
        InspectRequest.newBuilder().setId(parseId()).setIncludeSteps(action.includeSteps));
  }

  private TransactionId parseId() {
    if (id == null) {
      throw new ParameterException(command.commandLine(), "Missing required parameter: 'ID'");
    }
    return parseIdArgument(id);
  }

  private static final class Action {
    @Option(names = "--include-steps", description = "Also print the content of staged steps.")
    boolean includeSteps;

    @Option(
        names = "--status",
        description = "Get the final outcome: wait briefly for a running commit, then abort.")
    boolean status;

    @Option(names = "--abort", description = "Abort the transaction unless it has committed.")
    boolean abort;

    @Option(
        names = "--commit",
        paramLabel = "FILE",
        description = "Commit the JSON {\"steps\": [...]} in FILE, or - for standard input.")
    @Nullable Path commitFile;
  }
}
