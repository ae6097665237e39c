package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.transaction.gateway.ClientResponse;
import io.cedarleaf.tx.transaction.gateway.ResponseSink;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateRequestTest extends Scenario {
  @ParameterizedTest
  @CsvSource({"1, UNAVAILABLE", "500, OVERLOADED"})
  void onlyALongWaitForTheLoopCountsAsOverload(int timeoutMillis, RefusalCode expectedCode) {
    Request request = createCommit(id, add(KEY, 1)).setTimeoutMillis(timeoutMillis).build();
    List<RefusalCode> codes = new ArrayList<>();
    var sink =
        new ResponseSink() {
          @Override
          public void acceptResponse(ClientResponse response) {
            codes.add(response.getMessage().getRefusal().getCode());
          }

          @Override
          public long getQueuedNanos() {
            return MILLISECONDS.toNanos(timeoutMillis);
          }
        };

    cluster
        .addGateway(TransactionOptions.DEFAULT)
        .service
        .submit(new RequestView().wrap(request), sink);

    assertThat(codes).containsExactly(expectedCode);
  }
}
