package io.cedarleaf.tx.simulation;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import org.junit.jupiter.api.Test;

class StalledHomesTest extends ScriptedTest {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[7_300 << 10]);
  private static final int HEALTHY_HOME = 3;
  private static final int PARTICIPANT = 4;

  /** The homes below HEALTHY_HOME get no replies to their validations, so they cannot decide. */
  @Test
  void commitsALargeTransactionBesideTheIntentsOfSeveralStalledHomes() {
    startCluster(5, 5);
    MessageRule replies =
        cluster
            .getNetwork()
            .holdMessages(
                Envelope.matching(
                        TransactionMessage.class, message -> message.hasType(MessageType.VALIDATED))
                    .and(envelope -> envelope.targetId() < HEALTHY_HOME));
    for (int home = 0; home < HEALTHY_HOME; home++) {
      var _ = cluster.sendRequest(home, createLargeCommit(home));
      cluster.runFor(SECOND.multipliedBy(3));
    }

    Response response =
        cluster.waitFor(cluster.sendRequest(HEALTHY_HOME, createLargeCommit(HEALTHY_HOME)));

    replies.stop();
    assertCommitted(response);
  }

  private Request createLargeCommit(int home) {
    var steps = new Step[4];
    for (int index = 0; index < steps.length; index++) {
      steps[index] = Steps.put(getKey(PARTICIPANT, home + "/" + index), VALUE, Versions.ANY);
    }
    return createCommit(home, steps).toBuilder().setTimeoutMillis(15_000).build();
  }
}
