package io.cedarleaf.tx.transaction.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.transaction.rpc.EncodedCommit;
import org.junit.jupiter.api.Test;

/** Digests and fingerprints are stored, so the expected values must never change. */
final class StepDigesterTest {
  private static final Key KEY = Steps.key("pär", "it\0em");
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final Step PUT = Steps.put(KEY, VALUE, Versions.ofTimestamp(7));

  private final StepDigester digester = new StepDigester();

  @Test
  void computesStoredDigest() {
    assertThat(digester.computeDigest(PUT))
        .isEqualTo(ByteString.fromHex("a80b16bb87afdcb011c679ca4b154d55"));
  }

  @Test
  void computesStoredFingerprintOfEveryKindOfStep() {
    CommitRequest request =
        CommitRequest.newBuilder()
            .addSteps(Steps.staged(digester.computeDigest(PUT)))
            .addSteps(Steps.put(KEY, VALUE, Versions.ABSENT))
            .addSteps(Steps.delete(KEY, Versions.ANY))
            .addSteps(Steps.check(KEY, Versions.ofAbsentSince(8)))
            .addSteps(Steps.add(KEY, -3))
            .addSteps(Steps.append(KEY, VALUE))
            .addSteps(
                Step.newBuilder().setOperation(Operation.CHECK_RANGE).setKey(KEY).setSnapshot(9))
            .build();
    var view = new RequestView().wrap(Request.newBuilder().setCommit(request).build());
    var steps =
        EncodedCommit.encode(view.getCommit(), new BufferPool(/* poisonsMemory= */ true))
            .getSteps();

    assertThat(digester.computeFingerprint(new StepReader().wrap(steps, 0, steps.capacity())))
        .isEqualTo(-2991958961331641259L);
  }
}
