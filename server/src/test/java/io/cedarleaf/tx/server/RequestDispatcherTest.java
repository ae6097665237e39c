package io.cedarleaf.tx.server;

import static io.cedarleaf.tx.server.Conditions.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RequestBatch;
import io.cedarleaf.tx.server.loop.LoopOptions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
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

      dispatcher.executeBatch(batch, /* grant= */ null, (_, _) -> {});
      waitUntil(() -> batch.refCnt() == 1);
    }

    dispatcher.executeBatch(batch, /* grant= */ null, (_, _) -> {});
    assertThat(batch.refCnt()).isEqualTo(1);
  }
}
