package io.cedarleaf.tx.transaction;

import static io.cedarleaf.tx.api.Steps.add;
import static io.cedarleaf.tx.api.Steps.append;
import static io.cedarleaf.tx.api.Steps.delete;
import static io.cedarleaf.tx.api.Versions.ANY;
import static io.cedarleaf.tx.api.proto.RefusalCode.INVALID_ARGUMENT;
import static io.cedarleaf.tx.api.proto.RefusalCode.SNAPSHOT_EXPIRED;
import static io.cedarleaf.tx.transaction.TestNetwork.isCall;
import static io.cedarleaf.tx.transaction.TestNetwork.isFrom;
import static io.cedarleaf.tx.transaction.sbe.MessageType.SETTLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.proto.BackupPage;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.LogEntry;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.PageRequest;
import io.cedarleaf.tx.api.proto.PinRequest;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Response;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.testing.DetectsMutation;
import io.cedarleaf.tx.transaction.TestNetwork.Filter;
import io.cedarleaf.tx.transaction.proto.Call;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.read.ReadCeiling;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cursors of scans, log reads and backup pages. */
class CursorTest extends Scenario {
  private static final int COMMIT_COUNT = 10;
  private static final Key FIRST_LOG = createKey(HOME, "item-a");
  private static final Key COUNTER = createKey(HOME, "item-b");
  private static final Key SECOND_LOG = createKey(HOME, "item-c");
  private static final Key RANGE = createKey(HOME, "item-");

  @BeforeEach
  void writeRecords() {
    for (int count = 0; count < COMMIT_COUNT; count++) {
      commit(HOME, append(FIRST_LOG, OLD), add(COUNTER, 1), append(SECOND_LOG, OLD));
    }
  }

  @Test
  @DetectsMutation(
      name = "cursor-read-scope",
      rule = "A read or scan refuses the cursor of another key, range or request kind.")
  void scanRefusesCursorOfAnotherPartitionOrPrefix() {
    ByteString cursor = readScanCursor();

    startScan(createKey(OTHER, "item-"), cursor).awaitRefusal(INVALID_ARGUMENT);
    startScan(createKey(HOME, "item"), cursor).awaitRefusal(INVALID_ARGUMENT);
    startScan(RANGE, cursor.substring(0, cursor.size() - 1)).awaitRefusal(INVALID_ARGUMENT);
    startScan(RANGE, readLogCursor()).awaitRefusal(INVALID_ARGUMENT);
  }

  @Test
  void readRefusesCursorOfAnotherKey() {
    ByteString cursor = readLogCursor();

    startLogRead(SECOND_LOG, cursor).awaitRefusal(INVALID_ARGUMENT);
    startLogRead(COUNTER, cursor).awaitRefusal(INVALID_ARGUMENT);
    startLogRead(FIRST_LOG, readScanCursor()).awaitRefusal(INVALID_ARGUMENT);
  }

  @Test
  @DetectsMutation(
      name = "cursor-page-scope",
      rule = "A backup page refuses the cursor of another shard, snapshot or table.")
  void pageRefusesCursorOfAnotherShardKindOrSnapshot() {
    pinNewSnapshot();
    ByteString cursor = readPage(false, ByteString.EMPTY).getCursor();

    startPage(PARTICIPANT, false, cursor).awaitRefusal(INVALID_ARGUMENT);
    startPage(HOME, true, cursor).awaitRefusal(INVALID_ARGUMENT);
    pinNewSnapshot();
    startPage(HOME, false, cursor).awaitRefusal(INVALID_ARGUMENT);
  }

  @Test
  void scanCursorKeepsItsSnapshotUntilThatExpires() {
    ByteString cursor = readScanCursor();
    cluster.advanceMillis(5_000);
    commit(HOME, delete(COUNTER, ANY), add(COUNTER, 100));
    home.replaceLeader();

    assertThat(startScan(RANGE, cursor).awaitRecord().getCounter()).isEqualTo(COMMIT_COUNT);
    cluster.advanceMillis(25_000);
    startScan(RANGE, cursor).awaitRefusal(SNAPSHOT_EXPIRED);
  }

  @Test
  void logCursorContinuesUntilLogIsCleared() {
    List<LogEntry> entries = read(FIRST_LOG).getEntriesList();
    ByteString cursor = readLogCursor();
    commit(HOME, append(FIRST_LOG, NEW));
    cluster.advanceMillis(25_000);
    home.replaceLeader();
    assertThat(startLogRead(FIRST_LOG, cursor).awaitRecord().getEntriesList())
        .containsExactly(entries.get(COMMIT_COUNT - 2));

    commit(HOME, delete(FIRST_LOG, ANY), append(FIRST_LOG, NEW));
    assertThat(startLogRead(FIRST_LOG, cursor).awaitRecord().getEntriesList()).isEmpty();
    cluster.advanceMillis(25_000);
    assertThat(startLogRead(FIRST_LOG, cursor).awaitRecord().getEntriesList()).isEmpty();
  }

  @ParameterizedTest(name = "readsOutcomes={0}")
  @ValueSource(booleans = {false, true})
  void everyPageCursorSurvivesFoldCollectionClearingAndLeaderChange(boolean readsOutcomes) {
    pinNewSnapshot();
    List<BackupPage> pages = readPages(readsOutcomes, ByteString.EMPTY);
    assertThat(pages).hasSizeGreaterThanOrEqualTo(COMMIT_COUNT);

    cluster.advanceMillis(25_000);
    commit(HOME, delete(FIRST_LOG, ANY), append(FIRST_LOG, NEW), delete(COUNTER, ANY));
    cluster.advanceMillis(25_000);
    home.replaceLeader();

    for (int index = 1; index < pages.size(); index++) {
      assertThat(mergePages(readPages(readsOutcomes, pages.get(index - 1).getCursor())))
          .isEqualTo(mergePages(pages.subList(index, pages.size())));
    }
  }

  private ByteString readScanCursor() {
    return startScan(RANGE, ByteString.EMPTY).awaitRead().getCursor();
  }

  private ByteString readLogCursor() {
    return startLogRead(FIRST_LOG, ByteString.EMPTY).awaitRecord().getCursor();
  }

  private PendingResponse startScan(Key range, ByteString cursor) {
    var scan = ScanRequest.newBuilder().setPartition(range.getPartition()).setLimit(1);
    return submit(Request.newBuilder().setScan(scan.setPrefix(range.getItem()).setCursor(cursor)));
  }

  private PendingResponse startLogRead(Key key, ByteString cursor) {
    var read = ReadRequest.newBuilder().addKeys(key).setEntryLimit(1).setCursor(cursor);
    return submit(Request.newBuilder().setRead(read));
  }

  private void pinNewSnapshot() {
    var pin =
        PinRequest.newBuilder().setPinId(id).setSnapshot(takeSnapshot()).setLifetimeSeconds(120);
    runMaintenance(HOME, MaintenanceRequest.newBuilder().setPin(pin));
    runMaintenance(PARTICIPANT, MaintenanceRequest.newBuilder().setPin(pin));
  }

  /** Requests the smallest page, so that there is a cursor at every possible row. */
  private PendingResponse startPage(int shard, boolean readsOutcomes, ByteString cursor) {
    var page = PageRequest.newBuilder().setPinId(id).setSizeBytes(1).setCursor(cursor);
    return startMaintenance(
        shard, MaintenanceRequest.newBuilder().setReadPage(page.setReadsOutcomes(readsOutcomes)));
  }

  private BackupPage readPage(boolean readsOutcomes, ByteString cursor) {
    Response response = startPage(HOME, readsOutcomes, cursor).awaitResponse();
    assertThat(response.hasBackupPage()).as("%s", response).isTrue();
    return response.getBackupPage();
  }

  private List<BackupPage> readPages(boolean readsOutcomes, ByteString firstCursor) {
    var pages = new ArrayList<>(List.of(readPage(readsOutcomes, firstCursor)));
    while (!pages.getLast().getCursor().isEmpty()) {
      assertThat(pages).hasSizeLessThan(100);
      pages.add(readPage(readsOutcomes, pages.getLast().getCursor()));
    }
    return pages;
  }

  private static BackupPage mergePages(List<BackupPage> pages) {
    var merged = BackupPage.newBuilder();
    pages.forEach(merged::mergeFrom);
    return merged.clearCursor().build();
  }

  @Test
  void scanRefusesCursorWithAnotherSnapshot() {
    ReadResult first = startScan(RANGE, ByteString.EMPTY).awaitRead();
    commit(HOME, add(COUNTER, 1));
    var scan =
        ScanRequest.newBuilder()
            .setPartition(RANGE.getPartition())
            .setPrefix(RANGE.getItem())
            .setCursor(first.getCursor());

    for (long snapshot : List.of(takeSnapshot(), first.getSnapshot() - 1)) {
      submit(Request.newBuilder().setScan(scan.setSnapshot(snapshot)))
          .awaitRefusal(INVALID_ARGUMENT);
    }
    KeyRecord counter =
        submit(Request.newBuilder().setScan(scan.setSnapshot(first.getSnapshot()))).awaitRecord();
    assertThat(counter.getCounter()).isEqualTo(COMMIT_COUNT);
  }

  @Test
  void logReadRefusesSnapshotBelowItsCursor() {
    long oldSnapshot = takeSnapshot();
    commit(HOME, append(FIRST_LOG, NEW), append(FIRST_LOG, NEW));
    var read = ReadRequest.newBuilder().addKeys(FIRST_LOG).setCursor(readLogCursor());

    submit(Request.newBuilder().setRead(read.setSnapshot(oldSnapshot)))
        .awaitRefusal(INVALID_ARGUMENT);
  }

  @Test
  @DetectsMutation(
      name = "transaction-cursor-snapshot",
      rule = "A log's later page never starts over below its cursor's snapshot.")
  void staleLogPageSkipsNoEntryAboveInheritedIntent() {
    holdValidatedReplies(PARTICIPANT);
    startCommit(id, append(KEY, OLD));
    commit(PARTICIPANT, append(KEY, NEW), append(KEY, NEW), append(KEY, NEW));
    ByteString cursor = startLogRead(KEY, ByteString.EMPTY).awaitRecord().getCursor();
    network.hold(isCall(SETTLE, HOME));
    participant.replaceLeader();

    KeyRecord page = submit(createStaleLogRead(cursor)).awaitRecord();

    assertThat(page.getEntriesList()).extracting(LogEntry::getValue).containsExactly(NEW, NEW);
  }

  @Test
  @DetectsMutation(
      name = "transaction-cursor-confirmation",
      rule = "A log page that waits for no intent needs a confirmed leader.")
  void deposedLeaderServesNoStaleLogPageWithoutItsCommittedIntent() {
    Filter resolutions = holdResolutions(PARTICIPANT);
    startCommit(id, append(KEY, OLD), append(KEY, OLD)).awaitCommit();
    long snapshot = takeSnapshot();
    long ceiling = snapshot + ReadCeiling.INTERVAL;
    participant
        .getLeader()
        .uncommittedEntries
        .add(encodePreviousEntry(Command.newBuilder().setRaiseReadCeiling(ceiling)));
    cluster.runUntilIdle();
    TestNode gateway = cluster.addStaleGateway();
    TestReplica deposed = participant.deposeLeader();
    resolutions.remove();
    network.hold(isCall(SETTLE, HOME).and(isFrom(deposed)));
    var first = ReadRequest.newBuilder().addKeys(KEY).setEntryLimit(1).setSnapshot(snapshot);
    ByteString cursor = submit(Request.newBuilder().setRead(first)).awaitRecord().getCursor();
    // Keeps the gateway's route on the deposed leader.
    Filter probes = network.hold(isCall(Call.BodyCase.PROBE, PARTICIPANT));

    PendingResponse page = submit(gateway, createStaleLogRead(cursor));
    cluster.advanceMillis(500);
    probes.remove();

    assertThat(page.awaitRecord().getEntriesList()).hasSize(1);
  }

  private static Request.Builder createStaleLogRead(ByteString cursor) {
    return Request.newBuilder()
        .setRead(ReadRequest.newBuilder().addKeys(KEY).setCursor(cursor).setAllowStale(true));
  }
}
