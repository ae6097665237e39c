package io.cedarleaf.tx.transaction.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

final class EncodedCommitTest {
  @Test
  @DetectsMutation(
      name = "memory-commit-reference",
      rule =
          "A commit's steps return to the pool only after the gateway and the coordinator have released them.")
  void keepsItsStepsUntilTheLastRelease() {
    var pool = new BufferPool(/* poisonsMemory= */ true);
    var request = CommitRequest.newBuilder().addSteps(Steps.add(Key.getDefaultInstance(), 1));
    var view = new RequestView().wrap(Request.newBuilder().setCommit(request).build());
    EncodedCommit commit = EncodedCommit.encode(view.getCommit(), pool).retain();
    int length = commit.getSteps().capacity();
    byte[] memory = commit.getSteps().byteArray();
    byte[] expectedBytes = memory.clone();

    commit.release();
    assertThat(memory).isEqualTo(expectedBytes);
    assertThat(pool.acquireBuffer(length).byteArray()).isNotSameAs(memory);

    commit.release();
    assertThat(pool.acquireBuffer(length).byteArray()).isSameAs(memory);
  }
}
