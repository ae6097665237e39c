package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.checkRange;
import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.Versions.ofAbsentSince;
import static io.cedarleaf.tx.api.Versions.ofTimestamp;
import static io.cedarleaf.tx.api.proto.RefusalCode.INVALID_ARGUMENT;
import static io.cedarleaf.tx.api.proto.RefusalCode.UNAVAILABLE;
import static io.cedarleaf.tx.api.proto.TransactionStatus.NOT_FOUND;
import static io.cedarleaf.tx.api.proto.TransactionStatus.OPEN;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.proto.Call.BodyCase.REQUEST;
import static io.cedarleaf.tx.transaction.sbe.MessageType.GET_TIMESTAMP;

import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Versions, snapshots and priorities that are above every timestamp of the cluster. */
class UnissuedTimestampTest extends Scenario {
  private final long futureTimestamp =
      takeSnapshot() + Timestamps.toInterval(Duration.ofSeconds(10));
  private final List<Step> futureSteps =
      List.of(
          put(KEY, NEW, ofAbsentSince(futureTimestamp)),
          put(KEY, NEW, ofTimestamp(futureTimestamp)),
          put(HOME_KEY, NEW, ofAbsentSince(futureTimestamp)),
          checkRange(KEY.getPartition(), "", futureTimestamp),
          checkRange(KEY.getPartition(), "", Long.MAX_VALUE));

  @Test
  @DetectsMutation(
      name = "condition-unissued-failure",
      rule =
          "A failure waits for the oracle timestamp if the request names a timestamp that may be unissued.")
  void commitIsRefusedEvenIfValidationFinishesBeforeTimestamp() {
    for (Step step : futureSteps) {
      startCommitWithLateTimestamp(step).awaitRefusal(INVALID_ARGUMENT);
    }

    startInspect().awaitOutcome(NOT_FOUND);
    assertDrained();
  }

  @Test
  void versionAboveNewestTimestampOfHomeStillConflicts() {
    long version = commit(PARTICIPANT, put(KEY, OLD, ANY));
    commit(PARTICIPANT, put(KEY, OLD, ANY));

    startCommitWithLateTimestamp(put(KEY, NEW, ofTimestamp(version))).awaitConflict();
  }

  @Test
  @DetectsMutation(
      name = "condition-unissued-stage",
      rule = "A step with a timestamp above the newest oracle timestamp is not staged.")
  void stagingIsRefused() {
    Step counter = stage(0, add(OTHER_KEY, 1));
    for (Step step : futureSteps) {
      startStage(1, step, 0).awaitRefusal(INVALID_ARGUMENT);
    }

    startCommit(id, counter, stage(1, put(KEY, NEW, read(KEY).getVersion()))).awaitCommit();
  }

  @Test
  void priorityIsRefused() {
    Request.Builder request = createCommit(id, add(KEY, 1));
    request.getCommitBuilder().setPriority(futureTimestamp);

    submit(request).awaitRefusal(INVALID_ARGUMENT);
  }

  @Test
  @DetectsMutation(
      name = "transaction-staging-doubt",
      rule = "A refusal to stage is not definite after an unanswered send.")
  void stagingRefusalAfterUnansweredSendIsNotDefinite() {
    Filter firstSend = network.hold(isCall(REQUEST, HOME));
    PendingResponse staging = startStage(0, futureSteps.getFirst(), 0);
    firstSend.remove();
    staging.awaitRefusal(UNAVAILABLE);

    cluster.advanceMillis(15_000);
    firstSend.release();
    cluster.advanceMillis(50);
    startInspect().awaitOutcome(OPEN);
  }

  private PendingResponse startCommitWithLateTimestamp(Step step) {
    Filter timestampClient = network.hold(isCall(GET_TIMESTAMP, ORACLE));
    PendingResponse write = startCommit(id, step);
    timestampClient.release();
    return write;
  }
}
