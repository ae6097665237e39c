package io.cedarleaf.tx.workload.history.random;

import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.workload.history.History;
import io.cedarleaf.tx.workload.history.RecordedClients;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Runs {@link RandomWorkload} against a real cluster. */
public final class RandomRun {
  private static final int CLIENT_COUNT = 3;

  private RandomRun() {}

  /** Blocks until the load and the final phase have ended, and returns their history. */
  public static History recordHistory(
      ClientOptions clientOptions,
      RandomWorkload.Options options,
      Duration duration,
      Path historyFile)
      throws IOException {
    History history = History.ofFile(historyFile);
    try (var clients = new RecordedClients(clientOptions, CLIENT_COUNT, historyFile)) {
      // The workload tolerates an unreachable cluster, so a wrong address has to fail here.
      clients.getClients().getFirst().asBlocking().getClusterMap();
      var workload = new RandomWorkload(clients.getClients(), clients, options);
      clients.schedule(duration.toNanos(), workload::stop);
      CompletableFuture<Void> load = workload.start();
      // After a failure, the checker still needs the outcomes to find a counterexample.
      load.handle((_, _) -> history).join();
      clients.completeHistory(history);
      load.join();
    }
    return history;
  }
}
