package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.put;
import static io.cedarleaf.tx.api.Versions.ANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.RestoreFinish;
import io.cedarleaf.tx.api.proto.RestoreRequest;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.StagedStep;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.proto.FinalRecord;
import io.cedarleaf.tx.storage.proto.Mutation;
import io.cedarleaf.tx.storage.shard.ShardStore.StateRow;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.testing.KnownBug;
import io.cedarleaf.tx.testing.Texts;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.proto.Format1;
import io.cedarleaf.tx.transaction.proto.Stage;
import io.cedarleaf.tx.transaction.runtime.Timestamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** W303: values of release 0.7.0 or earlier that begin with {@link ValueEnvelope#MAGIC}. */
class UnescapedValueTest extends Scenario {
  private static final ByteString TEXT =
      ByteString.copyFromUtf8(Texts.createText(/* seed= */ 1, 2_000));
  private static final ByteString COMPRESSED = ValueEnvelope.compressValue(TEXT);
  private static final ByteString WRAPPED = ByteString.fromHex("c0daf17e9b53e6a100000002abcd");
  private static final List<ByteString> MALFORMED_VALUES =
      List.of(
          ByteString.fromHex("c0daf17e9b53e6a1ffffffffabcd"),
          ByteString.fromHex("c0daf17e9b53e6a100000001abcd"),
          COMPRESSED.substring(0, COMPRESSED.size() - 1));
  private static final List<ByteString> IMPLAUSIBLE_VALUES =
      List.of(
          ByteString.fromHex("c0daf17e9b53e6a1ffffffffabcd"),
          ByteString.fromHex("c0daf17e9b53e6a1000000140123456789abcdef"));

  @Test
  @DetectsMutation(
      name = "envelope-plain-version",
      rule = "A version from before envelopes is plain.")
  @DetectsMutation(
      name = "envelope-plain-cached-row",
      rule = "A cached version from before envelopes is not returned unescaped.")
  void returnsOldValuesUnchangedAfterADirectUpgrade() {
    for (ByteString value : List.of(COMPRESSED, WRAPPED, MALFORMED_VALUES.getFirst())) {
      applyOldCommit(value);
      home.replaceLeader();

      assertPlainValue(value);
    }
  }

  @Test
  void keepsBothTimestampAndPendingUpgradeInCheckpoints() {
    applyOldCommit(WRAPPED);
    restartNextLeader();
    assertPlainValue(WRAPPED);

    restartNextLeader();
    assertPlainValue(WRAPPED);
  }

  @Test
  void decodesLaterEnvelopesUnderEachLeader() {
    applyOldCommit(WRAPPED);
    home.replaceLeader();
    commit(HOME, put(HOME_KEY, COMPRESSED, ANY));
    assertPlainValue(TEXT);

    restartNextLeader();
    assertPlainValue(TEXT);
  }

  @Test
  @DetectsMutation(name = "envelope-malformed-row", rule = "A malformed stored envelope is plain.")
  void returnsMalformedEnvelopesUnchangedAfterAnUpgradeThroughRelease080() {
    for (ByteString value : MALFORMED_VALUES) {
      applyOldCommit(value);
      commit(HOME, put(Steps.key(HOME_KEY.getPartition(), "later"), COMPRESSED, ANY));
      home.replaceLeader();
      home.getLeader().store.invalidateHeads();

      assertPlainValue(value);
    }
  }

  /** H661. Replaying the old entry leaves its value in the cache. */
  @Test
  void returnsCachedMalformedEnvelopesUnchangedAfterAnUpgradeThroughRelease080() {
    for (ByteString value : IMPLAUSIBLE_VALUES) {
      applyOldCommit(value);
      commit(HOME, put(Steps.key(HOME_KEY.getPartition(), "later"), COMPRESSED, ANY));

      assertPlainValue(value);
    }
  }

  /** The value begins like zstd, so only a load from the store finds it malformed. */
  @Test
  void returnsACachedValueWithADamagedFrameUnchangedAfterAnUpgradeThroughRelease080() {
    ByteString value = MALFORMED_VALUES.getLast();
    applyOldCommit(value);
    commit(HOME, put(Steps.key(HOME_KEY.getPartition(), "later"), COMPRESSED, ANY));

    ByteString stored = read(HOME_KEY).getValue();

    KnownBug.expectFailure(
        "H661",
        "a compressed value is malformed",
        () ->
            assertThatCode(() -> assertThat(ValueEnvelope.decodeValue(stored)).isEqualTo(value))
                .doesNotThrowAnyException());
  }

  /** H661. */
  @Test
  void commitsAMalformedStagedStepUnchangedAfterAnUpgradeThroughRelease080() {
    ByteString value = IMPLAUSIBLE_VALUES.getLast();
    Step reference = applyOldStaging(value);
    commit(HOME, put(Steps.key(HOME_KEY.getPartition(), "later"), COMPRESSED, ANY));
    home.replaceLeader();

    startCommit(id, reference).awaitCommit();

    assertThat(home.getLeader().store.findNewestRow(EncodedKey.encodeKey(HOME_KEY), takeSnapshot()))
        .as("the cached row, which is returned only if it was stored escaped")
        .isNotNull();
    assertPlainValue(value);
  }

  @Test
  void returnsAWellFormedEnvelopeUnchangedAfterAnUpgradeThroughRelease080() {
    applyOldCommit(WRAPPED);
    commit(HOME, put(Steps.key(HOME_KEY.getPartition(), "later"), COMPRESSED, ANY));
    home.replaceLeader();

    ByteString plain = ValueEnvelope.decodeValue(read(HOME_KEY).getValue());

    KnownBug.expectFailure(
        "W303",
        "the plain value",
        () -> assertThat(plain).as("the plain value").isEqualTo(WRAPPED));
  }

  /** Release 0.8.0 rewrites that row as an Int64Value, and replicas compare its bytes. */
  @Test
  void keepsTheCommitRowOfRelease080AfterADirectUpgrade() throws InvalidProtocolBufferException {
    applyOldCommit(WRAPPED);
    home.replaceLeader();
    home.getLeader().writeCheckpoint();
    var rows = new ArrayList<StateRow>();
    home.getLeader().store.loadStateRows(rows::addAll);
    cluster.runUntilIdle();

    ByteString stored =
        rows.stream()
            .filter(row -> row.key().equals(ByteString.copyFromUtf8("commit")))
            .findFirst()
            .orElseThrow()
            .value();
    ByteString rewritten = Int64Value.of(Int64Value.parseFrom(stored).getValue()).toByteString();

    KnownBug.expectFailure(
        "P663",
        "the rewritten row",
        () -> assertThat(rewritten).as("the rewritten row").isEqualTo(stored));
  }

  @Test
  @DetectsMutation(name = "envelope-plain-step", rule = "A step from before envelopes is plain.")
  void commitsAnOldStagedStepUnchanged() {
    Step reference = applyOldStaging(WRAPPED);
    home.replaceLeader();

    startCommit(id, reference).awaitCommit();

    assertPlainValue(WRAPPED);
  }

  @Test
  @DetectsMutation(
      name = "envelope-plain-restore",
      rule = "Restored values are in stored form, whatever their versions.")
  void decodesEnvelopesThatAreRestoredIntoAnUpgradedCluster() {
    long snapshot = takeSnapshot();
    applyEntry(encodePreviousEntry(Command.newBuilder().setAdvanceBothHorizons(1)));
    home.replaceLeader();
    var record =
        KeyRecord.newBuilder()
            .setKey(HOME_KEY)
            .setKind(RecordKind.VALUE)
            .setVersion(Versions.ofTimestamp(snapshot))
            .setValue(COMPRESSED);

    runRestore(RestoreRequest.newBuilder().setBeginSnapshot(snapshot));
    runRestore(RestoreRequest.newBuilder().setLoad(BackupPage.newBuilder().addRecords(record)));
    runRestore(
        RestoreRequest.newBuilder()
            .setFinish(RestoreFinish.newBuilder().setHorizon(takeSnapshot())));

    assertPlainValue(TEXT);
  }

  private void runRestore(RestoreRequest.Builder request) {
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setRestore(request.setBackupId("backup")));
  }

  private void restartNextLeader() {
    int leaderIndex = home.replicas.indexOf(home.getLeader());
    home.replicas.get((leaderIndex + 1) % home.replicas.size()).restartStateMachine();
    home.replaceLeader();
  }

  /** Returns the step by which a commit refers to the staged one. */
  private Step applyOldStaging(ByteString value) {
    Step step = put(HOME_KEY, ValueEnvelope.escapeValue(value), ANY);
    listStepWithoutIntent(0, step);
    var stage =
        Stage.newBuilder()
            .setId(id)
            .setDeadline(takeSnapshot() + Timestamps.toInterval(Duration.ofMinutes(10)))
            .setStep(
                StagedStep.newBuilder()
                    .setDigest(createReference(step).getDigest())
                    .setStep(put(HOME_KEY, value, ANY)));
    applyEntry(encodePreviousEntry(Command.newBuilder().setStage(stage)));
    return createReference(step);
  }

  private void applyOldCommit(ByteString value) {
    var finish =
        Format1.Finish.newBuilder()
            .setId(createId(HOME))
            .setFinalRecord(FinalRecord.newBuilder().setCommitTimestamp(takeSnapshot() + 1))
            .setEffects(
                Format1.Effects.newBuilder()
                    .addMutations(
                        Mutation.newBuilder()
                            .setKey(HOME_KEY)
                            .setKind(RecordKind.VALUE)
                            .setValue(value)));
    applyEntry(
        Format1.Entry.newBuilder()
            .addCommands(
                Format1.ConvertedCommand.newBuilder().setFinish(finish).build().toByteString())
            .build()
            .toByteString());
  }

  private void applyEntry(ByteString entry) {
    home.getLeader().uncommittedEntries.add(entry);
    cluster.runUntilIdle();
  }

  /** Reads HOME_KEY twice, since the first read fills the cache, and by a scan and a backup. */
  private void assertPlainValue(ByteString expected) {
    var pin =
        PinRequest.newBuilder().setPinId(id).setSnapshot(takeSnapshot()).setLifetimeSeconds(60);
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setPin(pin));
    var page = PageRequest.newBuilder().setPinId(id).setSizeBytes(1 << 20);
    var scan = ScanRequest.newBuilder().setPartition(HOME_KEY.getPartition()).setPrefix("key");

    assertThat(
            List.of(
                read(HOME_KEY),
                read(HOME_KEY),
                submit(Request.newBuilder().setScan(scan)).awaitRecord(),
                submit(Request.newBuilder().setScan(scan.setReverse(true))).awaitRecord(),
                startMaintenance(HOME, MaintenanceRequest.newBuilder().setReadPage(page))
                    .awaitResponse()
                    .getBackupPage()
                    .getRecords(0)))
        .map(KeyRecord::getValue)
        .containsOnly(expected.equals(TEXT) ? COMPRESSED : ValueEnvelope.escapeValue(expected));
  }
}
