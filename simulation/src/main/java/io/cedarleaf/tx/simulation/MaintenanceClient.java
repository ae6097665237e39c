package io.cedarleaf.tx.simulation;

import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.workload.history.AsyncLoops;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends requests through the production client, and resends them as the backup commands do. */
final class MaintenanceClient {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final SimulatedCluster cluster;
  private final CedartxClient client;
  private final int shardCount;

  MaintenanceClient(SimulatedCluster cluster) {
    this(cluster, cluster.createClient(options -> options.withTimeout(Duration.ofSeconds(2))));
  }

  private MaintenanceClient(SimulatedCluster cluster, CedartxClient client) {
    this.cluster = cluster;
    this.client = client;
    shardCount = cluster.getShardMap().getShardCount();
  }

  /** Returns a client that has the present shard count, as a command that starts now. */
  MaintenanceClient recountShards() {
    return new MaintenanceClient(cluster, client);
  }

  TransactionId generateId() {
    return client.generateId("");
  }

  /** Returns the first response that a resend cannot change. */
  CompletableFuture<Response> executeRequest(Request request) {
    return client
        .execute(request)
        .thenCompose(
            response ->
                isDefinite(response)
                    ? CompletableFuture.completedFuture(response)
                    : createDelay(RETRY_DELAY).thenCompose(_ -> executeRequest(request)));
  }

  CompletableFuture<Response> sendToShard(int shard, MaintenanceRequest.Builder request) {
    return executeRequest(
        Request.newBuilder()
            .setMaintenance(request.setShard(shard).setShardCount(shardCount))
            .build());
  }

  CompletableFuture<List<Response>> sendToAllShards(MaintenanceRequest.Builder request) {
    return runOnAllShards(shard -> sendToShard(shard, request));
  }

  /** Runs task for all shards concurrently, and returns the results in shard order. */
  <T> CompletableFuture<List<T>> runOnAllShards(IntFunction<CompletableFuture<T>> task) {
    List<CompletableFuture<T>> futures = IntStream.range(0, shardCount).mapToObj(task).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  <T> CompletableFuture<Void> runInOrder(
      Iterator<T> inputs, Function<T, CompletableFuture<?>> task) {
    return AsyncLoops.runLoops(
        cluster.getEvents()::schedule, 1, _ -> inputs.hasNext() ? task.apply(inputs.next()) : null);
  }

  CompletableFuture<Long> fetchTimestamp() {
    return sendToShard(0, MaintenanceRequest.newBuilder().setDescribe(true))
        .thenApply(
            response -> requireAccepted(response).getMaintenanceState().getOracleTimestamp());
  }

  CompletableFuture<Void> createDelay(Duration delay) {
    return AsyncLoops.createDelay(cluster.getEvents()::schedule, delay.toNanos());
  }

  static Response requireAccepted(Response response) {
    if (response.hasRefusal()) {
      throw new SimulationFailure("unexpected refusal: " + response.getRefusal());
    }
    return response;
  }

  private static boolean isDefinite(Response response) {
    return switch (response.getRefusal().getCode()) {
      case UNAVAILABLE, OVERLOADED -> false;
      default ->
          !response.hasOutcome() || response.getOutcome().getStatus() != TransactionStatus.UNKNOWN;
    };
  }
}
