package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.sbe.MessageType.VALIDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits whose validation takes long on one shard. */
class SlowAttemptTest extends Scenario {
  @Test
  void attemptThatObstructsNobodyIsNotEnded() {
    Filter validations = network.hold(isCall(VALIDATE, OTHER));
    PendingResponse write = startCommit(id, put(KEY, NEW, ANY), add(OTHER_KEY, 1));
    cluster.advanceMillis(3_000);
    validations.release();

    write.awaitCommit();
    assertThat(cluster.getEventCount(Event.ATTEMPT_STARTED)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, OTHER})
  void slowDeleteCommitsBesideYoungerAdds(int slowShard) {
    Step slowStep = checkRange(createKey(slowShard, "").getPartition(), "", takeSnapshot());
    TestReplica slowLeader = cluster.getGroup(slowShard).getLeader();
    slowLeader.delayLoads("findWriteSince", 800);
    PendingResponse write = startCommit(id, delete(KEY, ANY), slowStep);
    List<PendingResponse> adds = new ArrayList<>();
    while (!write.isDone()) {
      cluster.advanceMillis(50);
      adds.add(startCommit(PARTICIPANT, add(KEY, 1)));
    }

    write.awaitCommit();
    adds.forEach(PendingResponse::awaitCommit);
  }
}
