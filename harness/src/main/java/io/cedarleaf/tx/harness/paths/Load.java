package io.cedarleaf.tx.harness.paths;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Clients that repeat an operation. If rate is 0, each starts its next request at once. Otherwise
 * they send rate requests a second in total, and latency counts from the intended send time.
 */
record Load(Operation operation, int clientCount, int rate) {
  /** The clients of one run. Each returns the latencies of its measured requests. */
  record Run(Operation operation, List<FutureTask<long[]>> clients) {
    /** Waits for the clients, verifies the records, and returns the sorted latencies. */
    long[] collectLatencyNanos() throws ExecutionException, InterruptedException {
      LongStream.Builder latencyNanos = LongStream.builder();
      for (FutureTask<long[]> client : clients) {
        LongStream.of(client.get()).forEach(latencyNanos);
      }
      operation.verifyRecords();
      return latencyNanos.build().sorted().toArray();
    }
  }

  Run startRun(Duration warmUp, Duration duration) {
    long startNanos = System.nanoTime();
    List<FutureTask<long[]>> clients = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      int clientIndex = index;
      var client = new FutureTask<>(() -> runClient(clientIndex, startNanos, warmUp, duration));
      Thread.startVirtualThread(client);
      clients.add(client);
    }
    return new Run(operation, clients);
  }

  private long[] runClient(int clientIndex, long startNanos, Duration warmUp, Duration duration)
      throws Exception {
    LongStream.Builder latencyNanos = LongStream.builder();
    for (long requestIndex = clientIndex; ; requestIndex += clientCount) {
      operation.prepareRequest(clientIndex);
      long dueNanos =
          rate == 0 ? System.nanoTime() : startNanos + requestIndex * 1_000_000_000 / rate;
      long measuredNanos = dueNanos - startNanos - warmUp.toNanos();
      if (measuredNanos >= duration.toNanos()) {
        return latencyNanos.build().toArray();
      }
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      operation.execute(clientIndex);
      if (measuredNanos >= 0) {
        latencyNanos.add(System.nanoTime() - dueNanos);
      }
    }
  }
}
