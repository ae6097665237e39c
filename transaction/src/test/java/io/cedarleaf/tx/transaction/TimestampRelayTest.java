package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.sbe.MessageType.GET_TIMESTAMP;
import static io.cedarleaf.tx.transaction.sbe.MessageType.RELAY_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Envelope;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * A gateway with two relays. A read of two shards makes the gateway itself fetch the oracle
 * timestamp.
 */
class TimestampRelayTest extends Scenario {
  private final List<TestNode> gateways = cluster.addGatewaysWithRelays(3);
  private final TestNode requester = gateways.get(1);
  private final TestNode firstRelay = gateways.get(2);
  private final TestNode secondRelay = gateways.get(0);

  @Test
  @DetectsMutation(
      name = "transaction-timestamp-relay-order",
      rule =
          "A relay answers only with an oracle timestamp that it requested after the call arrived.")
  void relayAnswersOnlyWithTimestampRequestedAfterCallArrived() {
    Filter oldTimestamp = network.hold(isTimestampReplyTo(firstRelay));
    PendingResponse earlierRead = startSnapshotRead(firstRelay);
    oldTimestamp.remove();
    commit(HOME, add(HOME_KEY, 1));
    PendingResponse laterRead = startSnapshotRead(requester);
    oldTimestamp.release();

    assertThat(earlierRead.awaitRecord().getCounter()).isZero();
    assertThat(laterRead.awaitRecord().getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-timestamp-later-round",
      rule = "An oracle timestamp serves the callers of its own and earlier requests only.")
  void timestampOfEarlierRoundDoesNotFinishLaterRound() {
    Filter oldTimestamp = network.hold(isTimestampReplyTo(requester));
    startSnapshotRead(requester);
    oldTimestamp.remove();
    commit(HOME, add(HOME_KEY, 1));
    Filter laterRequest = network.hold(isCall(RELAY_TIMESTAMP, ORACLE));
    PendingResponse laterRead = startSnapshotRead(requester);
    cluster.advanceMillis(10);
    assertThat(laterRequest.getMessageCount()).isEqualTo(1);
    oldTimestamp.release();
    laterRequest.release();

    assertThat(laterRead.awaitRecord().getCounter()).isEqualTo(1);
  }

  @Test
  void stopsTimingOutOnceSlowRepliesAreUsual() {
    readWithReplyDelay(/* readCount= */ 30);
    long timeoutCount = cluster.getEventCount(Event.TIMESTAMP_RELAY_TIMED_OUT);
    assertThat(timeoutCount).isPositive();

    readWithReplyDelay(/* readCount= */ 10);

    assertThat(cluster.getEventCount(Event.TIMESTAMP_RELAY_TIMED_OUT)).isEqualTo(timeoutCount);
  }

  private void readWithReplyDelay(int readCount) {
    for (int count = 0; count < readCount; count++) {
      Filter reply = network.hold(isTimestampReplyTo(requester));
      PendingResponse read = startSnapshotRead(requester);
      cluster.advanceMillis(40);
      reply.release();
      read.awaitRecord();
    }
  }

  @Test
  void timestampOfLaterRoundFinishesEarlierRound() {
    Filter lostReply = network.hold(isTimestampReplyTo(requester));
    PendingResponse earlierRead = startSnapshotRead(requester);
    lostReply.remove();
    startSnapshotRead(requester);
    cluster.advanceMillis(10);

    assertThat(earlierRead.isDone()).isTrue();
    assertThat(cluster.getEventCount(Event.TIMESTAMP_RELAY_TIMED_OUT)).isZero();
  }

  @Test
  @DetectsMutation(
      name = "transaction-timestamp-relay-used-timestamp",
      rule = "A relay passes its requesters' highest timestamp on to the oracle.")
  void relayTellsOracleOfRequestersTimestamp() {
    long snapshot = startSnapshotRead(requester).awaitRead().getSnapshot();
    network.hold(isTo(firstRelay));
    rollBackOracleBefore(snapshot);
    network.hold(isCall(GET_TIMESTAMP, ORACLE).and(isFrom(requester)));

    assertThat(startSnapshotRead(requester).awaitRead().getSnapshot()).isGreaterThan(snapshot);
  }

  @Test
  void requesterUsesSecondRelayUntilFirstAnswersAgain() {
    Filter outage = network.hold(isTo(firstRelay));
    Filter directRequests = network.duplicate(isCall(GET_TIMESTAMP, ORACLE).and(isFrom(requester)));
    assertReadEndsWithin(20);
    assertReadEndsWithin(10);
    assertThat(outage.getMessageCount()).isEqualTo(1);

    outage.remove();
    cluster.advanceMillis(1_000);
    assertReadEndsWithin(10);
    Filter secondRelayRequests = network.duplicate(isTo(secondRelay));
    assertReadEndsWithin(10);

    assertThat(secondRelayRequests.getMessageCount()).isZero();
    assertThat(directRequests.getMessageCount()).isZero();
  }

  @Test
  void requestGoesToSecondRelayWhileFirstHasNotAnswered() {
    Filter outage = network.hold(isTo(firstRelay));
    PendingResponse earlierRead = startSnapshotRead(requester);
    for (int count = 0; count < 10; count++) {
      assertReadEndsWithin(10);
    }

    assertThat(earlierRead.isDone()).isTrue();
    assertThat(outage.getMessageCount()).isEqualTo(1);
    assertThat(cluster.getEventCount(Event.TIMESTAMP_RELAY_TIMED_OUT)).isZero();

    outage.remove();
    cluster.advanceMillis(1_000);
    assertReadEndsWithin(10);
    Filter secondRelayRequests = network.duplicate(isTo(secondRelay));
    assertReadEndsWithin(10);

    assertThat(secondRelayRequests.getMessageCount()).isZero();
  }

  @Test
  void requesterUsesOracleWhileNoRelayAnswers() {
    network.hold(isTo(firstRelay).or(isTo(secondRelay)));

    assertReadEndsWithin(40);
    assertReadEndsWithin(10);
  }

  @Test
  void relayKeepsOneCallPerRequesterWhileOracleIsUnreachable() {
    Filter outage = network.hold(isCall(GET_TIMESTAMP, ORACLE));
    network.hold(isTo(secondRelay).or(isCall(GET_TIMESTAMP, ORACLE).and(isFrom(requester))));
    startSnapshotRead(requester);
    cluster.advanceMillis(3_000);
    outage.remove();
    cluster.advanceMillis(100);

    // One for each of the relay's rounds, and one for all calls that came after the last.
    assertThat(cluster.getEventCount(Event.TIMESTAMP_RELAYED)).isBetween(1L, 18L);
  }

  private void assertReadEndsWithin(long millis) {
    PendingResponse read = startSnapshotRead(requester);
    cluster.advanceMillis(millis);
    assertThat(read.isDone()).as("done after %d ms", millis).isTrue();
    read.awaitRead();
  }

  private PendingResponse startSnapshotRead(TestNode gateway) {
    return submit(gateway, createRead(0, HOME_KEY, KEY));
  }

  private static Predicate<Envelope> isTimestampReplyTo(TestNode node) {
    return isTo(node).and(envelope -> envelope.message().getGroup() == ORACLE);
  }

  private static Predicate<Envelope> isTo(TestNode node) {
    return envelope -> envelope.targetId() == node.getNodeId();
  }

  private static Predicate<Envelope> isFrom(TestNode node) {
    return envelope -> envelope.sourceId() == node.getNodeId();
  }
}
