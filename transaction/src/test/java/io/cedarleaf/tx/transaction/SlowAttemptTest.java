package io.cedarleaf.tx.transaction;
import io.cedarleaf.tx.testing.KnownBug;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.api.Test;
import java.util.ArrayList;
import java.util.List;
import io.cedarleaf.tx.transaction.runtime.Event;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.AbortReason;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Conflict;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.Request;
import static org.assertj.core.api.Assertions.assertThat;
import static io.cedarleaf.tx.transaction.sbe.MessageType.VALIDATE;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLE;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.api.Versions.ABSENT;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.check;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.add;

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
