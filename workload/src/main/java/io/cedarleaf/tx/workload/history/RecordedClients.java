package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Clients of a real cluster that record to one file, and a scheduler thread to drive them. */
public final class RecordedClients implements Scheduler, AutoCloseable {
  private final HistoryRecorder recorder;
  private final List<CedartxClient> clients;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("history-scheduler").factory());

  public RecordedClients(ClientOptions options, int clientCount, Path historyFile)
      throws IOException {
    recorder = HistoryRecorder.createInFile(historyFile);
    clients =
        Stream.generate(() -> CedartxClient.connect(options.withInterceptor(recorder)))
            .limit(clientCount)
            .toList();
  }

  public List<CedartxClient> getClients() {
    return clients;
  }

  /** Runs {@link FinalPhase} for history, and blocks until it ends. */
  public void completeHistory(History history) {
    FinalPhase.completeHistory(history, clients.getFirst(), this).join();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    clients.forEach(CedartxClient::close);
    recorder.close();
  }
}
