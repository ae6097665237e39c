package io.cedarleaf.tx.harness.faults;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.cli.Main;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.cli.common.OutputOptions;
import io.cedarleaf.tx.cli.operator.LocalCluster;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.Workload;
import io.cedarleaf.tx.workload.WorkloadOptions;
import io.cedarleaf.tx.workload.WorkloadReport;
import io.cedarleaf.tx.workload.history.CheckResult;
import io.cedarleaf.tx.workload.history.History;
import io.cedarleaf.tx.workload.history.HistoryChecker;
import io.cedarleaf.tx.workload.history.HistoryRecorder;
import io.cedarleaf.tx.workload.history.RecordedClients;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The cluster, the recorded clients and the findings of one scenario. */
final class ScenarioRun implements AutoCloseable {
  static final int SHARD_COUNT = 60;
  private static final int REFUSAL_TIMEOUT_MILLIS = 3_000;

  record Finding(boolean passed, String description) {}

  final LocalCluster cluster;
  final PeerProxies proxies;
  final FaultInjector injector;
  final HistoryRecorder recorder;
  final CedartxClient client;

  private final Path directory;
  private final OutputOptions output;

  private final List<Path> loadHistoryFiles = new ArrayList<>();
  private final List<Finding> findings = new ArrayList<>();

  ScenarioRun(TemporaryCluster temporary, OutputOptions output) throws IOException {
    this.output = output;
    directory = temporary.getDirectory();
    cluster = temporary.getCluster();
    proxies = new PeerProxies(cluster.getPeerBindAddresses());
    injector = new FaultInjector(cluster, proxies);
    recorder = HistoryRecorder.createInFile(directory.resolve("scenario.history"));
    client = connectClient();
  }

  void startCluster(boolean useProxies) throws IOException, InterruptedException {
    if (useProxies) {
      cluster.setPeerAddresses(proxies.getAddresses());
    }
    cluster.start(LocalCluster.START_TIMEOUT);
  }

  CedartxClient connectClient() {
    return CedartxClient.connect(cluster.createClientOptions().withInterceptor(recorder));
  }

  long fetchEventCount(int nodeId, String event) {
    return client
        .getNodeStatus(cluster.getEndpoints().get(nodeId))
        .join()
        .getEventCountsOrDefault(event, 0);
  }

  /** Adds 1 to the counter of shard, in a transaction that needs no other shard. */
  Request.Builder createAdd(int shard) {
    Step step = Steps.add(getCounter(shard), 1);
    return Request.newBuilder()
        .setCommit(
            CommitRequest.newBuilder().setId(client.generateId(List.of(step))).addSteps(step));
  }

  static Request.Builder createRead(int shard) {
    return Request.newBuilder().setRead(ReadRequest.newBuilder().addKeys(getCounter(shard)));
  }

  /** Sends one request for each shard at once, and returns the responses by shard. */
  List<Response> executeOnShards(IntFunction<Request.Builder> factory) {
    List<CompletableFuture<Response>> responses =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> client.execute(factory.apply(shard).build()))
            .toList();
    return responses.stream().map(CompletableFuture::join).toList();
  }

  /** Starts nodeId, and waits until only downNodeId does not answer. */
  void startNodeWhileDown(int nodeId, int downNodeId) throws IOException, InterruptedException {
    cluster.startNode(nodeId);
    cluster.waitUntil(
        status ->
            status.shards().stream()
                .allMatch(shard -> shard.downNodeIds().equals(List.of(downNodeId))),
        LocalCluster.START_TIMEOUT);
  }

  void checkRefusesService(String state) {
    List<Response> responses =
        executeOnShards(
            shard ->
                (shard % 2 == 0 ? createRead(shard) : createProbe(shard))
                    .setTimeoutMillis(REFUSAL_TIMEOUT_MILLIS));
    long refusedCount = responses.stream().filter(ScenarioRun::isUnavailableOrUnknown).count();
    addFinding(
        refusedCount == responses.size(),
        "%s: %d of %d reads and commits were refused",
        state,
        refusedCount,
        responses.size());
  }

  /** A commit that leaves the counters unchanged, since its outcome may be unknown. */
  private Request.Builder createProbe(int shard) {
    Request.Builder request = createAdd(shard);
    request.getCommitBuilder().getStepsBuilder(0).getKeyBuilder().setItem("probe");
    return request;
  }

  List<KeyRecord> commitAndReadCounters() {
    if (!executeOnShards(this::createAdd).stream().allMatch(ScenarioRun::isCommitted)) {
      throw new CommandException("a commit failed although a majority of the nodes serves");
    }
    return readCounters();
  }

  List<KeyRecord> readCounters() {
    return executeOnShards(ScenarioRun::createRead).stream()
        .map(response -> response.getReadResult().getRecords(0))
        .toList();
  }

  static int runCommand(StringWriter text, String... arguments) {
    var writer = new PrintWriter(text, true);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }

  static boolean isCommitted(Response response) {
    return response.getOutcome().getStatus() == TransactionStatus.COMMITTED;
  }

  static boolean isUnavailableOrUnknown(Response response) {
    return response.hasOutcome()
        ? response.getOutcome().getStatus() == TransactionStatus.UNKNOWN
        : response.getRefusal().getCode() == RefusalCode.UNAVAILABLE;
  }

  /** Includes the history of a load in the final check. */
  WorkloadOptions recordLoad(WorkloadOptions options) {
    loadHistoryFiles.add(directory.resolve("load-" + loadHistoryFiles.size() + ".history"));
    return options.setHistoryFile(loadHistoryFiles.getLast());
  }

  WorkloadReport runLoad(WorkloadOptions options) throws IOException, InterruptedException {
    WorkloadReport report =
        Workload.runWorkload(
            cluster.createClientOptions(), options.setPreload(false), output.getErr()::println);
    if (!report.verified()) {
      addFinding(false, "%s", report.formatText());
    }
    return report;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on this module's class path.
  synchronized void addFinding(boolean passed, String format, Object... arguments) {
    String description = String.format(Locale.ROOT, format, arguments);
    findings.add(new Finding(passed, description));
    if (!output.isJson()) {
      output.getOut().println((passed ? "ok    " : "MISS  ") + description);
    }
  }

  /** Prints a figure that has no limit. */
  void printMeasurement(String description) {
    (output.isJson() ? output.getErr() : output.getOut()).println("      " + description);
  }

  Path resolveFile(String name) {
    return directory.resolve(name);
  }

  synchronized List<Finding> getFindings() {
    return List.copyOf(findings);
  }

  /** Gets every final status and reads every written key, and then checks all histories. */
  void checkHistories() throws IOException, InterruptedException {
    Path finalFile = directory.resolve("final.history");
    try (var clients = new RecordedClients(cluster.createClientOptions(), 1, finalFile)) {
      clients.completeHistory(recorder);
    }
    cluster.kill();
    List<History> histories = new ArrayList<>(List.of(recorder, History.ofFile(finalFile)));
    loadHistoryFiles.forEach(file -> histories.add(History.ofFile(file)));
    CheckResult result = HistoryChecker.checkHistories(histories, FaultsCommand.CLOCK_TOLERANCE);
    addFinding(result.isValidAndComplete(), "history %s", result.formatReport());
  }

  @Override
  public void close() throws IOException {

    client.close();
    recorder.close();
    proxies.close();
  }

  private static Key getCounter(int shard) {
    return Steps.key(
        ShardMap.createInitial(SHARD_COUNT).findPartition("scenario/", shard), "counter");
  }
}
