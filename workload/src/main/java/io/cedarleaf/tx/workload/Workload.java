package io.cedarleaf.tx.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.RequestInterceptor;
import io.cedarleaf.tx.workload.history.HistoryRecorder;
import io.cedarleaf.tx.workload.proto.GeneratorResult;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs load against a cluster and verifies every record that the load touched. */
public final class Workload {
  private Workload() {}

  /**
   * Blocks until the run is verified. The counters of a shared run are left to mergeResults.
   *
   * @param clientOptions the endpoints and credentials
   * @param progress receives one line a second, and one for each phase, from any thread
   */
  public static WorkloadReport runWorkload(
      ClientOptions clientOptions, WorkloadOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    options.validateOptions();
    // The files are opened first, so that a wrong path fails before the run.
    try (OutputStream resultStream = openOutput(options.resultFile);
        OutputStream timelineStream = openOutput(options.timelineFile);
        HistoryRecorder recorder =
            options.historyFile == null ? null : HistoryRecorder.createInFile(options.historyFile);
        Closer closer = Closer.create()) {
      List<CedartxClient> clients = new ArrayList<>();
      for (int index = 0; index < options.getThreadCount(); index++) {
        CedartxClient client = connectClient(clientOptions, recorder);
        closer.register(client::close);
        clients.add(client);
        if (clientOptions.timeout().toMillis() < Limits.DEFAULT_TIMEOUT_MILLIS) {
          openConnection(client);
        }
      }
      GeneratorResult result = Generator.runGenerator(clients, options, timelineStream, progress);
      result.writeTo(resultStream);
      return options.generatorCount == 1
          ? Generator.completeRun(
              clients.getFirst(), List.of(result), options.verificationTimeout, Duration.ZERO)
          : new Reports(List.of(result)).createReport();
    }
  }

  /**
   * Merges the result files of all generators of a run, verifies their shared counters, and checks
   * real-time order between generators, whose clocks must differ by at most clockTolerance.
   */
  public static WorkloadReport mergeResults(
      ClientOptions clientOptions, List<Path> resultFiles, Duration clockTolerance)
      throws IOException {
    List<GeneratorResult> results = new ArrayList<>();
    for (Path file : resultFiles) {
      results.add(readResult(file));
    }
    try (CedartxClient client = connectClient(clientOptions, null)) {
      return Generator.completeRun(
          client, results, WorkloadOptions.DEFAULT_VERIFICATION_TIMEOUT, clockTolerance);
    }
  }

  /** Returns the shard of the hot counter; of the first one, if a viral rate adds others. */
  public static int getViralShard(ShardMap shardMap) {
    return shardMap.getShard(DataSet.getCounterPartition(Profile.HOT_COUNTER_INDEX));
  }

  /** Returns an interceptor that records each request and its response. */
  static RequestInterceptor createRecordingInterceptor(HistoryRecorder recorder) {
    return (request, next) -> {
      Consumer<Response> recordResponse = recorder.recordRequest(request);
      return next.apply(request).whenComplete((response, _) -> recordResponse.accept(response));
    };
  }

  private static OutputStream openOutput(@Nullable Path file) throws IOException {
    return file == null
        ? OutputStream.nullOutputStream()
        : new BufferedOutputStream(Files.newOutputStream(file));
  }

  private static CedartxClient connectClient(
      ClientOptions options, @Nullable HistoryRecorder recorder) {
    return CedartxClient.connect(
        recorder == null ? options : options.withInterceptor(createRecordingInterceptor(recorder)));
  }

  /** A new JVM may need longer for its first request than a short timeout allows. */
  private static void openConnection(CedartxClient client) {
    Request request =
        Request.newBuilder()
            .setTimeoutMillis(Limits.DEFAULT_TIMEOUT_MILLIS)
            .setGetClusterMap(ClusterMapRequest.getDefaultInstance())
            .build();
    var _ = client.execute(request).join();
  }

  private static GeneratorResult readResult(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      GeneratorResult result = GeneratorResult.parseFrom(input);
      checkArgument(
          result.getFormatVersion() == Generator.RESULT_FORMAT_VERSION,
          "%s has result format version %s; expected %s",
          file,
          result.getFormatVersion(),
          Generator.RESULT_FORMAT_VERSION);
      return result;
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException(file + " is not a result file", exception);
    }
  }
}
