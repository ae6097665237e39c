package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.NO_SNAPSHOT;
import static io.cedarleaf.tx.api.Steps.createStageRequest;
import static io.cedarleaf.tx.api.Steps.key;
import static io.cedarleaf.tx.api.Steps.staged;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isReply;
import static io.cedarleaf.tx.transaction.sbe.MessageType.RESOLVE;
import static io.cedarleaf.tx.transaction.sbe.MessageType.VALIDATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.InspectRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MaintenanceState;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Format1;
import io.cedarleaf.tx.transaction.proto.MetadataState;
import io.cedarleaf.tx.transaction.proto.OpenRecord;
import io.cedarleaf.tx.transaction.runtime.StepDigester;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import io.cedarleaf.tx.transaction.runtime.TransactionOptions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** A cluster, one key on each shard, and a client's requests. */
abstract class Scenario {
  static final int HOME = 0;
  static final int PARTICIPANT = 1;
  static final int OTHER = 2;
  static final int ORACLE = TestCluster.SHARD_COUNT;

  static final Key HOME_KEY = createKey(HOME, "key");
  static final Key KEY = createKey(PARTICIPANT, "key");
  static final Key OTHER_KEY = createKey(OTHER, "key");
  static final ByteString OLD = ByteString.copyFromUtf8("old");
  static final ByteString NEW = ByteString.copyFromUtf8("new");

  static final TransactionOptions OPTIONS =
      new TransactionOptions(Duration.ofSeconds(20), 16_384, 256 << 20, 8, 12);

  final TestCluster cluster = new TestCluster(OPTIONS, getBudgetBytes());
  final TestNetwork network = cluster.network;
  final TestGroup home = cluster.getGroup(HOME);
  final TestGroup participant = cluster.getGroup(PARTICIPANT);
  final TestGroup oracle = cluster.getGroup(ORACLE);

  private final Random random = new Random(1);

  /** The transaction under test. */
  final TransactionId id = createId(HOME);

  /** Returns the memory budget of each node. Called before a subclass is initialized. */
  long getBudgetBytes() {
    return TestCluster.DEFAULT_BUDGET_BYTES;
  }

  static Key createKey(int shard, String item) {
    int suffix = 0;
    while (ShardMap.createInitial(TestCluster.SHARD_COUNT).getShard("partition" + suffix)
        != shard) {
      suffix++;
    }
    return key("partition" + suffix, item);
  }

  TransactionId createId(int homeShard) {
    return TransactionIds.generateId(createKey(homeShard, "").getPartition(), 1, random);
  }

  static Request.Builder createCommit(TransactionId transactionId, Step... steps) {
    return Request.newBuilder()
        .setCommit(CommitRequest.newBuilder().setId(transactionId).addAllSteps(List.of(steps)));
  }

  static Request.Builder createRead(long snapshot, Key... keys) {
    return Request.newBuilder()
        .setRead(ReadRequest.newBuilder().setSnapshot(snapshot).addAllKeys(List.of(keys)));
  }

  /** Returns steps on the shard PARTICIPANT whose keys have about sizeBytes in all. */
  static Step[] createLongKeyPuts(String prefix, int sizeBytes) {
    String padding = "k".repeat(4_000);
    return IntStream.range(0, sizeBytes / 4_096)
        .mapToObj(
            index ->
                Steps.put(
                    createKey(PARTICIPANT, prefix + index + padding),
                    ByteString.EMPTY,
                    Versions.ANY))
        .toArray(Step[]::new);
  }

  static Step createReference(Step step) {
    return staged(new StepDigester().computeDigest(step));
  }

  /** Elects an oracle whose disks and wall clocks are an hour older than timestamp. */
  void rollBackOracleBefore(long timestamp) {
    Duration age = Duration.ofHours(1);
    cluster.stepWallClock(age.negated());
    // No checkpoint was written, so this empties each replica.
    oracle.replicas.forEach(replica -> replica.stateMachine.restore(() -> {}));
    cluster.runUntilIdle();
    // Only an entry moves a follower's clock back.
    long ceiling = timestamp - timestamp % Timestamps.ORACLE_SPACING - Timestamps.toInterval(age);
    var entry =
        new UnsafeBuffer(
            MetadataState.newBuilder().setTimestampCeiling(ceiling).build().toByteArray());
    oracle.replicas.forEach(
        replica ->
            replica.stateMachine.applyEntry(
                /* index= */ 1, entry, 0, entry.capacity(), /* logPosition= */ 0));
    oracle.replaceLeader();
  }

  /** Submits request, and runs the cluster as far as it gets without a timer. */
  PendingResponse submit(TestNode gateway, Request.Builder request) {
    var pending = new PendingResponse(cluster, gateway, request.build());
    cluster.runUntilIdle();
    return pending;
  }

  PendingResponse submit(Request.Builder request) {
    return submit(cluster.addGateway(OPTIONS), request);
  }

  PendingResponse startCommit(TransactionId transactionId, Step... steps) {
    return submit(createCommit(transactionId, steps));
  }

  PendingResponse startCommit(int homeShard, Step... steps) {
    return startCommit(createId(homeShard), steps);
  }

  long commit(int homeShard, Step... steps) {
    return startCommit(homeShard, steps).awaitCommit();
  }

  PendingResponse startRead(Key... keys) {
    return submit(createRead(0, keys));
  }

  KeyRecord read(Key key) {
    return startRead(key).awaitRecord();
  }

  KeyRecord readAt(long snapshot, Key key) {
    return submit(createRead(snapshot, key)).awaitRecord();
  }

  long takeSnapshot() {
    return startRead(OTHER_KEY).awaitRead().getSnapshot();
  }

  PendingResponse startStage(int stepIndex, Step step, int lifetimeSeconds) {
    return submit(
        Request.newBuilder()
            .setStage(
                StageRequest.newBuilder()
                    .setId(id)
                    .setStepIndex(stepIndex)
                    .setStep(step)
                    .setLifetimeSeconds(lifetimeSeconds)));
  }

  PendingResponse startStage(int firstIndex, List<Step> steps) {
    return submit(Request.newBuilder().setStage(createStageRequest(firstIndex, steps).setId(id)));
  }

  /** Leaves the state of a staging request that was interrupted under an earlier release. */
  void listStepWithoutIntent(int stepIndex, Step step) {
    OpenRecord.Builder open =
        OpenRecord.newBuilder()
            .setId(id)
            .setDeadline(takeSnapshot() + Timestamps.toInterval(Duration.ofMinutes(10)))
            .setConditionSnapshot(NO_SNAPSHOT)
            .addSteps(
                StagedStep.newBuilder()
                    .setStepIndex(stepIndex)
                    .setKey(step.getKey())
                    .setDigest(createReference(step).getDigest()));
    home.getLeader()
        .uncommittedEntries
        .add(encodePreviousEntry(Command.newBuilder().setOpen(open)));
    cluster.runUntilIdle();
  }

  static ByteString encodePreviousEntry(Command.Builder command) {
    return Format1.Entry.newBuilder()
        .addCommands(command.build().toByteString())
        .build()
        .toByteString();
  }

  /** Returns the step that refers to the staged one. */
  Step stage(int stepIndex, Step step) {
    Response response = startStage(stepIndex, step, 0).awaitResponse();
    assertThat(response.hasDigest()).as("%s", response).isTrue();
    return staged(response.getDigest());
  }

  PendingResponse startGetStatus() {
    return submit(Request.newBuilder().setGetStatus(id));
  }

  PendingResponse startAbort() {
    return submit(Request.newBuilder().setAbort(id));
  }

  PendingResponse startInspect() {
    return submit(
        Request.newBuilder()
            .setInspect(InspectRequest.newBuilder().setId(id).setIncludeSteps(true)));
  }

  PendingResponse startMaintenance(int shard, MaintenanceRequest.Builder request) {
    return submit(Request.newBuilder().setMaintenance(request.setShard(shard)));
  }

  MaintenanceState runMaintenance(int shard, MaintenanceRequest.Builder request) {
    Response response = startMaintenance(shard, request).awaitResponse();
    assertThat(response.hasMaintenanceState()).as("%s", response).isTrue();
    return response.getMaintenanceState();
  }

  /** Keeps attempts with a step on shard live, with their intents validated. */
  Filter holdValidatedReplies(int shard) {
    return network.hold(isReply(VALIDATED, shard));
  }

  /** Keeps the intents of finished transactions on shard, until the shard settles them. */
  Filter holdResolutions(int shard) {
    return network.hold(isCall(RESOLVE, shard).or(isCall(Call.BodyCase.DROP_INTENTS, shard)));
  }

  /** Waits for all background work, and checks that it leaves no intent and no OPEN record. */
  void assertDrained() {
    cluster.advanceMillis(2_000);
    for (int shard = 0; shard < TestCluster.SHARD_COUNT; shard++) {
      ReplicaStatus status = cluster.getGroup(shard).getLeader().getStatus();
      assertThat(
              status.toBuilder()
                  .clearHighestTimestamp()
                  .clearStartTimestamp()
                  .clearOutcomeHorizonMillis()
                  .clearFenceEpoch()
                  .build())
          .isEqualTo(ReplicaStatus.newBuilder().setServing(true).build());
    }
  }
}
