package io.cedarleaf.tx.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ResponseBatch;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestStreamTest {
  private static final Request READ =
      Request.newBuilder().setRead(ReadRequest.getDefaultInstance()).build();
  private static final Request COMMIT =
      Request.newBuilder().setCommit(CommitRequest.getDefaultInstance()).build();
  private static final Response SMALL_RESPONSE = Response.newBuilder().setRequestId(7).build();
  private static final Response LARGE_RESPONSE =
      Response.newBuilder()
          .setReadResult(
              ReadResult.newBuilder()
                  .addRecords(
                      KeyRecord.newBuilder().setValue(ByteString.copyFrom(new byte[8 << 20]))))
          .build();

  private final FakeCall call = new FakeCall();
  private final RequestStream stream = new RequestStream((_, _) -> {}, call, Runnable::run);

  @Test
  void sendsResponsesOfOneTurnInOneBatchAndThenCompletes() {
    receiveBatch(Collections.nCopies(3, COMMIT));
    stream.onCompleted();
    List<Runnable> afterTurn = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      stream.acceptResponse(COMMIT, SMALL_RESPONSE, afterTurn::add);
    }
    assertThat(afterTurn).hasSize(1);
    assertThat(call.completed).isFalse();
    afterTurn.getFirst().run();
    assertThat(call.batches).extracting(ResponseBatch::getResponsesCount).containsExactly(3);
    assertThat(call.completed).isTrue();
  }

  @Test
  void boundsMemoryWhileClientDoesNotRead() {
    call.ready = false;
    receiveBatch(Collections.nCopies(1_000, READ));
    for (int index = 0; index < 1_000; index++) {
      stream.acceptResponse(READ, LARGE_RESPONSE, Runnable::run);
    }
    receiveBatch(List.of(COMMIT));
    stream.acceptResponse(COMMIT, SMALL_RESPONSE, Runnable::run);
    assertThat(call.demand).isZero();
    assertThat(call.batches).isEmpty();

    call.ready = true;
    call.readyHandler.run();
    List<Response> responses =
        call.batches.stream().flatMap(batch -> batch.getResponsesList().stream()).toList();
    assertThat(responses.stream().filter(Response::hasReadResult).count()).isEqualTo(16);
    assertThat(
            responses.stream()
                .filter(response -> response.getRefusal().getCode() == RefusalCode.OVERLOADED)
                .count())
        .isEqualTo(984);
    assertThat(responses.getLast()).isEqualTo(SMALL_RESPONSE);
    assertThat(call.demand).isOne();
  }

  private void receiveBatch(List<Request> requests) {
    assertThat(call.demand--).isOne();
    stream.onNext(RequestBatch.newBuilder().addAllRequests(requests).build());
  }

  private static final class FakeCall extends ServerCallStreamObserver<ResponseBatch> {
    final List<ResponseBatch> batches = new ArrayList<>();
    Runnable readyHandler;
    boolean ready = true;
    boolean completed;
    int demand;

    @Override
    public boolean isReady() {
      return ready;
    }

    @Override
    public void setOnReadyHandler(Runnable handler) {
      readyHandler = handler;
    }

    @Override
    public void request(int count) {
      demand += count;
    }

    @Override
    public void onNext(ResponseBatch batch) {
      batches.add(batch);
    }

    @Override
    public void onError(Throwable error) {
      throw new AssertionError(error);
    }

    @Override
    public void onCompleted() {
      completed = true;
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void setOnCancelHandler(Runnable handler) {}

    @Override
    public void setCompression(String compression) {}

    @Override
    public void setMessageCompression(boolean enable) {}

    @Override
    public void disableAutoRequest() {}

    @Override
    public void disableAutoInboundFlowControl() {}
  }
}
