package io.cedarleaf.tx.server;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpHeadersBuilder;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.common.grpc.protocol.ArmeriaMessageDeframer;
import com.linecorp.armeria.common.grpc.protocol.ArmeriaStatusException;
import com.linecorp.armeria.common.grpc.protocol.Decompressor;
import com.linecorp.armeria.common.grpc.protocol.DeframedMessage;
import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import com.linecorp.armeria.common.grpc.protocol.StatusMessageEscaper;
import com.linecorp.armeria.common.stream.SubscriptionOption;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.server.RequestDispatcher.ResponseReceiver;
import io.cedarleaf.tx.server.monitoring.StageMetrics;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.cedarleaf.tx.transaction.runtime.CommitStage;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/**
 * One ExecuteStream call, served on gRPC's framing without its marshalling. Everything but
 * acceptResponse runs on the call's thread.
 *
 * <p>A client that does not read cannot exhaust memory: once responses pile up, the stream stops
 * reading requests.
 */
final class RequestStream implements Subscriber<DeframedMessage>, ResponseReceiver {
  private static final long PAUSE_BACKLOG_BYTES = 4 << 20;
  private static final String GZIP = "gzip";
  private static final ResponseHeaders HEADERS =
      ResponseHeaders.builder(HttpStatus.OK)
          .contentType(GrpcSerializationFormats.PROTO.mediaType())
          .add(GrpcHeaderNames.GRPC_ACCEPT_ENCODING, GZIP)
          .build();

  /** See {@link RequestDispatcher#executeBatch}. */
  interface BatchExecutor {
    int executeBatch(ByteBuf batch, ResponseReceiver receiver) throws IOException;
  }

  private final BatchExecutor executor;
  private final StageMetrics stageMetrics;
  private final EventLoop callThread;
  private final ByteBufAllocator allocator;
  private final ResponseBacklog backlog;
  private final HttpResponseWriter output = HttpResponse.streaming();
  private final AtomicBoolean sendScheduled = new AtomicBoolean();
  private @Nullable Subscription input;
  private long requestCount;
  private boolean batchRequested;
  private boolean inputEnded;
  private boolean outputBlocked;

  private RequestStream(
      ServiceRequestContext context, BatchExecutor executor, StageMetrics stageMetrics) {
    this.stageMetrics = stageMetrics;
    this.executor = executor;
    callThread = context.eventLoop().withoutContext();
    allocator = context.alloc();
    backlog = new ResponseBacklog(allocator);
  }

  static HttpResponse serveCall(
      ServiceRequestContext context,
      HttpRequest request,
      BatchExecutor executor,
      StageMetrics stageMetrics) {
    var stream = new RequestStream(context, executor, stageMetrics);
    stream.output.write(HEADERS);
    var _ =
        stream
            .output
            .whenComplete()
            .whenCompleteAsync((_, _) -> stream.releaseResources(), stream.callThread);
    var deframer = new ArmeriaMessageDeframer(Limits.MAX_MESSAGE_BYTES);
    if (GZIP.equals(request.headers().get(GrpcHeaderNames.GRPC_ENCODING))) {
      deframer.decompressor(new GzipDecompressor());
    }
    request
        .decode(deframer, stream.allocator)
        .subscribe(stream, stream.callThread, SubscriptionOption.WITH_POOLED_OBJECTS);
    return stream.output;
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    input = subscription;
    requestBatch();
  }

  @Override
  public void onNext(DeframedMessage message) {
    batchRequested = false;
    ByteBuf batch = Unpooled.EMPTY_BUFFER;
    try (message) {
      batch = copyToHeap(message);
      requestCount += executor.executeBatch(batch, this);
    } catch (IOException | ArmeriaStatusException exception) {
      onError(exception);
    } finally {
      batch.release();
    }
    requestBatch();
  }

  @Override
  public void onError(Throwable error) {
    Status status =
        switch (error) {
          case ArmeriaStatusException framing -> Status.fromCodeValue(framing.getCode());
          case IOException _ -> Status.INVALID_ARGUMENT;
          default -> Status.CANCELLED;
        };
    finishCall(status.withDescription(error.getMessage()));
  }

  @Override
  public void onComplete() {
    inputEnded = true;
    writeMessages();
  }

  @Override
  public void acceptResponse(ClientResponse response, Executor afterTurn) {
    backlog.addResponse(response);
    if (!sendScheduled.get() && sendScheduled.compareAndSet(false, true)) {
      long startNanos = System.nanoTime();
      afterTurn.execute(() -> callThread.execute(() -> sendResponses(startNanos)));
    }
  }

  /** CodedInputStream decodes in place only over an array. */
  private ByteBuf copyToHeap(DeframedMessage message) throws IOException {
    ByteBuf content = message.buf();
    return content == null
        ? Unpooled.buffer().writeBytes(requireNonNull(message.stream()).readAllBytes())
        : allocator.heapBuffer(content.readableBytes()).writeBytes(content);
  }

  private void sendResponses(long firstResponseNanos) {
    sendScheduled.set(false);
    writeMessages();
    stageMetrics.recordStage(CommitStage.REPLY, System.nanoTime() - firstResponseNanos);
  }

  private void writeMessages() {
    ByteBuf message;
    while (!outputBlocked && (message = backlog.takeMessage()) != null) {
      // A closed output releases the message.
      var _ = output.tryWrite(HttpData.wrap(message));
      CompletableFuture<Void> consumed = output.whenConsumed();
      if (!consumed.isDone()) {
        outputBlocked = true;
        var _ = consumed.thenRunAsync(this::resumeWriting, callThread);
      }
    }
    if (inputEnded && backlog.getAddedCount() == requestCount && backlog.getSizeBytes() == 0) {
      finishCall(Status.OK);
    }
    requestBatch();
  }

  private void resumeWriting() {
    outputBlocked = false;
    writeMessages();
  }

  private void requestBatch() {
    if (!batchRequested && output.isOpen() && backlog.getSizeBytes() < PAUSE_BACKLOG_BYTES) {
      batchRequested = true;
      requireNonNull(input).request(1);
    }
  }

  private void finishCall(Status status) {
    HttpHeadersBuilder trailers =
        HttpHeaders.builder().addInt(GrpcHeaderNames.GRPC_STATUS, status.getCode().value());
    if (status.getDescription() != null) {
      trailers.add(
          GrpcHeaderNames.GRPC_MESSAGE, StatusMessageEscaper.escape(status.getDescription()));
    }
    if (output.tryWrite(trailers.endOfStream(true).build())) {
      output.close();
    }
    releaseResources();
  }

  private void releaseResources() {
    backlog.close();
    if (input != null) {
      input.cancel();
    }
  }

  private static final class GzipDecompressor implements Decompressor {
    @Override
    public String getMessageEncoding() {
      return GZIP;
    }

    @Override
    public InputStream decompress(InputStream compressed) throws IOException {
      return new GZIPInputStream(compressed);
    }
  }
}
