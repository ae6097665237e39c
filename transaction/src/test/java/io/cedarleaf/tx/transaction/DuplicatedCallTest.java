package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.proto.RefusalCode.DISK_FULL;
import static io.cedarleaf.tx.api.proto.TransactionStatus.NOT_FOUND;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isReply;
import static io.cedarleaf.tx.transaction.sbe.MessageType.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Reply;
import io.cedarleaf.tx.transaction.runtime.DiskShortage;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refused request stays without effect, whenever a copy of its call arrives. */
class DuplicatedCallTest extends Scenario {
  private static final DiskShortage SHORTAGE = new DiskShortage(0, /* isExhausted= */ false);

  private final Step step = append(KEY, NEW);

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "transaction-fence-commit",
      rule = "No copy of a refused commit call starts a commit.")
  void copyOfRefusedCommitDoesNotApply(int fullShard) {
    Filter copies = network.duplicate(isCall(COMMIT, HOME));
    cluster.getGroup(fullShard).getLeader().diskShortage = SHORTAGE;
    startCommit(id, step).awaitRefusal(DISK_FULL);
    cluster.getGroup(fullShard).getLeader().diskShortage = null;

    copies.release();

    startInspect().awaitOutcome(NOT_FOUND);
    startCommit(id, step).awaitCommit();
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME, PARTICIPANT})
  @DetectsMutation(
      name = "transaction-fence-staging",
      rule = "No copy of a refused staging call stages a step.")
  void copyOfRefusedStagingStagesNothing(int fullShard) {
    Filter copies = network.duplicate(isCall(Call.BodyCase.REQUEST, HOME));
    cluster.getGroup(fullShard).getLeader().diskShortage = SHORTAGE;
    startStage(0, step, 0).awaitRefusal(DISK_FULL);
    cluster.getGroup(fullShard).getLeader().diskShortage = null;

    copies.release();

    startInspect().awaitOutcome(NOT_FOUND);
  }

  @Test
  void copyThatWaitsForRefusedCommitDoesNotApply() {
    Filter copies = network.duplicate(isCall(COMMIT, HOME));
    participant.getLeader().diskShortage = SHORTAGE;
    participant.holdConfirmations();
    PendingResponse write = startCommit(id, step);
    copies.release();
    participant.getLeader().diskShortage = null;

    participant.releaseConfirmations();

    write.awaitRefusal(DISK_FULL);
    startInspect().awaitOutcome(NOT_FOUND);
  }

  @Test
  @DetectsMutation(name = "transaction-fence-redirect", rule = "No copy of a redirected call runs.")
  void copyOfRedirectedCommitDoesNotApply() {
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    Filter copies = network.duplicate(isCall(COMMIT, HOME));
    home.getLeader().majorityContact = false;
    PendingResponse write = submit(gateway, createCommit(id, step));
    copies.remove();
    home.getLeader().majorityContact = true;
    home.getLeader().diskShortage = SHORTAGE;
    write.awaitRefusal(DISK_FULL);
    home.getLeader().diskShortage = null;

    copies.release();

    startInspect().awaitOutcome(NOT_FOUND);
  }

  @Test
  @DetectsMutation(
      name = "transaction-fence-eviction",
      rule = "A call stays fenced after it has left the bounded set.")
  void copyOfRefusedCommitDoesNotApplyAfterManyOtherRefusals() {
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    Filter copies = network.duplicate(isCall(COMMIT, HOME));
    home.getLeader().diskShortage = SHORTAGE;
    submit(gateway, createCommit(id, step)).awaitRefusal(DISK_FULL);
    copies.remove();
    for (int count = 0; count < 10_000; count++) {
      submit(gateway, createCommit(createId(HOME), step)).awaitRefusal(DISK_FULL);
    }
    home.getLeader().diskShortage = null;

    copies.release();

    startInspect().awaitOutcome(NOT_FOUND);
    submit(gateway, createCommit(id, step)).awaitCommit();
  }

  /** A process that has restarted has no record of the calls that its predecessor refused. */
  @Test
  @DetectsMutation(
      name = "transaction-fence-term",
      rule = "A commit or staging call for an earlier term is redirected.")
  void callForEarlierTermDoesNotApply() {
    TestNode gateway = cluster.addGateway(TransactionOptions.DEFAULT);
    Filter calls = network.hold(isCall(COMMIT, HOME));
    submit(gateway, createCommit(id, step).setTimeoutMillis(100)).awaitResponse();
    home.replicas.forEach(_ -> home.replaceLeader());

    calls.release();

    startInspect().awaitOutcome(NOT_FOUND);
  }

  @Test
  @DetectsMutation(
      name = "transaction-stage-repeat",
      rule = "A shard refuses no request whose steps are all staged.")
  void copyOfStagedRequestIsNotRefused() {
    Filter copies = network.duplicate(isCall(Call.BodyCase.REQUEST, HOME));
    Filter replies = network.hold(isReply(Reply.BodyCase.RESPONSE, HOME));
    PendingResponse staging = startStage(0, step, 0);
    cluster.advanceMillis(50);
    assertThat(replies.getMessageCount()).isOne();
    replies.remove();
    participant.getLeader().diskShortage = SHORTAGE;

    copies.release();

    assertThat(staging.awaitResponse().getDigest()).isEqualTo(createReference(step).getDigest());
  }
}
