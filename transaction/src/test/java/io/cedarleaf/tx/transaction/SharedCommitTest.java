package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.transaction.runtime.Event;
import org.junit.jupiter.api.Test;

/** A gateway on the home leader's loop shares a commit's pooled buffer with the coordinator. */
final class SharedCommitTest extends Scenario {
  @Test
  void commitsItsOwnStepsAfterItsGatewayHasTimedOut() {
    // Only a load shows that an ID without a creation time is new.
    TransactionId namedId = TransactionIds.parseId("save");
    TestReplica leader =
        cluster
            .getGroup(ShardMap.createInitial(TestCluster.SHARD_COUNT).getHomeShard(namedId))
            .getLeader();
    leader.holdLoads("loadFinalRecord");
    submit(leader.node, createCommit(namedId, put(KEY, NEW, Versions.ANY)).setTimeoutMillis(100))
        .awaitOutcome(TransactionStatus.UNKNOWN);
    submit(
        leader.node,
        createCommit(createId(HOME), put(createKey(PARTICIPANT, "new"), OLD, Versions.ANY)));

    leader.releaseLoads();
    cluster.advanceMillis(50);

    submit(createCommit(namedId, put(KEY, NEW, Versions.ANY))).awaitCommit();
    assertThat(cluster.getEventCount(Event.COMMIT_DEDUPLICATED)).isEqualTo(1);
    assertThat(read(KEY).getValue()).isEqualTo(NEW);
  }
}
