package io.cedarleaf.tx.workload.history;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.client.RequestInterceptor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Records what clients send and get back. Thread-safe; any number of clients may share it, through
 * {@code ClientOptions.withInterceptor}.
 *
 * <p>The checker assumes that every key starts absent, so a run must use keys of its own and record
 * every write to them, those of a preload included.
 */
public final class HistoryRecorder implements History, RequestInterceptor, AutoCloseable {
  private final EventLog log;
  private final LongSupplier nanoClock;
  private long lastEventNanos = Long.MIN_VALUE;
  private boolean closed;

  private HistoryRecorder(EventLog log, LongSupplier nanoClock) {
    this.log = log;
    this.nanoClock = nanoClock;
  }

  /** Records on the heap. nanoClock must be monotonic. */
  public static HistoryRecorder createInMemory(LongSupplier nanoClock) {
    return new HistoryRecorder(new MemoryEventLog(), nanoClock);
  }

  /** Records to a file, which it replaces. Times start at the wall clock and are monotonic. */
  public static HistoryRecorder createInFile(Path path) throws IOException {
    long offsetNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();
    return new HistoryRecorder(new FileEventLog(path), () -> System.nanoTime() + offsetNanos);
  }

  /**
   * Call this before request is sent. Returns a callback for its response, to be called at most
   * once and before the application sees the response. Do not call it if no response arrives.
   */
  public Consumer<Response> recordRequest(Request request) {
    long startNanos = appendRequest(ValueHashes.hashValues(request));
    return response -> appendResponse(startNanos, ValueHashes.hashValues(response));
  }

  @Override
  public CompletableFuture<Response> intercept(
      Request request, Function<Request, CompletableFuture<Response>> next) {
    Consumer<Response> recordResponse = recordRequest(request);
    return next.apply(request)
        .thenApply(
            response -> {
              recordResponse.accept(response);
              return response;
            });
  }

  @Override
  public synchronized void forEachCall(Consumer<Call> visitor) {
    log.forEachCall(visitor);
  }

  /** Ignores later events. The history stays readable. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      log.close();
    }
  }

  private synchronized long appendRequest(Request request) {
    long startNanos = advanceTime();
    if (!closed) {
      log.appendRequest(startNanos, request);
    }
    return startNanos;
  }

  private synchronized void appendResponse(long startNanos, Response response) {
    if (!closed) {
      log.appendResponse(startNanos, advanceTime(), response);
    }
  }

  /**
   * Gives each event its own time. Otherwise a request that is sent in the clock tick of the
   * previous response, as always in a simulation, would count as concurrent with it.
   */
  private long advanceTime() {
    lastEventNanos = Math.max(nanoClock.getAsLong(), lastEventNanos + 1);
    return lastEventNanos;
  }
}
