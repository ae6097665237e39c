package io.cedarleaf.tx.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.cedarleaf.tx.testing.DetectsMutation;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A memory error alters an entry on its leader, which is node 0. */
final class EntryChecksumTest {
  @Test
  @DetectsMutation(
      name = "raft-entry-checksum-received",
      rule = "A follower drops an entry that fails its checksum.")
  @DetectsMutation(
      name = "raft-entry-checksum-resent",
      rule = "A leader does not retransmit an altered entry forever.")
  void storesAnAlteredEntryOnNoFollowerAndStopsItsLeader() {
    TestCluster cluster = TestCluster.startCluster(3);
    long index = proposeAlteredEntry(cluster.getNode(0).replica);

    assertThatIllegalStateException()
        .isThrownBy(() -> cluster.runTicks(20))
        .withMessageContaining("index=%d and", index);
    assertThat(cluster.getNode(1).replica.getLastIndex()).isLessThan(index);
    assertThat(cluster.getNode(2).replica.getLastIndex()).isLessThan(index);
  }

  @Test
  @DetectsMutation(
      name = "raft-entry-checksum-applied",
      rule = "An entry that fails its checksum is not applied.")
  void appliesNoAlteredEntryOnAnOnlyReplica() {
    TestCluster cluster = TestCluster.startCluster(1);
    long index = proposeAlteredEntry(cluster.getNode(0).replica);

    assertThatIllegalStateException()
        .isThrownBy(() -> cluster.runTicks(20))
        .withMessageContaining("fails its checksum");
    assertThat(cluster.getNode(0).replica.getAppliedIndex()).isLessThan(index);
  }

  @Test
  void appendsNoProposalThatItsVerifierRejects() {
    RaftReplica leader = TestCluster.startCluster(3).getNode(0).replica;
    long lastIndex = leader.getLastIndex();

    assertThat(leader.propose(new UnsafeBuffer(new byte[8]), _ -> false)).isNegative();
    assertThat(leader.getLastIndex()).isEqualTo(lastIndex);
  }

  private static long proposeAlteredEntry(RaftReplica leader) {
    byte[] data = new byte[8];
    return leader.propose(
        new UnsafeBuffer(data),
        _ -> {
          data[0] = 1;
          return true;
        });
  }
}
