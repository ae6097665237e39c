package io.cedarleaf.tx.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.client.grpc.GrpcClients;
import com.linecorp.armeria.server.Server;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.cedarleaf.tx.server.RequestDispatcher.ResponseReceiver;
import io.cedarleaf.tx.server.monitoring.RequestMetrics;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls the stream over loopback with a generated gRPC stub. */
class RequestStreamTest {
  private static final Response LARGE_BODY =
      Response.newBuilder().setDigest(ByteString.copyFrom(new byte[8 << 20])).build();

  /** Has no loops, so it refuses each request. */
  private final RequestDispatcher dispatcher = new RequestDispatcher(new RequestMetrics());

  private Server server;

  @AfterEach
  void closeServer() {
    var _ = server.closeAsync();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void sendsResponsesOfOneTurnInOneBatchAndThenCompletes(String encoding) throws Exception {
    TestCall call = startCall(encoding, this::dispatchBatch);
    call.sendBatch(
        LongStream.range(0, 3)
            .mapToObj(id -> Request.newBuilder().setRequestId(id).build())
            .toList());
    assertThat(call.readToEnd()).extracting(Response::getRequestId).containsExactly(0L, 1L, 2L);
    assertThat(call.batches).hasSize(1);
  }

  @Test
  void sendsPendingResponseAfterInputHasEnded() throws Exception {
    TestCall call =
        startCall(
            "identity",
            (_, receiver) -> {
              Runnable answer =
                  () ->
                      answerRequest(
                          receiver, Request.BodyCase.COMMIT, Response.getDefaultInstance());
              CompletableFuture.delayedExecutor(1, SECONDS).execute(answer);
              return 1;
            });
    call.sendBatch(List.of());

    assertThat(call.readToEnd()).extracting(Response::getRequestId).containsExactly(7L);
  }

  @Test
  void failsCallWithTooManyRequestsInBatch() {
    TestCall call = startCall("identity", this::dispatchBatch);
    call.sendBatch(Collections.nCopies(65_537, Request.getDefaultInstance()));
    assertThatThrownBy(call::readToEnd).hasMessageContainingAll("INVALID_ARGUMENT", "65536");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void failsCallWithOversizedMessage(String encoding) {
    TestCall call = startCall(encoding, this::dispatchBatch);
    var read =
        ReadRequest.newBuilder().setCursor(ByteString.copyFrom(new byte[Limits.MAX_MESSAGE_BYTES]));
    call.sendBatch(List.of(Request.newBuilder().setRead(read).build()));
    assertThatThrownBy(call::readToEnd).hasMessageContaining("RESOURCE_EXHAUSTED");
  }

  @Test
  void boundsMemoryWhileClientDoesNotRead() throws Exception {
    var executedBatches = new Semaphore(0);
    var batchCount = new AtomicInteger();
    TestCall call =
        startCall(
            "identity",
            (_, receiver) -> {
              int readCount = batchCount.getAndIncrement() == 0 ? 1_000 : 0;
              for (int index = 0; index < readCount; index++) {
                answerRequest(receiver, Request.BodyCase.READ, LARGE_BODY);
              }
              answerRequest(receiver, Request.BodyCase.COMMIT, Response.getDefaultInstance());
              executedBatches.release();
              return readCount + 1;
            });
    call.sendBatch(List.of());
    call.sendBatch(List.of());
    assertThat(executedBatches.tryAcquire(30, SECONDS)).isTrue();
    assertThat(executedBatches.tryAcquire(1, SECONDS)).isFalse();

    List<Response> responses = call.readToEnd();
    assertThat(responses).hasSize(1_002);
    assertThat(responses.stream().filter(Response::hasDigest).count()).isEqualTo(16);
    assertThat(responses.subList(16, 1_000))
        .allMatch(response -> response.getRefusal().getCode() == RefusalCode.OVERLOADED);
    assertThat(responses.subList(1_000, 1_002))
        .containsOnly(Response.newBuilder().setRequestId(7).build());
  }

  private int dispatchBatch(ByteBuf batch, ResponseReceiver receiver) throws IOException {
    return dispatcher.executeBatch(batch, null, receiver);
  }

  private static void answerRequest(
      ResponseReceiver receiver, Request.BodyCase type, Response body) {
    receiver.acceptResponse(new ClientResponse().reset(7, type).setMessage(body), Runnable::run);
  }

  private TestCall startCall(String encoding, RequestStream.BatchExecutor executor) {
    server =
        Server.builder()
            .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .maxRequestLength(0)
            .requestTimeoutMillis(0)
            .serviceUnder(
                "/",
                (context, request) ->
                    RequestStream.serveCall(
                        context, request, executor, dispatcher.getStageMetrics()))
            .build();
    server.start().join();
    var call = new TestCall();
    var _ =
        GrpcClients.builder("h2c://127.0.0.1:" + server.activeLocalPort())
            .maxResponseLength(0)
            .maxResponseMessageLength(Limits.MAX_MESSAGE_BYTES)
            .responseTimeoutMillis(0)
            .build(CedartxGrpc.CedartxStub.class)
            .withCompression(encoding)
            .executeStream(call);
    return call;
  }

  /** Reads no response until readToEnd. */
  private static final class TestCall
      implements ClientResponseObserver<RequestBatch, ResponseBatch> {
    final List<ResponseBatch> batches = new ArrayList<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private ClientCallStreamObserver<RequestBatch> stream;

    void sendBatch(List<Request> requests) {
      stream.onNext(RequestBatch.newBuilder().addAllRequests(requests).build());
    }

    List<Response> readToEnd() throws Exception {
      stream.onCompleted();
      stream.request(Integer.MAX_VALUE);
      completion.get(60, SECONDS);
      return batches.stream().flatMap(batch -> batch.getResponsesList().stream()).toList();
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<RequestBatch> requestStream) {
      stream = requestStream;
      stream.disableAutoRequestWithInitial(0);
    }

    @Override
    public void onNext(ResponseBatch batch) {
      batches.add(batch);
    }

    @Override
    public void onError(Throwable error) {
      completion.completeExceptionally(error);
    }

    @Override
    public void onCompleted() {
      completion.complete(null);
    }
  }
}
