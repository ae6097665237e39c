package io.cedarleaf.tx.server.runtime;

import static io.cedarleaf.tx.testing.Conditions.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.request.Caller;
import io.cedarleaf.tx.server.warmup.WarmUpCluster;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget;
import io.cedarleaf.tx.storage.runtime.NodeMemoryBudget.Use;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestDispatcherTest {
  @Test
  void releasesBatchForLoopThatHasHaltedOrClosed(@TempDir Path directory) throws Exception {
    ByteBuf batch =
        Unpooled.wrappedBuffer(
            RequestBatch.newBuilder()
                .addRequests(Request.getDefaultInstance())
                .build()
                .toByteArray());
    RequestDispatcher dispatcher;
    try (var cluster = new WarmUpCluster()) {
      cluster.startNodes(directory, /* loopCount= */ 1, LoopOptions.DEFAULT);
      dispatcher = cluster.getDispatcher(0);
      requireNonNull(cluster.findReceiver(0, 0, 0)).reportFatalError(new Error("injected"));

      dispatcher.executeBatch(batch, Caller.createInternal(/* grant= */ null), (_, _) -> {});
      waitUntil(() -> batch.refCnt() == 1);
    }

    dispatcher.executeBatch(batch, Caller.createInternal(/* grant= */ null), (_, _) -> {});
    assertThat(batch.refCnt()).isEqualTo(1);
  }

  @Test
  void refusesLargeResultWithoutRoomBeforeDecodingIt(@TempDir Path directory) throws Exception {
    Key key = Steps.key("p", "");
    ByteString value = ByteString.copyFrom(new byte[256 << 10]);
    var commit =
        CommitRequest.newBuilder()
            .setId(TransactionIds.generateId("p", System.currentTimeMillis(), new Random(1)))
            .addSteps(Steps.put(key, value, Versions.ANY));
    var read = Request.newBuilder().setRead(ReadRequest.newBuilder().addKeys(key));
    try (var cluster = new WarmUpCluster()) {
      cluster.startNodes(directory, /* loopCount= */ 1, LoopOptions.DEFAULT);
      RequestDispatcher dispatcher = cluster.getDispatcher(0);
      executeRequest(dispatcher, Request.newBuilder().setCommit(commit));
      assertThat(executeRequest(dispatcher, read).getReadResult().getRecords(0).getValue())
          .isEqualTo(value);

      // Leaves the headroom of the load, which is charged twice its size, but not of the response.
      NodeMemoryBudget budget = dispatcher.getBudget();
      budget.forceCharge(Use.RESPONSES, budget.getLimitBytes() - (10 << 20));
      assertThat(executeRequest(dispatcher, read).getRefusal().getCode())
          .isEqualTo(RefusalCode.OVERLOADED);
    }
  }

  private static Response executeRequest(RequestDispatcher dispatcher, Request.Builder request) {
    var response = new CompletableFuture<Response>();
    dispatcher.execute(request.build(), /* grant= */ null, response::complete);
    return response.join();
  }
}
