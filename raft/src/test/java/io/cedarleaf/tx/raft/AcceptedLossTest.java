package io.cedarleaf.tx.raft;

import static io.cedarleaf.tx.raft.TestCluster.createLossRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.cedarleaf.tx.api.proto.GroupRecovery;
import io.cedarleaf.tx.api.proto.GroupRecovery.Outcome;
import io.cedarleaf.tx.testing.DetectsMutation;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Node 0, the holder, has a damaged value and the only copy of a commit. */
final class AcceptedLossTest {
  /** How nodes 1 and 2 have come to lack the commit. */
  enum PeerState {
    WIPED,
    WIPED_AFTER_MOVE,
    WIPED_AND_ADMITTED,
    WIPED_AND_DAMAGED,
    OLD_COPY_AND_ADMITTED
  }

  /** What happens to the holder after the first of the operator's commands. */
  enum HolderEvent {
    NONE,
    RESTART,
    RESTART_AS_OLD_COPY,
    PARTITION,
    STOP
  }

  private final TestCluster cluster = TestCluster.startCluster(3);
  private final TestNode holder = cluster.getNode(0);
  private final List<TestNode> peers = List.of(cluster.getNode(2), cluster.getNode(1));
  private long commitIndex;
  private long commitTerm;

  static Stream<Object[]> listHistories() {
    return Lists.<Object>cartesianProduct(
            List.of(PeerState.values()), List.of(HolderEvent.values()))
        .stream()
        .map(List::toArray);
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  @DetectsMutation(
      name = "recovery-silent-node",
      rule = "A node that does not answer blocks an accepted loss, unless it is listed as lost.")
  @DetectsMutation(
      name = "recovery-newer-log",
      rule =
          "A newer log without a usable store blocks an accepted loss, unless its node is listed as lost.")
  void keepsTheCommitsOfANodeThatIsNotListedAsLost(PeerState peerState, HolderEvent event) {
    runHistory(peerState, event);
    for (int round = 0; round < 3; round++) {
      peers.forEach(this::assertHolderBlocksRecovery);
      if (round == 1) {
        peers.forEach(peer -> peer.restartWith(peer.disk));
      }
    }
    cluster.runTicks(1_500);
    assertThat(peers).allMatch(peer -> peer.replica.getTerm() <= commitTerm);
    assertThat(cluster.getNode(1).replica.isLost()).isTrue();

    reconnectHolder();
    holder.startRecovery(createLossRequest());

    cluster.awaitConvergence(commitIndex);
    assertThat(cluster.getLeader().replica.getTermAt(commitIndex)).isEqualTo(commitTerm);
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void rebuildsANodeThatWasListedAsLost(PeerState peerState, HolderEvent event) {
    runHistory(peerState, event);

    GroupRecovery result = peers.getFirst().runRecovery(createLossRequest(holder.id));
    long index = cluster.commitValue();
    reconnectHolder();

    assertThat(result.getOutcome()).isEqualTo(Outcome.RECOVERED);
    assertThat(result.getPossibleLoss()).isTrue();
    cluster.awaitConvergence(index);
    cluster.awaitConvergence(cluster.commitValue());
    cluster.runUntil(() -> holder.stateHash == cluster.getLeader().stateHash);
    assertThat(cluster.nodes).noneMatch(node -> node.replica.lacksData());
  }

  @ParameterizedTest
  @EnumSource
  void recoversOnceTheHolderIsWiped(PeerState peerState) {
    runHistory(peerState, HolderEvent.NONE);

    holder.restartWith(holder.disk.createLost());

    assertThat(peers.getFirst().runRecovery(createLossRequest()).getPossibleLoss()).isTrue();
    cluster.awaitConvergence(cluster.commitValue());
  }

  @Test
  void plansFromTheDamagedLogInADryRunAndChangesNothing() {
    runHistory(PeerState.WIPED, HolderEvent.NONE);

    GroupRecovery result =
        holder.runRecovery(createLossRequest().toBuilder().setDryRun(true).build());
    cluster.runTicks(500);

    assertThat(result)
        .isEqualTo(
            GroupRecovery.newBuilder()
                .setOutcome(Outcome.PLANNED)
                .setSourceNodeId(holder.id)
                .setSourceLastIndex(commitIndex)
                .setPossibleLoss(true)
                .addAllLostReplicaNodeIds(List.of(1, 2))
                .addDamagedNodeIds(holder.id)
                .build());
    assertThat(cluster.nodes).allMatch(node -> node.replica.getTerm() <= commitTerm);
  }

  private void runHistory(PeerState peerState, HolderEvent event) {
    cluster.awaitConvergence(cluster.commitValue());
    cluster.isolateNode(2);
    cluster.commitValue();
    FakeDisk oldCopy = cluster.getNode(1).disk.createCopy();
    oldCopy.markedLost = true;
    commitIndex = cluster.commitValue();
    commitTerm = holder.replica.getTerm();
    holder.damageValue();
    if (peerState == PeerState.WIPED_AFTER_MOVE) {
      peers.forEach(peer -> peer.committedPosition = holder.disk.getLastPosition());
    }
    cluster
        .getNode(1)
        .restartWith(peerState == PeerState.OLD_COPY_AND_ADMITTED ? oldCopy : oldCopy.createLost());
    switch (peerState) {
      case WIPED, WIPED_AFTER_MOVE -> cluster.getNode(2).restartWith(oldCopy.createLost());
      case WIPED_AND_DAMAGED -> cluster.getNode(2).damageValue();
      case WIPED_AND_ADMITTED, OLD_COPY_AND_ADMITTED -> {}
    }
    cluster.healNetwork();
    cluster.runTicks(200);
    assertHolderBlocksRecovery(peers.getFirst());
    switch (event) {
      case NONE -> {}
      case RESTART, RESTART_AS_OLD_COPY -> {
        holder.disk.markedLost = event == HolderEvent.RESTART_AS_OLD_COPY;
        holder.restartWith(holder.disk);
      }
      case PARTITION -> cluster.partitionedNodes = Set.of(holder);
      case STOP -> {
        cluster.refusesConnections = true;
        holder.stop();
      }
    }
  }

  private void assertHolderBlocksRecovery(TestNode coordinator) {
    GroupRecovery result = coordinator.runRecovery(createLossRequest());
    assertThat(result.getOutcome()).isEqualTo(Outcome.NEEDS_LOST_NODES);
    assertThat(result.getBlockingNodeIdsList()).containsExactly(holder.id);
  }

  private void reconnectHolder() {
    cluster.healNetwork();
    if (!holder.isRunning()) {
      holder.start();
    }
  }
}
