package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.GroupPlacement;
import io.cedarleaf.tx.api.proto.Move;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The maps are only recorded in the simulator, and reach no node. */
class MoveDeadlineTest extends ScriptedTest {
  /** Two of these exceed the timeout. */
  private static final Duration MOVE_DURATION = Duration.ofSeconds(70);

  @Test
  void restartsOnlyForVotersThatTheGroupHasNotHad() {
    startCluster(3, 1);
    var deadline = new MoveDeadline(cluster);

    assertThat(isExpiredAfterMove(deadline, List.of(0, 1))).isFalse();
    assertThat(isExpiredAfterMove(deadline, List.of(0, 2))).isFalse();
    assertThat(isExpiredAfterMove(deadline, List.of(1, 0))).isFalse();
    assertThat(isExpiredAfterMove(deadline, List.of(0, 2))).isTrue();
  }

  @Test
  void expiresForOneStuckMoveWhileOthersEnd() {
    startCluster(3, 1);
    var deadline = new MoveDeadline(cluster);
    ClusterMap.Builder map = cluster.getMap().toBuilder();
    map.getMetadataBuilder().setMove(Move.getDefaultInstance());
    recordNextMap(map);

    assertThat(isExpiredAfterMove(deadline, List.of(0, 1))).isFalse();
    assertThat(isExpiredAfterMove(deadline, List.of(0, 2))).isTrue();
  }

  private boolean isExpiredAfterMove(MoveDeadline deadline, List<Integer> voterIds) {
    cluster.runFor(MOVE_DURATION);
    recordNextMap(
        cluster.getMap().toBuilder()
            .setShards(0, GroupPlacement.newBuilder().addAllNodeIds(voterIds)));
    return deadline.isExpired();
  }

  private void recordNextMap(ClusterMap.Builder map) {
    cluster.recordMap(map.setVersion(map.getVersion() + 1).build());
  }
}
