package io.cedarleaf.tx.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.Texts;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlainResponsesTest {
  private static final ByteString TEXT =
      ByteString.copyFromUtf8(Texts.createText(/* seed= */ 1, 200_000));

  private final NodeMemoryBudget budget = new NodeMemoryBudget(256 << 20);

  @Test
  void decodesALargeResultAndReleasesItsCharge() {
    Response response = passResult();

    assertThat(response.getRequestId()).isEqualTo(7);
    assertThat(response.getReadResult().getRecords(0).getValue()).isEqualTo(TEXT);
    assertThat(budget.getUsedBytes(Use.LOADS)).isZero();
  }

  @Test
  @DetectsMutation(
      name = "envelope-response-budget",
      rule = "A large result is decompressed only within the memory budget.")
  void refusesALargeResultWithoutMemory() {
    budget.forceCharge(Use.LOADS, budget.getLimitBytes());

    assertThat(passResult().getRefusal().getCode()).isEqualTo(RefusalCode.OVERLOADED);
  }

  private Response passResult() {
    var result =
        ReadResult.newBuilder()
            .addRecords(KeyRecord.newBuilder().setValue(ValueEnvelope.compressValue(TEXT)));
    var received = new CompletableFuture<Response>();
    new PlainResponses((response, _) -> received.complete(response.decode()), budget)
        .acceptResponse(
            new ClientResponse()
                .reset(7, Request.BodyCase.SCAN)
                .setMessage(Response.newBuilder().setReadResult(result).build()),
            Runnable::run);
    return received.join();
  }
}
