package io.cedarleaf.tx.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.api.ClusterVersionNumbers;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ClusterMapRequest;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.cli.common.CommandException;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.transaction.timestamp.ExpiryDates;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Blocking requests that are resent through leader changes and overload. Thread-safe. */
final class ClusterConnection implements AutoCloseable {
  static final long RETRY_DELAY_MILLIS = 100;
  static final int CONTROL_PARALLELISM = 64;

  /** The work on one shard or file. */
  interface Task<T> {
    T run(int index) throws IOException, InterruptedException;
  }

  /** A refusal that has outlasted the retry timeout, but that may still end. */
  static final class OutageException extends CommandException {
    private static final long serialVersionUID = 1;

    OutageException(String message) {
      super(message);
    }
  }

  final CedartxClient client;
  final ClusterMap map;
  final int parallelism;
  final Duration retryTimeout;

  ClusterConnection(ClientOptions options, Duration retryTimeout, int parallelism)
      throws InterruptedException {
    this.client = CedartxClient.connect(options);
    this.retryTimeout = retryTimeout;
    this.parallelism = parallelism;
    try {
      this.map =
          requireAccepted(
                  "the cluster map",
                  execute(
                      Request.newBuilder()
                          .setGetClusterMap(ClusterMapRequest.getDefaultInstance())
                          .build()))
              .getClusterMap();
    } catch (InterruptedException | RuntimeException exception) {
      client.close();
      throw exception;
    }
  }

  ShardMap getShardMap() {
    return ShardMap.of(map);
  }

  int getShardCount() {
    return map.getShardsCount();
  }

  /** Returns the first response that a resend cannot change, or the last one at the timeout. */
  Response execute(Request request) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Response response = client.execute(request).join();
      if (!isTransient(request, response) || hasTimedOut(startNanos)) {
        return response;
      }
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
  }

  boolean hasTimedOut(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos).compareTo(retryTimeout) >= 0;
  }

  Response executeMaintenance(int shard, MaintenanceRequest.Builder request)
      throws InterruptedException {
    Response response = execute(createRequest(shard, request.build()));
    boolean isInDoubt =
        !request.hasDescribe()
            && !request.hasReadPage()
            && !request.hasPin()
            && response.getRefusal().getCode() == RefusalCode.UNAVAILABLE;
    return requireAccepted(
        (isInDoubt ? "the outcome is unknown on shard " : "shard ") + shard, response);
  }

  /** Sends request to every shard, and returns their states in shard order. */
  List<MaintenanceState> broadcast(MaintenanceRequest.Builder request)
      throws IOException, InterruptedException {
    MaintenanceRequest built = request.build();
    return runTasks(
        getShardCount(),
        CONTROL_PARALLELISM,
        shard -> executeMaintenance(shard, built.toBuilder()).getMaintenanceState());
  }

  List<MaintenanceState> describeShards() throws IOException, InterruptedException {
    return broadcast(MaintenanceRequest.newBuilder().setDescribe(true));
  }

  /** Returns a timestamp above every commit and abort so far. */
  long fetchTimestamp() throws InterruptedException {
    return executeMaintenance(0, MaintenanceRequest.newBuilder().setDescribe(true))
        .getMaintenanceState()
        .getOracleTimestamp();
  }

  /** Returns the dates of expiry of the values, which all shards share. */
  ExpiryDates fetchExpiryDates(int shard) throws InterruptedException {
    return ExpiryDates.fromState(describeWithHistory(shard));
  }

  /** Waits until the shard's leader has received the oracle's clock history. */
  MaintenanceState describeWithHistory(int shard) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      MaintenanceState state =
          executeMaintenance(shard, MaintenanceRequest.newBuilder().setDescribe(true))
              .getMaintenanceState();
      // A node of release 0.8.0 sends no history.
      if (!state.hasClockHistory() || state.getLifetimeTimestamp() != 0) {
        return state;
      }
      if (hasTimedOut(startNanos)) {
        throw new OutageException("shard %d has not received the clock history".formatted(shard));
      }
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
  }

  /** Returns whether the cluster had finalized version 2 when this connection was opened. */
  boolean hasVersion2() {
    return map.getVersions().getActive() >= ClusterVersionNumbers.VERSION_2;
  }

  /**
   * Returns what orders a change after those of earlier commands, or 0 before cluster version 2.
   */
  long fetchObservedTimestamp() throws InterruptedException {
    return hasVersion2() ? fetchTimestamp() : 0;
  }

  Request createRequest(int shard, MaintenanceRequest request) {
    return Request.newBuilder()
        .setMaintenance(request.toBuilder().setShard(shard).setShardCount(getShardCount()))
        .build();
  }

  static Response requireAccepted(String subject, Response response) {
    if (response.hasRefusal()) {
      Refusal refusal = response.getRefusal();
      String message = "%s: %s: %s".formatted(subject, refusal.getCode(), refusal.getMessage());
      throw switch (refusal.getCode()) {
        case UNAVAILABLE, OVERLOADED, DISK_FULL -> new OutageException(message);
        default -> new CommandException(message);
      };
    }
    return response;
  }

  /** Runs task for each index below taskCount. The first failure interrupts the other tasks. */
  static <T> List<T> runTasks(int taskCount, int threadCount, Task<T> task)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      try {
        var completions = new ExecutorCompletionService<T>(executor);
        var futures = new ArrayList<Future<T>>();
        for (int index = 0; index < taskCount; index++) {
          int taskIndex = index;
          futures.add(completions.submit(() -> task.run(taskIndex)));
        }
        for (int count = 0; count < taskCount; count++) {
          waitForResult(completions.take());
        }
        return futures.stream().map(Future::resultNow).toList();
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Returns the result of future, or throws what its task threw. */
  static <T> T waitForResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      Throwable cause = requireNonNull(exception.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(exception);
    }
  }

  /** A repeated load replaces values, and the collector then frees their earlier copies. */
  private static boolean isTransient(Request request, Response response) {
    RefusalCode code = response.getRefusal().getCode();
    return code == RefusalCode.UNAVAILABLE
        || code == RefusalCode.OVERLOADED
        || (code == RefusalCode.DISK_FULL && request.getMaintenance().hasRestore())
        || (response.hasOutcome()
            && response.getOutcome().getStatus() == TransactionStatus.UNKNOWN);
  }

  @Override
  public void close() {
    client.close();
  }
}
