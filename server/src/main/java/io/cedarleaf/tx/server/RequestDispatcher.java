package io.cedarleaf.tx.server;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.cedarleaf.tx.api.RequestValidator;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.cedarleaf.tx.server.monitoring.RequestMetrics;
import io.cedarleaf.tx.server.monitoring.StageMetrics;
import io.cedarleaf.tx.server.security.Grant;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.cedarleaf.tx.transaction.gateway.ResponseSink;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Hands serialized client requests to the event loops, through bounded queues. Thread-safe. */
final class RequestDispatcher implements RequestExecutor {
  private static final int MAX_BATCH_REQUEST_COUNT = 65_536;
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /** Charged in addition to a request's size, which bounds a queue to 16,384 requests. */
  private static final int REQUEST_OVERHEAD_BYTES = 4 << 10;

  private static final int REQUEST_TAG =
      (RequestBatch.REQUESTS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** Receives responses on the threads that produce them. */
  interface ResponseReceiver {
    /** A task given to afterTurn runs once the responses that are ready now have been passed. */
    void acceptResponse(ClientResponse response, Executor afterTurn);
  }

  /** Only the loop's thread uses view. */
  private record LoopQueue(LoopThread thread, AtomicLong queuedBytes, RequestView view) {}

  private record Routing(List<LoopQueue> queues, int shardCount) {}

  private final RequestMetrics metrics;
  private final LongAdder unansweredCount = new LongAdder();
  private volatile Routing currentRouting = new Routing(List.of(), 0);

  RequestDispatcher(RequestMetrics metrics) {
    this.metrics = metrics;
  }

  /** Starts to accept requests. Until then they are refused as UNAVAILABLE. */
  void attachLoops(List<LoopThread> threads, int shardCount) {
    currentRouting =
        new Routing(
            threads.stream()
                .map(t -> new LoopQueue(t, new AtomicLong(), new RequestView()))
                .toList(),
            shardCount);
  }

  StageMetrics getStageMetrics() {
    return metrics.getStageMetrics();
  }

  long getUnansweredCount() {
    return unansweredCount.sum();
  }

  @Override
  public void execute(Request request, @Nullable Grant grant, Consumer<Response> callback) {
    RequestView view = RequestValidator.serializeRequest(request);
    var dispatch =
        new Dispatch(
            Unpooled.wrappedBuffer(view.getBytes().getArray()),
            grant,
            (response, _) -> callback.accept(response.decode()));
    dispatch.addRequest(view);
    dispatch.enqueueBatches();
  }

  /**
   * Passes one response per request to receiver, with one thread handoff per loop. Returns the
   * number of requests.
   *
   * @param batch a heap buffer with a serialized RequestBatch; retained until the loops have read
   *     it
   * @throws IOException if batch is malformed or has too many requests; none of them is then run
   */
  int executeBatch(ByteBuf batch, @Nullable Grant grant, ResponseReceiver receiver)
      throws IOException {
    int batchOffset = batch.arrayOffset() + batch.readerIndex();
    var input = CodedInputStream.newInstance(batch.array(), batchOffset, batch.readableBytes());
    var dispatch = new Dispatch(batch, grant, receiver);
    // The ID or the first key selects the loop, which decodes the rest.
    var view = new RequestView(/* maxElementCount= */ 1);
    int requestCount = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (tag != REQUEST_TAG) {
        input.skipField(tag);
        continue;
      }
      if (++requestCount > MAX_BATCH_REQUEST_COUNT) {
        throw new InvalidProtocolBufferException(
            "the batch has more requests than the limit of " + MAX_BATCH_REQUEST_COUNT);
      }
      int length = input.readRawVarint32();
      int offset = batchOffset + input.getTotalBytesRead();
      input.skipRawBytes(length);
      dispatch.addRequest(view.wrap(batch.array(), offset, length));
    }
    dispatch.enqueueBatches();
    return requestCount;
  }

  /** Divides the requests in one buffer among the loops. */
  private final class Dispatch {
    private final Routing routing = currentRouting;
    private final @Nullable LoopBatch[] batches = new LoopBatch[routing.queues().size()];
    private final long startNanos = System.nanoTime();
    private final ByteBuf buffer;
    private final @Nullable Grant grant;
    private final ResponseReceiver receiver;

    Dispatch(ByteBuf buffer, @Nullable Grant grant, ResponseReceiver receiver) {
      this.buffer = buffer;
      this.grant = grant;
      this.receiver = receiver;
    }

    void addRequest(RequestView request) {
      if (grant != null && !grant.permitsRequest(request.getBodyCase())) {
        refuseRequest(
            request, RefusalCode.PERMISSION_DENIED, grant.describeDenial(request.getBodyCase()));
        return;
      }
      if (batches.length == 0) {
        refuseRequest(request, RefusalCode.UNAVAILABLE, "the node is starting");
        return;
      }
      int loopIndex = request.getPreferredGroup(routing.shardCount()) % batches.length;
      LoopBatch batch = batches[loopIndex];
      if (batch == null) {
        LoopQueue queue = routing.queues().get(loopIndex);
        if (queue.queuedBytes().get() >= MAX_QUEUED_BYTES) {
          refuseRequest(request, RefusalCode.OVERLOADED, "the node's request queue is full");
          return;
        }
        batch = new LoopBatch(this, queue);
        batches[loopIndex] = batch;
      }
      batch.addRequest(request.getBytes().getOffset(), request.getBytes().getLength());
    }

    void enqueueBatches() {
      for (LoopBatch batch : batches) {
        if (batch != null) {
          batch.enqueueRequests();
        }
      }
    }

    private void refuseRequest(RequestView request, RefusalCode code, String message) {
      ClientResponse response = ClientResponse.createRefusal(request, code, message);
      metrics.recordResponse(response, 0);
      receiver.acceptResponse(response, Runnable::run);
    }
  }

  /** The requests of a dispatch that go to one loop. */
  private final class LoopBatch implements ResponseSink {
    private final Dispatch dispatch;
    private final LoopQueue queue;

    /** The offset in the buffer's array and the length of each request. */
    private final IntArrayList ranges = new IntArrayList();

    private long chargedBytes;
    private long enqueueNanos;

    LoopBatch(Dispatch dispatch, LoopQueue queue) {
      this.dispatch = dispatch;
      this.queue = queue;
    }

    void addRequest(int offset, int length) {
      ranges.addInt(offset);
      ranges.addInt(length);
      chargedBytes += length + REQUEST_OVERHEAD_BYTES;
    }

    void enqueueRequests() {
      dispatch.buffer.retain();
      enqueueNanos = System.nanoTime();
      unansweredCount.add(ranges.size() / 2);
      queue.queuedBytes().addAndGet(chargedBytes);
      queue.thread().runOnLoop(this::submitRequests);
    }

    private void submitRequests(NodeLoop loop) {
      queue.queuedBytes().addAndGet(-chargedBytes);
      long queueNanos = System.nanoTime() - enqueueNanos;
      byte[] array = dispatch.buffer.array();
      for (int index = 0; index < ranges.size(); index += 2) {
        RequestView request =
            queue.view().wrap(array, ranges.getInt(index), ranges.getInt(index + 1));
        metrics.sampleKeys(request);
        if (request.getBodyCase() == Request.BodyCase.COMMIT) {
          queue.thread().recordStage(CommitStage.PORT, enqueueNanos - dispatch.startNanos);
          queue.thread().recordStage(CommitStage.QUEUE, queueNanos);
        }
        loop.submit(request, this);
      }
      queue.view().releaseBytes();
      dispatch.buffer.release();
    }

    @Override
    public void acceptResponse(ClientResponse response) {
      unansweredCount.decrement();
      metrics.recordResponse(response, queue.thread().getNowNanos() - dispatch.startNanos);
      dispatch.receiver.acceptResponse(response, queue.thread().getEventLoop());
    }
  }
}
