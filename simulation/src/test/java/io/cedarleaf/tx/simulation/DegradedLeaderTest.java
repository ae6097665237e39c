package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.server.frame.FrameCopy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Node 0 leads, and each of its outgoing links carries 2 Mbit/s, a quarter of the offered load. */
class DegradedLeaderTest extends ScriptedTest {
  private static final int NODE_COUNT = 3;
  private static final long NANOS_PER_BYTE = 4_000;
  private static final ByteString VALUE = ByteString.copyFrom(new byte[200_000]);
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(200);
  private static final int SAVE_COUNT = 30;

  private final long[] sendEndNanos = new long[NODE_COUNT];

  @Test
  void leaderWithDegradedLinksLosesItsLeadership() {
    startCluster(NODE_COUNT, 1);
    // The balancer would return the leadership to node 0 whenever its queues are empty.
    MessageRule balancing = cluster.disableLeaderBalancing();
    SimulatedNetwork network = cluster.getNetwork();
    network.setFrameObserver(this::delayFrame);

    for (int index = 0; index < SAVE_COUNT; index++) {
      var _ =
          cluster.sendRequest(
              1, createCommit(0, Steps.put(getKey(0, "item" + index), VALUE, Versions.ANY)));
      cluster.runFor(SAVE_INTERVAL);
    }
    var leaderId = cluster.findLeader(0);
    var response = cluster.sendRequest(1, createAdd(0));
    boolean isAnswered = cluster.runUntil(response::isDone, SECOND);

    balancing.stop();
    network.setFrameObserver((_, _) -> {});
    for (int targetId = 1; targetId < NODE_COUNT; targetId++) {
      network.setExtraDelay(0, targetId, Duration.ZERO);
    }
    assertThat(leaderId.orElseThrow()).as("leader of shard 0").isNotZero();
    assertThat(isAnswered).as("small save answered within 1 s").isTrue();
    assertCommitted(cluster.waitFor(response));
  }

  /** Queues a frame of node 0 behind the earlier frames to targetId. */
  private void delayFrame(int targetId, FrameCopy frame) {
    if (frame.sourceNodeId() != 0) {
      return;
    }
    long startNanos = Math.max(sendEndNanos[targetId], getNowNanos());
    sendEndNanos[targetId] = startNanos + frame.computeSizeBytes() * NANOS_PER_BYTE;
    cluster
        .getNetwork()
        .setExtraDelay(0, targetId, Duration.ofNanos(sendEndNanos[targetId] - getNowNanos()));
  }
}
