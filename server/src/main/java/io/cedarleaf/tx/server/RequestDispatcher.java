package io.cedarleaf.tx.server;

import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.cedarleaf.tx.server.monitoring.RequestMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Hands client requests to the event loops, through bounded queues. Thread-safe. */
final class RequestDispatcher implements RequestExecutor {
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /** Charged in addition to a request's size, which bounds a queue to 16,384 requests. */
  private static final int REQUEST_OVERHEAD_BYTES = 4 << 10;

  /** Receives responses on the threads that produce them. */
  interface ResponseSink {
    /** A task given to afterTurn runs once the responses that are ready now have been passed. */
    void acceptResponse(Request request, Response response, Executor afterTurn);
  }

  private record LoopQueue(LoopThread thread, AtomicLong queuedBytes) {}

  private record Routing(List<LoopQueue> queues, int shardCount) {}

  private final RequestMetrics metrics;
  private volatile Routing routing = new Routing(List.of(), 0);

  RequestDispatcher(RequestMetrics metrics) {
    this.metrics = metrics;
  }

  /** Starts to accept requests. Until then they are refused as UNAVAILABLE. */
  void attachLoops(List<LoopThread> threads, int shardCount) {
    routing =
        new Routing(
            threads.stream().map(t -> new LoopQueue(t, new AtomicLong())).toList(), shardCount);
  }

  @Override
  public void execute(Request request, Consumer<Response> callback) {
    executeBatch(List.of(request), (_, response, _) -> callback.accept(response));
  }

  /** Passes one response per request to sink, with one thread handoff per loop. */
  void executeBatch(List<Request> requests, ResponseSink sink) {
    Routing current = routing;
    int loopCount = current.queues().size();
    if (loopCount == 0) {
      refuseRequests(requests, sink, RefusalCode.UNAVAILABLE, "the node is starting");
      return;
    }
    List<List<Request>> batches = new ArrayList<>(loopCount);
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      batches.add(new ArrayList<>());
    }
    for (Request request : requests) {
      int group = Sharding.getPreferredGroup(request, current.shardCount());
      batches.get(group % loopCount).add(request);
    }
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      if (!batches.get(loopIndex).isEmpty()) {
        enqueueBatch(current.queues().get(loopIndex), batches.get(loopIndex), sink);
      }
    }
  }

  static Response createRefusal(Request request, RefusalCode code, String message) {
    return Response.newBuilder()
        .setRequestId(request.getRequestId())
        .setRefusal(Refusal.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  private void enqueueBatch(LoopQueue queue, List<Request> batch, ResponseSink sink) {
    if (queue.queuedBytes().get() >= MAX_QUEUED_BYTES) {
      refuseRequests(batch, sink, RefusalCode.OVERLOADED, "the node's request queue is full");
      return;
    }
    long batchBytes = computeCharge(batch);
    long startNanos = System.nanoTime();
    queue.queuedBytes().addAndGet(batchBytes);
    Executor afterTurn = queue.thread().getEventLoop();
    queue
        .thread()
        .runOnLoop(
            loop -> {
              queue.queuedBytes().addAndGet(-batchBytes);
              for (Request request : batch) {
                submitRequest(loop, request, startNanos, sink, afterTurn);
              }
            });
  }

  private void submitRequest(
      NodeLoop loop, Request request, long startNanos, ResponseSink sink, Executor afterTurn) {
    loop.submit(
        request,
        response -> {
          metrics.recordRequest(request, response, System.nanoTime() - startNanos);
          sink.acceptResponse(request, response, afterTurn);
        });
  }

  void refuseRequests(List<Request> requests, ResponseSink sink, RefusalCode code, String message) {
    for (Request request : requests) {
      Response response = createRefusal(request, code, message);
      metrics.recordRequest(request, response, 0);
      sink.acceptResponse(request, response, Runnable::run);
    }
  }

  private static long computeCharge(List<Request> batch) {
    long bytes = 0;
    for (Request request : batch) {
      bytes += request.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
    }
    return bytes;
  }
}
