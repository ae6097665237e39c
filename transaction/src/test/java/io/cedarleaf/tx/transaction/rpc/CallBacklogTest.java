package io.cedarleaf.tx.transaction.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.NodeDescriptor;
import io.cedarleaf.tx.transaction.TestCluster;
import io.cedarleaf.tx.transaction.runtime.LoopContext;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CallBacklogTest {
  private final TestCluster cluster = new TestCluster(TransactionOptions.DEFAULT);
  private final CallBacklog backlog =
      new CallBacklog(
          new LoopContext(
              cluster.addGateway(TransactionOptions.DEFAULT),
              ClusterMap.newBuilder()
                  .addAllNodes(Collections.nCopies(60, NodeDescriptor.getDefaultInstance()))
                  .build(),
              TransactionOptions.DEFAULT));

  @BeforeEach
  void addCalls() {
    backlog.reset();
    LongStream.rangeClosed(1, 100).forEach(backlog::addCall);
  }

  @Test
  void sendsNewestCallOncePerTickToSlowLeader() {
    long sentNanos = cluster.getNowNanos();
    assertThat(takeCalls()).containsExactly(100L);
    cluster.advanceMillis(400);
    backlog.recordReply(sentNanos);

    assertThat(backlog.isCongested()).isTrue();
    assertThat(takeCalls()).isEmpty();
    backlog.refillCredit();
    assertThat(takeCalls()).containsExactly(99L);
  }

  @Test
  void sendsTwoCallsForEachPromptReply() {
    takeCalls();
    cluster.advanceMillis(400);
    backlog.recordReply(cluster.getNowNanos());

    assertThat(backlog.isCongested()).isFalse();
    assertThat(takeCalls()).containsExactly(99L, 98L);
  }

  private List<Long> takeCalls() {
    List<Long> callIds = new ArrayList<>();
    backlog.sendCalls(callIds::add);
    return callIds;
  }
}
