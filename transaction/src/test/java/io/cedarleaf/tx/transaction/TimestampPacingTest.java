package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isReply;
import static io.cedarleaf.tx.transaction.TestNetwork.isTo;
import static io.cedarleaf.tx.transaction.sbe.MessageType.GET_TIMESTAMP;
import static io.cedarleaf.tx.transaction.sbe.MessageType.RELAY_TIMESTAMP;
import static io.cedarleaf.tx.transaction.sbe.MessageType.TIMESTAMP;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.cedarleaf.tx.transaction.TestNetwork.Envelope;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway of sixty nodes. A read of two shards makes it fetch the oracle timestamp itself. */
class TimestampPacingTest extends Scenario {
  private final TestNode gateway = cluster.addGatewayOfLargeCluster(60);

  @Test
  void asksOracleTwiceWithoutDelayAfterPause() {
    Filter relayRequests = network.duplicate(isCall(RELAY_TIMESTAMP, ORACLE));
    cluster.advanceMillis(50);

    assertThat(startSnapshotRead().isDone()).isTrue();
    assertThat(startSnapshotRead().isDone()).isTrue();
    assertThat(startSnapshotRead().isDone()).isFalse();
    assertThat(relayRequests.getMessageCount()).isZero();
  }

  @ParameterizedTest(name = "replyDelayMillis={0} batchDelayMicros={1}")
  @CsvSource({"0, 0, 120", "3, 2000, 120", "30, 0, 60", "0, 8000, 75", "0, 24000, 60"})
  void lowersRequestRateByUpToHalfUnderLoad(
      int replyDelayMillis, int batchDelayMicros, int expectedRequestCount) {
    gateway.batchDelayMicros = batchDelayMicros;
    readWithReplyDelay(/* durationMillis= */ 1_200, replyDelayMillis);
    Filter requests = network.duplicate(isRequestTo(oracle.getLeader()));
    readWithReplyDelay(/* durationMillis= */ 600, replyDelayMillis);

    assertThat(requests.getMessageCount()).isCloseTo(expectedRequestCount, within(1));
  }

  @Test
  void replacesLateFollowerBeforeTimeout() {
    readEachMillisecond(/* durationMillis= */ 50);
    Filter requests = network.duplicate(isRequestTo(oracle.replicas.get(2)));
    readEachMillisecond(/* durationMillis= */ 50);
    assertThat(requests.getMessageCount()).isZero();

    network.hold(isRequestTo(oracle.replicas.get(1)));
    PendingResponse read = startSnapshotRead();
    readEachMillisecond(/* durationMillis= */ 11);

    assertThat(read.isDone()).isTrue();
  }

  /** Delays each reply by replyDelayMillis, to within a millisecond. */
  private void readWithReplyDelay(int durationMillis, int replyDelayMillis) {
    var delayedReplies = new ArrayDeque<Filter>();
    for (int count = 0; count < durationMillis; count++) {
      Filter replies = network.hold(isReply(TIMESTAMP, ORACLE));
      readEachMillisecond(/* durationMillis= */ 1);
      replies.remove();
      delayedReplies.add(replies);
      if (delayedReplies.size() > replyDelayMillis) {
        delayedReplies.remove().release();
      }
    }
    delayedReplies.forEach(Filter::release);
  }

  private void readEachMillisecond(int durationMillis) {
    for (int count = 0; count < durationMillis; count++) {
      startSnapshotRead();
      cluster.advanceMillis(1, MILLISECONDS.toNanos(1));
    }
  }

  private PendingResponse startSnapshotRead() {
    return submit(gateway, createRead(0, HOME_KEY, KEY));
  }

  private Predicate<Envelope> isRequestTo(TestReplica replica) {
    return isCall(GET_TIMESTAMP, ORACLE)
        .and(isTo(replica))
        .and(envelope -> envelope.sourceId() == gateway.getNodeId());
  }
}
