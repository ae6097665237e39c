package io.cedarleaf.tx.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Change;
import io.cedarleaf.tx.api.proto.CreateFeedRequest;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.MoveSettings;
import io.cedarleaf.tx.api.proto.ReadFeedRequest;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.RefusalCode;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.StageRequest;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.TransactionStatus;
import io.cedarleaf.tx.server.loop.context.LoopOptions;
import io.cedarleaf.tx.server.proto.SnapshotMessage;
import io.cedarleaf.tx.storage.fake.MemoryDirectory;
import io.cedarleaf.tx.storage.file.LogDirectory.LogFile;
import io.cedarleaf.tx.storage.scrub.ScrubOptions;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.transaction.rpc.TransactionMessage;
import io.cedarleaf.tx.transaction.sbe.MessageType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 and 1 give up a value of shard 0, of which node 2 has the last copy. */
class LastCopyTest extends ScriptedTest {
  private static final Duration FLUSH_TIME = Duration.ofSeconds(33);
  private static final Duration SALVAGE_TIME = Duration.ofSeconds(25);

  /** Only the scrubber finds the damage of a cached value. */
  private static final LoopOptions FREQUENT_SCRUB_OPTIONS =
      LoopOptions.DEFAULT.withScrub(new ScrubOptions(SECOND, 1 << 20, 1 << 10));

  /** Its value is intact on nodes 0 and 1, and its damage makes node 2 need a snapshot. */
  private static final String OTHER_ITEM = "other";

  private static final String ITEM = "last";

  /** If false, acceptLoss first turns the rows into those of a release before 0.8.0. */
  private boolean hasContentHashes = true;

  @Test
  @DetectsMutation(
      name = "repair-salvage-before-move",
      rule = "A move deletes no replica that may hold the last copy of a lost value.")
  void endsAMoveOnlyAfterTheRemovedReplicaHasBeenAskedForLostValues() throws IOException {
    replaceLastNodeWhileItIsDown();

    cluster.getNode(2).start();
    assertValueReturns();
    assertThat(Sharding.getReplicaNodes(cluster.getMap(), 0)).containsExactlyInAnyOrder(0, 1, 3);
  }

  @Test
  void decommissionsNodeThatIsGoneForGood() throws IOException {
    replaceLastNodeWhileItIsDown();

    boolean hasLeft = cluster.runUntil(() -> !cluster.getNode(2).isMember(), Duration.ofMinutes(1));

    writeValue(0, ITEM);
    cluster.waitUntil("node 2 has left", () -> !cluster.getNode(2).isMember());
    KnownBug.expectFailure("H25", "hasLeft", () -> assertThat(hasLeft).as("hasLeft").isTrue());
  }

  private void replaceLastNodeWhileItIsDown() throws IOException {
    MoveSettings settings =
        MoveSettings.newBuilder()
            .setRebuildDelayMillis(3_600_000)
            .setMaxMoveCount(4)
            .setBytesPerSecond(1 << 20)
            .build();
    cluster = new SimulatedCluster(ClusterConfig.create(3, 1).withMoves(1, settings), 1);
    client = cluster.createClient();
    cluster.waitUntilReady();
    writeBothValues();
    damageBothValues();
    acceptLossWithoutLastCopy();

    var operator = new SimulatedOperator(cluster);
    operator.joinSpareNodes();
    cluster.runFor(Duration.ofSeconds(5));
    operator.decommissionNode(2);
    cluster.runFor(SALVAGE_TIME);
    assertThat(cluster.getNode(3).getReplicaStatuses().getFirst().getVoterIdsList())
        .containsExactlyInAnyOrder(0, 1, 3);
  }

  /** Shard 0 writes the value from a commit record, or from an intent if it is a participant. */
  @ParameterizedTest(name = "homeShard={0}, hasContentHashes={1}")
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  @DetectsMutation(
      name = "repair-salvage-commit-record",
      rule = "The salvage takes a value without a content hash from its commit record.")
  @DetectsMutation(
      name = "repair-salvage-resolution",
      rule = "The salvage takes a value without a content hash from its resolved intent.")
  @DetectsMutation(name = "repair-salvage-log", rule = "The salvage searches the log of a peer.")
  void salvagesAValueThatADamagedReplicaHasOnlyInItsLog(int homeShard, boolean hasContentHashes)
      throws IOException {
    this.hasContentHashes = hasContentHashes;
    startCluster(3, 2);
    waitForFirstFlush();
    writeValue(homeShard, ITEM);
    cluster.runFor(SECOND);
    cluster.getNode(2).kill();
    loseValueOnFirstNodes();
    assertValueReturns();
  }

  @ParameterizedTest(name = "hasContentHashes={0}")
  @ValueSource(booleans = {true, false})
  @DetectsMutation(
      name = "repair-salvage-intent",
      rule = "The salvage searches the intents of a peer.")
  void salvagesAValueThatADamagedReplicaHasOnlyAsAnIntent(boolean hasContentHashes)
      throws IOException {
    this.hasContentHashes = hasContentHashes;
    loseValueExceptInAnIntent(/* hasResolution= */ true);
    assertValueReturns();
  }

  @Test
  void salvagesAnIntentWhoseResolutionItsReplicaLacks() throws IOException {
    loseValueExceptInAnIntent(/* hasResolution= */ false);

    assertValueReturnsOnAllReplicas();
  }

  @ParameterizedTest(name = "isFlushed={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "repair-salvage-staged-entry",
      rule = "The salvage searches the staged steps in a log.")
  @DetectsMutation(
      name = "repair-salvage-staged-row",
      rule = "The salvage searches the staged steps in a store.")
  void salvagesAValueThatAReplicaHasOnlyAsAStagedStep(boolean isFlushed) throws IOException {
    loseValueExceptInAStagedStep(isFlushed);

    assertValueReturnsOnAllReplicas();
  }

  @ParameterizedTest(name = "acceptsLoss={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "repair-salvage-unresolved",
      rule =
          "A replica is not erased while its unresolved intent may hold a lost value without a content hash.")
  void keepsAnUnresolvedIntentOfAnUnhashedValueUntilTheKeyIsOverwritten(boolean acceptsLoss)
      throws IOException {
    hasContentHashes = false;
    loseValueExceptInAnIntent(/* hasResolution= */ false);

    assertNoRepairUntilOverwrite(acceptsLoss);
  }

  @ParameterizedTest(name = "isFlushed={0}, acceptsLoss={1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  @DetectsMutation(
      name = "repair-salvage-unhashed-staged",
      rule =
          "A replica is not erased while its staged step may hold a lost value without a content hash.")
  void keepsAStagedStepOfAnUnhashedValueUntilTheKeyIsOverwritten(
      boolean isFlushed, boolean acceptsLoss) throws IOException {
    hasContentHashes = false;
    loseValueExceptInAStagedStep(isFlushed);

    assertNoRepairUntilOverwrite(acceptsLoss);
  }

  /** If acceptsLoss, the operator also accepts the loss on node 2. */
  private void assertNoRepairUntilOverwrite(boolean acceptsLoss) {
    cluster.runFor(SALVAGE_TIME);
    if (acceptsLoss) {
      cluster.getNode(2).acceptDataLoss();
      cluster.runFor(SALVAGE_TIME);
    }

    assertThat(cluster.getEventCounts()).containsEntry("snapshot_installed", 0L);
    writeValue(0, ITEM);
    cluster.runFor(SALVAGE_TIME);
    assertThat(cluster.getReplicaStatuses(0)).allMatch(status -> status.getDamage().isEmpty());
  }

  private void assertValueReturnsOnAllReplicas() {
    assertValueReturns();
    assertThat(cluster.getReplicaStatuses(0))
        .hasSize(3)
        .allMatch(status -> status.getDamage().isEmpty() && status.getLostKeysCount() == 0);
  }

  @Test
  void salvagesAValueFromTheStagedStepOfAnotherTransaction() throws IOException {
    startCluster(ClusterConfig.create(3, 1).withOptions(FREQUENT_SCRUB_OPTIONS));
    writeValue(0, ITEM);
    // The collector does not rewrite a blob file of mostly live values.
    for (int index = 0; index < 8; index++) {
      writeValue(0, OTHER_ITEM + index);
    }
    cluster.runFor(FLUSH_TIME);
    stageValue();
    cluster.runFor(SECOND);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(damageValue(getBlobFiles(nodeId), ITEM)).isOne();
    }
    acceptLossOnEachNodeInTurn();

    assertValueReturnsOnAllReplicas();
  }

  @Test
  @DetectsMutation(
      name = "repair-trust-blocked-follower",
      rule =
          "A damaged replica accepts a loss although it has a leader, if that leader sends it no snapshot.")
  void acceptsLossOnFollowersWhoseFailedReadsBlockTheirRepair() throws IOException {
    startCluster(ClusterConfig.create(3, 1).withOptions(FREQUENT_SCRUB_OPTIONS));
    writeValue(0, ITEM);
    // The collector does not rewrite a blob file of mostly live values.
    for (int index = 0; index < 8; index++) {
      writeValue(0, OTHER_ITEM + index);
    }
    cluster.runFor(FLUSH_TIME);
    List<MemoryDirectory> directories = List.of(getBlobFiles(0), getBlobFiles(1), getBlobFiles(2));
    for (MemoryDirectory files : directories) {
      files.listFiles().forEach(name -> files.failReads(name, 0, Long.MAX_VALUE));
    }

    acceptLossOnEachNodeInTurn();

    assertThat(readValue().getRefusal().getCode()).isEqualTo(RefusalCode.VALUE_LOST);
    directories.forEach(MemoryDirectory::clearReadFaults);
    assertValueReturnsOnAllReplicas();
  }

  private void acceptLossOnEachNodeInTurn() {
    cluster.waitUntil(
        "all replicas are blocked",
        () -> cluster.getReplicaStatuses(0).stream().allMatch(ReplicaStatus::getBlockedByDataLoss));

    for (SimulatedNode node : cluster.getNodes()) {
      node.acceptDataLoss();
      cluster.runFor(Duration.ofSeconds(10));
    }
  }

  /** Returns the request that would commit the staged step. */
  private Request stageValue() {
    ByteString value = ByteString.copyFromUtf8(createValue(ITEM));
    Request commit = createCommit(0, Steps.put(getKey(0, ITEM), value, Versions.ANY));
    var stage =
        StageRequest.newBuilder()
            .setId(commit.getCommit().getId())
            .setStep(commit.getCommit().getSteps(0));
    assertThat(execute(Request.newBuilder().setStage(stage).build()).hasRefusal()).isFalse();
    return commit;
  }

  private void loseValueExceptInAStagedStep(boolean isFlushed) throws IOException {
    startCluster(ClusterConfig.create(3, 1).withOptions(FREQUENT_SCRUB_OPTIONS));
    waitForFirstFlush();
    Request commit = stageValue();
    cluster.runFor(isFlushed ? FLUSH_TIME : SECOND);
    cluster.getNode(2).kill();
    if (isFlushed) {
      damageValue(cluster.getNode(2).getDisk().logs().getFirst(), ITEM);
    }
    assertCommitted(execute(commit));
    loseValueOnFirstNodes();
  }

  @ParameterizedTest(name = "kind={0}, hasContentHashes={1}")
  @CsvSource({"VALUE, true", "LOG, true", "VALUE, false", "LOG, false"})
  @DetectsMutation(
      name = "repair-salvage-restored-page",
      rule = "The salvage searches the restored pages in a log.")
  void salvagesAValueThatAReplicaHasOnlyInARestoredPage(RecordKind kind, boolean hasContentHashes)
      throws IOException {
    this.hasContentHashes = hasContentHashes;
    startCluster(ClusterConfig.create(3, 1).withOptions(FREQUENT_SCRUB_OPTIONS));
    waitForFirstFlush();
    var maintenance = new MaintenanceClient(cluster);
    long snapshot = cluster.waitFor(maintenance.fetchTimestamp());
    ByteString value = ByteString.copyFromUtf8(createValue(ITEM));
    var keyRecord = KeyRecord.newBuilder().setKey(getKey(0, ITEM)).setKind(kind);
    keyRecord.getVersionBuilder().setTimestamp(snapshot);
    if (kind == RecordKind.VALUE) {
      keyRecord.setValue(value);
    } else {
      keyRecord
          .addEntriesBuilder()
          .setCommitTimestamp(snapshot)
          .setTransactionId(client.generateId("p"))
          .setStepIndex(3)
          .setValue(value);
    }
    sendRestore(maintenance, RestoreRequest.newBuilder().setBeginSnapshot(snapshot));
    var page = BackupPage.newBuilder().addRecords(keyRecord);
    sendRestore(maintenance, RestoreRequest.newBuilder().setLoad(page));
    long horizon = cluster.waitFor(maintenance.fetchTimestamp());
    var finish = RestoreFinish.newBuilder().setHorizon(horizon);
    sendRestore(maintenance, RestoreRequest.newBuilder().setFinish(finish));
    cluster.runFor(SECOND);
    cluster.getNode(2).kill();
    cluster.runFor(FLUSH_TIME);
    damageValue(0, ITEM);
    damageValue(1, ITEM);
    // The history knows no restored value, so no recorded read may precede the scrubber.
    cluster.runFor(Duration.ofSeconds(5));
    acceptLossWithoutLastCopy();
    startLastNodeDamaged();

    cluster.runFor(SALVAGE_TIME);

    assertThat(readOutsideHistory().getReadResult().getRecordsList())
        .extracting(
            read -> kind == RecordKind.VALUE ? read.getValue() : read.getEntries(0).getValue())
        .containsExactly(value);
    assertCommitted(execute(createCommit(0, Steps.delete(getKey(0, ITEM), Versions.ANY))));
  }

  private void sendRestore(MaintenanceClient maintenance, RestoreRequest.Builder restore) {
    var request = MaintenanceRequest.newBuilder().setRestore(restore.setBackupId("backup"));
    MaintenanceClient.requireAccepted(cluster.waitFor(maintenance.sendToShard(0, request)));
  }

  /** Node 2 must be down. It starts damaged once the other nodes have given up the value. */
  private void loseValueOnFirstNodes() throws IOException {
    cluster.runFor(FLUSH_TIME);
    damageValue(0, ITEM);
    damageValue(1, ITEM);
    acceptLossWithoutLastCopy();
    startLastNodeDamaged();
  }

  @ParameterizedTest(name = "hasContentHashes={0}")
  @ValueSource(booleans = {true, false})
  @DetectsMutation(
      name = "repair-salvage-content-hash",
      rule = "The salvage takes only bytes with the lost value's content hash.")
  void takesNoValueOfAnAbortedTransactionWithTheSameChecksum(boolean hasContentHashes)
      throws IOException {
    this.hasContentHashes = hasContentHashes;
    startCluster(3, 3);
    cluster.getNode(2).kill();
    Key key = getKey(0, ITEM);
    Key other = getKey(1, OTHER_ITEM);
    assertCommitted(
        execute(
            createCommit(
                0,
                Steps.put(key, appendChecksum(createValue(ITEM)), Versions.ANY),
                Steps.put(other, ByteString.EMPTY, Versions.ANY))));
    cluster.runFor(FLUSH_TIME);
    damageValue(0, ITEM);
    damageValue(1, ITEM);
    acceptLossWithoutLastCopy();

    // Shard 0 logs its intent, and shard 1 has a conflict.
    Step put = Steps.put(key, appendChecksum(createValue("lost")), Versions.ANY);
    Response aborted = execute(createCommit(2, put, Steps.check(other, Versions.ABSENT)));
    assertThat(aborted.getOutcome().getStatus()).isEqualTo(TransactionStatus.ABORTED);
    cluster.runFor(SALVAGE_TIME);

    assertThat(readValue().getRefusal().getCode()).isEqualTo(RefusalCode.VALUE_LOST);
    writeValue(0, ITEM);
  }

  @ParameterizedTest(name = "hasContentHashes={0}")
  @ValueSource(booleans = {true, false})
  void takesNoValueOfAnEarlierAttemptWithTheSameIdAndChecksum(boolean hasContentHashes)
      throws IOException {
    this.hasContentHashes = hasContentHashes;
    startCluster(ClusterConfig.create(3, 3).withOptions(FREQUENT_SCRUB_OPTIONS));
    cluster.moveLeader(2, 2);
    Key key = getKey(0, ITEM);
    ByteString earlierValue = appendChecksum(createValue("lost"));
    Request commit =
        createCommit(2, Steps.put(key, appendChecksum(createValue(ITEM)), Versions.ANY));
    Request.Builder earlierCommit =
        createCommit(2, Steps.put(key, earlierValue, Versions.ANY)).toBuilder();
    earlierCommit.getCommitBuilder().setId(commit.getCommit().getId());
    MessageRule replies =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    TransactionMessage.class, message -> message.hasType(MessageType.VALIDATED)));
    // Requests through submitRequest stay out of the history, whose check would fail on them.
    cluster.getNode(2).submitRequest(earlierCommit.build(), _ -> {});
    cluster.runFor(Duration.ofMillis(200));
    cluster.getNode(2).kill();
    replies.stop();
    cluster.runFor(Duration.ofSeconds(3));
    assertCommitted(execute(commit));
    cluster.runFor(FLUSH_TIME.multipliedBy(2));
    damageValue(0, ITEM);
    damageValue(1, ITEM);
    acceptLossWithoutLastCopy();
    startLastNodeDamaged();
    cluster.runFor(SALVAGE_TIME);

    assertThat(readOutsideHistory().getRefusal().getCode()).isEqualTo(RefusalCode.VALUE_LOST);
    writeValue(0, ITEM);
  }

  @ParameterizedTest(name = "isOverwritten={0}")
  @ValueSource(booleans = {false, true})
  @DetectsMutation(
      name = "feed-awaits-salvage",
      rule = "A feed reports a lost value only after every replica has been searched.")
  @DetectsMutation(
      name = "repair-salvage-overwritten",
      rule = "The salvage includes the overwritten values that are not collected yet.")
  void feedWaitsForTheLastCopy(boolean isOverwritten) throws IOException {
    loseValueUnderFeed(isOverwritten);
    assertThat(readFeed().getRefusal().getCode()).isEqualTo(RefusalCode.UNAVAILABLE);

    cluster.getNode(2).start();
    cluster.runFor(SALVAGE_TIME);
    assertThat(findFirstChange(readFeed()).getValue().toStringUtf8()).isEqualTo(createValue(ITEM));
  }

  @Test
  void feedReportsAValueThatNoReplicaHas() throws IOException {
    loseValueUnderFeed(/* isOverwritten= */ true);
    damageValue(2, ITEM);

    cluster.getNode(2).start();
    cluster.runFor(SALVAGE_TIME);
    assertThat(findFirstChange(readFeed()).getValueLost()).isTrue();
  }

  private void loseValueUnderFeed(boolean isOverwritten) throws IOException {
    startCluster(ClusterConfig.create(3, 1).withOptions(FREQUENT_SCRUB_OPTIONS));
    var creation = Request.newBuilder().setCreateFeed(CreateFeedRequest.newBuilder().setName("f"));
    assertThat(executeOutsideHistory(creation.build()).hasFeedList()).isTrue();
    writeValue(0, ITEM);
    if (isOverwritten) {
      assertCommitted(
          execute(createCommit(0, Steps.put(getKey(0, ITEM), ByteString.EMPTY, Versions.ANY))));
    }
    cluster.runFor(FLUSH_TIME);
    cluster.getNode(2).kill();
    damageValue(0, ITEM);
    damageValue(1, ITEM);
    acceptLoss();
    cluster.runFor(SALVAGE_TIME);
  }

  private Response readFeed() {
    return executeOutsideHistory(
        Request.newBuilder().setReadFeed(ReadFeedRequest.newBuilder().setName("f")).build());
  }

  private static Change findFirstChange(Response response) {
    assertThat(response.getRefusal().getMessage()).isEmpty();
    return response.getFeedPage().getTransactions(0).getChanges(0);
  }

  private Response readOutsideHistory() {
    return executeOutsideHistory(createValueRead());
  }

  private Response executeOutsideHistory(Request request) {
    var response = new CompletableFuture<Response>();
    cluster.getNode(0).submitRequest(request, response::complete);
    return cluster.waitFor(response);
  }

  /** All such values have the same CRC-32C. */
  private static ByteString appendChecksum(String text) {
    ByteString content = ByteString.copyFromUtf8(text);
    var checksum = new CRC32C();
    checksum.update(content.toByteArray());
    var trailer = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return content.concat(ByteString.copyFrom(trailer.putInt((int) checksum.getValue()).array()));
  }

  private void loseValueExceptInAnIntent(boolean hasResolution) throws IOException {
    startCluster(ClusterConfig.create(3, 2).withOptions(FREQUENT_SCRUB_OPTIONS));
    MessageRule rule =
        cluster
            .getNetwork()
            .dropMessages(
                Envelope.matching(
                    TransactionMessage.class,
                    message ->
                        message.hasType(MessageType.RESOLVE)
                            || message.hasType(MessageType.SETTLE)));
    writeValue(/* homeShard= */ 1, ITEM);
    cluster.runFor(FLUSH_TIME);
    if (hasResolution) {
      rule.stop();
      assertThat(readValue().hasReadResult()).isTrue();
      cluster.runFor(SECOND);
    }
    cluster.getNode(2).kill();
    // The checkpoint has the intent, and the log's copy is of no use.
    damageValue(cluster.getNode(2).getDisk().logs().getFirst(), ITEM);
    rule.stop();
    loseValueOnFirstNodes();
  }

  /** A log entry's blob is a copy, and the nodes keep their Raft entries for node 2. */
  @ParameterizedTest(name = "hasContentHashes={0}")
  @ValueSource(booleans = {true, false})
  void salvagesAValueFromItsOwnLog(boolean hasContentHashes) throws IOException {
    this.hasContentHashes = hasContentHashes;
    startCluster(3, 1);
    cluster.getNode(2).kill();
    ByteString value = ByteString.copyFromUtf8(createValue(ITEM));
    assertCommitted(execute(createCommit(0, Steps.append(getKey(0, ITEM), value))));
    cluster.runFor(FLUSH_TIME);
    assertThat(damageValue(getBlobFiles(0), ITEM)).isOne();
    damageValue(1, ITEM);
    acceptLoss();
    cluster.runFor(SALVAGE_TIME);

    assertThat(readValue().getReadResult().getRecordsList())
        .extracting(keyRecord -> keyRecord.getEntries(0).getValue())
        .containsExactly(value);
  }

  @Test
  @DetectsMutation(
      name = "repair-salvage-read-error",
      rule = "A failed read does not count as a missing copy.")
  void keepsAReplicaWhoseCopyCannotBeReadAtTheMoment() throws IOException {
    startCluster(3, 1);
    writeBothValues();
    damageBothValues();
    acceptLossWithoutLastCopy();

    // The start must be able to read the log, whose segments are also the blob files.
    MessageRule rule =
        cluster.getNetwork().dropMessages(Envelope.matching(SnapshotMessage.class, _ -> true));
    startLastNodeDamaged();
    cluster.waitUntil(
        "node 2 has loaded", () -> !cluster.getNode(2).getReplicaStatuses().isEmpty());
    MemoryDirectory files = getBlobFiles(2);
    files.listFiles().forEach(name -> files.failReads(name, 0, Long.MAX_VALUE));
    rule.stop();
    cluster.runFor(SALVAGE_TIME);
    assertThat(readValue().getRefusal().getCode()).isEqualTo(RefusalCode.VALUE_LOST);
    files.clearReadFaults();
    assertValueReturns();
  }

  /**
   * The operator accepts the loss of another shard while node 2, the only damaged replica of this
   * one, knows no leader. Node 2 then leads, if it can, while node 0 or 1 needs to catch up.
   */
  @ParameterizedTest(name = "isolationMillis={0}, stoppedNodeId={1}")
  @CsvSource({"0, 0", "0, 1", "1, 0", "20, 1", "5000, 0", "5000, 1", "40000, 0", "40000, 1"})
  void keepsAValueOfHealthyPeersDespiteAnUnnecessaryDiscard(int isolationMillis, int stoppedNodeId)
      throws IOException {
    startCluster(ClusterConfig.create(3, 1).withOptions(FREQUENT_SCRUB_OPTIONS));
    cluster.disableLeaderBalancing();
    cluster.moveLeader(0, 0);
    writeValue(0, ITEM);
    cluster.runFor(FLUSH_TIME);
    cluster.getNetwork().partition(List.of(0, 1), List.of(2));
    damageValue(2, ITEM);
    SimulatedNode node = cluster.getNode(2);
    cluster.waitUntil(
        "node 2 is damaged and knows no leader",
        () -> node.getReplicaStatuses().getFirst().getBlockedByDataLoss());

    node.acceptDataLoss();
    cluster.runFor(Duration.ofMillis(isolationMillis));
    if (isolationMillis >= 5000) {
      assertThat(node.getReplicaStatuses().getFirst().getLostKeysList()).hasSize(1);
    }
    writeValue(0, OTHER_ITEM);
    cluster.getNode(stoppedNodeId).kill();
    cluster.getNetwork().unblockAllLinks();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.requestLeader(0, 2);
    cluster.runFor(SALVAGE_TIME);
    cluster.getNode(stoppedNodeId).start();

    assertValueReturnsOnAllReplicas();
  }

  /** H97: with each seed, node 1 starts a transfer to node 0 while both stores are Failing. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {17, 19})
  void restartsDamagedReplicasAfterOneAcceptanceOfTheLoss(int seed) throws IOException {
    cluster = new SimulatedCluster(ClusterConfig.create(3, 2), seed);
    client = cluster.createClient();
    cluster.waitUntilReady();
    for (int group = 0; group < 3; group++) {
      cluster.moveLeader(group, group);
    }
    writeValue(0, ITEM);
    cluster.runFor(SECOND);
    cluster.getNode(2).kill();
    cluster.runFor(FLUSH_TIME);
    damageValue(0, ITEM);
    damageValue(1, ITEM);
    acceptLoss();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(readValue().getRefusal().getCode()).isEqualTo(RefusalCode.VALUE_LOST);
    writeValue(0, ITEM);
  }

  /** A new cluster flushes early to store its version, which would take a value out of the log. */
  private void waitForFirstFlush() {
    cluster.runFor(Duration.ofSeconds(5));
  }

  private void writeBothValues() {
    writeValue(0, OTHER_ITEM);
    writeValue(0, ITEM);
    cluster.runFor(FLUSH_TIME);
    cluster.getNode(2).kill();
  }

  private void writeValue(int homeShard, String item) {
    ByteString value = ByteString.copyFromUtf8(createValue(item));
    assertCommitted(
        execute(createCommit(homeShard, Steps.put(getKey(0, item), value, Versions.ANY))));
  }

  private void damageBothValues() throws IOException {
    damageValue(2, OTHER_ITEM);
    damageValue(0, ITEM);
    damageValue(1, ITEM);
  }

  /** A replica that starts damaged applies no entry. */
  private void startLastNodeDamaged() throws IOException {
    MemoryDirectory marks = cluster.getNode(2).getDisk().marks();
    marks.openFile("0.damaged");
    marks.sync();
    cluster.getNode(2).start();
  }

  private void acceptLossWithoutLastCopy() {
    acceptLoss();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(readValue().getRefusal().getCode()).isEqualTo(RefusalCode.VALUE_LOST);
  }

  private void acceptLoss() {
    var _ = cluster.sendRequest(0, createValueRead());
    List<SimulatedNode> nodes = List.of(cluster.getNode(0), cluster.getNode(1));
    cluster.waitUntil(
        "both replicas are damaged",
        () ->
            nodes.stream()
                .map(node -> node.getReplicaStatuses().getFirst())
                .allMatch(
                    status -> !status.getDamage().isEmpty() && status.getBlockedByDataLoss()));
    if (!hasContentHashes) {
      nodes.forEach(StoredRows::removeContentHashes);
    }
    nodes.forEach(SimulatedNode::acceptDataLoss);
  }

  private void assertValueReturns() {
    cluster.runFor(SALVAGE_TIME);
    Response response = readValue();
    assertThat(response.getRefusal().getMessage()).isEmpty();
    assertThat(response.getReadResult().getRecords(0).getValue().toStringUtf8())
        .isEqualTo(createValue(ITEM));
  }

  private Response readValue() {
    return execute(createValueRead());
  }

  private Request createValueRead() {
    return Request.newBuilder().setRead(ReadRequest.newBuilder().addKeys(getKey(0, ITEM))).build();
  }

  private MemoryDirectory getBlobFiles(int nodeId) {
    return (MemoryDirectory)
        cluster.getNode(nodeId).getDisk().stores().getFirst().getBlobOptions().directory();
  }

  /** Damages each copy in the node's blob files and its log. */
  private void damageValue(int nodeId, String item) throws IOException {
    assertThat(damageValue(getBlobFiles(nodeId), item)).as("copies of %s", item).isPositive();
    damageValue(cluster.getNode(nodeId).getDisk().logs().getFirst(), item);
  }

  /** Returns the number of files that held the value. */
  private static int damageValue(MemoryDirectory directory, String item) throws IOException {
    int damagedCount = 0;
    for (String name : directory.listFiles()) {
      LogFile file = directory.openFile(name);
      byte[] content = new byte[(int) file.getSize()];
      file.read(0, ByteBuffer.wrap(content));
      int offset = new String(content, ISO_8859_1).indexOf(createValue(item));
      if (offset >= 0) {
        file.write(offset + 100, ByteBuffer.allocate(1));
        file.sync();
        damagedCount++;
      }
    }
    return damagedCount;
  }

  private static String createValue(String item) {
    return "<value of %s>".formatted(item).repeat(300);
  }
}
