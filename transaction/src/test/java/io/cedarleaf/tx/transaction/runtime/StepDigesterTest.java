package io.cedarleaf.tx.transaction.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.Texts;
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
  @DetectsMutation(name = "envelope-fingerprint", rule = "A digest covers the plain value.")
  void ignoresCompression() {
    Step plain =
        Steps.put(
            KEY, ByteString.copyFromUtf8(Texts.createText(/* seed= */ 1, 2_000)), Versions.ANY);
    ByteString envelope = ValueEnvelope.compressValue(plain.getValue());
    ByteString damaged = envelope.substring(0, envelope.size() - 1);

    assertThat(envelope).isNotEqualTo(plain.getValue());
    assertThat(digester.computeDigest(plain))
        .isEqualTo(digester.computeDigest(plain.toBuilder().setValue(envelope).build()))
        .isNotEqualTo(digester.computeDigest(plain.toBuilder().setValue(damaged).build()));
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

    assertThat(digester.computeFingerprint(view.getCommit())).isEqualTo(-2991958961331641259L);
  }
}
