package io.cedarleaf.tx.server;

import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * One ExecuteStream call. Everything but acceptResponse runs on the call's thread.
 *
 * <p>A client that does not read cannot exhaust memory: once responses pile up, the stream stops
 * reading requests, and then replaces the results of reads in progress with OVERLOADED.
 */
final class RequestStream implements StreamObserver<RequestBatch>, RequestDispatcher.ResponseSink {
  private static final int MAX_BATCH_REQUEST_COUNT = 65_536;
  private static final long TARGET_BATCH_BYTES = 1 << 20;
  private static final long PAUSE_BACKLOG_BYTES = 4 << 20;
  private static final long MAX_BACKLOG_BYTES = 128 << 20;

  /** The heap that a response occupies beyond its encoded size. */
  private static final int RESPONSE_OVERHEAD_BYTES = 128;

  private final BiConsumer<List<Request>, RequestDispatcher.ResponseSink> dispatcher;
  private final ServerCallStreamObserver<ResponseBatch> call;
  private final Executor callThread;
  private final Queue<Response> backlog = new ConcurrentLinkedQueue<>();
  private final AtomicLong backlogBytes = new AtomicLong();
  private final AtomicBoolean sendScheduled = new AtomicBoolean();
  private volatile boolean closed;
  private long unansweredCount;
  private boolean batchRequested;
  private boolean inputEnded;

  RequestStream(
      BiConsumer<List<Request>, RequestDispatcher.ResponseSink> dispatcher,
      ServerCallStreamObserver<ResponseBatch> call,
      Executor callThread) {
    this.dispatcher = dispatcher;
    this.call = call;
    this.callThread = callThread;
    call.disableAutoRequest();
    call.setOnReadyHandler(this::scheduleSend);
    call.setOnCancelHandler(this::discardResponses);
    requestBatch();
  }

  @Override
  public void onNext(RequestBatch batch) {
    batchRequested = false;
    if (batch.getRequestsCount() > MAX_BATCH_REQUEST_COUNT) {
      discardResponses();
      call.onError(
          Status.INVALID_ARGUMENT
              .withDescription(
                  "the batch has %d requests; the limit is %d"
                      .formatted(batch.getRequestsCount(), MAX_BATCH_REQUEST_COUNT))
              .asException());
      return;
    }
    unansweredCount += batch.getRequestsCount();
    dispatcher.accept(batch.getRequestsList(), this);
    requestBatch();
  }

  @Override
  public void onError(Throwable error) {
    discardResponses();
  }

  @Override
  public void onCompleted() {
    inputEnded = true;
    sendResponses();
  }

  @Override
  public void acceptResponse(Request request, Response response, Executor afterTurn) {
    if (closed) {
      return;
    }
    boolean readOnly = request.hasRead() || request.hasScan() || request.hasInspect();
    Response retained =
        readOnly && backlogBytes.get() > MAX_BACKLOG_BYTES
            ? RequestDispatcher.createRefusal(
                request, RefusalCode.OVERLOADED, "the client has not read earlier responses")
            : response;
    backlogBytes.addAndGet(retained.getSerializedSize() + RESPONSE_OVERHEAD_BYTES);
    backlog.add(retained);
    if (sendScheduled.compareAndSet(false, true)) {
      afterTurn.execute(this::scheduleSend);
    }
  }

  private void scheduleSend() {
    callThread.execute(this::sendResponses);
  }

  private void sendResponses() {
    sendScheduled.set(false);
    while (!closed && !backlog.isEmpty() && call.isReady()) {
      call.onNext(takeBatch());
    }
    if (inputEnded && unansweredCount == 0 && !closed) {
      closed = true;
      call.onCompleted();
    }
    requestBatch();
  }

  private ResponseBatch takeBatch() {
    var batch = ResponseBatch.newBuilder();
    long batchBytes = 0;
    for (Response next = backlog.poll(); next != null; next = backlog.poll()) {
      batch.addResponses(next);
      batchBytes += next.getSerializedSize() + RESPONSE_OVERHEAD_BYTES;
      if (batchBytes >= TARGET_BATCH_BYTES) {
        break;
      }
    }
    backlogBytes.addAndGet(-batchBytes);
    unansweredCount -= batch.getResponsesCount();
    return batch.build();
  }

  private void requestBatch() {
    if (!batchRequested && !closed && backlogBytes.get() < PAUSE_BACKLOG_BYTES) {
      batchRequested = true;
      call.request(1);
    }
  }

  private void discardResponses() {
    closed = true;
    backlog.clear();
  }
}
