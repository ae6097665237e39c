package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isTo;
import static io.cedarleaf.tx.transaction.proto.Call.BodyCase.GET_WATERMARK;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import org.junit.jupiter.api.Test;

/** When a home forgets its committed intents. One that it forgets too early settles as dead. */
class WatermarkTest extends Scenario {
  /** Long enough for a poll and the proposal of its watermark. */
  private static final int CLEANUP_MILLIS = 3_000;

  @Test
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
