package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isTo;
import static io.cedarleaf.tx.transaction.proto.Call.BodyCase.GET_WATERMARK;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import org.junit.jupiter.api.Test;

/** When a home forgets its committed intents. One that it forgets too early settles as dead. */
class WatermarkTest extends Scenario {
  /** Long enough for a poll and the proposal of its watermark. */
  private static final int CLEANUP_MILLIS = 3_000;

  @Test
  @DetectsMutation(
      name = "transaction-watermark-oldest-intent",
      rule = "A watermark is below the home's oldest validated intent.")
  void watermarkStaysBelowOldestIntent() {
    Filter resolutions = holdResolutions(PARTICIPANT);
    Filter settlement = network.hold(isCall(SETTLE, HOME));
    commit(HOME, add(KEY, 1));
    resolutions.remove();
    commit(HOME, add(KEY, 10));
    cluster.advanceMillis(CLEANUP_MILLIS);
    settlement.release();

    assertThat(cluster.getEventCount(Event.WATERMARK_POLLED)).isPositive();
    assertThat(read(KEY).getCounter()).isEqualTo(11);
  }

  @Test
  @DetectsMutation(
      name = "transaction-watermark-applied-index",
      rule = "A watermark is at most the participant's applied index.")
  void deposedParticipantDoesNotReportUnseenIntentResolved() {
    TestReplica oldLeader = participant.deposeLeader();
    holdResolutions(PARTICIPANT);
    Filter settlement = network.hold(isCall(SETTLE, HOME));
    commit(HOME, add(KEY, 1));
    Filter polls = network.duplicate(isCall(GET_WATERMARK, PARTICIPANT).and(isTo(oldLeader)));
    home.replaceLeader();
    cluster.advanceMillis(CLEANUP_MILLIS);
    settlement.release();

    assertThat(polls.getMessageCount()).isPositive();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-watermark-proposed-resolution",
      rule = "A resolution that is only proposed does not advance the watermark.")
  void proposedResolutionDoesNotAdvanceWatermark() {
    Filter resolutions = holdResolutions(PARTICIPANT);
    commit(HOME, add(KEY, 1));
    participant.holdCommits();
    resolutions.release();
    cluster.advanceMillis(CLEANUP_MILLIS);
    participant.replaceLeader();

    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-watermark-per-participant",
      rule = "A watermark drops only the intents of the participant that reported it.")
  void watermarkCoversOnlyItsOwnParticipant() {
    holdResolutions(PARTICIPANT);
    Filter settlement = network.hold(isCall(SETTLE, HOME));
    commit(HOME, add(KEY, 1), add(OTHER_KEY, 1));
    commit(HOME, add(OTHER_KEY, 1));
    cluster.advanceMillis(CLEANUP_MILLIS);
    settlement.release();

    assertThat(cluster.getEventCount(Event.WATERMARK_PROPOSED)).isPositive();
    assertThat(read(KEY).getCounter()).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-watermark-per-home",
      rule = "A participant has one watermark for each home.")
  void unreachableHomeDoesNotStopCleanupOfOthers() {
    Filter resolutions = holdResolutions(PARTICIPANT);

    commit(OTHER, add(KEY, 1));
    network.hold(TestNetwork.isFrom(cluster.getGroup(OTHER).getLeader()));
    resolutions.remove();
    commit(HOME, add(KEY, 1));
    cluster.advanceMillis(CLEANUP_MILLIS);

    assertThat(cluster.getEventCount(Event.WATERMARK_PROPOSED)).isEqualTo(1);
  }

  @Test
  @DetectsMutation(
      name = "transaction-watermark-poll",
      rule = "A home with listed intents polls an idle participant for its watermark.")
  void idleParticipantIsPolledOnce() {
    commit(HOME, add(KEY, 1));
    cluster.advanceMillis(10_000);
    home.replaceLeader();
    cluster.advanceMillis(CLEANUP_MILLIS);

    assertThat(cluster.getEventCount(Event.RESOLUTION_RESUMED)).isZero();
    assertThat(cluster.getEventCount(Event.WATERMARK_POLLED)).isEqualTo(1);
  }

  @Test
  void busyParticipantNeedsNoPollAndFewCommands() {
    for (int count = 0; count < 200; count++) {
      commit(HOME, add(KEY, 1));
      cluster.advanceMillis(10);
    }

    assertThat(cluster.getEventCount(Event.WATERMARK_POLLED)).isZero();
    assertThat(cluster.getEventCount(Event.WATERMARK_PROPOSED)).isBetween(1L, 3L);
  }
}
