package io.cedarleaf.tx.server.grpc;

import static io.cedarleaf.tx.testing.Conditions.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.client.grpc.GrpcClients;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpRequestWriter;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.cedarleaf.tx.api.Headers;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.proto.CedartxGrpc;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.server.ClientServer;
import io.cedarleaf.tx.server.monitoring.RequestMetrics;
import io.cedarleaf.tx.server.request.Caller;
import io.cedarleaf.tx.server.runtime.RequestDispatcher;
import io.cedarleaf.tx.server.runtime.RequestDispatcher.ResponseReceiver;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls the stream over loopback with a generated gRPC stub. */
class RequestStreamTest {
  private static final Response LARGE_BODY =
      Response.newBuilder().setDigest(ByteString.copyFrom(new byte[8 << 20])).build();

  private final NodeMemoryBudget budget = new NodeMemoryBudget(195 << 20);

  /** Has no loops, so it refuses each request. */
  private final RequestDispatcher dispatcher = new RequestDispatcher(new RequestMetrics(), budget);

  /** Its calls share one connection. */
  private final ClientFactory clients =
      ClientFactory.builder().http2InitialConnectionWindowSize(1 << 30).build();

  private final List<TestCall> calls = new ArrayList<>();
  private Server server;

  @AfterEach
  void closeServer() throws Exception {
    calls.forEach(call -> call.stream.cancel("the test has ended", null));
    var _ = clients.closeAsync();
    waitUntil(() -> budget.getFreeBytes() == budget.getLimitBytes());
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
  void sendsEveryPacedResponseInOrderAndThenCompletes() throws Exception {
    int responseCount = 200;
    TestCall call =
        startCall(
            "identity",
            (_, receiver) -> {
              Thread.startVirtualThread(
                  () -> {
                    for (int id = 0; id < responseCount; id++) {
                      ClientResponse response =
                          new ClientResponse()
                              .reset(id, Request.BodyCase.COMMIT)
                              .setMessage(Response.getDefaultInstance());
                      response.setBatchDelayMicros(20_000);
                      receiver.acceptResponse(response, Runnable::run);
                      LockSupport.parkNanos(100_000);
                    }
                  });
              return responseCount;
            });
    call.sendBatch(List.of());

    assertThat(call.readToEnd())
        .extracting(Response::getRequestId)
        .containsExactlyElementsOf(LongStream.range(0, responseCount).boxed().toList());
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
    call.sendBatch(List.of(createRead(Limits.MAX_MESSAGE_BYTES)));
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

  @ParameterizedTest
  @CsvSource({
    "GET_STATUS, outcome",
    "COMMIT, outcome",
    "GET_CLUSTER_MAP, map",
    "MAINTENANCE, page"
  })
  @DetectsMutation(
      name = "budget-large-outcomes",
      rule = "A large outcome, map or page that the budget has no room for is replaced.")
  void boundsTheLargeResponsesToABatchOfSmallRequests(Request.BodyCase type, String kind)
      throws Exception {
    String text = "k".repeat(64_000);
    Response.Builder builder = Response.newBuilder();
    switch (kind) {
      case "outcome" ->
          builder.getOutcomeBuilder().setStatus(TransactionStatus.ABORTED).setMessage(text);
      case "map" -> builder.getClusterMapBuilder().setClusterId(text);
      default -> builder.getBackupPageBuilder().setCursor(ByteString.copyFromUtf8(text));
    }
    Response body = builder.build();
    var freeBytes = new CompletableFuture<Long>();
    TestCall call =
        startCall(
            "identity",
            (_, receiver) -> {
              for (int index = 0; index < 3_500; index++) {
                answerRequest(receiver, type, body);
              }
              freeBytes.complete(budget.getFreeBytes());
              return 3_500;
            });
    call.sendBatch(List.of());
    assertThat(freeBytes.get(60, SECONDS)).isGreaterThan(budget.getLimitBytes() / 4);

    List<Response> responses = call.readToEnd();
    assertThat(responses).hasSize(3_500);
    assertThat(responses.getFirst().getSerializedSize()).isGreaterThan(text.length());
    Response last = responses.getLast();
    if (body.hasOutcome()) {
      assertThat(last.getOutcome().getMessage()).contains("no room for the outcome");
      assertThat(last.getOutcome().getStatus()).isEqualTo(TransactionStatus.UNKNOWN);
    } else {
      assertThat(last.getRefusal().getCode()).isEqualTo(RefusalCode.OVERLOADED);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "identity, 0000000000 00000000, INTERNAL",
    "identity, 0000000002 0a, INTERNAL",
    "identity, 0200000000, INTERNAL",
    "identity, 0100000001 00, INTERNAL",
    "identity, 00ffffffff, RESOURCE_EXHAUSTED",
    "gzip, 0100000004 07070707, INVALID_ARGUMENT",
    "snappy, 0100000001 00, UNIMPLEMENTED",
    "snappy, 0000000000, OK",
    "deflate, 010000000a 789ce36200000016000b, OK"
  })
  void endsCallWithStatusOfItsFraming(String encoding, String body, Status.Code expectedCode) {
    startServer(this::dispatchBatch);
    HttpRequestWriter request = createRawRequest(encoding);
    request.write(HttpData.wrap(HexFormat.of().parseHex(body.replace(" ", ""))));
    request.close();

    assertThat(sendRawRequest(request).join()).isEqualTo(expectedCode);
  }

  @Test
  void abortsStalledUploadsForWaitingCall() throws Exception {
    startServer(this::dispatchBatch);
    for (int index = 0; index < 4; index++) {
      HttpRequestWriter request = createRawRequest("identity");
      request.write(HttpData.wrap(ByteBuffer.allocate(100).putInt(1, 8 << 20).array()));
      var _ = sendRawRequest(request);
    }
    waitUntil(() -> budget.getUsedBytes(Use.REQUESTS) > 120 << 20);

    TestCall large = openCall("identity");
    large.sendBatch(List.of(createRead(8 << 20)));
    waitUntil(() -> budget.getUsedBytes(Use.PAUSED_INPUT) > 0);
    TestCall small = openCall("identity");
    small.sendBatch(List.of(createRead(100)));

    assertThat(small.readToEnd()).hasSize(1);
    assertThat(large.readToEnd()).hasSize(1);
  }

  @Test
  @DetectsMutation(
      name = "budget-unread-responses",
      rule = "A read result that the memory budget has no room for is refused.")
  void boundsUnreadResponsesOfAllCallsAndAbortsTheirCalls() throws Exception {
    var batchCount = new AtomicInteger();
    startServer(
        (_, receiver) -> {
          for (int index = 0; index < 4; index++) {
            answerRequest(receiver, Request.BodyCase.READ, LARGE_BODY);
          }
          batchCount.incrementAndGet();
          return 4;
        });
    for (int index = 0; index < 8; index++) {
      openCall("identity").sendBatch(List.of());
    }
    waitUntil(() -> batchCount.get() == 8);
    assertThat(budget.getFreeBytes()).isGreaterThan(budget.getLimitBytes() / 4);

    waitUntil(
        () -> {
          TestCall call = openCall("identity");
          call.sendBatch(List.of());
          return call.readToEnd().stream().allMatch(Response::hasDigest);
        });
  }

  @Test
  void servesOtherCallsOfConnectionWhileCallsArePaused() throws Exception {
    startServer(
        (batch, receiver) -> {
          Response body = batch.isReadable() ? Response.getDefaultInstance() : LARGE_BODY;
          for (int index = 0; index < 4; index++) {
            answerRequest(receiver, Request.BodyCase.STAGE, body);
          }
          return 4;
        });
    List<TestCall> pausedCalls = Stream.generate(() -> openCall("identity")).limit(3).toList();
    for (TestCall call : pausedCalls) {
      call.sendBatch(List.of());
      for (int index = 0; index < 10; index++) {
        call.sendBatch(List.of(createRead(1 << 20)));
      }
    }
    waitUntil(() -> budget.getUsedBytes(Use.PAUSED_INPUT) == 3L * RequestStream.WINDOW_BYTES);

    TestCall other = openCall("identity");
    for (int index = 0; index < 40; index++) {
      other.sendBatch(List.of(createRead(1 << 20)));
    }
    assertThat(other.readToEnd()).hasSize(160);
    for (TestCall call : pausedCalls) {
      assertThat(call.readToEnd()).hasSize(44);
    }
  }

  @Test
  void keepsConnectionAfterManyCancelledCalls() throws Exception {
    var batches = new Semaphore(0);
    startServer(
        (_, _) -> {
          batches.release();
          return 0;
        });
    TestCall lasting = openCall("identity");
    for (int index = 0; index < 500; index++) {
      TestCall call = openCall("identity");
      call.sendBatch(List.of());
      assertThat(batches.tryAcquire(30, SECONDS)).isTrue();
      call.stream.cancel("the deadline has passed", null);
    }
    assertThat(lasting.readToEnd()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsASlowlyArrivingMessageOnlyIfTheCallAsks(boolean requestsProgress) throws Exception {
    startServer((_, _) -> 0);
    var headers = RequestHeaders.builder(HttpMethod.POST, "/");
    if (requestsProgress) {
      headers.add(Headers.UPLOAD_PROGRESS, "true");
    }
    HttpRequestWriter request = HttpRequest.streaming(headers.build());
    var reply = executeRawRequest(request);
    request.write(HttpData.wrap(ByteBuffer.allocate(5).putInt(1, 1_000).array()));
    waitUntil(() -> budget.getUsedBytes(Use.REQUESTS) > 0);
    Thread.sleep(1_000);
    request.write(HttpData.wrap(new byte[1]));
    request.close();
    // One empty batch reports the byte, and none the pause before it.
    assertThat(reply.get().content().array()).isEqualTo(new byte[requestsProgress ? 5 : 0]);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ", "COMMIT"})
  void withholdsALargeResultButNoOutcome(Request.BodyCase type) throws Exception {
    var large = Response.newBuilder().setDigest(ByteString.copyFrom(new byte[1_000])).build();
    startServer(
        (_, receiver) -> {
          receiver.acceptResponse(
              new ClientResponse().reset(7, type).setMessage(large), Runnable::run);
          return 1;
        });
    HttpRequestWriter request =
        HttpRequest.streaming(
            RequestHeaders.of(HttpMethod.POST, "/", Headers.MAX_RESULT_BYTES, "999"));
    request.write(HttpData.wrap(ByteBuffer.allocate(6).putInt(1, 1).array()));
    request.close();
    byte[] reply = executeRawRequest(request).get().content().array();
    Response.Builder expected =
        type == Request.BodyCase.READ
            ? Response.newBuilder().setResultWithheld(true)
            : large.toBuilder();
    assertThat(ResponseBatch.parseFrom(ByteBuffer.wrap(reply).position(5)).getResponsesList())
        .containsExactly(expected.setRequestId(7).build());
  }

  private CompletableFuture<AggregatedHttpResponse> executeRawRequest(HttpRequest request) {
    return WebClient.builder("h2c://127.0.0.1:" + server.activeLocalPort())
        .factory(clients)
        .build()
        .execute(request)
        .aggregate();
  }

  private static Request createRead(int cursorBytes) {
    var read = ReadRequest.newBuilder().setCursor(ByteString.copyFrom(new byte[cursorBytes]));
    return Request.newBuilder().setRead(read).build();
  }

  private static HttpRequestWriter createRawRequest(String encoding) {
    return HttpRequest.streaming(
        RequestHeaders.of(HttpMethod.POST, "/", "grpc-encoding", encoding));
  }

  private CompletableFuture<Status.Code> sendRawRequest(HttpRequest request) {
    return WebClient.builder("h2c://127.0.0.1:" + server.activeLocalPort())
        .factory(clients)
        .responseTimeoutMillis(0)
        .build()
        .execute(request)
        .aggregate()
        .thenApply(
            reply -> Status.fromCodeValue(reply.trailers().getInt("grpc-status", -1)).getCode());
  }

  private int dispatchBatch(ByteBuf batch, ResponseReceiver receiver) throws IOException {
    return dispatcher.executeBatch(batch, Caller.createInternal(/* grant= */ null), receiver);
  }

  private static void answerRequest(
      ResponseReceiver receiver, Request.BodyCase type, Response body) {
    receiver.acceptResponse(new ClientResponse().reset(7, type).setMessage(body), Runnable::run);
  }

  private TestCall startCall(String encoding, RequestStream.MessageExecutor executor) {
    startServer(executor);
    return openCall(encoding);
  }

  private void startServer(RequestStream.MessageExecutor executor) {
    ServerBuilder builder =
        Server.builder()
            .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .maxRequestLength(0)
            .requestTimeoutMillis(0)
            .serviceUnder(
                "/",
                (context, request) ->
                    new RequestStream(
                            context,
                            /* unary= */ false,
                            executor,
                            budget,
                            dispatcher.getStageMetrics())
                        .serveCall(request));
    ClientServer.configureHttp2(builder);
    server = builder.build();
    server.start().join();
  }

  private TestCall openCall(String encoding) {
    var call = new TestCall();
    calls.add(call);
    var _ =
        GrpcClients.builder("h2c://127.0.0.1:" + server.activeLocalPort())
            .factory(clients)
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
